// Decides how long an otherwise idle disk waits for more writes before it flushes.
#pragma once

#include "storage_server/engine_options.h"

namespace fairfs {

// Blocking writers that miss a flush form a second group, and the two groups then alternate forever, each
// waiting for two flushes. So after a flush of n records, the next flush waits for n arrivals, provided
// that they have recently come soon enough for the wait to lower the mean latency. See journal/aioli.md.
class CommitDelay {
 public:
  explicit CommitDelay(WaitingMode mode) : mode_(mode) {}

  void RecordArrival(TimePoint now);
  void RecordFlushStart(uint64_t record_count) { flushing_count_ += record_count; }
  void RecordFlushEnd(TimePoint now, uint64_t record_count);

  // Returns when to flush `record_count` written records, or TimePoint::max() to wait for a flush in flight.
  TimePoint GetCommitTime(uint64_t record_count, Duration flush_time) const;

 private:
  void AddReturnTime(Duration sample);

  const WaitingMode mode_;
  TimePoint arrival_time_;
  TimePoint flush_end_time_;
  uint64_t flushing_count_ = 0;
  uint64_t expected_count_ = 0;  // The arrivals that are missing since `flush_end_time_`.
  Duration return_time_ = 10ms;  // The mean time from a flush to its last expected arrival.
};

}  // namespace fairfs
