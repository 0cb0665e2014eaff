// The periodic part of FairQueue: averages, multipliers, entitlements and reports.
#include <algorithm>

#include "scheduler/fair_queue.h"
#include "scheduler/tuning.h"

namespace fairfs {
namespace {

constexpr Duration kRefreshInterval = 25ms;
constexpr Duration kFastAverageTime = 150ms;
constexpr Duration kSlowAverageTime = 1s;
constexpr Duration kAdmittedFractionTime = 300ms;
// The time until the counters cover a job that has just started.
constexpr Duration kStartTime = 300ms;
constexpr Duration kCounterTimeout = 1s;
constexpr Duration kFlowTimeout = 60s;
// A disk remembers this much of a job's cluster-wide service, or two slices on each of its disks.
constexpr Duration kMaxUnpaidTime = 1500ms;
constexpr uint64_t kInitialSliceBytes = 256 * kKiB;
// Charges omit some of the disk's time, such as flushes, so a disk counts as idle only below this load.
constexpr double kSaturatedFraction = 0.8;
constexpr size_t kMaxReportedJobCount = 128;
constexpr double kMinReportedFraction = 0.0002;

bool IsActive(const Flow& flow, TimePoint now) {
  return flow.backlog || now - flow.active_time < kActivityTimeout;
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
    flow.share = weights_->GetShare(job);
    flow.slice_bytes = kInitialSliceBytes;
    flow.slice_cost = kInitialSliceBytes / 2.0;
    flow.slice_seconds = kInitialSliceBytes / costs_.streaming_bytes_per_s;
    flow.weight_tag = std::numeric_limits<double>::lowest();
  }
  if (is_new || (!IsActive(flow, now) && flow.cluster_usage.disk_count == 0)) {
    flow.start_time = now;
    flow.is_starting = true;
    flow.fast = flow.slow = {};
    flow.multiplier = typical_multiplier_;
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

void FairQueue::ConsumeNote(const RequestTag& tag) {
  // The counters include everything that notes report, so only one of the two is used at a time.
  const TimePoint now = executor_.GetTime();
  if (!options_.is_notes_enabled || tag.note.total_cost == 0 || HasCounters(now)) return;
  Flow& flow = TouchFlow(tag.job, now);
  flow.interval.note_cost += flow.ledger.ConsumeNote(tag.note);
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

  double idle_seconds = kSaturatedFraction * ConvertToSeconds(elapsed);
  double client_fraction = 0;
  double weighted_multiplier = 0;
  std::vector<TimeClaim> claims;
  for (auto& [job, flow] : flows_) {
    idle_seconds -= flow.interval.seconds;
    // Rebasing the tags on the virtual time keeps their precision whatever the range of weights.
    const JobShare share = weights_->GetShare(job);
    flow.weight_tag = (flow.weight_tag - virtual_time_) * flow.share.weight / share.weight;
    flow.floor_tag = (flow.floor_tag - floor_time_) * flow.share.weight / share.weight;
    if (share.limit_bytes_per_s != flow.share.limit_bytes_per_s)
      flow.limit_tag = std::min(flow.limit_tag, now);
    flow.share = share;
    RefreshMultiplier(flow, now, elapsed);
    claims.push_back(BuildClaim(flow));
    if (flow.is_starting || IsSystemJob(job)) continue;
    client_fraction += flow.slow.time_fraction;
    weighted_multiplier += flow.slow.time_fraction * flow.multiplier;
  }
  virtual_time_ = floor_time_ = 0;
  const double default_multiplier = options_.policy == SchedulingPolicy::kGlobal ? cluster_disk_count_ : 1;
  typical_multiplier_ = client_fraction > 0.05 ? weighted_multiplier / client_fraction : default_multiplier;

  allocation_ = MaxMinAllocation(std::move(claims));
  const double admitted_decay = ComputeDecay(elapsed, kAdmittedFractionTime);
  for (auto& [job, flow] : flows_) {
    RefreshEntitlement(flow);
    flow.admitted_fraction += (1 - admitted_decay) * (flow.entitled_fraction - flow.admitted_fraction);
    if (flow.weight_tag > 0 && idle_seconds > 0) {
      // Nobody wanted the idle time, so it repays debts.
      flow.weight_tag = std::max(0.0, flow.weight_tag - idle_seconds / flow.GetTimeWeight());
    }
    // A backlogged job keeps the credit that it gains while it waits for its turn.
    if (!flow.backlog || flow.limit_tag > now - kRefreshInterval) ClampCredit(flow);
  }
}

void FairQueue::RefreshMultiplier(Flow& flow, TimePoint now, Duration elapsed) {
  if (flow.backlog) flow.interval.backlog_time += now - std::exchange(flow.backlog_time, now);
  const FlowInterval interval = std::exchange(flow.interval, {});
  const bool has_counters = HasCounters(now);
  if (!has_counters) flow.cluster_usage = {};
  // No job can receive more than all disks deliver, whatever its notes claim.
  const double max_note_cost =
      cluster_disk_count_ * costs_.streaming_bytes_per_s * ConvertToSeconds(kFastAverageTime);
  const double reported_cost = has_counters ? flow.cluster_usage.cost_per_s * ConvertToSeconds(elapsed)
                                            : std::min(interval.note_cost, max_note_cost);
  flow.fast.AddSample(interval, reported_cost, elapsed, kFastAverageTime);
  flow.slow.AddSample(interval, reported_cost, elapsed, kSlowAverageTime);
  flow.ledger.Decay(elapsed);
  if (options_.policy != SchedulingPolicy::kGlobal) return;

  if (flow.is_starting && now - flow.start_time >= kStartTime) {
    flow.is_starting = false;
    flow.ledger.ResetMultiplier(flow.multiplier);
    // These tags were advanced as if the job used every disk.
    const double width_fraction =
        std::max(flow.cluster_usage.disk_count, 1U) / static_cast<double>(cluster_disk_count_);
    for (TimePoint* tag : {&flow.limit_tag, &flow.reservation_tag}) {
      if (*tag > now) *tag = now + ConvertFromSeconds(ConvertToSeconds(*tag - now) * width_fraction);
    }
  }
  const double max_unpaid_cost =
      std::max({std::max(flow.fast.cluster_cost_per_s, flow.slow.cluster_cost_per_s) *
                    ConvertToSeconds(kMaxUnpaidTime),
                2.0 * flow.cluster_usage.disk_count * flow.slice_cost});
  flow.ledger.AddService(reported_cost, max_unpaid_cost);
  // Background work is local to its disk, so it competes by weight alone.
  const bool is_estimated = flow.is_starting || IsSystemJob(flow.job);
  flow.multiplier = is_estimated ? typical_multiplier_ : flow.ledger.GetMultiplier(flow.slice_cost);
}

void FairQueue::RefreshEntitlement(Flow& flow) const {
  flow.entitled_fraction = allocation_.ComputeEntitlement(BuildClaim(flow));

  flow.tag_per_s = flow.entitled_fraction / flow.GetTimeWeight();
}

UsageList FairQueue::GetUsage() {
  const TimePoint now = executor_.GetTime();
  Refresh(now);
  UsageList usage;
  for (const auto& [job, flow] : flows_) {
    if (!IsActive(flow, now)) continue;
    const bool is_claiming = flow.IsMostlyBacklogged() && flow.share.limit_bytes_per_s == 0;
    const double entitled_cost_per_s =
        is_claiming ? flow.entitled_fraction * flow.slice_cost / flow.slice_seconds : flow.fast.cost_per_s;
    usage.push_back({.job = job,
                     .cost_per_s = static_cast<float>(flow.fast.cost_per_s),
                     .bytes_per_s = static_cast<float>(flow.fast.bytes_per_s),
                     .entitled_cost_per_s = static_cast<float>(entitled_cost_per_s),
                     .disk_count = 1});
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
  }
  // A changed limit may have made a job eligible.
  if (wake_ && !turn_.flow && !backlogged_flows_.empty()) wake_();
}

DiskLoad FairQueue::GetLoad() {
  Refresh(executor_.GetTime());
  DiskLoad load{.streaming_bytes_per_s = has_costs_ ? static_cast<float>(costs_.streaming_bytes_per_s) : 0};
  for (const auto& [job, flow] : flows_) {
    const FlowAverages& average = flow.slow;
    load.utilization += average.time_fraction;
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
