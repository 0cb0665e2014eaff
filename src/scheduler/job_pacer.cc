#include "scheduler/job_pacer.h"

#include <algorithm>
#include <utility>

#include "scheduler/flow.h"
#include "scheduler/tuning.h"

namespace fairfs {
namespace {

// Pacing sets in between these peak waits, and the peak decays at kPeakDecayRate seconds per second.
constexpr double kMinPacedWaitSeconds = 0.65;
constexpr double kFullyPacedWaitSeconds = 1.05;
constexpr double kMaxPeakWaitSeconds = 1.4;
constexpr double kPeakDecayRate = 0.5;
// The fraction is 1 at the target wait, and falls by kFractionPerSecond for each second below it. It stays
// under 1, so that a mean latency which pacing has raised too far decays.
constexpr double kTargetWaitSeconds = 1.25;
constexpr double kTargetMarginSeconds = 0.4;  // Above the mean latency.
constexpr double kFractionPerSecond = 0.3;
constexpr double kMaxFraction = 0.95;
// With a higher mean latency, the excess has to wait in the clients.
constexpr double kMaxMeanLatencySeconds = 1.15;

// A job has left this disk when no operation has started for this time plus a few of its usual gaps. Its
// remaining requests here must not slow it elsewhere.
constexpr double kMinDepartureSeconds = 0.4;
constexpr double kMaxDepartureSeconds = 1.5;
constexpr double kDepartureGapCount = 8;

constexpr double kRequestAverageGain = 1.0 / 8;
// The first completions of a job are its fastest, so the averages of a young job forget quickly.
constexpr Duration kMaxAverageTime = 1500ms;
constexpr int kAgePerAverageTime = 4;

}  // namespace

void JobPacer::RecordArrival(const RequestTag& tag, bool is_deferred, TimePoint now) {
  const Duration client_wait = std::clamp<Duration>(tag.client_wait, 0s, kDeadline);
  stripe_width_ += kRequestAverageGain * (tag.stripe_width - stripe_width_);
  if (const Duration gap = now - client_wait - newest_start_time_; gap > 0s) {
    newest_start_time_ += gap;
    arrival_gap_s_ +=
        kRequestAverageGain * (std::min(ConvertToSeconds(gap), kMaxDepartureSeconds) - arrival_gap_s_);
  }
  if (is_deferred) round_.max_deferred_wait = std::max(round_.max_deferred_wait, client_wait);
}

Duration JobPacer::PaceCompletion(uint64_t bytes, uint32_t stripe_width, Duration latency) {
  const double fraction = CoversJob(stripe_width) ? paced_fraction_ : 0;
  const Duration paced_latency = std::max(
      latency, ConvertFromSeconds(fraction * std::min(GetMeanLatencySeconds(), kMaxMeanLatencySeconds)));
  round_.completed_bytes += bytes;
  round_.latency_byte_seconds += bytes * ConvertToSeconds(paced_latency);
  return paced_latency - latency;
}

void JobPacer::ReportRound(Duration queue_time, double share_ratio, Duration round_time, TimePoint now,
                           JobUsage& usage) {
  const Round round = std::exchange(round_, {});
  const double round_seconds = ConvertToSeconds(round_time);
  usage.outstanding_bytes = round.latency_byte_seconds / round_seconds;
  usage.completed_bytes_per_s = round.completed_bytes / round_seconds;

  is_coupled_ =
      CoversJob(stripe_width_) &&
      ConvertToSeconds(now - newest_start_time_) <
          std::min(kMinDepartureSeconds + kDepartureGapCount * arrival_gap_s_, kMaxDepartureSeconds);
  const double mean_latency_s = GetMeanLatencySeconds();
  if (!is_coupled_ || mean_latency_s > kMaxMeanLatencySeconds) {
    peak_wait_s_ = 0;
    return;
  }
  const double wait_s = ConvertToSeconds(std::min(queue_time + round.max_deferred_wait, kDeadline));
  peak_wait_s_ =
      std::max(std::min(wait_s, kMaxPeakWaitSeconds), peak_wait_s_ - kPeakDecayRate * round_seconds);
  const double onset = std::clamp(
      (peak_wait_s_ - kMinPacedWaitSeconds) / (kFullyPacedWaitSeconds - kMinPacedWaitSeconds), 0.0, 1.0);
  const double target_s = std::max(kTargetWaitSeconds, mean_latency_s + kTargetMarginSeconds);
  const double fraction = std::min(1 + kFractionPerSecond * (wait_s - target_s), kMaxFraction);
  // Pacing eases off when the job gets less than its share.
  usage.paced_fraction = std::min(onset * fraction, share_ratio);
}

void JobPacer::SetClusterUsage(const JobUsage& usage, Duration round_time) {
  observed_time_ += round_time;
  const double gain =
      1 - ComputeDecay(round_time,
                       std::min(round_time / 2 + observed_time_ / kAgePerAverageTime, kMaxAverageTime));
  outstanding_bytes_ += gain * (usage.outstanding_bytes - outstanding_bytes_);
  completed_bytes_per_s_ += gain * (usage.completed_bytes_per_s - completed_bytes_per_s_);
  paced_fraction_ = usage.paced_fraction;
  disk_count_ = usage.disk_count;
}

// A group has two disks, so this holds if the layout covers more than half of the job's disks.
bool JobPacer::CoversJob(double stripe_width) const {
  return disk_count_ > 0 && stripe_width > 1.5 && 4 * stripe_width > disk_count_;
}

double JobPacer::GetMeanLatencySeconds() const {
  return completed_bytes_per_s_ > 1 ? outstanding_bytes_ / completed_bytes_per_s_ : 0;
}

}  // namespace fairfs
