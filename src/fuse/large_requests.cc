#include "fuse/large_requests.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <string>
#include <thread>

namespace fairfs {
namespace {

constexpr std::string_view kDefaultPageLimit = "256\n";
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

// Runs in the child of a fork, so it makes only async-signal-safe calls.
[[noreturn]] void RestoreAtEndOfPipe(const FileDescriptor& setting, int pipe_end) {
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  char byte = 0;
  std::ignore = TEMP_FAILURE_RETRY(read(pipe_end, &byte, 1));
  _exit(WriteSetting(setting, kDefaultPageLimit) ? 0 : 1);
}

}  // namespace

RaisedPageLimit::RaisedPageLimit(const char* setting_path)
    : setting_(open(setting_path, O_RDWR | O_CLOEXEC)) {
  if (!setting_) return;
  WaitForLock(setting_);
  std::array<char, 32> value{};
  std::array<int, 2> pipe_ends{};
  if (pread(setting_.get(), value.data(), value.size() - 1, 0) <= 0 ||
      std::string_view(value.data()) != kDefaultPageLimit || pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return;
  }
  const FileDescriptor read_end(pipe_ends[0]);
  pipe_ = FileDescriptor(pipe_ends[1]);
  child_id_ = fork();
  if (child_id_ == 0) {
    close(pipe_.get());
    RestoreAtEndOfPipe(setting_, read_end.get());
  }
  // In its own process group, the child survives a SIGKILL for that of the mount.
  if (child_id_ > 0 && setpgid(child_id_, child_id_) == 0)
    WriteSetting(setting_, std::to_string(kMaxRequestDataSize / getpagesize()));
}

RaisedPageLimit::~RaisedPageLimit() {
  if (child_id_ < 0) return;
  pipe_ = {};
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(child_id_, &status, 0));
  if (status != 0 && !WriteSetting(setting_, kDefaultPageLimit))
    spdlog::warn("cannot set fs.fuse.max_pages_limit back to {}", kDefaultPageLimit);
}

}  // namespace fairfs
