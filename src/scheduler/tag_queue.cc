#include "scheduler/tag_queue.h"

#include <algorithm>

#include "scheduler/tuning.h"

namespace fairfs {
namespace {

// Credit and debt are in seconds of the job's share. A job that returns from idleness has half of this.
constexpr double kMaxCreditSeconds = 0.6;
// Disks that learn of each other's service too late may serve this many of a job's requests together.
constexpr double kBurstRequestCount = 2;
// A request that takes longer at its job's share counts as this long. With the mean offset of half as much,
// the job then gets one request in each 10 s window of the promised share.
constexpr double kMaxPacingSeconds = 10 / 1.5;
// A debt keeps its cost when the share changes, but gets longer by at most this factor in a round. The factor
// exceeds the noise of the share's estimate, which would otherwise steadily forgive debt.
constexpr double kMaxDebtGrowth = 1.25;
// A job may exceed its share on a disk by this fraction while its debt there is larger than on its other
// disks.
constexpr double kForgivenFraction = 0.15;
// The debt of a job that is owed few requests jumps when another disk serves one. That puts off its admitted
// requests only until they have waited this long, because they would otherwise fill the disk's capacity.
constexpr double kMaxPutOffSeconds = 0.85;
// Admission accepts no request of a job with this debt, except through its floor or an overdraft. A wide job
// that waits for a few disks runs in bursts on its others, and a lower bound would forgive more of each
// burst.
constexpr double kMaxDebtSeconds = 2;
static_assert(kMaxDebtSeconds >
              (1 + kAgingFactor) * kAdmittedSeconds + kAgingFactor * ConvertToSeconds(kMaxClientAge));
// If one request on each of a job's disks takes longer than this at its limit, the disks must not serve it
// together. Each then draws a lead on the limit from an exponential distribution. Only the few highest of any
// number of such draws lie within the delay of the counters.
constexpr double kMaxLimitBurstSeconds = 1;
constexpr double kMaxMeanLeadSeconds = 0.5;
constexpr double kMeanLeadPerSecond = 0.25;
// A disk's lead also grows with the logarithm of its oldest request's wait, so that other disks cannot take
// the whole limit.
constexpr double kWaitLeadSeconds = 1;
// Each disk adds up the counters separately. A debt decays with this time constant, so that their errors do.
constexpr Duration kLimitDebtTime = 60s;
constexpr Duration kMaxDecayingLimitDebt = 4s;
// The requests that were admitted before a limit applied have been served and counted after this time.
constexpr Duration kLimitStartTime = 2500ms;
// These keep the tags within the range and precision of their types.
constexpr double kMaxRateStepSeconds = 3600;
constexpr double kMaxVirtualSeconds = 1e6;

TimePoint AdvanceRateTag(TimePoint tag, double bytes, double bytes_per_s) {
  return tag + ConvertFromSeconds(std::min(bytes / bytes_per_s, kMaxRateStepSeconds));
}

TimePoint GetEndToEndDeadline(const QueueHead& head) {
  return head.arrival_time - head.client_wait + TagQueue::kMaxDeadlineWait;
}

}  // namespace

TimePoint JobTags::GetLimitTime() const {
  return AdvanceRateTag(limit_tag_, estimated_cost_ * bytes_per_cost_, share_.limit_bytes_per_s) -
         limit_lead_;
}

double JobTags::GetMaxDebt() const {
  return kMaxDebtSeconds * tag_per_s_ +
         std::min(kBurstRequestCount * GetPacingInterval(request_cost_), kMaxPacingSeconds * tag_per_s_);
}

double JobTags::GetPacingInterval(double request_cost) const {
  return std::clamp(request_cost / share_.weight - kTagToleranceSeconds * tag_per_s_, 0.0,
                    kMaxPacingSeconds * tag_per_s_);
}

// Without the job's phase, jobs that start together would get their requests in waves. Without the disk's,
// each disk would admit a request before the counters tell it of the others.
double JobTags::GetAdmissionOffset(double request_cost, double disk_phase) const {
  const double interval = GetPacingInterval(request_cost);
  return ConvertToFraction(MixBits(job_.value)) * interval +
         disk_phase * kBurstRequestCount * std::min(interval, kMaxDebtSeconds * tag_per_s_);
}

double TagQueue::GetAgedTag(const JobTags& job, TimePoint now) const {
  const QueueHead& head = *job.head_;
  double tag = GetTag(job) + head.penalty_seconds * job.tag_per_s_;
  if (!head.is_aging) return tag;
  const double wait = ConvertToSeconds(now - head.arrival_time);
  if (job.GetPacingInterval(job.request_cost_) > 0)
    tag = std::min(tag, virtual_time_ + ((1 + kAgingFactor) * kMaxPutOffSeconds - wait) * job.tag_per_s_);
  return tag - kAgingFactor * (wait + ConvertToSeconds(head.client_wait)) * job.tag_per_s_;
}

void TagQueue::UnindexJob(JobTags& job) {
  if (!job.head_) return;
  if (job.indexed_limit_time_) by_limit_.erase({*job.indexed_limit_time_, job.job_});
  if (job.indexed_reservation_time_) by_reservation_.erase({*job.indexed_reservation_time_, job.job_});
  if (job.indexed_key_) by_tag_.erase({*job.indexed_key_, job.job_});
  if (job.head_->can_preempt) preempting_.erase({job.head_->arrival_time, job.job_});
  if (job.head_->ordering_key) by_ordering_key_.erase({*job.head_->ordering_key, job.job_});
  job.indexed_key_.reset();
  job.indexed_limit_time_ = job.indexed_reservation_time_ = std::nullopt;
}

void TagQueue::IndexJob(JobTags& job, TimePoint now) {
  if (!job.head_ || job.head_->is_suspended) return;
  const double estimated_bytes = job.estimated_cost_ * job.bytes_per_cost_;
  if (IsAtLimit(job, now) && !job.head_->is_exempt_from_limit) {
    job.indexed_limit_time_ = job.GetLimitTime();
    by_limit_[{*job.indexed_limit_time_, job.job_}] = &job;
    return;
  }
  if (const double rate = job.share_.reservation_bytes_per_s; rate > 0) {
    job.indexed_reservation_time_ = AdvanceRateTag(job.reservation_tag_, estimated_bytes, rate);
    by_reservation_[{*job.indexed_reservation_time_, job.job_}] = &job;
  }
  // Credits are compared in seconds. Otherwise a job that could use much more would always precede small
  // reads.
  const double lead = GetAgedTag(job, aging_time_) - round_virtual_time_;
  job.indexed_key_ = lead < 0 ? lead / job.tag_per_s_ : lead;
  by_tag_[{*job.indexed_key_, job.job_}] = &job;
  if (job.head_->ordering_key) by_ordering_key_[{*job.head_->ordering_key, job.job_}] = &job;
  // Without a round's worth of credit, a backlog of small requests is served in batches.
  if (job.head_->can_preempt &&
      job.GetWeightTag() + ConvertToSeconds(kRoundTime) * job.tag_per_s_ <= virtual_time_)
    preempting_[{job.head_->arrival_time, job.job_}] = &job;
}

void TagQueue::UpdateLimit(JobTags& job, const Entitlement& entitlement, TimePoint now) {
  const double rate = entitlement.share.limit_bytes_per_s;
  if (rate != job.share_.limit_bytes_per_s) {
    job.limit_tag_ = std::min(job.limit_tag_, now);
    job.limit_start_time_ = now + kLimitStartTime;
  }
  if (rate == 0) return;
  if (now >= job.limit_start_time_) {
    // The requests that have been deferred since then have this lead.
    const double lead_seconds = kWaitLeadSeconds * std::log1p(ConvertToSeconds(kLimitStartTime));
    job.limit_tag_ = std::min(job.limit_tag_, now + ConvertFromSeconds(lead_seconds));
    job.limit_start_time_ = TimePoint::max();
  }
  const double burst_seconds = entitlement.disk_count * entitlement.request_bytes / rate;
  const double mean_lead_seconds =
      std::clamp(kMeanLeadPerSecond * (burst_seconds - kMaxLimitBurstSeconds), 0.0, kMaxMeanLeadSeconds);
  // The highest of the disks' draws is about 0.
  const double draw = -std::log(entitlement.disk_count * (1 - entitlement.disk_phase));
  job.limit_lead_ =
      ConvertFromSeconds(mean_lead_seconds * draw + kWaitLeadSeconds * std::log1p(entitlement.wait_seconds));
}

void TagQueue::SetEntitlement(JobTags& job, const Entitlement& entitlement, TimePoint now) {
  UnindexJob(job);
  const JobShare& share = entitlement.share;
  UpdateLimit(job, entitlement, now);
  const double tag_per_s = entitlement.cost_per_s / share.weight;
  const double floor_multiplier = entitlement.cost_per_s / entitlement.floor_cost_per_s;
  // The part of the estimate that a fall of the share cancels. The bound on credit must not restore it.
  double cancelled_tag = 0;
  if (job.tag_per_s_ > 0) {
    // Credit keeps its length in seconds. A debt from a time of plenty must not last for long.
    const double ratio = tag_per_s / job.tag_per_s_;
    const auto rescale = [&](double tag) {
      const double factor = tag > virtual_time_ ? std::min(1.0, kMaxDebtGrowth * ratio) : ratio;
      return virtual_time_ + (tag - virtual_time_) * factor;
    };
    job.weight_tag_ = rescale(job.GetWeightTag()) - job.estimated_cost_ / share.weight;
    cancelled_tag = job.estimated_cost_ / share.weight * std::max(0.0, 1 - ratio);
    job.floor_tag_ = virtual_time_ + (rescale(job.floor_tag_) - virtual_time_) *
                                         std::min(1.0, floor_multiplier / job.floor_multiplier_);
  } else {
    job.weight_tag_ = virtual_time_ - kMaxCreditSeconds * tag_per_s;
    job.floor_tag_ = virtual_time_;
  }
  job.share_ = share;
  job.tag_per_s_ = tag_per_s;
  job.floor_multiplier_ = floor_multiplier;
  job.bytes_per_cost_ = entitlement.bytes_per_cost;
  job.request_cost_ = entitlement.request_cost;
  job.disk_phase_ = entitlement.disk_phase;

  const double max_credit =
      kMaxCreditSeconds * tag_per_s + job.GetAdmissionOffset(job.request_cost_, /*disk_phase=*/1);
  job.weight_tag_ = std::clamp(job.weight_tag_, virtual_time_ - max_credit - cancelled_tag,
                               virtual_time_ + job.GetMaxDebt());
  job.floor_tag_ = std::max(job.floor_tag_, virtual_time_ - job.GetFloorOffset(job.request_cost_));
  const Duration slack = ConvertFromSeconds(kMaxCreditSeconds);
  job.limit_tag_ = std::max(job.limit_tag_, now - slack / 2);
  job.reservation_tag_ = std::clamp(job.reservation_tag_, now - slack / 2, now + 2 * slack);
  IndexJob(job, now);
}

void TagQueue::RestartJob(JobTags& job, Duration idle_time, TimePoint now) {
  UnindexJob(job);
  job.weight_tag_ = std::max(job.weight_tag_ - ConvertToSeconds(idle_time) * job.tag_per_s_,
                             virtual_time_ - kMaxCreditSeconds / 2 * job.tag_per_s_);
  job.limit_start_time_ = TimePoint::max();  // An idle job has no admitted work.
  IndexJob(job, now);
}

void TagQueue::SetHead(JobTags& job, const std::optional<QueueHead>& head, TimePoint now) {
  UnindexJob(job);
  if (job.head_) by_arrival_.erase({job.head_->arrival_time, job.job_});
  if (job.head_ && job.head_->has_end_to_end_deadline)
    by_end_to_end_deadline_.erase({GetEndToEndDeadline(*job.head_), job.job_});
  job.head_ = head;
  if (head) by_arrival_[{head->arrival_time, job.job_}] = &job;
  if (head && head->has_end_to_end_deadline)
    by_end_to_end_deadline_[{GetEndToEndDeadline(*head), job.job_}] = &job;
  IndexJob(job, now);
}

void TagQueue::UpdateService(JobTags& job, double confirmed_cost, double estimated_cost, TimePoint now,
                             std::optional<double> confirmed_bytes) {
  UnindexJob(job);
  job.estimated_cost_ = estimated_cost;
  job.weight_tag_ += confirmed_cost / job.share_.weight;
  const double bytes = confirmed_bytes.value_or(confirmed_cost * job.bytes_per_cost_);
  if (const double rate = job.share_.reservation_bytes_per_s; rate > 0)
    job.reservation_tag_ = AdvanceRateTag(job.reservation_tag_, bytes, rate);
  if (const double rate = job.share_.limit_bytes_per_s; rate > 0)
    job.limit_tag_ = AdvanceRateTag(job.limit_tag_, bytes, rate);
  IndexJob(job, now);
}

void TagQueue::ChargeLimit(JobTags& job, double bytes, TimePoint now) {
  if (job.share_.limit_bytes_per_s == 0) return;
  UnindexJob(job);
  job.limit_tag_ = AdvanceRateTag(job.limit_tag_, bytes, job.share_.limit_bytes_per_s);
  IndexJob(job, now);
}

void TagQueue::ForgiveDebt(JobTags& job, double mean_wait_seconds, TimePoint now) {
  UnindexJob(job);
  const double burst_debt = kBurstRequestCount * job.request_cost_ / job.share_.weight;
  const double excess_seconds =
      (job.weight_tag_ - virtual_time_ - burst_debt) / job.tag_per_s_ - kAgingFactor * mean_wait_seconds;
  job.weight_tag_ -= kForgivenFraction * std::clamp(excess_seconds / kTagToleranceSeconds, 0.0, 1.0) *
                     ConvertToSeconds(kRoundTime) * job.tag_per_s_;
  if (job.limit_tag_ > now)
    job.limit_tag_ -=
        std::min<Duration>(job.limit_tag_ - now, kMaxDecayingLimitDebt) / (kLimitDebtTime / kRoundTime);
  IndexJob(job, now);
}

void TagQueue::AdvanceFloor(JobTags& job, double local_cost, TimePoint now) {
  UnindexJob(job);
  // Service above the floor is not held against it later.
  const double step = local_cost * job.floor_multiplier_ / job.share_.weight;
  job.floor_tag_ =
      std::min(job.floor_tag_ + step,
               virtual_time_ + std::max(step - job.GetFloorOffset(job.request_cost_), job.GetMaxDebt()));
  IndexJob(job, now);
}

bool TagQueue::IsAtLimit(const JobTags& job, TimePoint now) {
  return job.share_.limit_bytes_per_s > 0 && job.GetLimitTime() > now;
}

TagChoice TagQueue::ChooseJob(TimePoint now) {
  while (!by_limit_.empty() && by_limit_.begin()->first.first <= now) {
    JobTags& job = *by_limit_.begin()->second;
    UnindexJob(job);
    IndexJob(job, now);
  }
  JobTags* first = by_tag_.empty() ? nullptr : by_tag_.begin()->second;
  if (JobTags* oldest = FindOldestJob(); oldest && oldest->head_->arrival_time + deadline_wait_ <= now)
    return {oldest, TurnReason::kDeadline};
  if (!by_end_to_end_deadline_.empty() && by_end_to_end_deadline_.begin()->first.first <= now)
    return {by_end_to_end_deadline_.begin()->second, TurnReason::kDeadline};
  if (!by_reservation_.empty() && by_reservation_.begin()->first.first <= now)
    return {by_reservation_.begin()->second, TurnReason::kReservation};
  if (first && first->head_->ordering_key) {
    JobTags* oldest = by_ordering_key_.begin()->second;
    const bool is_near = GetTag(*oldest) <= virtual_time_ + kTagToleranceSeconds * oldest->tag_per_s_;
    return {is_near ? oldest : first, TurnReason::kOrderingKey};
  }
  return {first, TurnReason::kTag};
}

void TagQueue::StartTurn(TimePoint now) {
  if (!by_tag_.empty()) virtual_time_ = std::max(virtual_time_, GetAgedTag(*by_tag_.begin()->second, now));
}

JobTags* TagQueue::FindPreemptingJob() const {
  return preempting_.empty() ? nullptr : preempting_.begin()->second;
}

TimePoint TagQueue::GetRetryTime() const {
  if (by_arrival_.empty()) return TimePoint::max();
  TimePoint deadline = by_arrival_.begin()->first.first + deadline_wait_;
  if (!by_end_to_end_deadline_.empty())
    deadline = std::min(deadline, by_end_to_end_deadline_.begin()->first.first);
  return by_limit_.empty() ? deadline : std::min(by_limit_.begin()->first.first, deadline);
}

bool TagQueue::IsDue(const JobTags& job, TimePoint now) const {
  return job.indexed_key_ && GetAgedTag(job, now) <= virtual_time_;
}

bool TagQueue::WouldPrecede(const JobTags& job, double penalty_seconds, const JobTags& other,
                            TimePoint now) const {
  return !IsAtLimit(job, now) && GetTag(job) + penalty_seconds * job.tag_per_s_ < GetAgedTag(other, now);
}

Allowance TagQueue::ComputeAllowance(const JobTags& job, const AllowanceQuery& query, TimePoint now) const {
  // While the request waits, the virtual time advances and the request ages.
  const double tag_seconds =
      (1 + kAgingFactor) * query.wait_seconds + kAgingFactor * ConvertToSeconds(query.client_wait);
  const auto compute_tag_allowance = [&](double tag, double tag_multiplier) {
    const double cost_per_s = job.GetShareCostPerSecond() / tag_multiplier;
    const double seconds = tag_seconds - (tag - virtual_time_) / job.tag_per_s_;
    // A full disk prefers requests that are a small part of their job's share.
    return Allowance{seconds * cost_per_s - std::min(query.request_cost, kTagToleranceSeconds * cost_per_s),
                     cost_per_s};
  };
  const auto compute_rate_allowance = [&](TimePoint time, double bytes_per_s) {
    const double cost_per_s = bytes_per_s / query.bytes_per_cost / query.multiplier;
    return Allowance{(query.wait_seconds - ConvertToSeconds(time - now)) * cost_per_s, cost_per_s};
  };
  Allowance allowance = compute_tag_allowance(
      job.GetWeightTag() + job.GetAdmissionOffset(query.request_cost, job.disk_phase_), query.multiplier);
  const Allowance floor =
      compute_tag_allowance(job.floor_tag_ + job.GetFloorOffset(query.request_cost), job.floor_multiplier_);
  if (floor.cost >= 0) allowance = std::ranges::max(allowance, floor, {}, &Allowance::cost);
  if (const double rate = job.share_.reservation_bytes_per_s; rate > 0) {
    const TimePoint time =
        AdvanceRateTag(job.reservation_tag_, job.estimated_cost_ * job.bytes_per_cost_, rate);
    allowance = std::ranges::max(allowance, compute_rate_allowance(time, rate), {}, &Allowance::cost);
  }
  if (const double rate = job.share_.limit_bytes_per_s; rate > 0 && !query.ignores_limit) {
    Allowance limit = compute_rate_allowance(job.GetLimitTime(), rate);
    // A large request is admitted only when it is due, because other disks learn of it only when it is
    // served.
    limit.cost -= std::min(query.request_cost, std::max(0.0, query.wait_seconds) * limit.cost_per_s);
    allowance = std::ranges::min(allowance, limit, {}, &Allowance::cost);
  }
  return allowance;
}

bool TagQueue::NeedsRebase(const JobTags& job) const {
  return virtual_time_ > kMaxVirtualSeconds * job.tag_per_s_;
}

void TagQueue::RebaseJob(JobTags& job) const {
  job.weight_tag_ -= virtual_time_;
  job.floor_tag_ -= virtual_time_;
}

}  // namespace fairfs
