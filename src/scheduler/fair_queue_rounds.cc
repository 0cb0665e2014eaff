// The periodic part of FairQueue: counters, averages, entitlements and load reports. It visits only active
// jobs.
#include <algorithm>

#include "scheduler/fair_queue.h"

namespace fairfs {
namespace {

constexpr Duration kFlowTimeout = 60s;
// A read is absent from its job's backlog while it waits for the device, and may then return as a cache hit.
// So its entry in Flow::delayed_requests is kept for at least this time.
constexpr Duration kDelayedRequestLifetime = 2s;
// A job that waits for more than this part of the time would use more.
constexpr double kMinBackloggedFraction = 0.5;
// A job gets at least this fraction of what an even spread of its share puts on this disk.
constexpr double kFloorFraction = 0.1;
// A writer that is this much wider than its competitors keeps this fraction of its recent rate.
constexpr double kMinDisplacedWidthRatio = 4;
constexpr double kDisplacedFraction = 0.6;
// The first estimates of the streaming rate are several times too high. Placement would overload the disks
// whose reports are the oldest.
constexpr double kMinStreamedSeconds = 1;
constexpr size_t kMaxReportedJobCount = 128;
constexpr double kMinReportedFraction = 0.0002;

bool IsActiveHere(const Flow& flow, TimePoint now) {
  return flow.head() || now < flow.active_time + kAverageTime;
}

bool IsClaimingMore(const Flow& flow) {
  return flow.average.backlog_seconds > kMinBackloggedFraction && flow.share().limit_bytes_per_s == 0 &&
         !IsSystemJob(flow.job());
}

TimeClaim BuildClaim(const Flow& flow, double weight) {
  return {.weight = flow.GetTimeWeight(weight), .demand = IsClaimingMore(flow) ? 1 : flow.average.seconds};
}

}  // namespace

// Background work is local to its disk, so it competes by weight alone.
bool FairQueue::IsLocal(const Flow& flow) const {
  return options_.policy != SchedulingPolicy::kGlobal || IsSystemJob(flow.job());
}

Flow& FairQueue::ListFlow(JobId job, TimePoint now) {
  const auto [entry, is_new] = flows_.try_emplace(job, job);
  Flow& flow = entry->second;
  const Duration idle_time = is_new ? 0s : now - flow.cluster_active_time;
  flow.cluster_active_time = now;
  if (std::exchange(flow.is_listed, true)) return flow;
  active_flows_.push_back(&flow);
  if (is_new)
    RecordRequestSize(flow, /*is_write=*/true,
                      costs_.streaming_bytes_per_s * ConvertToSeconds(costs_.slice_time));
  flow.average = {};
  flow.in_flight = {};
  flow.gathering = {};
  flow.coscheduling = {};
  flow.is_suspended = false;
  flow.disk_phase = ConvertToFraction(executor_.GenerateRandom());
  flow.estimator.Restart(typical_multiplier_);
  UpdateEntitlement(flow, now);
  tags_.RestartJob(flow, idle_time, now);
  return flow;
}

Flow& FairQueue::TouchFlow(JobId job, TimePoint now) {
  Flow& flow = ListFlow(job, now);
  // Jobs that start together must not each take the disk for their own until the round ends.
  if (flow.average.sample_weight == 0 && !IsActiveHere(flow, now) && !IsSystemJob(job)) {
    UpdateEntitlement(flow, now);
    arrived_time_weight_ += flow.GetTimeWeight(flow.share().weight);
  }
  flow.active_time = now;
  return flow;
}

// When narrow jobs arrive, a wide writer still has data to write to this disk. Pushing it down to its final
// share at once would slow it on all its disks, so its floor decays from its present rate while placement
// moves it away.
double FairQueue::ComputeFloorCostPerSecond(const Flow& flow, double weight, double cost_per_s) const {
  const double disk_count = flow.estimator.disk_count();
  const double floor_cost_per_s = kFloorFraction * cost_per_s / disk_count;
  const double own_weight = IsClaimingMore(flow) ? weight : 0;
  const double other_weight = claimed_weight_ - own_weight;
  const double other_weight_per_disk = claimed_weight_per_disk_ - own_weight / disk_count;
  if (flow.is_reading || other_weight <= weight * 1e-6 ||
      disk_count * other_weight_per_disk < kMinDisplacedWidthRatio * other_weight)
    return floor_cost_per_s;
  const double per_server_fraction = weight / (weight + other_weight);
  const double fraction = std::clamp(kDisplacedFraction * flow.average.seconds,
                                     kFloorFraction / 2 * per_server_fraction, per_server_fraction);
  return std::max(floor_cost_per_s, fraction / flow.GetSecondsPerCost());
}

void FairQueue::UpdateEntitlement(Flow& flow, TimePoint now) {
  const JobShare share = weights_->GetShare(flow.job());
  const TimeClaim claim = BuildClaim(flow, share.weight);
  // Spare time on a disk that the job has hardly used does not mean that its other disks have as much.
  const double spread = std::max(1.0, flow.estimator.GetMultiplier() / flow.estimator.disk_count());
  const double time_weight = claim.weight * spread;
  const double fraction =
      flow.coscheduling.LimitEntitlement(allocation_.ComputeEntitlement(claim, time_weight));
  flow.entitled_fraction = fraction / (1 + fraction * arrived_time_weight_ / time_weight);
  const double cost_per_s = share.weight * flow.entitled_fraction / time_weight;
  tags_.SetEntitlement(flow,
                       {.share = share,
                        .cost_per_s = cost_per_s,
                        .floor_cost_per_s = ComputeFloorCostPerSecond(flow, share.weight, cost_per_s),
                        .bytes_per_cost = flow.GetBytesPerCost(),
                        .request_cost = flow.request_cost,
                        .disk_phase = flow.disk_phase,
                        .disk_count = flow.estimator.disk_count(),
                        .request_bytes = flow.request_bytes,
                        .wait_seconds = flow.GetMaxWaitSeconds(now)},
                       now);
}

UsageList FairQueue::CloseRound() {
  const TimePoint now = executor_.GetTime();
  closed_round_time_ = std::max<Duration>(now - std::exchange(round_start_time_, now), 1ms);
  const double seconds = ConvertToSeconds(closed_round_time_);
  const double decay = ComputeDecay(closed_round_time_, kAverageTime);

  UpdateOverdrafts(now);
  const auto claiming_count =
      std::ranges::count_if(active_flows_, [](const Flow* flow) { return IsClaimingMore(*flow); });
  UsageList usage;
  queued_seconds_ = 0;
  for (Flow* flow : active_flows_) {
    const bool is_contended = claiming_count > (IsClaimingMore(*flow) ? 1 : 0);
    FlowUse round = std::exchange(flow->round, {});
    if (flow->head()) round.backlog_seconds += ConvertToSeconds(now - std::exchange(flow->backlog_time, now));
    // The allocation must know of a new backlogged job after its first round.
    const bool is_starting = flow->average.sample_weight == 0 && flow->head();
    if (is_starting || flow->deferral_end_time > now - closed_round_time_) round.backlog_seconds = seconds;
    flow->average.AddRound(round, seconds, decay);
    if (flow->max_deferred_wait_expiry_time < now) flow->max_deferred_wait = {};
    const TimePoint min_arrival_time =
        std::min(now - kDelayedRequestLifetime, flow->head() ? flow->head()->arrival_time : now);
    flow->delayed_requests.erase(flow->delayed_requests.begin(), flow->FindDelayedRequest(min_arrival_time));

    flow->reserved_cost = flow->queued_seconds = 0;
    UpdateQueuedTime(*flow);

    double confirmed_cost = flow->estimator.CloseRound();
    if (IsLocal(*flow))
      confirmed_cost += flow->estimator.ApplyCounters(round.cost * typical_multiplier_, typical_multiplier_);
    tags_.UpdateService(*flow, confirmed_cost, flow->estimator.GetEstimatedCost(), now);
    if (!IsActiveHere(*flow, now)) continue;
    const double entitled_cost_per_s =
        IsClaimingMore(*flow) ? flow->entitled_fraction / flow->GetSecondsPerCost() : round.cost / seconds;
    usage.push_back(
        {.job = flow->job(),
         .cost_per_s = static_cast<float>(round.cost / seconds),
         .bytes_per_s = static_cast<float>(round.bytes / seconds),
         .entitled_cost_per_s = static_cast<float>(entitled_cost_per_s),
         .wait_cost_per_s = static_cast<float>(std::exchange(flow->round_wait_cost, 0) / seconds),
         .disk_count = 1,
         .backlogged_disk_count = flow->average.backlog_seconds > kMinBackloggedFraction ? 1U : 0U,
         .contended_disk_count = is_contended ? 1U : 0U,
         .min_latency_s = static_cast<float>(flow->gathering.min_latency_seconds),
         .pending_bytes = static_cast<float>(flow->in_flight.pending_bytes)});
    flow->coscheduling.CloseRound(closed_round_time_, round.backlog_seconds, executor_.GetWallTime(),
                                  usage.back());
  }
  RemoveIdleFlows(now);
  UpdateAllocation(now);
  std::ranges::sort(usage, {}, &JobUsage::job);
  return usage;
}

void FairQueue::UpdateAllocation(TimePoint now) {
  std::vector<TimeClaim> claims;
  // A disk with little load assumes that a new job is as wide as the cluster.
  double client_seconds = 0.01;
  double weighted_multiplier =
      client_seconds * (options_.policy == SchedulingPolicy::kGlobal ? cluster_disk_count_ : 1);
  bool needs_rebase = false;
  utilization_ = claimed_weight_ = claimed_weight_per_disk_ = 0;
  double excess_wait_s = 0;
  for (const Flow* flow : active_flows_) {
    const double weight = weights_->GetShare(flow->job()).weight;
    if (flow->average.seconds > 0 || IsClaimingMore(*flow)) claims.push_back(BuildClaim(*flow, weight));
    if (IsClaimingMore(*flow)) {
      claimed_weight_ += weight;
      claimed_weight_per_disk_ += weight / flow->estimator.disk_count();
    }
    utilization_ = std::min(1.0, utilization_ + flow->average.seconds);
    needs_rebase = needs_rebase || tags_.NeedsRebase(*flow);
    if (IsLocal(*flow) || !IsActiveHere(*flow, now)) continue;
    client_seconds += flow->average.seconds;
    excess_wait_s += flow->average.seconds * (flow->GetWaitSeconds(now) - flow->GetMeanWaitSeconds());
    weighted_multiplier += flow->average.seconds * flow->estimator.GetMultiplier();
  }
  excess_wait_s_ += (1 - ComputeDecay(closed_round_time_, kAverageTime)) * (excess_wait_s - excess_wait_s_);
  typical_multiplier_ = weighted_multiplier / client_seconds;
  allocation_ = MaxMinAllocation(std::move(claims));
  arrived_time_weight_ = 0;
  if (needs_rebase) {
    for (auto& [job, flow] : flows_) tags_.RebaseJob(flow);
    tags_.FinishRebase();
  }
  tags_.StartRound(now);
  for (Flow* flow : active_flows_) UpdateEntitlement(*flow, now);
}

void FairQueue::RemoveIdleFlows(TimePoint now) {
  std::erase_if(active_flows_, [&](Flow* flow) {
    flow->is_listed = flow->head() || now < flow->cluster_active_time + kAverageTime;
    return !flow->is_listed;
  });
  if (now - removal_time_ < kFlowTimeout) return;
  removal_time_ = now;
  absl::erase_if(flows_, [&](const auto& entry) {
    const Flow& flow = entry.second;
    return !flow.is_listed && now - flow.cluster_active_time > kFlowTimeout &&
           !TagQueue::IsAtLimit(flow, now) && turn_.flow != &flow;
  });
}

void FairQueue::SetClusterUsage(const UsageList& usage, uint32_t cluster_disk_count) {
  const TimePoint now = executor_.GetTime();
  cluster_disk_count_ = std::max(cluster_disk_count, 1U);
  if (!options_.is_counters_enabled) return;
  usage_expiry_time_ = now + 2 * kRoundTime;
  const double decay = ComputeDecay(closed_round_time_, kAverageTime);
  // A job whose requests are rare must not find a new credit on each disk, so its tags start before they
  // arrive.
  for (const JobUsage& entry : usage) {
    Flow& flow = ListFlow(entry.job, now);
    if (IsLocal(flow)) continue;
    const double cost = entry.cost_per_s * ConvertToSeconds(closed_round_time_);
    const double confirmed_cost = flow.estimator.ApplyCounters(cost, entry.disk_count);
    if (cost > 0) flow.disk_phase = ConvertToFraction(executor_.GenerateRandom());
    flow.gathering.cluster_min_latency_seconds =
        std::min<double>(entry.min_latency_s, ConvertToSeconds(kMaxMinLatency));
    flow.in_flight.cluster_pending_bytes = entry.pending_bytes;
    flow.in_flight.cluster_bytes_per_s = entry.bytes_per_s;
    flow.cluster_disk_count = flow.cluster_disk_count * decay + entry.disk_count;
    flow.cluster_contended_disk_count =
        flow.cluster_contended_disk_count * decay + entry.contended_disk_count;
    flow.cluster_sample_weight = flow.cluster_sample_weight * decay + 1;
    flow.cluster_cost = flow.cluster_cost * decay + entry.cost_per_s;
    flow.cluster_bytes = flow.cluster_bytes * decay + entry.bytes_per_s;
    flow.cluster_wait_cost = flow.cluster_wait_cost * decay + entry.wait_cost_per_s;
    flow.coscheduling.ApplyCounters(entry, closed_round_time_, now);
    tags_.ForgiveDebt(flow, flow.GetMeanWaitSeconds(), now);
    std::optional<double> confirmed_bytes;
    if (cost > 0) confirmed_bytes = confirmed_cost * entry.bytes_per_s / entry.cost_per_s;
    tags_.UpdateService(flow, confirmed_cost, flow.estimator.GetEstimatedCost(), now, confirmed_bytes);
  }
  PlanSuspensions(now);
  // A changed limit or plan may have made a job eligible.
  if (wake_ && turn_.flow == nullptr && tags_.FindOldestJob() != nullptr) wake_();
}

void FairQueue::ChargeLimits(const UsageList& usage) {
  if (!options_.is_counters_enabled) return;
  const TimePoint now = executor_.GetTime();
  for (const JobUsage& entry : usage) {
    if (weights_->GetShare(entry.job).limit_bytes_per_s == 0) continue;
    Flow& flow = ListFlow(entry.job, now);
    if (!IsLocal(flow))
      tags_.ChargeLimit(flow, entry.bytes_per_s * ConvertToSeconds(closed_round_time_), now);
  }
}

void FairQueue::PlanSuspensions(TimePoint now) {
  std::vector<Competitor> competitors;
  for (Flow* flow : active_flows_) {
    flow->coscheduling.ClearPlan();
    if (IsLocal(*flow) || !IsActiveHere(*flow, now)) continue;
    const FlowAverage& average = flow->average;
    competitors.push_back({.job = &flow->coscheduling,
                           .share = flow->share(),
                           .wait_seconds = flow->GetMeanWaitSeconds(),
                           .copy_count = average.seconds > 0 ? 2 - average.read_seconds / average.seconds : 1,
                           .disk_fraction = average.seconds});
  }
  Coscheduler::Plan(std::move(competitors), now);
  UpdateSuspensions(now);
}

void FairQueue::UpdateSuspensions(TimePoint now) {
  const WallTime wall_time = executor_.GetWallTime();
  // A plan lasts only as long as the counters from which it follows.
  const bool has_plan = HasCounters(now);
  suspension_update_time_ = TimePoint::max();
  for (Flow* flow : active_flows_) {
    if (has_plan && flow->coscheduling.HasSuspension()) {
      suspension_update_time_ = std::min({suspension_update_time_, usage_expiry_time_,
                                          now + flow->coscheduling.GetTimeToTransition(wall_time)});
    }
    const bool is_suspended = has_plan && flow->coscheduling.IsSuspended(wall_time);
    if (std::exchange(flow->is_suspended, is_suspended) == is_suspended || !flow->head()) continue;
    QueueHead head = *flow->head();
    head.is_suspended = is_suspended;
    tags_.SetHead(*flow, head, now);
  }
}

DiskLoad FairQueue::GetLoad() const {
  const bool is_rate_known = streamed_seconds_ >= kMinStreamedSeconds;
  DiskLoad load{.streaming_bytes_per_s =
                    is_rate_known ? static_cast<float>(costs_.streaming_bytes_per_s) : 0};
  for (const Flow* flow : active_flows_) {
    const FlowAverage& average = flow->average;
    load.utilization += flow->average.seconds;
    // A repair keeps its share of a few disks for long, and a striped writer would run at their pace.
    if (flow->job() == kRepairJob) load.other_fraction += static_cast<float>(average.seconds);
    if (average.seconds < kMinReportedFraction || IsSystemJob(flow->job())) continue;
    load.jobs.push_back(
        {.job = flow->job(),
         .weight = static_cast<float>(flow->share().weight),
         .cost_per_s = static_cast<float>(average.cost),
         .read_fraction = static_cast<float>(average.read_seconds + average.displaced_seconds),
         .write_fraction = static_cast<float>(std::max(0.0, average.seconds - average.read_seconds)),
         .backlog_fraction = static_cast<float>(average.backlog_seconds),
         .is_limited = flow->share().limit_bytes_per_s > 0,
         .reserved_cost_per_s = static_cast<float>(flow->share().reservation_bytes_per_s *
                                                   (average.bytes > 1 ? average.cost / average.bytes : 1))});
  }
  load.excess_wait_s = static_cast<float>(excess_wait_s_);
  load.utilization = std::min(load.utilization, 1.0F);
  const auto get_time_fraction = [](const JobLoad& job) { return job.read_fraction + job.write_fraction; };
  std::ranges::stable_sort(load.jobs, std::greater<>(), get_time_fraction);
  for (; load.jobs.size() > kMaxReportedJobCount; load.jobs.pop_back()) {
    load.other_fraction += get_time_fraction(load.jobs.back());
  }
  return load;
}

}  // namespace fairfs
