// The metadata leader's wall clock as a client estimates it, so that the times of writes can be compared with
// the leader's own, also if the client's clock is behind.
#pragma once

#include <algorithm>

#include "common/executor.h"

namespace fairfs {

class LeaderClock {
 public:
  explicit LeaderClock(const Executor& executor) : executor_(executor) {}

  // For a reply that has just arrived. The estimate is never behind the local clock: the leader's may be the
  // wrong one, and it replaces a time from its future with its own.
  void RecordReply(WallTime leader_time) {
    const WallTime local_time = executor_.GetWallTime();
    receive_time_ = executor_.GetTime();
    time_at_receipt_ = std::max(local_time, leader_time);
    correction_ = time_at_receipt_ - local_time;
  }

  // The wall clock may step back, and the monotonic one may stand still while the machine is suspended.
  WallTime GetTime() const {
    return std::max(executor_.GetWallTime() + correction_,
                    time_at_receipt_ + (executor_.GetTime() - receive_time_));
  }

 private:
  const Executor& executor_;
  TimePoint receive_time_ = executor_.GetTime();
  WallTime time_at_receipt_ = executor_.GetWallTime();
  Duration correction_{};
};

}  // namespace fairfs
