#include "storage_server/commit_delay.h"

#include <algorithm>

namespace fairfs {
namespace {

constexpr Duration kFixedWaitTime = 900us;
constexpr Duration kMaxReturnTime = 50ms;

}  // namespace

void CommitDelay::RecordArrival(TimePoint now) {
  arrival_time_ = now;
  if (expected_count_ != 0 && --expected_count_ == 0) AddReturnTime(now - flush_end_time_);
}

void CommitDelay::RecordFlushEnd(TimePoint now, uint64_t record_count) {
  if (expected_count_ != 0) AddReturnTime(now - flush_end_time_);
  flushing_count_ -= record_count;
  expected_count_ = record_count;
  flush_end_time_ = now;
}

void CommitDelay::AddReturnTime(Duration sample) {
  return_time_ += (std::min(sample, kMaxReturnTime) - return_time_) / 8;
}

TimePoint CommitDelay::GetCommitTime(uint64_t record_count, Duration flush_time) const {
  if (mode_ == WaitingMode::kFixed) return arrival_time_ + kFixedWaitTime;
  // Waiting costs every record the return time, and saves each expected record a flush.
  const auto expected_count = static_cast<int64_t>(flushing_count_ != 0 ? flushing_count_ : expected_count_);
  const int64_t total_count = expected_count + static_cast<int64_t>(record_count);
  if (mode_ == WaitingMode::kNone || return_time_ * total_count >= flush_time * expected_count) {
    return TimePoint::min();
  }
  return flushing_count_ != 0 ? TimePoint::max() : flush_end_time_ + 2 * return_time_;
}

}  // namespace fairfs
