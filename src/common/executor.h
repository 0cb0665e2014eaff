// The source of time, scheduling and randomness for all protocol logic.
#pragma once

#include <cstdint>

#include "common/result.h"
#include "common/units.h"

namespace fairfs {

using TimerId = uint64_t;  // Zero is never a valid timer.

// Runs tasks one at a time. Components that hold an Executor& are single-threaded and never block.
//
// Shutdown order: the executor stops, then its components are destroyed. Pending tasks and callbacks are
// destroyed without running, in any order relative to the components, so the destructor of a captured
// value must not use a component.
class Executor {
 public:
  virtual ~Executor() = default;

  // Monotonic, and advances while the process is paused or the machine is suspended.
  virtual TimePoint GetTime() const = 0;
  // For timestamps and coarse expiry only; safety must not depend on it.
  virtual WallTime GetWallTime() const = 0;
  virtual uint64_t GenerateRandom() = 0;

  // Runs `task` after the current task, in posting order.
  virtual void Post(Task task) = 0;
  virtual TimerId ScheduleAt(TimePoint time, Task task) = 0;
  // Has no effect if `timer` is zero, has fired or has been cancelled.
  virtual void CancelTimer(TimerId timer) = 0;

  TimerId ScheduleAfter(Duration delay, Task task) { return ScheduleAt(GetTime() + delay, std::move(task)); }

  // Runs `task` every `period` until shutdown. A late run does not cause additional runs.
  void SchedulePeriodically(Duration period, Task task) {
    ScheduleAfter(period, [this, period, task = std::move(task)]() mutable {
      task();
      SchedulePeriodically(period, std::move(task));
    });
  }
};

}  // namespace fairfs
