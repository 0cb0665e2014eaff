// Tells the user who mounts which features an old kernel lacks.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace fairfs {

inline constexpr uint32_t kAllowMmapFlag2 = 1U << 4;  // FUSE_DIRECT_IO_ALLOW_MMAP, since Linux 6.6.

// Whether FUSE_NOTIFY_INVAL_ENTRY can end a timeout and leave the entry in place, as since Linux 6.5.
bool HasEntryExpiry(std::string_view init_request);

// Returns one sentence for each missing feature. `init_request` is the kernel's FUSE_INIT with its header,
// and `has_page_limit_setting` says whether fs.fuse.max_pages_limit exists.
std::vector<std::string> ListMissingKernelFeatures(std::string_view init_request,
                                                   bool has_page_limit_setting);

void WarnOfMissingKernelFeatures(std::string_view init_request);

}  // namespace fairfs
