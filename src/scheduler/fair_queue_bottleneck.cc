// The part of FairQueue that keeps a striped job's requests from gathering at its most contended disk.
// journal/gathered-requests.md has the measurements.
#include <algorithm>

#include "scheduler/fair_queue.h"

namespace fairfs {
namespace {

// A job whose requests each take this long at its share is in debt on every disk after each of them.
constexpr double kMaxRequestSeconds = 0.5;
// A disk is a job's bottleneck only if the other jobs use this much of it.
constexpr double kMinCompetingUtilization = 0.3;
// The wait that the job's debt implies there also exceeds twice its mean wait by this much.
constexpr double kMinExcessWaitSeconds = 1;

// The overdrafts of all jobs add up to at most this much disk time.
constexpr double kMaxOverdraftSeconds = 1.1;
// A job's overdraft may be this multiple of the unused part, so one job cannot exhaust it for the others.
constexpr double kOverdraftPerUnusedSecond = 8;
// The total falls by a constant and a proportional part, which together are at most 16% of the disk's time.
constexpr double kMinRefillFraction = 0.02;
constexpr double kRefillSeconds = 8;
// An overdraft counts this many times if the job's higher rate also takes time from jobs on its other disks.
constexpr double kContendedOverdraftFactor = 2;
// A job with more than this much of its share in flight cannot have both its share and the minimum latency.
constexpr double kMaxInFlightSeconds = 1.3;
constexpr Duration kInFlightAverageTime = 2s;
// One round can count a request twice, so the estimate rises at once only to this part of the counters.
constexpr double kMinPendingFraction = 0.75;
// FlowAverage::sample_weight after two rounds, when the counters cover a job's first requests.
constexpr double kMinSampleWeight = 0.15;
// The same after four rounds, when its share allows for the jobs that have started with it.
constexpr double kMinPeakSampleWeight = 0.3;
// The requests that a job sent before its share fell by this factor are judged by the earlier share.
constexpr double kMinShareFallRatio = 3;
constexpr Duration kPeakShareTime = 2s;
// Requests have gathered at a disk that has this multiple of an even part of them.
constexpr double kMinGatheredRatio = 1.5;
// With a longer mean wait, a job's requests are slow on most of its disks.
constexpr double kMaxGatheredMeanWaitSeconds = 0.7;
// A writer is leaving a disk that gets less than an even part of its writes by this factor.
constexpr double kMinLeavingRatio = 3;
// A job that has a disk almost to itself is never deferred for its debt.
constexpr double kMinOverdrawnUtilization = 0.05;
// The first estimates of a disk's costs are several times too low.
constexpr double kMinServedSeconds = 1;
// In order of arrival, a job's reads take up to this multiple of their recent time.
constexpr double kMaxUnsortedFactor = 1.25;

// A disk asks for a minimum latency until this long after it has served a slow request of the job.
constexpr Duration kPacingTime = 2s;
// That latency reaches kMaxMinLatency at this overdraft.
constexpr double kFullPacingOverdraftSeconds = 0.5;
// A writer needs this time to move away, and its first overdraft must not slow it on all disks
// meanwhile.
constexpr Duration kMoveTime = 4s;
constexpr double kFreeOverdraftSeconds = 0.3;
// The latency also grows to kMaxInFlightSeconds over this range of the job's debt.
constexpr double kMinPacedDebtSeconds = 0.35;
constexpr double kFullPacingDebtSeconds = 1.15;

// A job at its limit waits for the limit, and not for a disk.
bool CanGather(const Flow& flow) {
  return flow.share().limit_bytes_per_s == 0 &&
         flow.request_cost < kMaxRequestSeconds * flow.GetShareCostPerSecond();
}

// Returns true if a higher rate of the job would mostly use disk time that no other job waits for.
bool HasSpareDisks(const Flow& flow) {
  return 2 * flow.cluster_contended_disk_count <= flow.cluster_disk_count;
}

// Returns the job's recent rate in the cluster, divided by the rate that this disk owes it.
double ComputeShareMultiple(const Flow& flow) {
  return flow.cluster_cost / std::max(1.0, flow.cluster_sample_weight) / flow.GetShareCostPerSecond();
}

// Returns true if the job's requests in the cluster are known to take under `seconds` at `cost_per_s`.
bool HasLessInFlight(const Flow& flow, double seconds, double cost_per_s) {
  return flow.average.sample_weight >= kMinSampleWeight &&
         flow.in_flight.total_bytes < seconds * cost_per_s * flow.GetBytesPerCost();
}

// Returns true if the job has little in flight for its limit, or had for a share that has just fallen.
bool IsThrottled(const Flow& flow) {
  const double share_cost_per_s = flow.GetShareCostPerSecond();
  if (const double limit = flow.share().limit_bytes_per_s; limit > 0) {
    // By Little's law, the job stays within its limit even if the deadline serves all of its requests.
    const double cost_per_s = std::min(share_cost_per_s, limit / flow.GetBytesPerCost());
    // The estimate omits writes that wait for their commit or their copy, so the mean wait must confirm it.
    return flow.GetMeanWaitSeconds() < kMaxInFlightSeconds &&
           flow.request_cost < kMaxRequestSeconds * cost_per_s &&
           HasLessInFlight(flow, ConvertToSeconds(TagQueue::kMaxDeadlineWait), cost_per_s);
  }
  const double peak_cost_per_s = flow.gathering.peak_share_cost_per_s;
  return CanGather(flow) && peak_cost_per_s > kMinShareFallRatio * share_cost_per_s &&
         HasLessInFlight(flow, kMaxInFlightSeconds, peak_cost_per_s);
}

// A writer's share does not depend on such a disk, because its unwritten data moves.
bool IsLeaving(const Flow& flow) {
  return !flow.is_reading && flow.estimator.GetMultiplier() > kMinLeavingRatio * flow.estimator.disk_count();
}

bool NeedsOverdraft(const Flow& flow) {
  const double mean_wait_seconds = flow.GetMeanWaitSeconds();
  if (mean_wait_seconds >= kMaxInFlightSeconds || flow.average.sample_weight < kMinSampleWeight) return false;
  if (flow.gathering.is_throttled || HasLessInFlight(flow, kMaxInFlightSeconds, flow.GetShareCostPerSecond()))
    return true;
  // A suspended job keeps its weighted part of the time, which can be worth several times its share of bytes.
  if (flow.coscheduling.HasSuspension() &&
      HasLessInFlight(flow, kMaxInFlightSeconds, flow.coscheduling.cost_per_s()))
    return true;
  const bool is_mean_wait_short = mean_wait_seconds < kMaxGatheredMeanWaitSeconds;
  // Only a few reads may be left at a disk that their job avoids, and each of them stalls a process.
  if (flow.is_reading) return is_mean_wait_short && HasSpareDisks(flow);
  // The mean wait alone is also short in the first second of a deep queue on all disks.
  const bool has_most_requests = flow.in_flight.pending_bytes * flow.estimator.disk_count() >=
                                 kMinGatheredRatio * flow.in_flight.cluster_pending_bytes;
  return (is_mean_wait_short && has_most_requests) || IsLeaving(flow);
}

double ComputeMinLatencySeconds(const Flow& flow, double debt_seconds, TimePoint now) {
  const GatheringState& state = flow.gathering;
  if (!CanGather(flow) || IsLeaving(flow) || now >= state.slow_end_time + kPacingTime) return 0;
  const double free_seconds = now < state.slow_start_time + kMoveTime ? kFreeOverdraftSeconds : 0;
  const double overdraft_fraction = (state.overdraft_seconds - free_seconds) / kFullPacingOverdraftSeconds;
  const double latency_seconds = ConvertToSeconds(kMaxMinLatency) * std::clamp(overdraft_fraction, 0.0, 1.0);
  if (HasSpareDisks(flow)) return latency_seconds;
  // Each request beyond the share here lets the job make several on its other disks, where jobs wait too.
  const double debt_fraction =
      (debt_seconds - kMinPacedDebtSeconds) / (kFullPacingDebtSeconds - kMinPacedDebtSeconds);
  return std::max(latency_seconds, kMaxInFlightSeconds * std::min(1.0, debt_fraction));
}

}  // namespace

bool FairQueue::IsBottleneck(JobId job) const {
  const auto entry = flows_.find(job);
  if (entry == flows_.end()) return false;
  const Flow& flow = entry->second;
  return flow.is_listed && !IsLocal(flow) && CanGather(flow) && HasSpareDisks(flow) &&
         utilization_ - flow.average.seconds >= kMinCompetingUtilization &&
         tags_.GetDebtSeconds(flow) / kAgingFactor > 2 * flow.GetMeanWaitSeconds() + kMinExcessWaitSeconds;
}

Duration FairQueue::GetMinLatency(JobId job) const {
  const auto entry = flows_.find(job);
  if (entry == flows_.end() || !HasCounters(executor_.GetTime())) return {};
  return ConvertFromSeconds(entry->second.gathering.cluster_min_latency_seconds);
}

double FairQueue::ComputeOverdraftAllowance(const Flow& flow) const {
  if (!flow.gathering.may_overdraw || served_seconds_ < kMinServedSeconds) return 0;
  const double max_queued_seconds = kMaxQueuedSeconds * GetCapacitySeconds() / kAdmittedSeconds;
  const double seconds = std::min(kMaxOverdraftSeconds - flow.gathering.overdraft_seconds,
                                  max_queued_seconds - (queued_seconds_ - flow.queued_seconds));
  const double seconds_per_cost = flow.GetSecondsPerCost();
  if (!flow.is_reading) return seconds / seconds_per_cost;
  // The deadline serves reads in order of arrival, so each may need a seek that the sorted ones did not.
  const double unsorted_seconds =
      flow.request_bytes / costs_.streaming_bytes_per_s + ConvertToSeconds(costs_.seek_time);
  return seconds / std::clamp(unsorted_seconds / flow.request_cost, seconds_per_cost,
                              kMaxUnsortedFactor * seconds_per_cost);
}

void FairQueue::UpdateInFlightEstimate(Flow& flow, TimePoint now) const {
  InFlightEstimate& estimate = flow.in_flight;
  // Little's law gives the bytes that the disk cannot see, but only after they have arrived.
  estimate.client_bytes =
      std::lerp(std::exchange(estimate.round_client_byte_seconds, 0) / ConvertToSeconds(closed_round_time_),
                estimate.client_bytes, ComputeDecay(closed_round_time_, kAverageTime));
  const double deferred_bytes = now < flow.deferral_end_time ? estimate.deferred_bytes : 0;
  estimate.pending_bytes = estimate.queued_bytes + std::max(estimate.client_bytes, deferred_bytes);
  const double paced_bytes = flow.gathering.cluster_min_latency_seconds * estimate.cluster_bytes_per_s;
  estimate.total_bytes =
      std::max(kMinPendingFraction * estimate.cluster_pending_bytes,
               std::lerp(std::max(estimate.cluster_pending_bytes, paced_bytes), estimate.total_bytes,
                         ComputeDecay(closed_round_time_, kInFlightAverageTime)));
}

void FairQueue::UpdateOverdrafts(TimePoint now) {
  const double round_seconds = ConvertToSeconds(closed_round_time_);
  const double decay = ComputeDecay(closed_round_time_, kPeakShareTime);
  // An overdraft would prolong the time in which data has only one copy.
  const bool is_repairing = std::ranges::any_of(
      active_flows_, [](const Flow* flow) { return flow->job() == kRepairJob && flow->head(); });
  double total_seconds = 0;
  for (Flow* flow : active_flows_) {
    if (IsLocal(*flow)) continue;
    GatheringState& state = flow->gathering;
    if (state.round_slow_seconds > 0 && std::exchange(state.slow_end_time, now) + kPacingTime <= now)
      state.slow_start_time = now;
    const double share_multiple = ComputeShareMultiple(*flow);
    const double excess_fraction = 1 - 1 / std::max(1.0, share_multiple);
    state.overdraft_seconds += std::exchange(state.round_slow_seconds, 0) * excess_fraction *
                               (HasSpareDisks(*flow) ? 1 : kContendedOverdraftFactor);
    total_seconds += state.overdraft_seconds;
    UpdateInFlightEstimate(*flow, now);
    if (flow->average.sample_weight >= kMinPeakSampleWeight)
      state.peak_share_cost_per_s =
          std::max(state.peak_share_cost_per_s * decay, flow->GetShareCostPerSecond());
  }
  const double refill_seconds = round_seconds * (kMinRefillFraction + total_seconds / kRefillSeconds);
  const double remaining_fraction = total_seconds > refill_seconds ? 1 - refill_seconds / total_seconds : 0;
  const double max_overdraft_seconds = kOverdraftPerUnusedSecond * (kMaxOverdraftSeconds - total_seconds);
  for (Flow* flow : active_flows_) {
    if (IsLocal(*flow)) continue;
    GatheringState& state = flow->gathering;
    state.overdraft_seconds *= remaining_fraction;
    state.is_throttled = !is_repairing && IsThrottled(*flow);
    const bool has_competitor = utilization_ - flow->average.seconds >= kMinOverdrawnUtilization;
    state.may_overdraw = has_competitor && !is_repairing && CanGather(*flow) && NeedsOverdraft(*flow) &&
                         state.overdraft_seconds <= max_overdraft_seconds;
    if (state.may_overdraw) state.overdraft_time = now;
    // The requests that an overdraft has admitted have already waited in their clients.
    state.has_end_to_end_deadline =
        state.is_throttled || now < state.overdraft_time + TagQueue::kMaxDeadlineWait;
    if (flow->head() && flow->head()->has_end_to_end_deadline != state.has_end_to_end_deadline) {
      QueueHead head = *flow->head();
      head.has_end_to_end_deadline = state.has_end_to_end_deadline;
      tags_.SetHead(*flow, head, now);
    }
    state.min_latency_seconds = ComputeMinLatencySeconds(*flow, tags_.GetDebtSeconds(*flow), now);
  }
}

}  // namespace fairfs
