#include "fuse/ring_position_guard.h"

#include <fcntl.h>
#include <sys/utsname.h>

#include <atomic>
#include <cstdlib>

#include "fuse/kernel_request.h"

namespace fairfs {
namespace {

// An mmap holds the memory map while it waits for the file's requests.
constexpr Duration kInspectionTimeout = 1s;

// Linux 6.8 uses fuse_direct_IO only with O_DIRECT. The first version that always uses it is unknown.
bool IsPositionKnownNotToAdvance(int open_flags) {
  constexpr int64_t kAffectedMajorVersion = 7;
  static const bool kIsAlwaysAffected = [] {
    utsname system{};
    return uname(&system) == 0 && std::strtol(system.release, nullptr, 10) >= kAffectedMajorVersion;
  }();
  return kIsAlwaysAffected || (open_flags & O_DIRECT) != 0;
}

}  // namespace

void VerifyRingPosition(const KernelRequest& request, const TransferredRange& previous_range,
                        const TransferSample& sample, Task done, Task on_refusal) {
  const uint32_t thread_id = request.GetThreadId();
  if (!previous_range.ContainsOffset(sample.offset) ||
      (sample.is_write && (sample.open_flags & O_APPEND) != 0) ||
      !IsPositionKnownNotToAdvance(sample.open_flags) || !MayBeInRingCall(thread_id))
    return done();
  EventLoop& loop = request.mount().loop;
  const auto has_timed_out = [&loop, end_time = loop.GetTime() + kInspectionTimeout] {
    return loop.GetTime() >= end_time;
  };
  const auto is_repeated = std::make_shared<std::atomic<bool>>(false);
  request.mount().inspector.Inspect(
      thread_id, has_timed_out,
      [request, is_repeated, done = std::move(done),
       on_refusal = std::move(on_refusal)](const ProcessSettings&) mutable {
        if (!*is_repeated) return done();
        on_refusal();
        request.ReplyError(EOPNOTSUPP);
      },
      [is_repeated, thread_id, sample, follows_ring_transfer = previous_range.has_ring_transfer()] {
        *is_repeated = IsRepeatedRingPosition(thread_id, sample, follows_ring_transfer);
      });
}

}  // namespace fairfs
