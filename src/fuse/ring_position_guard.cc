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

void VerifyRingPosition(const KernelRequest& request, TransferredRange& previous_range,
                        const TransferSample& sample, Task done, Task on_refusal) {
  const uint32_t thread_id = request.GetThreadId();
  const bool is_overlapping = previous_range.ContainsOffset(sample.offset);
  if ((!is_overlapping && !previous_range.is_first_ring_request()) ||
      (sample.is_write && (sample.open_flags & O_APPEND) != 0) ||
      !IsPositionKnownNotToAdvance(sample.open_flags) || !MayBeInRingCall(thread_id))
    return done();
  EventLoop& loop = request.mount().loop;
  const auto has_timed_out = [&loop, end_time = loop.GetTime() + kInspectionTimeout] {
    return loop.GetTime() >= end_time;
  };
  const auto kind = std::make_shared<std::atomic<RingCallKind>>(RingCallKind::kOther);
  request.mount().inspector.Inspect(
      thread_id, has_timed_out,
      [request, kind, &previous_range, is_overlapping, offset = sample.offset,
       follows_position_call = previous_range.has_position_transfer(), done = std::move(done),
       on_refusal = std::move(on_refusal)](const ProcessSettings&) mutable {
        if (*kind == RingCallKind::kOther) return done();
        if (!is_overlapping || (!follows_position_call && *kind != RingCallKind::kRepeatedPosition)) {
          previous_range.RecordPositionCall(offset);
          return done();
        }
        on_refusal();
        request.ReplyError(EOPNOTSUPP);
      },
      [kind, thread_id, sample] { *kind = ClassifyRingCall(thread_id, sample); });
}

}  // namespace fairfs
