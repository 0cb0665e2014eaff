// Orders the writes that clients report against explicit changes of a modification time. It is the leader's
// wall clock plus an offset that cancels each step, and each difference between the clocks of two leaders.
// Exists for one term.
#pragma once

#include <optional>

#include "common/stepless_clock.h"
#include "metadata/speculative_state.h"

namespace fairfs {

class ReportClock {
 public:
  // `previous_time` is the present time on the previous leader's ReportClock, if this server has followed it.
  ReportClock(SpeculativeState& state, std::optional<WallTime> previous_time);

  WallTime GetTime() { return clock_.GetTime(); }
  Duration GetOffset() { return clock_.GetOffset(); }

 private:
  // For a leader that has no `previous_time`.
  void StoreOffset();

  SpeculativeState& state_;
  SteplessClock clock_;
  Duration stored_offset_{};
  Lifetime lifetime_;
};

}  // namespace fairfs
