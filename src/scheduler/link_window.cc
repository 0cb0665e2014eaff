#include "scheduler/link_window.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "scheduler/tuning.h"

namespace fairfs {
namespace {

constexpr Duration kShortInterval = 20ms;
constexpr Duration kLongInterval = 100ms;
constexpr Duration kMaxUnlimitedQueueTime = 12ms;
constexpr uint64_t kInitialBytes = kMiB;  // For a link that has never been limited.
constexpr size_t kMinSampleCount = 4;
constexpr size_t kMaxSampleCount = 1024;
constexpr Duration kDrainInterval = 1s;
// A drain leaves a quarter of the queue, so after a long one it is soon repeated.
constexpr Duration kShortDrainInterval = 250ms;
constexpr Duration kMinUnusedLimitTimeout = 400ms;
constexpr Duration kMaxUnusedLimitTimeout = 6400ms;
constexpr Duration kLimitReturnTime = 2s;
constexpr Duration kMaxRememberedLatency = 2s;
constexpr double kMaxGrowthFactor = 1.5;
constexpr double kMinShrinkFactor = 0.5;
constexpr Duration kMinRetransmissionTimeout = 200ms;  // Of Linux.
constexpr double kLateAverageCount = 32;               // Intervals.
constexpr double kMaxLateFraction = 0.02;
constexpr double kLossFactor = 0.95;
constexpr double kFullRateFraction = 0.9;
constexpr Duration kLossLifetime = 20s;
constexpr uint64_t kMinProofSize = 256 * kKiB;  // A traffic shaper may pass a smaller one as a burst.
constexpr Duration kProofLifetime = 1s;
constexpr Duration kPeakLifetime = 10s;

}  // namespace

uint64_t LinkWindow::GetBytes(double bytes_per_s) const {
  if (!is_limited_)
    return static_cast<uint64_t>(std::max<double>(bytes_ == 0 ? kInitialBytes : kMinBytes,
                                                  bytes_per_s * ConvertToSeconds(kLongInterval)));
  return static_cast<uint64_t>(is_draining_ ? bytes_ / 4 : bytes_);
}

bool LinkWindow::IsIntervalComplete(TimePoint now) const {
  const Duration elapsed = now - interval_start_time_;
  if (is_limited_) return elapsed >= (samples_.size() >= kMinSampleCount ? kShortInterval : kLongInterval);
  return elapsed >= kLongInterval &&
         (samples_.size() >= kMinSampleCount || std::ranges::min(samples_) >= kLongInterval);
}

void LinkWindow::RecordTransferRate(uint64_t size, Duration latency, TimePoint now) {
  if (size < kMinProofSize || latency <= 0s) return;
  const double bytes_per_s = static_cast<double>(size) / ConvertToSeconds(latency);
  if (now < proof_end_time_ && bytes_per_s < proven_bytes_per_s_) return;
  proven_bytes_per_s_ = bytes_per_s;
  proof_end_time_ = now + kProofLifetime;
}

bool LinkWindow::IsLate(Duration latency) const { return latency > 4 * latency_ + kMinRetransmissionTimeout; }

void LinkWindow::RecordLatency(TimePoint start_time, TimePoint now, double bytes_per_s) {
  // An earlier payload says nothing about the present window.
  if (is_limited_ && start_time < interval_start_time_) return;
  if (!is_limited_ && samples_.empty()) interval_start_time_ = now;
  if (samples_.size() < kMaxSampleCount) samples_.push_back(now - start_time);
  if (!IsIntervalComplete(now)) return;

  // A queue on this link delays all payloads, and a slow peer only its own.
  const auto quartile = samples_.begin() + static_cast<ptrdiff_t>(samples_.size() / 4);
  std::ranges::nth_element(samples_, quartile);
  latency_ = *quartile;
  // A switch with small buffers drops packets before they are delayed. The bound keeps one pause from
  // counting.
  const double late_fraction = static_cast<double>(std::exchange(late_count_, 0)) / samples_.size();
  late_fraction_ += (std::min(late_fraction, 5 * kMaxLateFraction) - late_fraction_) / kLateAverageCount;
  if (late_fraction_ > kMaxLateFraction) loss_end_time_ = now + kLossLifetime;
  samples_.clear();
  base_latency_ = std::min(base_latency_, latency_);
  if (is_limited_) {
    AdjustWindow(now, bytes_per_s);
    interval_start_time_ = now;
  } else if (latency_ > base_latency_ + kMaxUnlimitedQueueTime || late_fraction_ > kMaxLateFraction) {
    Limit(now, bytes_per_s);
  }
}

void LinkWindow::AdjustWindow(TimePoint now, double bytes_per_s) {
  peak_bytes_per_s_ =
      std::max(bytes_per_s, peak_bytes_per_s_ * ComputeDecay(now - interval_start_time_, kPeakLifetime));
  if (std::exchange(is_draining_, false)) {
    const bool has_changed =
        std::chrono::abs(latency_ - base_latency_) > std::max(kTargetQueueTime, latency_ / 2);
    drain_time_ = now + std::max(has_changed ? kShortDrainInterval : kDrainInterval, 16 * latency_);
    base_latency_ = latency_;
    return;
  }
  // Where a payload takes long by itself, the next one must already be on its way.
  const Duration queue_time = std::max(kTargetQueueTime, base_latency_);
  const bool is_queue_empty = latency_ < base_latency_ + queue_time / 4;
  double factor = is_queue_empty
                      ? kMaxGrowthFactor
                      : std::sqrt(ConvertToSeconds(base_latency_ + queue_time) / ConvertToSeconds(latency_));
  // Slow peers look the same, so the window shrinks only while that costs little.
  if (now < loss_end_time_)
    factor =
        std::min(factor, bytes_per_s > kFullRateFraction * peak_bytes_per_s_ ? kLossFactor : 1 / kLossFactor);
  if (now < proof_end_time_ && bytes_per_s < proven_bytes_per_s_ / 2) factor = kMaxGrowthFactor;
  if (factor < 1 || shortage_time_ >= interval_start_time_)
    bytes_ *= std::clamp(factor, kMinShrinkFactor, kMaxGrowthFactor);
  bytes_ = std::max<double>(bytes_, kMinBytes);
  // Traffic that needs no credit may cause the delay, and must not get the whole link.
  is_draining_ = now >= drain_time_ || (bytes_ == kMinBytes && latency_ > 4 * (base_latency_ + queue_time));
}

void LinkWindow::Limit(TimePoint now, double bytes_per_s) {
  is_limited_ = true;
  unused_limit_timeout_ = now < lift_time_ + kLimitReturnTime + unused_limit_timeout_
                              ? std::min(2 * unused_limit_timeout_, kMaxUnusedLimitTimeout)
                              : kMinUnusedLimitTimeout;
  is_draining_ = false;
  bytes_ = std::max<double>(kMinBytes, bytes_per_s * ConvertToSeconds(base_latency_ + 2 * kTargetQueueTime));
  samples_.clear();
  interval_start_time_ = shortage_time_ = now;
  drain_time_ = now + kShortDrainInterval;
}

void LinkWindow::LiftUnusedLimit(TimePoint now) {
  if (!is_limited_ ||
      now - shortage_time_ < unused_limit_timeout_ + 16 * std::min(latency_, kMaxRememberedLatency))
    return;
  is_limited_ = false;
  lift_time_ = now;
  samples_.clear();
}

}  // namespace fairfs
