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
// With a longer mean wait, a job's requests are slow on most of its disks.
constexpr double kMaxGatheredMeanWaitSeconds = 0.7;
// A writer is leaving a disk that gets less than an even part of its writes by this factor.
constexpr double kMinLeavingRatio = 3;
// A job that has a disk almost to itself is never deferred for its debt.
constexpr double kMinOverdrawnUtilization = 0.05;
// The first estimates of a disk's costs are several times too low.
constexpr double kMinServedSeconds = 1;

// A disk asks for a minimum latency until this long after it has served a slow request of the job.
constexpr Duration kPacingTime = 2s;
// That latency reaches kMaxMinLatency at this overdraft.
constexpr double kFullPacingOverdraftSeconds = 0.5;
// A writer needs this time to move away, and its first overdraft must not slow it on all disks meanwhile.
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

bool NeedsOverdraft(const Flow& flow) {
  const double mean_wait_seconds = flow.GetMeanWaitSeconds();
  if (mean_wait_seconds >= kMaxInFlightSeconds) return false;
  if (flow.gathering.in_flight_seconds < kMaxInFlightSeconds) return true;
  const bool is_gathered = mean_wait_seconds < kMaxGatheredMeanWaitSeconds;
  if (flow.is_reading) return is_gathered && HasSpareDisks(flow);
  // A writer's share does not depend on this disk, because its unwritten data moves.
  return is_gathered || flow.estimator.GetMultiplier() > kMinLeavingRatio * flow.estimator.disk_count();
}

double ComputeMinLatencySeconds(const Flow& flow, double debt_seconds, TimePoint now) {
  const GatheringState& state = flow.gathering;
  if (!CanGather(flow) || now >= state.slow_end_time + kPacingTime) return 0;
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
  return seconds / flow.GetSecondsPerCost();
}

void FairQueue::UpdateOverdrafts(TimePoint now) {
  const double round_seconds = ConvertToSeconds(closed_round_time_);
  const double decay = ComputeDecay(closed_round_time_, kInFlightAverageTime);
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
    // Little's law.
    const double in_flight_seconds =
        std::max(flow->GetMeanWaitSeconds(), state.cluster_min_latency_seconds) * share_multiple;
    state.in_flight_seconds += (1 - decay) * (in_flight_seconds - state.in_flight_seconds);
  }
  const double refill_seconds = round_seconds * (kMinRefillFraction + total_seconds / kRefillSeconds);
  const double remaining_fraction = total_seconds > refill_seconds ? 1 - refill_seconds / total_seconds : 0;
  const double max_overdraft_seconds = kOverdraftPerUnusedSecond * (kMaxOverdraftSeconds - total_seconds);
  for (Flow* flow : active_flows_) {
    if (IsLocal(*flow)) continue;
    GatheringState& state = flow->gathering;
    state.overdraft_seconds *= remaining_fraction;
    const bool has_competitor = utilization_ - flow->average.seconds >= kMinOverdrawnUtilization;
    state.may_overdraw = has_competitor && !is_repairing && CanGather(*flow) && NeedsOverdraft(*flow) &&
                         state.overdraft_seconds <= max_overdraft_seconds;
    state.min_latency_seconds = ComputeMinLatencySeconds(*flow, tags_.GetDebtSeconds(*flow), now);
  }
}

}  // namespace fairfs
