// Decides whether an idle event loop may busy-poll. See journal/client-data-path.md.
#pragma once

#include <sched.h>

#include <algorithm>

#include "common/units.h"

namespace fairfs {

// A loop that yields to a CPU-bound thread loses a whole time slice, whereas a wake-up would preempt that
// thread. But the kernel often wakes a loop on its waker's core, and only a loop that stays runnable is then
// moved to an idle one. So polling pauses only once slow yields have emptied a token bucket, until it is
// full.
class PollBudget {
 public:
  static constexpr Duration kMinSlowYieldTime = 500us;  // Another event loop takes less for a turn.
  static constexpr Duration kCapacity = 12ms;           // Several periods of the kernel's load balancing.
  static constexpr int kRefillDivisor = 16;

  bool AllowsPolling(TimePoint now) const { return now >= pause_end_time_; }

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
    if (duration < kMinSlowYieldTime) return;
    full_time_ = std::max(full_time_, now) + kRefillDivisor * std::min(duration, kCapacity / 2);
    if (full_time_ - now > kRefillDivisor * kCapacity) pause_end_time_ = full_time_;
  }

 private:
  TimePoint full_time_;
  TimePoint pause_end_time_;
};

}  // namespace fairfs
