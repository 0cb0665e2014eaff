#include "fuse/large_requests.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <thread>

namespace fairfs {
namespace {

constexpr std::string_view kDefaultPageLimit = "256\n";
constexpr const char* kPageLimitPath = "/proc/sys/fs/fuse/max_pages_limit";
constexpr Duration kLockTimeout = 3s;
constexpr Duration kLockAttemptInterval = 5ms;

// Any user can hold the lock. Without it, a mount that starts beside another may only get small requests.
void WaitForLock(const FileDescriptor& setting) {
  for (Duration waited{}; waited < kLockTimeout; waited += kLockAttemptInterval) {
    if (flock(setting.get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK) return;
    std::this_thread::sleep_for(kLockAttemptInterval);
  }
}

bool WriteSetting(const FileDescriptor& setting, std::string_view value) {
  return pwrite(setting.get(), value.data(), value.size(), 0) == std::ssize(value);
}

}  // namespace

RaisedPageLimit::RaisedPageLimit() : setting_(open(kPageLimitPath, O_RDWR | O_CLOEXEC)) {
  if (!setting_) return;
  WaitForLock(setting_);
  std::array<char, 32> value{};
  if (pread(setting_.get(), value.data(), value.size() - 1, 0) <= 0) return;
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
