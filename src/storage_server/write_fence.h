// A shard's side of metadata/writer_fences.h.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "common/executor.h"
#include "protocol/cluster_messages.h"

namespace fairfs {

// Performs no I/O.
class WriteFence {
 public:
  explicit WriteFence(const Executor& executor) : executor_(executor) {}

  // For each heartbeat reply, in any order.
  void Update(std::vector<FencedWriter> writers, ClockReading leader_clock);
  bool IsFenced(FencedWriter writer) const;
  // Hold the result until the write has been answered.
  std::shared_ptr<void> TrackWrite() const { return write_token_; }
  // See HeartbeatRequest::fence_clock.
  ClockReading GetDrainedClock();

 private:
  struct Drain {
    std::weak_ptr<void> write_token;  // Of the writes that were accepted before `leader_clock`.
    ClockReading leader_clock;
  };

  const Executor& executor_;
  std::vector<FencedWriter> writers_;
  ClockReading leader_clock_;
  // Of other leaders. They apply until the page leases of those have ended.
  std::vector<FencedWriter> earlier_writers_;
  TimePoint earlier_end_time_;
  std::shared_ptr<void> write_token_ = std::make_shared<char>();
  std::deque<Drain> drains_;
  ClockReading drained_clock_;
};

}  // namespace fairfs
