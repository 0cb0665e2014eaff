// The work of FairQueue for each request and slice. fair_queue_rounds.cc has the periodic part.
#include "scheduler/fair_queue.h"

#include <algorithm>

#include "protocol/urgent_requests.h"

namespace fairfs {
namespace {

// Writers share the log, but a reader's turn costs a seek out and a seek back.
constexpr double kMinReadQuantumSeekCount = 4;
// The cleaner writes a run of about 4 MiB in one turn. See journal/lifetimes.md.
constexpr double kCleaningQuantumSeekCount = 12;
// A quantum is the job's part of the disk's time, applied to this many seek times.
constexpr double kQuantumSeekCount = 20;
constexpr uint32_t kMinStripedFragmentCount = 4;
// A job that uses this much of a disk is dominant. See ComputePenaltySeconds.
constexpr double kMinDominantFraction = 0.5;
// A job with little in flight may queue up to this multiple of its usual part on one disk.
constexpr double kMaxPoolingFactor = 4;

// The most that one slice implies about service on other disks, in seconds of the job's share.
constexpr double kMaxPredictedSeconds = 0.02;
// The part of kAdmittedSeconds that an idle disk accepts at once. Its jobs' costs and shares are not known
// yet.
constexpr double kIdleCapacityFraction = 0.35;
// A disk that has only written has never sought. Until it has served this many reads, it admits no more.
constexpr uint64_t kMaxUnmeasuredReadCount = 16;
// A write counts once, so each of its two copies counts half.
constexpr double kCopyFraction = 0.5;
// A background job bypasses admission, so its queue may be many seconds long. The age of its requests gives
// it only these fractions of the disk's time. That lets a repair finish beside jobs of any weight.
constexpr double kMinRepairFraction = 0.1;
constexpr double kMinBackgroundFraction = 0.03;
// Stalled writes may wait for a queued batch of the cleaner, or for zones that background reads pin.
constexpr double kMinBlockingFraction = 0.5;
// The delay of a request that takes a round or more at its job's limit, as a fraction of that time. The
// counters report a request's service within the maximum.
constexpr double kLimitDelayFraction = 0.25;
constexpr Duration kMaxLimitDelay = 2 * kRoundTime;
// The part of a request's wait in its client that counts towards the disk's lead on the job's limit. With
// kMaxClientAge, the lead that admitted an old request would fall before that request is served.
constexpr Duration kMaxLimitedClientAge = 60s;
// Urgent writes may pass the other requests of their job with this part of its limit, on all disks together.
constexpr double kUrgentLimitFraction = 0.5;
constexpr uint64_t kMinUrgentBytes = 512;  // A smaller write is charged as much.
// Bounds what one request adds to the estimate of its job's bytes in flight.
constexpr Duration kMaxCountedClientWait = 10s;
// By this age, a deferred request is part of that estimate on all disks.
constexpr Duration kCountedDeferralAge = 4 * kRoundTime;
// A request that has waited this long counts towards its job's overdraft.
constexpr double kSlowWaitSeconds = 0.9;
// A request may use an overdraft from this age on. Younger ones would fill the queue, and the disk would
// serve all jobs in order of arrival.
constexpr Duration kMinOverdraftAge = 300ms;
constexpr double kPromisedWaitSeconds = 2;
// The time that the deadline leaves for the current turn, unless seeks make a turn longer.
constexpr double kMinTurnSeconds = 0.1;
// The queued work may take this multiple of its estimated time.
constexpr double kEstimateMargin = 1.1;

// Returns the longest wait of the oldest request at which a turn and all queued work can still be done in
// time.
Duration ComputeDeadlineWait(double queued_seconds, Duration seek_time) {
  const double turn_seconds = std::max(kMinTurnSeconds, kQuantumSeekCount * ConvertToSeconds(seek_time));
  return std::clamp<Duration>(
      ConvertFromSeconds(kPromisedWaitSeconds - turn_seconds - kEstimateMargin * queued_seconds), 0s,
      TagQueue::kMaxDeadlineWait);
}

}  // namespace

FairQueue::FairQueue(Executor& executor, const SchedulerOptions& options)
    : executor_(executor), options_(options), round_start_time_(executor.GetTime()) {}

void FairQueue::SetDiskCosts(const DiskCosts& costs) {
  if (std::isnormal(costs.streaming_bytes_per_s) && costs.streaming_bytes_per_s > 0) costs_ = costs;
}

double FairQueue::EstimateCost(bool is_write, double bytes, double request_count) const {
  if (is_write) return bytes * kCopyFraction;
  const double seek_bytes = ConvertToSeconds(costs_.seek_time) * costs_.streaming_bytes_per_s;
  return std::max(bytes, (bytes + request_count * seek_bytes) / options_.seek_discount);
}

void FairQueue::RecordRequestSize(Flow& flow, bool is_write, uint64_t bytes) const {
  const double size = std::max<double>(bytes, 1);
  flow.request_cost = EstimateCost(is_write, size, 1);
  flow.request_bytes = is_write ? size * kCopyFraction : size;
  flow.request_seconds = size / costs_.streaming_bytes_per_s;
  if (is_write) return;
  const bool is_seek_time_known = read_slice_count_ >= kMaxUnmeasuredReadCount;
  flow.request_seconds += std::max(ConvertToSeconds(costs_.GetDetourTime()),
                                   is_seek_time_known ? 0 : GetCapacitySeconds() / kMaxUnmeasuredReadCount);
}

void FairQueue::UpdateQueuedTime(Flow& flow) {
  // Admitted requests do not wait for the queue of a background job, but only for its share.
  if (IsBackgroundJob(flow.job())) return;
  const double seconds = (flow.queued_cost + flow.reserved_cost) * flow.GetSecondsPerCost();
  queued_seconds_ += seconds - std::exchange(flow.queued_seconds, seconds);
}

void FairQueue::RecordArrival(const RequestTag& tag, bool is_write, uint64_t bytes) {
  const TimePoint now = executor_.GetTime();
  Flow& flow = TouchFlow(tag.job, now);
  RecordRequestSize(flow, is_write, bytes);
  flow.reserved_cost = std::max(0.0, flow.reserved_cost - flow.request_cost);
  if (!flow.head() && !TagQueue::IsAtLimit(flow, now)) flow.exempt_bytes = flow.request_bytes;
  // The disk may serve the job's queued requests first. Admission has bounded them, unless the job is
  // throttled.
  if (IsUrgentWrite(tag, is_write, bytes) && flow.share().limit_bytes_per_s > 0 &&
      !flow.gathering.is_throttled)
    flow.exempt_bytes = flow.in_flight.queued_bytes + flow.request_bytes;
  const Duration client_wait = std::clamp<Duration>(
      tag.client_wait, 0s, flow.share().limit_bytes_per_s > 0 ? kMaxLimitedClientAge : kMaxClientAge);
  flow.in_flight.round_client_byte_seconds +=
      flow.request_bytes * ConvertToSeconds(std::clamp<Duration>(tag.client_wait, 0s, kMaxCountedClientWait));
  if (client_wait >= kRoundTime) {
    auto& delayed = flow.delayed_requests;
    while (!delayed.empty() && delayed.back().second >= now - client_wait) delayed.pop_back();
    delayed.emplace_back(now, now - client_wait);
  }
  if (!options_.is_notes_enabled || IsLocal(flow)) return;
  // No job can receive more than all disks deliver, whatever its notes claim. With counters, the notes only
  // have to show that the job has had its share of this round.
  const double max_cost =
      ConvertToSeconds(kRoundTime) *
      (HasCounters(now) ? flow.GetShareCostPerSecond() : cluster_disk_count_ * costs_.streaming_bytes_per_s);
  if (flow.estimator.RecordNote(tag.note, HasCounters(now) ? now - round_start_time_ : Duration::max(),
                                max_cost))
    tags_.UpdateService(flow, 0, flow.estimator.GetEstimatedCost(), now);
}

// A blocking writer that uses most of the cluster runs at the pace of the disks where its requests gather. So
// other jobs take their turns when its queue is short. The penalty is bounded, so it changes no rate.
double FairQueue::ComputePenaltySeconds(const Flow& flow, uint64_t write_bytes) const {
  if (flow.is_reading || flow.average.seconds < kMinDominantFraction) return 0;
  const double queue_seconds = static_cast<double>(write_bytes) / costs_.streaming_bytes_per_s;
  const double detour_seconds = ConvertToSeconds(costs_.GetDetourTime());
  return queue_seconds < detour_seconds ? kTagToleranceSeconds * (1 - queue_seconds / detour_seconds) : 0;
}

QueueHead FairQueue::BuildHead(const Flow& flow, const Backlog& backlog) const {
  const TimePoint arrival_time = IsBackgroundJob(flow.job())
                                     ? std::max(backlog.oldest_arrival_time, flow.aging_start_time)
                                     : backlog.oldest_arrival_time;
  // Each request of a seek-bound job is short, however many there are.
  const bool is_seek_bound = backlog.write_bytes == 0 && flow.queued_cost > 2.0 * backlog.read_bytes;
  // A write pays for no seek, so it may not cause a long one.
  const bool is_seek_paid = backlog.write_bytes == 0 || costs_.seek_time <= costs_.slice_time ||
                            turn_.flow == nullptr || !turn_.flow->is_reading;
  QueueHead head{
      .arrival_time = arrival_time,
      .client_wait = std::min(flow.GetClientWait(arrival_time), kMaxClientAge),
      .penalty_seconds = ComputePenaltySeconds(flow, backlog.write_bytes),

      .can_preempt = options_.is_burst_enabled && is_seek_paid && (backlog.is_short || is_seek_bound),
      .is_aging = options_.is_aging_enabled,
      .is_exempt_from_limit = flow.exempt_bytes > 0,
      .is_suspended = flow.is_suspended};
  head.has_end_to_end_deadline = flow.gathering.has_end_to_end_deadline;
  if (options_.is_coordination_enabled && backlog.fragment_count >= kMinStripedFragmentCount)
    head.ordering_key = backlog.ordering_key;
  return head;
}

void FairQueue::SetBacklog(JobId job, const std::optional<Backlog>& backlog) {
  const TimePoint now = executor_.GetTime();
  Flow& flow = TouchFlow(job, now);
  if (flow.head()) flow.round.backlog_seconds += ConvertToSeconds(now - flow.backlog_time);
  flow.backlog_time = now;
  std::optional<QueueHead> head;
  flow.queued_cost = flow.in_flight.queued_bytes = 0;
  if (backlog) {
    flow.in_flight.queued_bytes = kCopyFraction * backlog->write_bytes + backlog->read_bytes;
    flow.queued_cost = EstimateCost(/*is_write=*/true, backlog->write_bytes, 0) +
                       EstimateCost(/*is_write=*/false, backlog->read_bytes, backlog->read_count);
    head = BuildHead(flow, *backlog);
    const bool is_operation_done = flow.head() && head->ordering_key != flow.head()->ordering_key;
    if (turn_.flow == &flow && turn_.reason == TurnReason::kOrderingKey && !flow.is_reading &&
        is_operation_done)
      turn_.remaining_time = {};
  } else if (flow.head() && flow.average.seconds >= kMinDominantFraction) {
    anticipated_flow_ = &flow;
    // Serving another job instead costs it a detour, so waiting any longer gains nothing.
    anticipation_end_time_ = now + costs_.GetDetourTime();
  }
  // Only the lead on a limit counts the client wait of a read that returns to the backlog. Writes leave it
  // while the store is blocked, and keep their age.
  if (flow.share().limit_bytes_per_s == 0 && (head || (flow.head() && flow.is_reading))) {
    flow.delayed_requests.erase(flow.delayed_requests.begin(),
                                flow.FindDelayedRequest(head ? head->arrival_time : TimePoint::max()));
  }
  tags_.SetHead(flow, head, now);
  UpdateQueuedTime(flow);
}

Pick FairQueue::PickNext() {
  const TimePoint now = executor_.GetTime();
  // A queue without a CounterExchange ends its own rounds.
  if (now - round_start_time_ >= 2 * kRoundTime) CloseRound();
  if (options_.policy == SchedulingPolicy::kArrivalOrder) {
    const JobTags* oldest = tags_.FindOldestJob();
    return oldest ? Pick{.job = oldest->job(), .reason = TurnReason::kDeadline} : Pick{};
  }
  if (now >= suspension_update_time_) UpdateSuspensions(now);
  tags_.SetDeadlineWait(ComputeDeadlineWait(queued_seconds_, costs_.seek_time));
  preempting_flow_ = static_cast<Flow*>(tags_.FindPreemptingJob());
  if (preempting_flow_ != nullptr)
    return {.job = preempting_flow_->job(),
            .reason = TurnReason::kPreemption,
            .is_interrupting_reads =
                turn_.flow != nullptr && turn_.flow != preempting_flow_ && turn_.flow->is_reading};

  const Flow* current = turn_.flow;
  if (current == nullptr || !current->head() || turn_.remaining_time <= 0s ||
      (current->is_suspended && turn_.reason != TurnReason::kDeadline) ||
      (TagQueue::IsAtLimit(*current, now) && !current->head()->is_exempt_from_limit)) {
    turn_ = {};
    const TagChoice choice = tags_.ChooseJob(now);
    if (choice.job == nullptr) return {.retry_time = std::min(tags_.GetRetryTime(), suspension_update_time_)};
    // The next request of a blocking job that uses most of the disk is about to arrive, and keeps its
    // position.
    const bool is_tag_order = choice.reason == TurnReason::kTag || choice.reason == TurnReason::kOrderingKey;
    if (is_tag_order && now < anticipation_end_time_ && !anticipated_flow_->head() &&
        !anticipated_flow_->is_suspended &&
        tags_.WouldPrecede(*anticipated_flow_, ComputePenaltySeconds(*anticipated_flow_, 0), *choice.job,
                           now)) {
      return {.retry_time = anticipation_end_time_};
    }
    tags_.StartTurn(now);
    Flow& flow = *static_cast<Flow*>(choice.job);
    turn_ = {&flow, choice.reason, ComputeQuantum(flow, choice.reason)};
    ++counters_.turn_count;
    counters_.deadline_turn_count += choice.reason == TurnReason::kDeadline ? 1 : 0;
  }
  return {.job = turn_.flow->job(), .reason = turn_.reason};
}

bool FairQueue::IsDue(JobId job) {
  return tags_.IsDue(flows_.at(job), executor_.GetTime()) || PickNext().job == job;
}

Duration FairQueue::ComputeQuantum(const Flow& flow, TurnReason reason) const {
  double seek_count = flow.is_reading ? kMinReadQuantumSeekCount : 0;
  if (flow.job() == kCleanJob) seek_count = kCleaningQuantumSeekCount;
  if (reason == TurnReason::kTag || reason == TurnReason::kOrderingKey)
    seek_count = std::max(seek_count, kQuantumSeekCount * flow.entitled_fraction);
  return std::max(2 * costs_.slice_time, ConvertFromSeconds(seek_count * ConvertToSeconds(costs_.seek_time)));
}

uint64_t FairQueue::Charge(JobId job, const Slice& slice) {
  const TimePoint now = executor_.GetTime();
  Flow& flow = TouchFlow(job, now);
  const double seconds = ConvertToSeconds(slice.device_time);
  const auto bytes = static_cast<double>(slice.bytes);
  const double transfer_seconds = bytes / costs_.streaming_bytes_per_s;
  flow.is_reading = !slice.is_write;
  flow.round.seconds += seconds;
  served_seconds_ += seconds;
  if (flow.GetWaitSeconds(now) >= kSlowWaitSeconds)
    flow.gathering.round_slow_seconds += std::max(seconds, transfer_seconds);
  if (IsBackgroundJob(job) && flow.head()) {
    const double usual_fraction = job == kRepairJob ? kMinRepairFraction : kMinBackgroundFraction;
    const double min_fraction = slice.has_stalled_writes ? kMinBlockingFraction : usual_fraction;
    flow.aging_start_time =
        std::min(now, flow.head()->arrival_time + ConvertFromSeconds(seconds / min_fraction));
  }
  if (!slice.is_write) flow.round.read_seconds += seconds;
  if (!slice.is_write && slice.bytes != 0 && slice.device_time > 0s) ++read_slice_count_;
  if (preempting_flow_ != &flow) {
    if (turn_.flow == &flow) turn_.remaining_time -= ConvertFromSeconds(std::max(seconds, transfer_seconds));
  } else if (!slice.is_write && slice.device_time >= costs_.seek_time) {
    // The interrupted job loses the seek back, and about as much again because its replica on another disk
    // waits too. Placement that overloads such a disk slows a blocking writer on all disks.
    flow.round.displaced_seconds += ConvertToSeconds(costs_.GetDetourTime());
  }
  if (seconds <= 2 * transfer_seconds) streamed_seconds_ += seconds;
  flow.coscheduling.RecordLatency(slice.latency);
  if (slice.bytes == 0) return 0;

  double request_cost = bytes;
  if (!slice.is_write) {
    // The cost of a run of slices is that of one request, so the later slices pay off the seek of the first.
    const double time_cost = seconds * costs_.streaming_bytes_per_s / options_.seek_discount;
    request_cost = std::max(time_cost, bytes - flow.seek_cost);
    flow.seek_cost = std::max(0.0, (time_cost > bytes ? 0 : flow.seek_cost) + request_cost - bytes);
  }
  const double fraction = slice.is_write ? kCopyFraction : 1;
  const double cost = request_cost * fraction;
  flow.round.cost += cost;
  flow.coscheduling.RecordService(cost, executor_.GetWallTime());
  flow.round_wait_cost += cost * flow.GetWaitSeconds(now);
  flow.round.bytes += bytes * fraction;
  flow.exempt_bytes -= bytes * fraction;
  flow.estimator.RecordLocalService(cost, flow.GetShareCostPerSecond() * kMaxPredictedSeconds);
  tags_.UpdateService(flow, 0, flow.estimator.GetEstimatedCost(), now);
  tags_.AdvanceFloor(flow, cost, now);
  return static_cast<uint64_t>(request_cost);
}

ByteAllowance FairQueue::ComputeAllowance(const RequestTag& tag, bool is_write, uint64_t bytes,
                                          double wait_seconds) {
  const TimePoint now = executor_.GetTime();
  Flow& flow = TouchFlow(tag.job, now);
  RecordRequestSize(flow, is_write, bytes);
  // The lead on the limit depends on the size of the job's first requests.
  if (flow.share().limit_bytes_per_s > 0 && flow.average.sample_weight == 0) UpdateEntitlement(flow, now);
  Allowance allowance{wait_seconds / flow.GetSecondsPerCost(), 1 / flow.GetSecondsPerCost()};
  if (options_.policy != SchedulingPolicy::kArrivalOrder) {
    const double disk_count = flow.estimator.disk_count();
    // The prediction assumes a like queue on the job's other disks, which a short mean wait rules out.
    const double depth =
        flow.cluster_cost > 0
            ? std::clamp(flow.GetMeanWaitSeconds() / (2 * kAdmittedSeconds), 1 / kMaxPoolingFactor, 1.0)
            : 1;
    allowance = tags_.ComputeAllowance(
        flow,
        {.wait_seconds = wait_seconds,
         .request_cost = flow.request_cost,
         .client_wait = std::clamp<Duration>(tag.client_wait, 0s, kMaxClientAge),
         .multiplier = std::min(flow.estimator.GetMultiplier(), disk_count) * depth,
         .bytes_per_cost = flow.request_bytes / flow.request_cost,
         .ignores_limit = flow.gathering.is_throttled && tag.client_wait >= kCountedDeferralAge},
        now);
    // The virtual time advances only with service, so an idle disk accepts any job.
    const bool is_idle =
        queued_seconds_ < ConvertToSeconds(costs_.slice_time) && now >= anticipation_end_time_;
    if (is_idle && !TagQueue::IsAtLimit(flow, now)) allowance.cost = std::max(allowance.cost, 0.0);
  }
  if (!options_.is_admission_enabled) allowance.cost = std::numeric_limits<double>::infinity();
  const double bytes_per_cost = std::max<double>(bytes, 1) / flow.request_cost;
  const bool is_overdraft_due = flow.gathering.is_throttled || tag.client_wait >= kMinOverdraftAge;
  return {allowance.cost * bytes_per_cost, (flow.queued_cost + flow.reserved_cost) * bytes_per_cost,
          allowance.cost_per_s * bytes_per_cost,
          is_overdraft_due ? ComputeOverdraftAllowance(flow) * bytes_per_cost : 0,
          flow.gathering.is_throttled ? flow.in_flight.total_bytes : 0};
}

// A sequential process sends each request to another disk, which learns of the previous ones only from the
// counters. Without a delay, the process would incur many seconds of debt before they arrive.
Duration FairQueue::ComputeLimitDelay(JobId job, uint64_t bytes) const {
  const double limit_bytes_per_s = weights_->GetShare(job).limit_bytes_per_s;
  if (limit_bytes_per_s == 0 || !options_.is_admission_enabled) return {};
  const double seconds = static_cast<double>(bytes) / limit_bytes_per_s;
  if (seconds < ConvertToSeconds(kRoundTime)) return {};
  return ConvertFromSeconds(std::min(kLimitDelayFraction * seconds, ConvertToSeconds(kMaxLimitDelay)));
}

bool FairQueue::IsAtLimit(JobId job) const {
  return TagQueue::IsAtLimit(flows_.at(job), executor_.GetTime());
}

bool FairQueue::AdmitUrgentWrite(JobId job, uint64_t bytes) {
  const TimePoint now = executor_.GetTime();
  Flow& flow = TouchFlow(job, now);
  if (now < flow.next_urgent_time) return false;
  const double bytes_per_s =
      kUrgentLimitFraction * flow.share().limit_bytes_per_s / flow.estimator.disk_count();
  flow.next_urgent_time =
      now + ConvertFromSeconds(static_cast<double>(std::max(bytes, kMinUrgentBytes)) / bytes_per_s);
  return true;
}

double FairQueue::GetCapacitySeconds() const {
  // Before its first operations, the disk may be many times slower than `costs_` says.
  return std::min(kAdmittedSeconds * std::min(1.0, kIdleCapacityFraction + utilization_),
                  ConvertToSeconds(kRoundTime) / 4 + 2 * served_seconds_);
}

void FairQueue::ReserveBytes(JobId job, bool is_write, int64_t bytes) {
  Flow& flow = TouchFlow(job, executor_.GetTime());
  const double cost = std::copysign(EstimateCost(is_write, std::abs(bytes), 1), bytes);
  flow.reserved_cost = std::max(0.0, flow.reserved_cost + cost);
  UpdateQueuedTime(flow);
}

void FairQueue::RecordDeferral(JobId job, Duration client_wait, Duration retry_delay,
                               uint64_t deferred_bytes) {
  const TimePoint now = executor_.GetTime();
  Flow& flow = TouchFlow(job, now);
  if (client_wait >= flow.max_deferred_wait) {
    flow.max_deferred_wait = client_wait;
    flow.max_deferred_wait_expiry_time = now + retry_delay + kRoundTime;
  }
  flow.in_flight.deferred_bytes = static_cast<double>(deferred_bytes);
  flow.deferral_end_time = std::max(flow.deferral_end_time, now + retry_delay);
}

}  // namespace fairfs
