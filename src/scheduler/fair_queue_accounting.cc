// The periodic part of FairQueue: averages, multipliers, entitlements and reports.
#include <algorithm>

#include "scheduler/fair_queue.h"
#include "scheduler/tuning.h"

namespace fairfs {
namespace {

constexpr Duration kRefreshInterval = 25ms;
constexpr Duration kFastAverageTime = 150ms;
constexpr Duration kSlowAverageTime = 1s;
// A job's reads move among its disks from second to second, and a segment outlives that.
constexpr Duration kSlowestAverageTime = 5s;
constexpr Duration kAdmittedFractionTime = 300ms;
// The time until the counters cover a job that has just started.
constexpr Duration kStartTime = 300ms;
constexpr Duration kCounterTimeout = 1s;
constexpr Duration kFlowTimeout = 60s;
// The time constants with which the tags absorb the difference between reported and predicted service.
constexpr Duration kNoteCorrectionTime = 700ms;
constexpr Duration kCounterCorrectionTime = 120ms;
// A job with little service on this disk is assumed to spread no more unevenly than this over its disks.
constexpr double kMaxMultiplierPerDisk = 1.5;

// See RefreshFloors. The refill rate bounds what a narrow job can lose in the long run.
constexpr Duration kMaxTransitionTime = 1400ms;
constexpr double kTransitionRefillRate = 0.05;
constexpr uint32_t kMinTransitionWidthRatio = 4;
// What a striped job gets on its most contended disk, it gets on all the others too.
constexpr double kCoupledFloorFraction = 0.02;
// Leaves room for the noise in the estimate of a share.
constexpr double kMaxDebtOverrun = 2;
constexpr uint64_t kInitialSliceBytes = 256 * kKiB;
// The first estimates of the streaming rate are several times too high. Placement would overload the disks
// whose reports are the oldest.
constexpr double kMinStreamedSeconds = 1;
constexpr size_t kMaxReportedJobCount = 128;
constexpr double kMinReportedFraction = 0.0002;

bool IsActive(const Flow& flow, TimePoint now) {
  return flow.backlog || now - flow.active_time < kActivityTimeout;
}

void RefundPrediction(Flow& flow, FlowRound& round) {
  flow.uncharged.weight_cost -= round.predicted.weight_cost;
  flow.uncharged.rate_cost -= round.predicted.rate_cost;
  round.predicted = {};
}

// The multiplier of a job that has waited here for a moment rises, which must not shrink its allowance.
double ComputeSteadyEntitlement(const Flow& flow) {
  if (flow.is_starting) return flow.entitled_fraction;
  const double multiplier = std::clamp(flow.slowest.cluster_cost_per_s / (flow.slowest.cost_per_s + 1), 1.0,
                                       flow.charge_multiplier);
  return std::min(flow.entitled_fraction * flow.multiplier / multiplier, 1.0);
}

TimeClaim BuildClaim(const Flow& flow) {
  const bool is_unlimited = flow.IsMostlyBacklogged() && flow.share.limit_bytes_per_s == 0;
  return {.weight = flow.GetTimeWeight(), .demand = is_unlimited ? 1 : flow.slow.time_fraction};
}

}  // namespace

Flow& FairQueue::TouchFlow(JobId job, TimePoint now) {
  const auto [entry, is_new] = flows_.try_emplace(job);
  Flow& flow = entry->second;
  if (is_new) {
    flow.job = job;
    flow.floor_fraction = kFloorFraction;
    flow.transition_seconds = ConvertToSeconds(kMaxTransitionTime);
    flow.share = weights_->GetShare(job);
    flow.slice_bytes = kInitialSliceBytes;
    flow.slice_cost = kInitialSliceBytes / 2.0;
    flow.slice_seconds = kInitialSliceBytes / costs_.streaming_bytes_per_s;
    flow.weight_tag = std::numeric_limits<double>::lowest();
  }
  if (is_new || (!IsActive(flow, now) && flow.cluster_usage.disk_count == 0)) {
    flow.start_time = now;
    flow.is_starting = true;
    flow.fast = flow.slow = flow.slowest = {};
    flow.multiplier = flow.charge_multiplier = typical_multiplier_;
    flow.open_round = flow.reported_round = {};
    flow.uncharged = {};
    flow.pacer = {};
    RefreshEntitlement(flow);
    flow.admitted_fraction = flow.entitled_fraction;
    ClampCredit(flow);
  }
  flow.active_time = now;
  return flow;
}

bool FairQueue::HasCounters(TimePoint now) const {
  return options_.is_counters_enabled && now < usage_expiry_time_;
}

void FairQueue::RecordArrival(const RequestTag& tag) {
  const TimePoint now = executor_.GetTime();
  Flow& flow = TouchFlow(tag.job, now);
  flow.pacer.RecordArrival(tag, /*is_deferred=*/false, now);
  flow.RecordClientWait(tag.client_wait, now);
  // The counters include everything that notes report, so only one of the two is used at a time.
  if (!options_.is_notes_enabled || tag.note.total_cost == 0 || HasCounters(now)) return;
  flow.interval.note_cost += flow.notes.ConsumeNote(tag.note);
}

void FairQueue::Refresh(TimePoint now) {
  const Duration elapsed = now - refresh_time_;
  if (elapsed < kRefreshInterval) return;
  refresh_time_ = now;
  std::erase_if(flows_, [&](const auto& entry) {
    const Flow& flow = entry.second;
    const bool is_expired = !flow.backlog && now - std::max(flow.active_time, flow.limit_tag) > kFlowTimeout;
    if (is_expired && turn_.flow == &flow) turn_ = {};
    if (is_expired && bursting_flow_ == &flow) bursting_flow_ = nullptr;
    return is_expired;
  });

  const double virtual_time = std::exchange(virtual_time_, 0);
  const double floor_time = std::exchange(floor_time_, 0);
  double client_fraction = 0;
  double weighted_multiplier = 0;
  std::vector<TimeClaim> claims;
  for (auto& [job, flow] : flows_) {
    // Rebasing the tags on the virtual time keeps their precision whatever the range of weights.
    const JobShare share = weights_->GetShare(job);
    flow.weight_tag = (flow.weight_tag - virtual_time) * flow.share.weight / share.weight;
    flow.floor_tag = (flow.floor_tag - floor_time) * flow.share.weight / share.weight;
    if (share.limit_bytes_per_s != flow.share.limit_bytes_per_s)
      flow.limit_tag = std::min(flow.limit_tag, now);
    flow.share = share;
    RefreshMultiplier(flow, now, elapsed);
    claims.push_back(BuildClaim(flow));
    if (flow.is_starting || IsSystemJob(job) || !IsActive(flow, now)) continue;
    client_fraction += flow.slow.time_fraction;
    weighted_multiplier += flow.slow.time_fraction * flow.charge_multiplier;
  }

  const double default_multiplier = options_.policy == SchedulingPolicy::kGlobal ? cluster_disk_count_ : 1;
  typical_multiplier_ =
      client_fraction > 0.05 ? std::max(weighted_multiplier / client_fraction, 1.0) : default_multiplier;

  RefreshFloors(elapsed);
  allocation_ = MaxMinAllocation(std::move(claims));
  const double admitted_decay = ComputeDecay(elapsed, kAdmittedFractionTime);
  for (auto& [job, flow] : flows_) {
    RefreshEntitlement(flow);
    flow.admitted_fraction +=
        (1 - admitted_decay) * (ComputeSteadyEntitlement(flow) - flow.admitted_fraction);
    ClampCredit(flow);
    // A debt from a time when the job's share was much larger would take too long to repay.
    flow.weight_tag = std::min(flow.weight_tag, kMaxDebtOverrun * ComputeMaxDebt(flow));
  }
}

void FairQueue::RefreshMultiplier(Flow& flow, TimePoint now, Duration elapsed) {
  if (flow.backlog) flow.interval.backlog_time += now - std::exchange(flow.backlog_time, now);
  const FlowInterval interval = std::exchange(flow.interval, {});
  const bool has_counters = HasCounters(now);
  if (!has_counters) {
    flow.cluster_usage = {};
    flow.pacer = {};
    RefundPrediction(flow, flow.open_round);
    RefundPrediction(flow, flow.reported_round);
  }
  // No job can receive more than all disks deliver, whatever its notes claim.
  const double max_note_cost =
      cluster_disk_count_ * costs_.streaming_bytes_per_s * ConvertToSeconds(kFastAverageTime);
  const double reported_cost = has_counters ? flow.cluster_usage.cost_per_s * ConvertToSeconds(elapsed)
                                            : std::min(interval.note_cost, max_note_cost);
  flow.fast.AddSample(interval, reported_cost, elapsed, kFastAverageTime);
  flow.slow.AddSample(interval, reported_cost, elapsed, kSlowAverageTime);
  flow.slowest.AddSample(interval, reported_cost, elapsed, kSlowestAverageTime);
  if (options_.policy != SchedulingPolicy::kGlobal) return;

  flow.is_starting = flow.is_starting && now - flow.start_time < kStartTime;
  // Background work is local to its disk, so it competes by weight alone.
  if (flow.is_starting || IsSystemJob(flow.job)) {
    flow.multiplier = flow.charge_multiplier = typical_multiplier_;
  } else {
    const double local_cost_per_s = flow.slow.cost_per_s + flow.slice_cost / ConvertToSeconds(kFlowTimeout);
    flow.multiplier = std::max(1.0, flow.slow.cluster_cost_per_s / local_cost_per_s);
    const uint32_t disk_count =
        has_counters ? std::max(flow.cluster_usage.disk_count, 1U) : cluster_disk_count_;
    flow.charge_multiplier = std::min(flow.multiplier, kMaxMultiplierPerDisk * disk_count);
  }
  if (IsSystemJob(flow.job)) return;
  if (has_counters) return CorrectTags(flow, 0, 1 - ComputeDecay(elapsed, kCounterCorrectionTime), now);
  CorrectTags(flow, std::max(reported_cost, interval.cost),
              flow.is_starting ? 0 : 1 - ComputeDecay(elapsed, kNoteCorrectionTime), now);
}

void FairQueue::CorrectTags(Flow& flow, double cluster_cost, double gain, TimePoint now) const {
  const auto take_correction = [&](double& uncharged_cost) {
    const double correction = gain * (uncharged_cost + cluster_cost);
    uncharged_cost += cluster_cost - correction;
    return correction;
  };
  MoveWeightTag(flow, take_correction(flow.uncharged.weight_cost));
  MoveRateTags(flow, take_correction(flow.uncharged.rate_cost), now);
}

// When a narrow job arrives, a wide writer still has segments on this disk. Pushing it down to its final
// share at once would slow it on all its disks, so it keeps its per-server share while placement moves it
// away.
void FairQueue::RefreshFloors(Duration elapsed) {
  const Flow* narrowest = nullptr;
  for (const auto& [job, flow] : flows_) {
    const uint32_t disk_count = flow.cluster_usage.disk_count;
    if (IsSystemJob(job) || !flow.IsMostlyBacklogged() || flow.IsSeekBound() || disk_count == 0) continue;
    if (!narrowest || disk_count < narrowest->cluster_usage.disk_count) narrowest = &flow;
  }
  for (auto& [job, flow] : flows_) {
    const bool is_displaced =
        narrowest && !flow.is_reading && flow.start_time + kStartTime < narrowest->start_time &&
        flow.cluster_usage.disk_count >= kMinTransitionWidthRatio * narrowest->cluster_usage.disk_count;
    if (!is_displaced) {
      flow.transition_seconds =
          std::min(flow.transition_seconds + kTransitionRefillRate * ConvertToSeconds(elapsed),
                   ConvertToSeconds(kMaxTransitionTime));
    }
    const double usual_fraction = flow.pacer.is_coupled() ? kCoupledFloorFraction : kFloorFraction;
    const double fraction = is_displaced && flow.transition_seconds > 0 ? 1 : usual_fraction;
    flow.floor_tag *= std::exchange(flow.floor_fraction, fraction) / fraction;
  }
}

void FairQueue::RefreshEntitlement(Flow& flow) const {
  flow.entitled_fraction = allocation_.ComputeEntitlement(BuildClaim(flow));

  flow.tag_per_s = flow.entitled_fraction / flow.GetTimeWeight();
}

UsageList FairQueue::GetUsage() {
  const TimePoint now = executor_.GetTime();
  Refresh(now);
  reported_round_time_ = std::max<Duration>(now - std::exchange(round_start_time_, now), 1ms);
  const double seconds = ConvertToSeconds(reported_round_time_);
  UsageList usage;
  for (auto& [job, flow] : flows_) {
    RefundPrediction(flow, flow.reported_round);  // Its sum did not arrive.
    const FlowRound& round = flow.reported_round = std::exchange(flow.open_round, {});
    if (!IsActive(flow, now)) continue;
    const bool is_claiming = flow.IsMostlyBacklogged() && flow.share.limit_bytes_per_s == 0;
    const double entitled_cost_per_s =
        is_claiming ? flow.entitled_fraction * flow.slice_cost / flow.slice_seconds : round.cost / seconds;
    usage.push_back({.job = job,
                     .cost_per_s = static_cast<float>(round.cost / seconds),
                     .bytes_per_s = static_cast<float>(round.bytes / seconds),
                     .entitled_cost_per_s = static_cast<float>(entitled_cost_per_s),
                     .disk_count = 1});
    const Duration queue_time = flow.backlog ? now - flow.backlog->oldest_arrival_time : 0s;
    flow.pacer.ReportRound(queue_time, flow.GetShareRatio(), reported_round_time_, now, usage.back());
    if (!options_.is_pacing_enabled || options_.policy != SchedulingPolicy::kGlobal)
      usage.back().paced_fraction = 0;
  }
  return usage;
}

void FairQueue::SetClusterUsage(const UsageList& usage, uint32_t cluster_disk_count) {
  const TimePoint now = executor_.GetTime();
  Refresh(now);
  usage_expiry_time_ = now + kCounterTimeout;
  cluster_disk_count_ = std::max(cluster_disk_count, 1U);
  for (auto& [job, flow] : flows_) {
    const JobUsage* entry = FindUsage(usage, job);
    flow.cluster_usage = entry ? *entry : JobUsage{};
    flow.pacer.SetClusterUsage(flow.cluster_usage, reported_round_time_);
    if (IsSystemJob(job) || options_.policy != SchedulingPolicy::kGlobal || !HasCounters(now)) continue;
    RefundPrediction(flow, flow.reported_round);
    CorrectTags(flow, flow.cluster_usage.cost_per_s * ConvertToSeconds(reported_round_time_), /*gain=*/0,
                now);
  }
  // A changed limit may have made a job eligible.
  if (wake_ && !turn_.flow && !backlogged_flows_.empty()) wake_();
}

DiskLoad FairQueue::GetLoad() {
  Refresh(executor_.GetTime());
  const bool is_rate_known = streamed_seconds_ >= kMinStreamedSeconds;
  DiskLoad load{.streaming_bytes_per_s =
                    is_rate_known ? static_cast<float>(costs_.streaming_bytes_per_s) : 0};
  for (const auto& [job, flow] : flows_) {
    const bool is_reader =
        flow.slow.read_fraction > flow.slow.time_fraction / 2 && flow.cluster_usage.disk_count > 0;
    const FlowAverages& average = is_reader ? flow.slowest : flow.slow;
    load.utilization += flow.slow.time_fraction;
    if (average.time_fraction < kMinReportedFraction || IsSystemJob(job)) continue;
    load.jobs.push_back(
        {.job = job,
         .weight = static_cast<float>(flow.share.weight),
         .cost_per_s = static_cast<float>(average.cost_per_s),
         .read_fraction = static_cast<float>(average.read_fraction + average.displaced_fraction),
         .write_fraction = static_cast<float>(std::max(0.0, average.time_fraction - average.read_fraction)),
         .backlog_fraction = static_cast<float>(average.backlog_fraction),
         .is_limited = flow.share.limit_bytes_per_s > 0});
  }
  load.utilization = std::min(load.utilization, 1.0F);
  const auto get_time_fraction = [](const JobLoad& job) { return job.read_fraction + job.write_fraction; };
  std::ranges::stable_sort(load.jobs, std::greater<>(), get_time_fraction);
  for (; load.jobs.size() > kMaxReportedJobCount; load.jobs.pop_back()) {
    load.other_fraction += get_time_fraction(load.jobs.back());
  }
  return load;
}

}  // namespace fairfs
