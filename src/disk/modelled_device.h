// Delays the operations of another device to the speed of a modelled disk.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "common/cluster_config.h"
#include "common/executor.h"
#include "common/lifetime.h"
#include "disk/block_device.h"

namespace fairfs {

// The defaults are the reference disk.
struct DiskModel {
  uint64_t bandwidth_bytes_per_s = 128 * kMiB;  // 0: transfers take no time.
  // The cost of a non-contiguous access. A forward gap costs its transfer time if that is less.
  Duration seek_time = 4500us;
  Duration flush_time = 1ms;
  // If nonzero, `seek_time` is the arm's mean time between two random addresses. A seek then grows with the
  // square root of its distance, and also waits for its sector to come round.
  Duration rotation_time{};
  // Above 1, this many reads wait for their `seek_time` at once, as on flash. They pass queued writes and
  // flushes, and share the bandwidth with them.
  uint32_t read_concurrency = 1;
};

DiskModel BuildDiskModel(const DiskModelConfig& config);

// One head that serves operations in submission order. An operation starts at the later of its submission
// and the modelled end of its predecessor, so timer lateness does not accumulate. It completes when both
// its modelled time has passed and the wrapped device has completed it.
//
// May be destroyed at any time; its pending callbacks are then never invoked.
class ModelledDevice final : public BlockDevice {
 public:
  ModelledDevice(Executor& executor, std::shared_ptr<BlockDevice> device, DiskModel model = {})
      : executor_(executor), device_(std::move(device)), model_(model) {}

  // Multiplies the time of every later operation by `factor`.
  void SetSlowFactor(double factor) { slow_factor_ = factor; }
  // The sum of the modelled times of all submitted operations.
  Duration busy_time() const { return busy_time_; }
  uint64_t seek_count() const { return seek_count_; }

  uint64_t GetSize() const override { return device_->GetSize(); }
  bool IsTailBlank() const override { return device_->IsTailBlank(); }
  void Read(uint64_t offset, uint64_t length, Callback<Buffer> done) override;
  void Write(uint64_t offset, Buffer data, Callback<void> done) override;
  void WriteGathered(uint64_t offset, std::vector<Buffer> parts, Callback<void> done) override;
  void Flush(Callback<void> done) override;

 private:
  struct Operation {
    TimePoint end_time;
    Task completion;  // Empty until the wrapped device has completed the operation.
  };

  Duration GetTransferTime(uint64_t length) const;
  Duration GetSeekTime(uint64_t offset) const;
  // Returns the time of an access, and moves the head to its end.
  Duration MoveHead(uint64_t offset, uint64_t length);
  // Queues an operation that takes `cost`, and returns the callback to give to the wrapped device.
  template <typename T>
  Callback<T> QueueOperation(Duration cost, Callback<T> done);
  void CompleteDueOperations();
  void ReadConcurrently(uint64_t offset, uint64_t length, Callback<Buffer> done);

  Executor& executor_;
  std::shared_ptr<BlockDevice> device_;
  DiskModel model_;
  double slow_factor_ = 1;
  uint64_t head_offset_ = 0;
  TimePoint idle_time_;  // The modelled end of the last operation.
  Duration busy_time_{};
  uint64_t seek_count_ = 0;
  std::deque<Operation> operations_;
  std::deque<TimePoint> read_end_times_;  // Of the last `read_concurrency` concurrent reads, in order.
  bool is_timer_pending_ = false;
  Lifetime lifetime_;
};

}  // namespace fairfs
