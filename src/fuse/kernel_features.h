// Tells the user who mounts which features an old kernel lacks.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace fairfs {

inline constexpr uint32_t kAllowMmapFlag2 = 1U << 4;  // FUSE_DIRECT_IO_ALLOW_MMAP, since Linux 6.6.

// Returns one sentence for each missing feature. `init_request` is the kernel's FUSE_INIT with its header,
// and `has_page_limit_setting` says whether fs.fuse.max_pages_limit exists.
std::vector<std::string> ListMissingKernelFeatures(std::string_view init_request,
                                                   bool has_page_limit_setting);

void WarnOfMissingKernelFeatures(std::string_view init_request);

}  // namespace fairfs
