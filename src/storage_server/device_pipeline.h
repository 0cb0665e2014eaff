// Tracks the operations in flight on one device and decides when the next may be submitted.
#pragma once

#include <deque>

#include "common/executor.h"
#include "storage_server/engine_options.h"
#include "store/store.h"

namespace fairfs {

// An operation that has been submitted cannot be preempted, and a device without one is idle. So the
// pipeline predicts when the submitted work ends and accepts the next operation shortly before that. All
// predictions are learned from the intervals between completions, which shrink with the queue depth on a
// parallel device, so flash gets a deep queue and a rotating disk a depth of one or two.
class DevicePipeline {
 public:
  using OperationId = uint64_t;
  enum class Kind : uint8_t { kRead, kWrite, kFlush };

  explicit DevicePipeline(Executor& executor) : executor_(executor) {}

  // `handler` runs, inside EndOperation, each time that the learned rate has dropped abruptly.
  void SetSlowdownHandler(Task handler) { on_slowdown_ = std::move(handler); }

  // Returns the time from which the next operation may be submitted, or TimePoint::max() if a completion
  // must come first.
  TimePoint GetSubmitTime(bool is_preemption_likely) const;
  // Returns the predicted end of the submitted operations, which is in the past if there are none.
  TimePoint GetIdleTime() const;
  // Reports that a timer fired `lateness` after its time. Later timers are set earlier to compensate.
  void RecordTimerLateness(Duration lateness);

  // The id that the next call of BeginOperation uses.
  OperationId GetNextId() const { return next_id_; }
  // `range` is ignored for a flush. Returns the predicted service time.
  Duration BeginOperation(Kind kind, DiskRange range);
  // Returns the service time: the time since the later of the submission and the previous completion.
  Duration EndOperation(OperationId id);

  bool IsIdle() const { return operations_.empty(); }
  Duration GetStallTime() const;
  uint64_t GetHeadAddress() const { return head_address_; }
  Duration GetFlushTime() const { return ConvertFromSeconds(flush_seconds_); }
  Duration GetSeekTime() const { return ConvertFromSeconds(seek_seconds_); }
  // Returns zero until the average is reliable.
  Duration GetMeasuredSeekTime() const { return seek_sample_count_ < 32 ? Duration() : GetSeekTime(); }
  Duration GetTransferTime(uint64_t length) const {
    return ConvertFromSeconds(static_cast<double>(length) * GetSecondsPerByte());
  }
  // Returns the bytes that the device transfers in `duration`.
  uint64_t GetTransferBytes(Duration duration) const;
  // Returns the length of a preemptible operation: about `slice_time` of transfer, in whole blocks.
  uint64_t GetSliceLength(Duration slice_time) const;
  // Reports a short request. For some time the device then gets short slices, and no more work than it needs.
  void ExpectPreemption();
  bool IsPreemptionLikely() const;
  // Only the fields about device operations are set.
  const DiskCounters& counters() const { return counters_; }

 private:
  struct Operation {
    OperationId id = 0;
    Kind kind = Kind::kRead;
    uint64_t length = 0;
    uint64_t gap = 0;  // The forward distance from the previous operation; huge for a backward one.
    TimePoint submit_time;
    Duration predicted_time{};
  };

  // Consecutive transfers that were all much slower, or all much faster, than predicted.
  struct DeviationRun {
    bool is_slower = false;
    uint32_t count = 0;
    double seconds = 0;
    double bytes = 0;
  };

  double GetSecondsPerByte() const { return transfer_seconds_ / transfer_bytes_; }
  void LearnFromOperation(const Operation& operation, double seconds);
  void LearnFromTransfer(double length, double seconds);

  Executor& executor_;
  std::deque<Operation> operations_;  // In order of id.
  OperationId next_id_ = 0;
  uint64_t head_address_ = 0;
  Duration predicted_time_{};  // The sum over `operations_`.
  TimePoint predicted_end_time_;
  TimePoint last_completion_time_;
  Duration timer_lateness_{};
  TimePoint preemption_end_time_ = TimePoint::min();
  DiskCounters counters_;

  // Moving averages. They start at those of a fast device, since an underestimate only costs latency.
  double transfer_seconds_ = 10e-6;
  double transfer_bytes_ = 4096;
  double seek_seconds_ = 100e-6;
  double flush_seconds_ = 100e-6;
  uint64_t seek_sample_count_ = 0;
  uint64_t flush_sample_count_ = 0;
  DeviationRun deviation_run_;
  Task on_slowdown_;
};

}  // namespace fairfs
