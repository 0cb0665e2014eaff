#pragma once

#include <algorithm>
#include <utility>

#include "common/clock_origin.h"

namespace fairfs {

// The wall clock plus an offset that cancels each of its steps.
class SteplessClock {
 public:
  // A smaller change is an adjustment, which this clock follows.
  static constexpr Duration kMinStep = 100ms;

  explicit SteplessClock(const Executor& executor) : executor_(executor) {}

  WallTime GetTime() {
    const Duration offset = GetOffset();
    return origin_ + offset + executor_.GetTime().time_since_epoch();
  }
  Duration GetOffset() {
    const WallTime previous_origin = std::exchange(origin_, ReadOrigin());
    if (std::chrono::abs(origin_ - previous_origin) >= kMinStep) offset_ -= origin_ - previous_origin;
    return offset_;
  }
  void SetOffset(Duration offset) {
    origin_ = ReadOrigin();
    offset_ = offset;
  }

 private:
  // The second reading prevents a preemption during the first from looking like a step.
  WallTime ReadOrigin() const { return std::max(ReadClockOrigin(executor_), ReadClockOrigin(executor_)); }

  const Executor& executor_;
  WallTime origin_ = ReadOrigin();
  Duration offset_{};
};

}  // namespace fairfs
