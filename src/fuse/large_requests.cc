#include "fuse/large_requests.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <array>

namespace fairfs {
namespace {

constexpr std::string_view kDefaultPageLimit = "256\n";
constexpr const char* kPageLimitPath = "/proc/sys/fs/fuse/max_pages_limit";

bool WriteSetting(const FileDescriptor& setting, std::string_view value) {
  return pwrite(setting.get(), value.data(), value.size(), 0) == std::ssize(value);
}

}  // namespace

RaisedPageLimit::RaisedPageLimit() : setting_(open(kPageLimitPath, O_RDWR | O_CLOEXEC)) {
  std::array<char, 32> value{};
  if (!setting_ || flock(setting_.get(), LOCK_EX) != 0 ||
      pread(setting_.get(), value.data(), value.size() - 1, 0) <= 0)
    return;
  const size_t page_count = kMaxRequestDataSize / getpagesize();
  if (std::string_view(value.data()) == kDefaultPageLimit &&
      WriteSetting(setting_, std::to_string(page_count))) {
    original_value_ = value.data();
  }
}

RaisedPageLimit::~RaisedPageLimit() {
  if (!original_value_.empty() && !WriteSetting(setting_, original_value_)) {
    spdlog::warn("cannot set {} back to {}", kPageLimitPath, original_value_);
  }
}

}  // namespace fairfs
