// The metadata leader's wall clock as it was at a handle's open, continued without the steps of either host.
// The leader converts such a time to its ReportClock.
#pragma once

#include "common/stepless_clock.h"

namespace fairfs {

class LeaderClock {
 public:
  explicit LeaderClock(const Executor& executor) : executor_(executor), clock_(executor) {}

  // For a reply that has just arrived, `round_trip` after its request was sent. Within those bounds the local
  // clock is the best estimate.
  void RecordReply(WallTime leader_time, Duration round_trip) {
    const WallTime local_time = executor_.GetWallTime();
    clock_.SetOffset(std::clamp(local_time, leader_time, leader_time + round_trip) - local_time);
  }

  WallTime GetTime() const { return clock_.GetTime(); }
  // From the local wall clock.
  Duration GetOffset() const { return clock_.GetOffset(); }
  void SetOffset(Duration offset) { clock_.SetOffset(offset); }

 private:
  const Executor& executor_;
  mutable SteplessClock clock_;
};

}  // namespace fairfs
