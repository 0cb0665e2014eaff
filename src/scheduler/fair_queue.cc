// Dispatch and charging. See also fair_queue_accounting.cc and fair_queue_admission.cc.
#include "scheduler/fair_queue.h"

#include <algorithm>

#include "scheduler/tuning.h"

namespace fairfs {
namespace {

// A quantum is the job's entitled part of kRoundTime, within bounds.
constexpr Duration kRoundTime = 200ms;
constexpr Duration kMaxQuantum = 64ms;
// Writers share the log, but a reader's turn costs a seek out and a seek back.
constexpr int kReadQuantumSeekCount = 4;

// Only a job with this much credit preempts, so a backlog of small reads is served in batches.
constexpr Duration kBurstCredit = 100ms;
constexpr double kMaxLightShareFraction = 0.5;
// A few reads in a row on one disk say little about the job's rate on the others.
constexpr double kLocalRateDiscount = 0.5;
// Service ahead of the weight tag's order leaves at most this much debt, or that of a few slices.
constexpr Duration kMaxDebt = kAdmittedDebt + 50ms;
constexpr double kMaxDebtSliceCount = 8;
// The most that one slice is charged for service elsewhere, in time at the job's share: one round of the
// counters.
constexpr Duration kMaxPredictedTime = 100ms;
// A striped operation may overtake younger ones while its job is at most this far ahead of its share.
constexpr Duration kCoordinationSlack = 250ms;
constexpr uint32_t kMinCoordinatedFragmentCount = 4;
// The reservation and limit tags stay within this distance behind the clock.
constexpr Duration kRateSlack = kMaxCredit;
constexpr double kMaxTagStepSeconds = 3600;
// A preempting read costs the interrupted job the seek back, and about as much again because its replica on
// another disk waits too. Placement that overloads such a disk slows a blocking writer on all disks.
constexpr double kDisplacedSeekCount = 2;
// When the queue of a job that uses most of the disk runs empty, the disk idles for up to this long before it
// serves a job that is further ahead. See journal/anticipation.md.
constexpr Duration kAnticipationTime = 10ms;
constexpr double kMinAnticipatedFraction = 0.5;
constexpr double kMinDominantFraction = 0.55;
constexpr double kFullyDominantFraction = 0.7;
constexpr int kQueueCreditFactor = 60;
constexpr double kSliceAverageGain = 1.0 / 8;

bool IsEligible(const Flow& flow, TimePoint now) { return flow.limit_tag <= now; }

// A brief turn of a very heavy job, such as the deletion of a file, clamps the credit of all idle jobs. Their
// rates still show that they may preempt.
bool IsFarBelowShare(const Flow& flow) {
  const double cost_per_s = std::max({flow.slow.cluster_cost_per_s, flow.fast.cluster_cost_per_s,
                                      kLocalRateDiscount * flow.fast.cost_per_s * flow.charge_multiplier});
  return cost_per_s < kMaxLightShareFraction * flow.GetShareCostPerSecond();
}

bool IsStriped(const Flow& flow) {
  return flow.backlog && flow.backlog->fragment_count >= kMinCoordinatedFragmentCount;
}

TimePoint GetOldestArrivalTime(const Flow& flow) {
  return flow.backlog ? flow.backlog->oldest_arrival_time : TimePoint::max();
}

// A blocking writer that uses most of the cluster runs at the pace of the disks where its requests gather. So
// its queue counts as seconds of credit, and other jobs take their turns when that queue is short. The credit
// is bounded, so it buys no rate. See journal/anticipation.md.
double ComputeQueueCredit(const Flow& flow) {
  if (!flow.backlog) return 0;
  const double dominance = std::clamp(
      (flow.slow.time_fraction - kMinDominantFraction) / (kFullyDominantFraction - kMinDominantFraction), 0.0,
      1.0);
  return dominance * ConvertToSeconds(std::min(kMaxCredit, kQueueCreditFactor * flow.backlog->write_time));
}

double ComputeAgedTag(const Flow& flow, TimePoint now) {
  const Duration age = std::clamp<Duration>(now - GetOldestArrivalTime(flow), 0s, kDeadline);
  return flow.weight_tag - (kAgingFactor * ConvertToSeconds(age) + ComputeQueueCredit(flow)) * flow.tag_per_s;
}

WallTime GetOrderingKey(const Flow& flow) {
  return flow.backlog ? flow.backlog->ordering_key : WallTime::max();
}

// Returns the floor time by which `flow` is owed `seconds` of service.
double ComputeFloorStep(const Flow& flow, double seconds) {
  return seconds / (flow.floor_fraction * flow.share.weight);
}

double ComputeFloorDueTime(const Flow& flow) {
  return flow.floor_tag + ComputeFloorStep(flow, ConvertToSeconds(kMinQuantum));
}

// Returns the flow with the lowest `get_key` among those that satisfy `is_candidate`, or nullptr.
template <typename Predicate, typename Projection>
Flow* FindLowest(const std::vector<Flow*>& flows, Predicate is_candidate, Projection get_key) {
  Flow* lowest = nullptr;
  for (Flow* flow : flows) {
    if (is_candidate(*flow) && (!lowest || std::invoke(get_key, *flow) < std::invoke(get_key, *lowest))) {
      lowest = flow;
    }
  }
  return lowest;
}

TimePoint AdvanceRateTag(TimePoint tag, TimePoint now, double bytes, double bytes_per_s) {
  return std::max(tag, now - kRateSlack) +
         ConvertFromSeconds(std::clamp(bytes / bytes_per_s, -kMaxTagStepSeconds, kMaxTagStepSeconds));
}

}  // namespace

FairQueue::FairQueue(Executor& executor, const SchedulerOptions& options)
    : executor_(executor), options_(options), refresh_time_(executor.GetTime()) {}

void FairQueue::SetDiskCosts(const DiskCosts& costs) {
  if (!std::isnormal(costs.streaming_bytes_per_s) || costs.streaming_bytes_per_s < 0) return;
  costs_ = costs;
}

void FairQueue::SetBacklog(JobId job, const std::optional<Backlog>& backlog) {
  const TimePoint now = executor_.GetTime();
  Refresh(now);
  Flow& flow = TouchFlow(job, now);
  if (backlog && !flow.backlog) {
    backlogged_flows_.push_back(&flow);
    flow.backlog_time = now;
    flow.floor_tag = std::max(flow.floor_tag, floor_time_);
    ClampCredit(flow);
  } else if (!backlog && flow.backlog) {
    std::erase(backlogged_flows_, &flow);
    flow.interval.backlog_time += now - flow.backlog_time;
    if (flow.slow.time_fraction > kMinAnticipatedFraction) {
      anticipated_job_ = job;
      anticipation_end_time_ = now + kAnticipationTime;
    }
  }
  const bool is_operation_done = backlog && turn_.reason == TurnReason::kOrderingKey && !flow.is_reading &&
                                 backlog->ordering_key != GetOrderingKey(flow);
  if (turn_.flow == &flow && is_operation_done) turn_.remaining_time = {};
  flow.backlog = backlog;
}

Pick FairQueue::PickNext() {
  const TimePoint now = executor_.GetTime();
  Refresh(now);
  if (options_.policy == SchedulingPolicy::kArrivalOrder) {
    const Flow* flow = FindLowest(
        backlogged_flows_, [](const Flow&) { return true; }, GetOldestArrivalTime);
    return flow ? Pick{.job = flow->job, .reason = TurnReason::kDeadline} : Pick{};
  }
  bursting_flow_ = options_.is_burst_enabled ? FindBurstingFlow(now) : nullptr;
  if (bursting_flow_) return {.job = bursting_flow_->job, .reason = TurnReason::kBurst};

  const Flow* current = turn_.flow;
  if (!current || !current->backlog || turn_.remaining_time <= 0s || !IsEligible(*current, now)) {
    if (ShouldAnticipate(now)) {
      turn_ = {};
      return {.retry_time = anticipation_end_time_};
    }
    turn_ = ChooseTurn(now);
    if (turn_.flow) turn_.remaining_time = ComputeQuantum(*turn_.flow, turn_.reason);
  }
  if (turn_.flow) return {.job = turn_.flow->job, .reason = turn_.reason};
  Pick pick;
  for (const Flow* flow : backlogged_flows_) {
    pick.retry_time = std::min({pick.retry_time, flow->limit_tag, flow->GetDeadline()});
  }
  return pick;
}

std::optional<JobId> FairQueue::PickCachedJob() {
  const TimePoint now = executor_.GetTime();
  const auto is_due = [&](const Flow& flow) {
    return flow.backlog && flow.backlog->is_cached && IsEligible(flow, now) &&
           ComputeAgedTag(flow, now) <= virtual_time_;
  };
  const Flow* flow = FindLowest(backlogged_flows_, is_due, &Flow::weight_tag);
  return flow ? flow->job : PickNext().job;
}

void FairQueue::RecordReadAhead(JobId job, Duration device_time) {
  if (turn_.flow && turn_.flow->job == job) turn_.remaining_time -= device_time;
}

bool FairQueue::ShouldAnticipate(TimePoint now) const {
  if (now >= anticipation_end_time_ || backlogged_flows_.empty()) return false;
  const Flow& anticipated = flows_.at(anticipated_job_);
  if (anticipated.backlog || !IsEligible(anticipated, now)) return false;
  return std::ranges::all_of(backlogged_flows_, [&](const Flow* flow) {
    const bool is_below_reservation = flow->share.reservation_bytes_per_s > 0 && flow->reservation_tag <= now;
    return flow->GetDeadline() > now && !is_below_reservation &&
           ComputeAgedTag(*flow, now) > anticipated.weight_tag;
  });
}

Flow* FairQueue::FindBurstingFlow(TimePoint now) const {
  const auto can_burst = [&](const Flow& flow) {
    return flow.backlog && (flow.backlog->is_short || flow.IsSeekBound()) && IsEligible(flow, now) &&
           (flow.weight_tag + flow.tag_per_s * ConvertToSeconds(kBurstCredit) <= virtual_time_ ||
            IsFarBelowShare(flow));
  };
  return FindLowest(backlogged_flows_, can_burst, GetOldestArrivalTime);
}

FairQueue::Turn FairQueue::ChooseTurn(TimePoint now) {
  const auto is_eligible = [&](const Flow& flow) { return IsEligible(flow, now); };
  const auto get_aged_tag = [&](const Flow& flow) { return ComputeAgedTag(flow, now); };
  Flow* first = FindLowest(backlogged_flows_, is_eligible, get_aged_tag);
  if (first) virtual_time_ = std::max(virtual_time_, get_aged_tag(*first));

  const auto is_overdue = [&](const Flow& flow) { return flow.GetDeadline() <= now; };
  if (Flow* flow = FindLowest(backlogged_flows_, is_overdue, GetOldestArrivalTime)) {
    return {flow, TurnReason::kDeadline};
  }
  if (!first) return {};
  const auto is_below_floor = [&](const Flow& flow) {
    return is_eligible(flow) && ComputeFloorDueTime(flow) <= floor_time_;
  };
  if (Flow* flow = FindLowest(backlogged_flows_, is_below_floor, ComputeFloorDueTime)) {
    return {flow, TurnReason::kFloor};
  }
  const auto is_below_reservation = [&](const Flow& flow) {
    return is_eligible(flow) && flow.share.reservation_bytes_per_s > 0 && flow.reservation_tag <= now;
  };
  if (Flow* flow = FindLowest(backlogged_flows_, is_below_reservation, &Flow::reservation_tag)) {
    return {flow, TurnReason::kReservation};
  }
  if (options_.is_coordination_enabled && IsStriped(*first)) {
    return {FindOldestOperation(*first, now), TurnReason::kOrderingKey};
  }
  return {first, TurnReason::kWeight};
}

Flow* FairQueue::FindOldestOperation(const Flow& first, TimePoint now) const {
  const auto is_candidate = [&](const Flow& flow) {
    return IsStriped(flow) && IsEligible(flow, now) &&
           flow.weight_tag <= first.weight_tag + flow.tag_per_s * ConvertToSeconds(kCoordinationSlack);
  };
  return FindLowest(backlogged_flows_, is_candidate, GetOrderingKey);
}

Duration FairQueue::ComputeQuantum(const Flow& flow, TurnReason reason) const {
  const Duration min_quantum =
      std::clamp(flow.is_reading ? kReadQuantumSeekCount * costs_.seek_time : 0s, kMinQuantum, kMaxQuantum);
  // Shorter turns would make overdue jobs seek after each slice, and the disk would fall further behind.
  if (reason == TurnReason::kDeadline) return std::max(min_quantum, 2 * kMinQuantum);
  if (reason == TurnReason::kFloor || reason == TurnReason::kReservation) return min_quantum;
  return std::clamp(ConvertFromSeconds(flow.entitled_fraction * ConvertToSeconds(kRoundTime)), min_quantum,
                    kMaxQuantum);
}

uint64_t FairQueue::Charge(JobId job, bool is_write, uint64_t bytes, Duration device_time) {
  const TimePoint now = executor_.GetTime();
  Flow& flow = TouchFlow(job, now);
  const double seconds = ConvertToSeconds(std::max<Duration>(device_time, 100ns));
  const double seek_cost = is_write ? 0 : seconds * costs_.streaming_bytes_per_s / options_.seek_discount;
  const double request_cost = std::max({static_cast<double>(bytes), seek_cost, 1.0});
  // A write counts once, so each of its two copies counts half.
  const double copy_fraction = is_write ? 0.5 : 1;
  const double cost = request_cost * copy_fraction;

  if (device_time <= 2 * ConvertFromSeconds(bytes / costs_.streaming_bytes_per_s))
    streamed_seconds_ += seconds;
  flow.is_reading = !is_write;
  flow.open_round.cost += cost;
  flow.open_round.bytes += bytes * copy_fraction;
  flow.interval.cost += cost;
  flow.interval.bytes += bytes * copy_fraction;
  flow.interval.seconds += seconds;
  if (!is_write) flow.interval.read_seconds += seconds;
  flow.slice_cost += kSliceAverageGain * (cost - flow.slice_cost);
  flow.slice_bytes += kSliceAverageGain * (std::max<double>(bytes, 1) - flow.slice_bytes);
  flow.slice_seconds += kSliceAverageGain * (seconds - flow.slice_seconds);

  if (bursting_flow_ == &flow) {
    if (device_time >= costs_.seek_time)
      flow.interval.displaced_seconds += kDisplacedSeekCount * ConvertToSeconds(costs_.seek_time);
  } else if (turn_.flow == &flow) {
    turn_.remaining_time -= ConvertFromSeconds(seconds);
  }
  AdvanceTags(flow, cost, seconds);
  return static_cast<uint64_t>(request_cost);
}

void FairQueue::AdvanceTags(Flow& flow, double cost, double seconds) {
  // Until its width is known, a job of small reads counts as narrow. The counters correct that afterwards.
  const bool is_narrow = flow.is_starting && bursting_flow_ == &flow;
  double cluster_cost = cost * (is_narrow ? 1 : flow.charge_multiplier);
  if (flow.cluster_usage.disk_count > 0 && !IsSystemJob(flow.job)) {
    cluster_cost =
        std::clamp(flow.GetShareCostPerSecond() * ConvertToSeconds(kMaxPredictedTime), cost, cluster_cost);
  }
  // Only what was charged can be refunded later.
  flow.open_round.predicted.weight_cost += MoveWeightTag(flow, cluster_cost);
  flow.open_round.predicted.rate_cost += cluster_cost;
  MoveRateTags(flow, cluster_cost, flow.active_time);

  // Service above the floor is not held against it later, except for the current quantum.
  floor_time_ += seconds / SumBackloggedWeights(flow);
  if (flow.floor_fraction > kFloorFraction) flow.transition_seconds -= seconds;
  const double max_floor_seconds =
      std::max(seconds, ConvertToSeconds(ComputeQuantum(flow, TurnReason::kFloor)));
  flow.floor_tag = std::min(flow.floor_tag + ComputeFloorStep(flow, seconds),
                            floor_time_ + ComputeFloorStep(flow, max_floor_seconds));
}

double FairQueue::ComputeMaxDebt(const Flow& flow) const {
  // A debt is bounded, so that a job which was served elsewhere, or ahead of its turn, recovers quickly.
  const double turn_cost =
      flow.charge_multiplier * flow.slice_cost *
      std::max(kMaxDebtSliceCount,
               2 * ConvertToSeconds(ComputeQuantum(flow, TurnReason::kWeight)) / flow.slice_seconds);
  const double burst_cost =
      flow.cluster_usage.disk_count > 0 ? std::min(turn_cost, flow.pacer.outstanding_bytes()) : turn_cost;
  return std::max(flow.tag_per_s * ConvertToSeconds(kMaxDebt), burst_cost / flow.share.weight);
}

double FairQueue::MoveWeightTag(Flow& flow, double cost) const {
  const double step = std::min(cost / flow.share.weight,
                               std::max(0.0, virtual_time_ + ComputeMaxDebt(flow) - flow.weight_tag));
  flow.weight_tag += step;
  return step * flow.share.weight;
}

void FairQueue::MoveRateTags(Flow& flow, double cost, TimePoint now) {
  // Rates are in bytes, and only a read can cost more than its bytes.
  const double bytes = flow.is_reading ? cost * std::min(1.0, flow.slice_bytes / flow.slice_cost) : cost;
  if (const double rate = flow.share.reservation_bytes_per_s; rate > 0) {
    const double turn_bytes = flow.charge_multiplier * flow.slice_bytes;
    flow.reservation_tag = std::min(AdvanceRateTag(flow.reservation_tag, now, bytes, rate),
                                    AdvanceRateTag(now + kMaxCredit, now, turn_bytes, rate));
  }
  if (const double rate = flow.share.limit_bytes_per_s; rate > 0) {
    flow.limit_tag = AdvanceRateTag(flow.limit_tag, now, bytes, rate);
  }
}

double FairQueue::SumBackloggedWeights(const Flow& flow) const {
  double weight = flow.backlog ? 0 : flow.share.weight;
  for (const Flow* other : backlogged_flows_) weight += other->share.weight;
  return weight;
}

void FairQueue::ClampCredit(Flow& flow) const {
  // A backlogged job may also keep the credit that it gains while it waits for its turn.
  const Duration max_credit = flow.backlog ? 2 * kMaxCredit : kMaxCredit;
  flow.weight_tag = std::max(flow.weight_tag, virtual_time_ - flow.tag_per_s * ConvertToSeconds(max_credit));
}

}  // namespace fairfs
