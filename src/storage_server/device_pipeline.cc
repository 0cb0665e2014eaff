#include "storage_server/device_pipeline.h"

#include <algorithm>
#include <utility>

namespace fairfs {
namespace {

constexpr size_t kMaxQueueDepth = 128;
constexpr Duration kMinLeadTime = 150us;
constexpr Duration kMaxPathLatency = 1ms;
constexpr Duration kMaxLeadTime = 2ms;
// Without small reads to delay, the lead may cover the tail of the timers' lateness too.
constexpr Duration kMaxBulkLeadTime = 6ms;
constexpr Duration kPreemptionTimeout = 10s;
constexpr Duration kMinSliceTime = 250us;  // Each slice costs a system call and a timer.
constexpr uint64_t kMinSliceLength = 64 * kKiB;
constexpr uint64_t kMaxSliceLength = kMiB;
// Slice sizes, commit sizes and placement follow the averages, so their noise costs bandwidth.
constexpr double kSampleWeight = 1.0 / 128;
// The average rate also covers at least this much transfer time, which is long against a timer's lateness.
constexpr Duration kMinTransferAverageTime = 250ms;
// This many consecutive transfers beyond these multiples of their predicted time replace the average.
// Otherwise a disk that has become slow admits seconds of writes before they can move. See
// journal/movable-writes.md.
constexpr uint32_t kDeviationRunLength = 6;
// The run must also last this long. After a late timer, all submitted operations seem to take no time.
constexpr Duration kMinDeviationRunTime = 10ms;
constexpr double kSlowerTimeRatio = 2.5;
constexpr double kFasterTimeRatio = 0.5;
// A thread whose timers are later than this lacks CPU time, and its service times say little about the disk.
constexpr Duration kMaxTrustedLateness = 600us;
// A gap of at least this size is taken to cost a whole seek.
constexpr uint64_t kSeekDistance = 2 * kMiB;

// Averages the first samples equally and later ones exponentially.
void AddSample(double sample, double& average, uint64_t& sample_count) {
  average += (sample - average) * std::max(kSampleWeight, 1.0 / static_cast<double>(++sample_count));
  average = std::max(average, 0.0);
}

}  // namespace

TimePoint DevicePipeline::GetSubmitTime(bool is_preemption_likely) const {
  if (operations_.empty()) return TimePoint::min();
  const Operation& current = operations_.front();
  // The latency of the path to the device and back cannot be told from service time. If the lead is shorter
  // than that latency, the device idles between operations and the predictions absorb the gaps.
  const Duration path_latency = std::clamp(current.predicted_time / 2, kMinLeadTime, kMaxPathLatency);
  const Duration lead_time = is_preemption_likely
                                 ? std::min(path_latency + 3 * timer_lateness_, kMaxLeadTime)
                                 : std::min(path_latency + 16 * timer_lateness_, kMaxBulkLeadTime);
  // The current operation may overrun its prediction by any amount, so only it counts as elapsing.
  if (operations_.size() >= kMaxQueueDepth || predicted_time_ - current.predicted_time >= lead_time) {
    return TimePoint::max();
  }
  return predicted_end_time_ - lead_time;
}

TimePoint DevicePipeline::GetIdleTime() const {
  return operations_.empty() ? last_completion_time_ : predicted_end_time_;
}

void DevicePipeline::RecordTimerLateness(Duration lateness) {
  timer_lateness_ += (std::min(lateness, kMaxLeadTime) - timer_lateness_) / 64;
}

Duration DevicePipeline::BeginOperation(Kind kind, DiskRange range) {
  Operation operation{.id = next_id_++, .kind = kind, .submit_time = executor_.GetTime()};
  if (kind == Kind::kFlush) {
    operation.predicted_time = GetFlushTime();
    ++counters_.flush_count;
  } else {
    operation.length = range.length;
    operation.gap = range.address - head_address_;
    head_address_ = range.address + range.length;
    const double gap_seconds =
        std::min(seek_seconds_, static_cast<double>(operation.gap) * GetSecondsPerByte());
    operation.predicted_time =
        ConvertFromSeconds(gap_seconds + static_cast<double>(range.length) * GetSecondsPerByte());
    ++(kind == Kind::kRead ? counters_.device_read_count : counters_.device_write_count);
    (kind == Kind::kRead ? counters_.device_read_bytes : counters_.device_write_bytes) += range.length;
    counters_.seek_count += operation.gap != 0 ? 1 : 0;
  }
  predicted_time_ += operation.predicted_time;
  predicted_end_time_ = std::max(predicted_end_time_, operation.submit_time) + operation.predicted_time;
  operations_.push_back(operation);
  return operation.predicted_time;
}

Duration DevicePipeline::EndOperation(OperationId id) {
  const auto entry = std::ranges::find(operations_, id, &Operation::id);
  FAIRFS_CHECK(entry != operations_.end());
  const Operation operation = *entry;
  operations_.erase(entry);
  predicted_time_ -= operation.predicted_time;

  const TimePoint now = executor_.GetTime();
  const Duration service_time = now - std::max(operation.submit_time, last_completion_time_);
  last_completion_time_ = now;
  // An early completion is certain. A late one may be the thread's delay, during which the device went on.
  const Duration error = now + predicted_time_ - predicted_end_time_;
  predicted_end_time_ += error < 0s ? error : error / 8;
  counters_.busy_time += service_time;
  // One pause of the process must not distort the averages for long.
  LearnFromOperation(operation,
                     ConvertToSeconds(std::min(service_time, 4 * operation.predicted_time + 10ms)));
  return service_time;
}

void DevicePipeline::LearnFromOperation(const Operation& operation, double seconds) {
  const auto length = static_cast<double>(operation.length);
  if (operation.kind == Kind::kFlush) {
    AddSample(seconds, flush_seconds_, flush_sample_count_);
  } else if (operation.gap == 0) {
    LearnFromTransfer(length, seconds);
  } else if (operation.gap >= kSeekDistance) {
    AddSample(seconds - length * GetSecondsPerByte(), seek_seconds_, seek_sample_count_);
  }
}

void DevicePipeline::LearnFromTransfer(double length, double seconds) {
  const double time_ratio = seconds / (length * GetSecondsPerByte());
  const double decay =
      1 - std::min(kSampleWeight, length * GetSecondsPerByte() / ConvertToSeconds(kMinTransferAverageTime));
  transfer_seconds_ = transfer_seconds_ * decay + seconds * kSampleWeight;
  transfer_bytes_ = transfer_bytes_ * decay + length * kSampleWeight;
  if (length < kMinSliceLength) return;
  DeviationRun& run = deviation_run_;
  const bool is_usual = (time_ratio > kFasterTimeRatio && time_ratio < kSlowerTimeRatio) ||
                        timer_lateness_ > kMaxTrustedLateness;
  if (is_usual || run.is_slower != (time_ratio > 1)) run = {.is_slower = time_ratio > 1};
  if (is_usual) return;
  run.seconds += seconds;
  run.bytes += length;
  if (++run.count < kDeviationRunLength || run.seconds < ConvertToSeconds(kMinDeviationRunTime)) return;
  transfer_seconds_ = run.seconds / run.count;
  transfer_bytes_ = run.bytes / run.count;
  if (std::exchange(run, {}).is_slower && on_slowdown_) on_slowdown_();
}

Duration DevicePipeline::GetStallTime() const {
  return operations_.empty() ? Duration{} : executor_.GetTime() - operations_.front().submit_time;
}

uint64_t DevicePipeline::GetTransferBytes(Duration duration) const {
  return static_cast<uint64_t>(ConvertToSeconds(duration) / std::max(GetSecondsPerByte(), 1e-12));
}

void DevicePipeline::ExpectPreemption() { preemption_end_time_ = executor_.GetTime() + kPreemptionTimeout; }

bool DevicePipeline::IsPreemptionLikely() const { return executor_.GetTime() < preemption_end_time_; }

uint64_t DevicePipeline::GetSliceLength(Duration slice_time) const {
  // A short request should not wait much longer than its own access takes.
  if (IsPreemptionLikely()) slice_time = std::min(slice_time, std::max(2 * GetSeekTime(), kMinSliceTime));
  return AlignDown(std::clamp(GetTransferBytes(slice_time), kMinSliceLength, kMaxSliceLength),
                   BlockDevice::kBlockSize);
}

}  // namespace fairfs
