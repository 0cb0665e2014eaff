// Decides when a mount should hold the kContents lease of a file although no call waits for it. This affects
// only speed: the lease gives the kernel the exact size, but makes parallel writers wait. Performs no I/O.
#pragma once

#include "protocol/lease_messages.h"

namespace fairfs {

class ContentsPolicy {
 public:
  // A refused lease is tried again after this time, which doubles with each refusal. Parallel writers must
  // have been idle for as long.
  static constexpr Duration kAttemptInterval = 1s;

  bool has_parallel_writers() const { return has_parallel_writers_; }
  bool is_crowded() const { return is_crowded_; }
  bool IsAttemptDue(TimePoint now) const { return now >= attempt_time_; }
  // A lease that is in use is kept through a notice, because taking it again costs more.
  bool IsIdle(TimePoint now) const { return now - use_time_ >= kMinIdleTime; }

  void RecordUse(TimePoint now) { use_time_ = now; }
  void RecordWrite(TimePoint now) { write_time_ = now; }
  void RecordRequest() { is_crowded_ = false; }
  void RecordGrant() { refusal_count_ = 0; }
  void RecordRefusal(TimePoint now) {
    attempt_time_ = now + kAttemptInterval * (1 << std::min(refusal_count_++, kMaxBackoffExponent));
  }
  void AllowAttempt() { attempt_time_ = {}; }
  // Returns whether the notices show that another client writes in parallel with this mount.
  bool RecordNotice(bool is_crowded, bool is_writing) {
    is_crowded_ = is_crowded;
    overlap_count_ = is_writing ? overlap_count_ + 1 : 0;
    return overlap_count_ >= kMinOverlapCount;
  }
  void SetParallelWriters(bool has_parallel_writers) { has_parallel_writers_ = has_parallel_writers; }
  // A crowd keeps the unbounded size, or each writer of its next burst would wait for all the earlier ones.
  void ForgetIdleWriters(TimePoint now, size_t writer_count) {
    if (now - write_time_ >= kAttemptInterval && writer_count < kMinCrowdSize) has_parallel_writers_ = false;
  }

 private:
  static constexpr Duration kMinIdleTime = 20ms;
  static constexpr uint32_t kMinOverlapCount = 3;
  static constexpr uint32_t kMaxBackoffExponent = 3;

  bool has_parallel_writers_ = false;
  bool is_crowded_ = false;     // As of the last notice.
  uint32_t overlap_count_ = 0;  // Consecutive notices that arrived during a local write.
  uint32_t refusal_count_ = 0;  // Consecutive.
  TimePoint use_time_;          // Of the last page read or lseek.
  TimePoint write_time_;        // Of the last write's start or end.
  TimePoint attempt_time_;
};

}  // namespace fairfs
