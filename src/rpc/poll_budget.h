// Decides whether an idle event loop may busy-poll. See journal/client-data-path.md and full-size-cpu.md.
#pragma once

#include <sched.h>

#include <algorithm>

#include "common/units.h"

namespace fairfs {

// Polling pauses in two cases, each once yields have emptied a token bucket, until that is full again.
//
// A loop that yields to a CPU-bound thread loses a whole time slice, whereas a wake-up would preempt that
// thread. But the kernel often wakes a loop on its waker's core, and only a loop that stays runnable is then
// moved to an idle one. So the first bucket is large, and counts only slow yields.
//
// Threads that run briefly and often, such as those of a network stack, wait behind a polling loop and find
// no idle core. So a loop that shares its core polls only if its waits are about as short as a wake-up.
class PollBudget {
 public:
  bool AllowsPolling(TimePoint now) const {
    return !slow_yields_.IsExhausted(now) &&
           (mean_wait_ < kMaxContendedWait || !contended_yields_.IsExhausted(now));
  }

  // The loop has had no work for `duration`, whether it polled or slept.
  void RecordWait(Duration duration) {
    mean_wait_ += (std::min(duration, kMaxCountedWait) - mean_wait_) / kAveragedWaitCount;
  }

  // Lets other threads of this core run. Returns the time afterwards.
  template <typename Clock>
  TimePoint YieldCore(Clock get_time) {
    const TimePoint start_time = get_time();
    sched_yield();
    const TimePoint now = get_time();
    RecordYield(now - start_time, now);
    return now;
  }

  // The yield has ended at `now`.
  void RecordYield(Duration duration, TimePoint now) {
    slow_yields_.RecordYield(duration, now);
    contended_yields_.RecordYield(duration, now);
  }

 private:
  struct YieldBucket {
    bool IsExhausted(TimePoint now) const { return now < pause_end_time; }

    void RecordYield(Duration duration, TimePoint now) {
      if (duration < min_yield_time || IsExhausted(now)) return;
      full_time = std::max(full_time, now) + refill_divisor * std::min(duration, capacity / 2);
      if (full_time - now > refill_divisor * capacity) pause_end_time = full_time;
    }

    Duration min_yield_time;
    Duration capacity;
    int refill_divisor = 1;
    TimePoint full_time;
    TimePoint pause_end_time;
  };

  static constexpr Duration kMaxContendedWait = 150us;
  static constexpr Duration kMaxCountedWait = 2ms;
  static constexpr int kAveragedWaitCount = 64;

  // Another event loop takes less for a turn. The capacity is several periods of the kernel's load balancing.
  YieldBucket slow_yields_{.min_yield_time = 500us, .capacity = 12ms, .refill_divisor = 16};
  // A yield that finds no other thread takes less.
  YieldBucket contended_yields_{.min_yield_time = 15us, .capacity = 4ms, .refill_divisor = 32};
  Duration mean_wait_{};
};

}  // namespace fairfs
