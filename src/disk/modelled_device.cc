#include "disk/modelled_device.h"

#include <algorithm>
#include <cmath>

namespace fairfs {

DiskModel BuildDiskModel(const DiskModelConfig& config) {
  return {static_cast<uint64_t>(config.bandwidth_mib_s * kMiB), ConvertFromSeconds(config.seek_ms / 1000),
          ConvertFromSeconds(config.flush_ms / 1000), ConvertFromSeconds(config.rotation_ms / 1000),
          config.read_concurrency};
}

Duration DiskTimeline::GetTransferTime(uint64_t length) const {
  if (model_.bandwidth_bytes_per_s == 0) return 0ns;
  return ConvertFromSeconds(static_cast<double>(length) / static_cast<double>(model_.bandwidth_bytes_per_s));
}

Duration DiskTimeline::GetSeekTime(TimePoint now, uint64_t offset) const {
  const Duration rotation = model_.rotation_time;
  if (rotation == 0s) return model_.seek_time;
  // The mean square root of the distance between two uniform addresses is 8/15, so the factor's mean is 1.
  const double distance = std::abs(static_cast<double>(offset) - static_cast<double>(head_offset_)) /
                          static_cast<double>(disk_size_);
  const Duration arm_time =
      ConvertFromSeconds(ConvertToSeconds(model_.seek_time) * (0.2 + 1.5 * std::sqrt(distance)));
  const Duration arrival_phase = (std::max(idle_time_, now) + arm_time).time_since_epoch() % rotation;
  return arm_time + (GetTransferTime(offset) + rotation - arrival_phase) % rotation;
}

Duration DiskTimeline::ApplySlowFactor(Duration cost) const {
  return std::chrono::duration_cast<Duration>(cost * slow_factor_.load(std::memory_order_relaxed));
}

void DiskTimeline::SetSlowFactor(double factor) {
  if (slow_factor_.load(std::memory_order_relaxed) != factor) slow_factor_ = factor;
}

DiskTimeline::Interval DiskTimeline::ReserveTime(TimePoint now, Duration cost) {
  cost = ApplySlowFactor(cost);
  busy_time_.store(busy_time() + cost, std::memory_order_relaxed);
  const TimePoint start_time = std::max(idle_time_, now);
  idle_time_ = start_time + cost;
  return {start_time, idle_time_};
}

TimePoint DiskTimeline::AddAccess(TimePoint now, uint64_t offset, uint64_t length) {
  const std::lock_guard lock(mutex_);
  const Duration seek_time = GetSeekTime(now, offset);
  Duration positioning_time = seek_time;
  if (offset >= head_offset_) {
    positioning_time = std::min(positioning_time, GetTransferTime(offset - head_offset_));
  }
  if (offset != head_offset_ && positioning_time == seek_time) ++seek_count_;
  head_offset_ = offset + length;
  // Flash works on other operations during an access time.
  if (model_.read_concurrency > 1)
    return ReserveTime(now + ApplySlowFactor(positioning_time), GetTransferTime(length)).end_time;
  return ReserveTime(now, positioning_time + GetTransferTime(length)).end_time;
}

TimePoint DiskTimeline::AddConcurrentRead(TimePoint now, uint64_t length) {
  const std::lock_guard lock(mutex_);
  read_end_times_.resize(model_.read_concurrency, now);
  const TimePoint ready_time = std::max(now, read_end_times_.front()) + ApplySlowFactor(model_.seek_time);
  const Interval transfer = ReserveTime(now, GetTransferTime(length));
  const TimePoint end_time =
      std::max(ready_time, read_end_times_.back()) + (transfer.end_time - transfer.start_time);
  read_end_times_.pop_front();
  read_end_times_.push_back(end_time);
  return end_time;
}

DiskTimeline::Interval DiskTimeline::AddFlush(TimePoint now) {
  const std::lock_guard lock(mutex_);
  return ReserveTime(now, model_.flush_time);
}

TimePoint ModelledDevice::AddAccess(uint64_t offset, uint64_t length) {
  return timeline_->AddAccess(executor_.GetTime(), partition_offset_ + offset, length);
}

template <typename T>
Callback<T> ModelledDevice::QueueOperation(TimePoint end_time, Callback<T> done) {
  // A deque keeps references valid, and an operation stays queued until it has a completion.
  Operation& operation = operations_.emplace_back(Operation{.end_time = end_time});
  return lifetime_.Guard([this, &operation, done = std::move(done)](Result<T> result) mutable {
    operation.completion = [result = std::move(result), done = std::move(done)]() mutable {
      done(std::move(result));
    };
    CompleteDueOperations();
  });
}

void ModelledDevice::CompleteDueOperations() {
  const std::weak_ptr lifetime = lifetime_.GetToken();
  while (!is_timer_pending_ && !operations_.empty() && operations_.front().completion) {
    if (operations_.front().end_time > executor_.GetTime()) {
      is_timer_pending_ = true;
      executor_.ScheduleAt(operations_.front().end_time, lifetime_.Guard([this] {
        is_timer_pending_ = false;
        CompleteDueOperations();
      }));
      return;
    }
    Task completion = std::move(operations_.front().completion);
    operations_.pop_front();
    completion();
    if (lifetime.expired()) return;
  }
}

void ModelledDevice::ReadConcurrently(uint64_t offset, uint64_t length, Callback<Buffer> done) {
  const TimePoint end_time = timeline_->AddConcurrentRead(executor_.GetTime(), length);
  device_->Read(offset, length,
                lifetime_.Guard([this, end_time, done = std::move(done)](Result<Buffer> data) mutable {
                  if (end_time <= executor_.GetTime()) return done(std::move(data));
                  executor_.ScheduleAt(
                      end_time, lifetime_.Guard([data = std::move(data), done = std::move(done)]() mutable {
                        done(std::move(data));
                      }));
                }));
}

void ModelledDevice::Read(uint64_t offset, uint64_t length, Callback<Buffer> done) {
  if (timeline_->model().read_concurrency > 1) return ReadConcurrently(offset, length, std::move(done));
  device_->Read(offset, length, QueueOperation(AddAccess(offset, length), std::move(done)));
}

void ModelledDevice::Write(uint64_t offset, Buffer data, Callback<void> done) {
  Callback<void> on_written = QueueOperation(AddAccess(offset, data.size()), std::move(done));
  device_->Write(offset, std::move(data), std::move(on_written));
}

void ModelledDevice::WriteGathered(uint64_t offset, std::vector<Buffer> parts, Callback<void> done) {
  Callback<void> on_written = QueueOperation(AddAccess(offset, GetTotalSize(parts)), std::move(done));
  device_->WriteGathered(offset, std::move(parts), std::move(on_written));
}

void ModelledDevice::Flush(Callback<void> done) {
  // The real flush waits for its modelled start, so that a power loss can drop the writes before it.
  const auto [start_time, end_time] = timeline_->AddFlush(executor_.GetTime());
  executor_.ScheduleAt(
      start_time, lifetime_.Guard([this, on_flushed = QueueOperation(end_time, std::move(done))]() mutable {
        device_->Flush(std::move(on_flushed));
      }));
}

}  // namespace fairfs
