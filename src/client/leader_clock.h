// The metadata leader's wall clock as it was at a handle's open, continued without the steps of either host.
// The leader converts such a time to its ReportClock.
#pragma once

#include "common/stepless_clock.h"

namespace fairfs {

// From a KeepAliveReply.
struct ReportClockSample {
  uint64_t clock_id = 0;  // Identifies the leader's term.
  WallTime report_time;
  TimePoint send_time;
  TimePoint receive_time;
};

class LeaderClock {
 public:
  explicit LeaderClock(const Executor& executor) : executor_(executor), clock_(executor) {}

  // For a reply that has just arrived, `round_trip` after its request was sent. Within those bounds the local
  // clock is the best estimate.
  void RecordReply(WallTime leader_time, Duration round_trip) {
    const WallTime local_time = executor_.GetWallTime();
    clock_.SetOffset(std::clamp(local_time, leader_time, leader_time + round_trip) - local_time);
    max_error_ = round_trip;
  }

  // Moves this clock into the bounds that `sample` gives for the ReportClock plus `offset`. Returns the part
  // of that change which applies to earlier readings too, because it is no drift.
  Duration Correct(const ReportClockSample& sample, Duration offset) {
    const Duration round_trip = sample.receive_time - sample.send_time;
    const WallTime min_time = sample.report_time + offset + (executor_.GetTime() - sample.receive_time);
    const WallTime time = GetTime();
    const WallTime max_time = sample.report_time + offset + (executor_.GetTime() - sample.send_time);
    const Duration change = std::clamp(time, min_time, max_time) - time;
    SetOffset(GetOffset() + change);
    if (round_trip >= max_error_) return 0s;
    const Duration earlier_error = std::exchange(max_error_, round_trip);
    return std::clamp(change, -earlier_error, earlier_error);
  }

  WallTime GetTime() const { return clock_.GetTime(); }
  // From the local wall clock.
  Duration GetOffset() const { return clock_.GetOffset(); }
  void SetOffset(Duration offset) { clock_.SetOffset(offset); }

 private:
  const Executor& executor_;
  mutable SteplessClock clock_;
  Duration max_error_{};  // The shortest round trip so far.
};

}  // namespace fairfs
