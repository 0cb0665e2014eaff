// Delays the operations of another device to the speed of a modelled disk.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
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
// and the modelled end of its predecessor, so timer lateness does not accumulate. Thread-safe, because the
// partitions of a drive share it.
class DiskTimeline {
 public:
  struct Interval {
    TimePoint start_time;
    TimePoint end_time;
  };

  DiskTimeline(DiskModel model, uint64_t disk_size) : model_(model), disk_size_(disk_size) {}

  // These reserve the disk for an operation that is submitted at `now`. The first two return its end.
  TimePoint AddAccess(TimePoint now, uint64_t offset, uint64_t length);
  TimePoint AddConcurrentRead(TimePoint now, uint64_t length);
  Interval AddFlush(TimePoint now);

  // Multiplies the time of every later operation by `factor`.
  void SetSlowFactor(double factor);
  // The sum of the modelled times of all submitted operations.
  Duration busy_time() const { return busy_time_.load(std::memory_order_relaxed); }
  uint64_t seek_count() const { return seek_count_.load(std::memory_order_relaxed); }
  const DiskModel& model() const { return model_; }

 private:
  Duration GetTransferTime(uint64_t length) const;
  Duration GetSeekTime(TimePoint now, uint64_t offset) const;
  Duration ApplySlowFactor(Duration cost) const;
  Interval ReserveTime(TimePoint now, Duration cost);

  const DiskModel model_;
  const uint64_t disk_size_;
  std::atomic<double> slow_factor_ = 1;
  std::mutex mutex_;  // Guards the changes of the following members.
  uint64_t head_offset_ = 0;
  TimePoint idle_time_;  // The modelled end of the last operation.
  std::atomic<Duration> busy_time_{};
  std::atomic<uint64_t> seek_count_ = 0;
  std::deque<TimePoint> read_end_times_;  // Of the last `read_concurrency` concurrent reads, in order.
};

// An operation completes when both its modelled time has passed and the wrapped device has completed it.
//
// May be destroyed at any time; its pending callbacks are then never invoked.
class ModelledDevice final : public BlockDevice {
 public:
  ModelledDevice(Executor& executor, const std::shared_ptr<BlockDevice>& device, DiskModel model = {})
      : ModelledDevice(executor, device, std::make_shared<DiskTimeline>(model, device->GetSize()), 0) {}
  // `device` is the partition at `partition_offset` of the disk of `timeline`.
  ModelledDevice(Executor& executor, std::shared_ptr<BlockDevice> device,
                 std::shared_ptr<DiskTimeline> timeline, uint64_t partition_offset)
      : executor_(executor),
        device_(std::move(device)),
        timeline_(std::move(timeline)),
        partition_offset_(partition_offset) {}

  // As in DiskTimeline.
  void SetSlowFactor(double factor) { timeline_->SetSlowFactor(factor); }
  Duration busy_time() const { return timeline_->busy_time(); }
  uint64_t seek_count() const { return timeline_->seek_count(); }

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

  TimePoint AddAccess(uint64_t offset, uint64_t length);
  // Queues an operation that ends at `end_time`, and returns the callback to give to the wrapped device.
  template <typename T>
  Callback<T> QueueOperation(TimePoint end_time, Callback<T> done);
  void CompleteDueOperations();
  void ReadConcurrently(uint64_t offset, uint64_t length, Callback<Buffer> done);

  Executor& executor_;
  std::shared_ptr<BlockDevice> device_;
  const std::shared_ptr<DiskTimeline> timeline_;
  const uint64_t partition_offset_;
  std::deque<Operation> operations_;
  bool is_timer_pending_ = false;
  Lifetime lifetime_;
};

}  // namespace fairfs
