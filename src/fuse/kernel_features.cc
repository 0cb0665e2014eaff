#include "fuse/kernel_features.h"

#include <linux/fuse.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstring>

namespace fairfs {
namespace {

struct InitRequest {
  fuse_in_header header;
  fuse_init_in init;
};

// The request of a kernel before 5.17 ends before `flags2`.
InitRequest ParseInitRequest(std::string_view bytes) {
  InitRequest request{};
  std::memcpy(&request, bytes.data(), std::min(bytes.size(), sizeof(request)));
  return request;
}

}  // namespace

bool HasEntryExpiry(std::string_view init_request) {
  constexpr uint32_t kExpireOnlyFlag2 = 1U << 3;  // FUSE_HAS_EXPIRE_ONLY.
  return (ParseInitRequest(init_request).init.flags2 & kExpireOnlyFlag2) != 0;
}

std::vector<std::string> ListMissingKernelFeatures(std::string_view init_request,
                                                   bool has_page_limit_setting) {
  constexpr uint32_t kParallelWritesMinorVersion = 38;
  const InitRequest request = ParseInitRequest(init_request);
  std::vector<std::string> features;
  if (request.init.minor < kParallelWritesMinorVersion) {
    features.push_back(
        fmt::format("parallel writes (Linux 6.2), unless they are backported to its FUSE 7.{}: this node "
                    "writes to a file "
                    "one call at a time, which write-behind hides",
                    request.init.minor));
  }
  if ((request.init.flags2 & kAllowMmapFlag2) == 0)
    features.emplace_back("shared mappings (Linux 6.6): mmap with MAP_SHARED fails with ENODEV");
  if ((request.init.flags & FUSE_MAX_PAGES) == 0) {
    features.emplace_back("large requests (Linux 4.20): a call is split into requests of 128 KiB");
  } else if (!has_page_limit_setting) {
    features.emplace_back("large requests (Linux 6.13): a call is split into requests of 1 MiB");
  }
  return features;
}

void WarnOfMissingKernelFeatures(std::string_view init_request) {
  const bool has_page_limit_setting = access("/proc/sys/fs/fuse/max_pages_limit", F_OK) == 0;
  for (const std::string& feature : ListMissingKernelFeatures(init_request, has_page_limit_setting))
    spdlog::warn("this kernel lacks {}", feature);
}

}  // namespace fairfs
