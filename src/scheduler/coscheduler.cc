#include "scheduler/coscheduler.h"

#include <algorithm>
#include <limits>

#include "scheduler/tuning.h"

namespace fairfs {
namespace {

constexpr Duration kPeriod = Coscheduler::kPeriod;
// A suspension is a whole number of these steps, which bounds the events of a period.
constexpr int kStepCount = 100;
constexpr int kMinSuspendedStepCount = 3;
constexpr int kMaxSuspendedStepCount = 94;
constexpr double kMaxReservedFraction = 0.9;
// Blocking jobs use the disks less efficiently than streams. So reservations may claim up to this multiple of
// the time that their bytes would take otherwise, but at most this part of the remaining time in addition.
constexpr double kMaxReservedTimeFactor = 2;
constexpr double kMaxReservationOverhead = 0.5;
// Only this many blocking jobs, the heaviest, are protected. That keeps a plan linear in the number of jobs.
constexpr size_t kMaxClaimCount = 32;

// A job is backlogged if its average disk has one of its requests for this part of the time.
constexpr double kMinOccupancy = 0.3;
// It counts as at most this multiple of the lowest value in a quarter of the period. A job that pauses
// outside its protection would otherwise show a speedup.
constexpr double kMaxOccupancyRatio = 2;
// A job whose requests queue for longer has enough in flight for its tags to take effect.
constexpr double kMaxBlockingWaitSeconds = 0.1;

// A ratio has a shortfall of 0 from `high` upwards, and of 1 from `low` downwards.
struct Ramp {
  double low = 0;
  double high = 0;

  double GetShortfall(double ratio) const { return std::clamp((high - ratio) / (high - low), 0.0, 1.0); }
};
// For a job's rate over its share or limit, over its reservation, and over a competitor's rate for its
// weight.
constexpr Ramp kShareRamp{0.85, 0.95};
constexpr Ramp kReservationRamp{1.05, 1.25};
constexpr Ramp kLevelRamp{0.8, 0.95};
// A job with less than this part of its own share is never suspended.
constexpr double kMinSuspendedShare = 0.8;

// A job that sends requests at its own pace gains nothing from idle disks. So a job first has a trial, with
// kTrialFraction of each period. Its maximum claim then grows with its speedup. The trial fails below that
// ramp, because the job has 80% of its attainable rate without protection.
constexpr double kTrialFraction = 0.25;
constexpr double kMinTrialSeconds = 0.08;
constexpr Ramp kSpeedupRamp{1.25, 1.6};
// A trial can fail by chance, as when the job pauses between two files. So the delay before the next one
// starts at zero, and doubles with each failure until the job has been protected for kEstablishedSeconds.
constexpr Duration kMaxTrialDelay = 8 * kPeriod;
constexpr double kEstablishedSeconds = 0.45;

// A level is a cost for each unit of weight.
double GetLevel(const Competitor& competitor) {
  return competitor.job->cost_per_s() / competitor.share.weight;
}

double GetReservationShortfall(const Competitor& competitor) {
  const double reservation = competitor.share.reservation_bytes_per_s;
  return reservation > 0 ? kReservationRamp.GetShortfall(competitor.job->bytes_per_s() / reservation) : 0;
}

// Returns the level at which a job has exactly its share of what the reservations leave, or 0 without
// service.
double ComputeMeanLevel(const std::vector<Competitor>& competitors) {
  double cost_per_s = 0;
  double weight = 0;
  for (const Competitor& competitor : competitors) {
    if (GetReservationShortfall(competitor) > 0) continue;
    cost_per_s += competitor.job->cost_per_s();
    weight += competitor.share.weight;
  }
  return weight > 0 ? cost_per_s / weight : 0;
}

double GetLimitShortfall(const Competitor& competitor) {
  const double limit = competitor.share.limit_bytes_per_s;
  return limit > 0 ? kShareRamp.GetShortfall(competitor.job->bytes_per_s() / limit) : 1;
}

// Returns the part of the `duration` before `now` that lies in the first `length` of a period.
Duration ComputeOverlap(WallTime now, Duration duration, Duration length) {
  const auto integrate = [length](Duration time) {
    return time / kPeriod * length + std::min(time % kPeriod, length);
  };
  const Duration end_time = Coscheduler::GetPhase(now) + (duration / kPeriod + 1) * kPeriod;
  return integrate(end_time) - integrate(end_time - duration);
}

}  // namespace

void CoscheduledJob::RecordService(double cost, WallTime now) {
  const Duration phase = Coscheduler::GetPhase(now);
  if (phase >= suspension_end_ && phase < protection_end_) round_protected_cost_ += cost;
}

void CoscheduledJob::CloseRound(Duration round_time, double backlog_seconds, WallTime now, JobUsage& usage) {
  const double seconds = ConvertToSeconds(round_time);
  // Little's law. The average is short, but spans a commit on any disk.
  const double request_count = std::max(std::exchange(round_latency_seconds_, 0), backlog_seconds) / seconds;
  request_count_ += (1 - ComputeDecay(round_time, kPeriod)) * (request_count - request_count_);
  double& quarter_count = quarter_request_counts_[Coscheduler::GetPhase(now - round_time / 2) *
                                                  std::ssize(quarter_request_counts_) / kPeriod];
  quarter_count += (1 - ComputeDecay(kPeriod, kPeriod)) * (request_count - quarter_count);
  usage.occupied_disk_count = static_cast<float>(
      std::min({1.0, request_count_, kMaxOccupancyRatio * std::ranges::min(quarter_request_counts_)}));
  usage.protected_cost_per_s = static_cast<float>(std::exchange(round_protected_cost_, 0) / seconds);
  if (protection_end_ <= suspension_end_) return;
  const Duration protected_time =
      ComputeOverlap(now, round_time, protection_end_) - ComputeOverlap(now, round_time, suspension_end_);
  usage.protected_disk_count = static_cast<float>(ConvertToSeconds(protected_time) / seconds);
}

void CoscheduledJob::ApplyCounters(const JobUsage& usage, Duration round_time, TimePoint now) {
  disk_count_ = std::max(usage.disk_count, 1U);
  occupancy_ = usage.occupied_disk_count / disk_count_;
  const double decay = ComputeDecay(round_time, kAverageTime);
  cost_per_s_ += (1 - decay) * (usage.cost_per_s - cost_per_s_);
  bytes_per_s_ += (1 - decay) * (usage.bytes_per_s - bytes_per_s_);
  const auto add_round = [&](ServiceSums& sums, double cost_per_s, double disk_count) {
    sums.cost = sums.cost * decay + std::max(cost_per_s, 0.0) * ConvertToSeconds(round_time);
    sums.disk_seconds = sums.disk_seconds * decay + std::max(disk_count, 0.0) * ConvertToSeconds(round_time);
  };
  add_round(protected_service_, usage.protected_cost_per_s, usage.protected_disk_count);
  add_round(unprotected_service_, usage.cost_per_s - usage.protected_cost_per_s,
            disk_count_ - usage.protected_disk_count);
  if (protected_service_.disk_seconds >= kEstablishedSeconds * disk_count_) trial_delay_ = {};
  if (const std::optional<double> speedup = GetSpeedup(); speedup && *speedup <= kSpeedupRamp.low) {
    protected_service_ = {};
    next_trial_time_ = now + trial_delay_;
    trial_delay_ = std::min(2 * trial_delay_ + kPeriod, kMaxTrialDelay);
  }
}

std::optional<double> CoscheduledJob::GetSpeedup() const {
  if (protected_service_.disk_seconds < kMinTrialSeconds * disk_count_) return std::nullopt;
  return protected_service_.cost / protected_service_.disk_seconds * unprotected_service_.disk_seconds /
         (unprotected_service_.cost + 1);
}

double CoscheduledJob::GetProtectedRate() const {
  if (!GetSpeedup()) return std::numeric_limits<double>::infinity();
  return protected_service_.cost / protected_service_.disk_seconds * disk_count_ * bytes_per_s_ /
         (cost_per_s_ + 1);
}

bool CoscheduledJob::IsSuspended(WallTime now) const { return Coscheduler::GetPhase(now) < suspension_end_; }

Duration CoscheduledJob::GetTimeToTransition(WallTime now) const {
  return (IsSuspended(now) ? suspension_end_ : kPeriod) - Coscheduler::GetPhase(now);
}

double CoscheduledJob::LimitEntitlement(double fraction) const {
  if (!HasSuspension()) return fraction;
  const double running_fraction = 1 - ConvertToSeconds(suspension_end_) / ConvertToSeconds(kPeriod);
  // `fraction` is a part of the time that the protected jobs leave unused.
  return running_fraction *
         std::min(1.0, fraction / std::max(running_fraction, 1 - protected_disk_fraction_));
}

void Coscheduler::SetReservedFractions(const std::vector<Competitor>& competitors,
                                       std::vector<Claim>& claims) {
  const auto get_transfer_rate = [](const Competitor& competitor) {
    return competitor.copy_count * competitor.job->bytes_per_s();
  };
  double total_bytes_per_s = 0;
  double total_disk_fraction = 0;
  for (const Competitor& competitor : competitors) {
    total_bytes_per_s += get_transfer_rate(competitor);
    total_disk_fraction += competitor.disk_fraction;
  }
  double total_fraction = 0;
  for (Claim& claim : claims) {
    const Competitor& competitor = *claim.competitor;
    if (GetReservationShortfall(competitor) == 0) continue;
    // The part of a reservation that the job cannot attain claims nothing.
    const double bytes_per_s = competitor.copy_count * std::min(competitor.share.reservation_bytes_per_s,
                                                                competitor.job->GetProtectedRate());
    // The disk time in which the other jobs transfer as much.
    claim.reserved_fraction = bytes_per_s * (total_disk_fraction - competitor.disk_fraction) /
                              (total_bytes_per_s - get_transfer_rate(competitor) + 1);
    total_fraction += claim.reserved_fraction;
  }
  if (total_fraction == 0) return;
  const double max_fraction =
      std::min(std::lerp(total_fraction, 1.0, kMaxReservationOverhead), kMaxReservedFraction);
  const double factor = std::min(kMaxReservedTimeFactor, max_fraction / total_fraction);
  for (Claim& claim : claims) claim.reserved_fraction *= factor * GetReservationShortfall(*claim.competitor);
}

std::vector<Coscheduler::Claim> Coscheduler::ComputeClaims(const std::vector<Competitor>& competitors,
                                                           double mean_level, TimePoint now) {
  const auto get_time_weight = [](const Competitor& competitor) {
    return competitor.share.weight * competitor.copy_count;
  };
  double total_time_weight = 0;
  double total_wide_weight = 0;
  for (const Competitor& competitor : competitors) {
    total_time_weight += get_time_weight(competitor);
    total_wide_weight += get_time_weight(competitor) * competitor.job->disk_count_;
  }
  std::vector<Claim> claims;
  for (const Competitor& competitor : competitors) {
    if (competitor.wait_seconds > kMaxBlockingWaitSeconds || now < competitor.job->next_trial_time_) continue;
    // A job claims at most the time that its share would take if all jobs streamed. A narrow job claims less,
    // because a striped job that is suspended on a few disks stalls on all.
    const double fraction = get_time_weight(competitor) *
                            std::min(1 / total_time_weight, competitor.job->disk_count_ / total_wide_weight);
    claims.push_back({&competitor, fraction});
  }
  SetReservedFractions(competitors, claims);
  std::ranges::stable_sort(claims, std::greater<>(), &Claim::share_fraction);

  // What a heavier job gains, the lighter ones lose, so they claim their parts along with it.
  double heavier_shortfall = 0;
  for (Claim& claim : claims) {
    const Competitor& competitor = *claim.competitor;
    const double share_ratio = GetLevel(competitor) / mean_level;
    const double shortfall =
        std::max(heavier_shortfall, kShareRamp.GetShortfall(share_ratio)) * GetLimitShortfall(competitor);
    const std::optional<double> speedup = competitor.job->GetSpeedup();
    if (speedup) heavier_shortfall = std::max(heavier_shortfall, shortfall);
    const double max_fraction =
        std::lerp(1.0, kTrialFraction, kSpeedupRamp.GetShortfall(speedup.value_or(0)));
    claim.share_fraction = std::min(claim.share_fraction * shortfall, max_fraction);
    claim.reserved_fraction = std::min(claim.reserved_fraction, max_fraction);
  }
  std::erase_if(claims,
                [](const Claim& claim) { return claim.share_fraction + claim.reserved_fraction == 0; });
  std::stable_partition(claims.begin(), claims.end(),
                        [](const Claim& claim) { return claim.reserved_fraction > 0; });
  claims.resize(std::min(claims.size(), kMaxClaimCount));
  return claims;
}

void Coscheduler::Plan(std::vector<Competitor> competitors, TimePoint now) {
  std::erase_if(competitors,
                [](const Competitor& competitor) { return competitor.job->occupancy_ < kMinOccupancy; });
  const double mean_level = ComputeMeanLevel(competitors);
  if (mean_level == 0) return;
  const std::vector<Claim> claims = ComputeClaims(competitors, mean_level, now);

  for (const Competitor& competitor : competitors) {
    const double level = GetLevel(competitor);
    if (level < kMinSuspendedShare * mean_level) continue;
    const auto get_claimed_fraction = [&](const Claim& claim) {
      if (claim.competitor == &competitor) return 0.0;
      return std::max(claim.share_fraction * kLevelRamp.GetShortfall(GetLevel(*claim.competitor) / level),
                      claim.reserved_fraction);
    };
    double fraction = 0;
    for (const Claim& claim : claims) fraction += get_claimed_fraction(claim);
    // The job's own reservation precedes all claims.
    fraction *= 1 - GetReservationShortfall(competitor);
    const int step_count =
        std::min(static_cast<int>(std::round(fraction * kStepCount)), kMaxSuspendedStepCount);
    if (step_count < kMinSuspendedStepCount) continue;

    CoscheduledJob& job = *competitor.job;
    job.suspension_end_ = kPeriod * step_count / kStepCount;
    job.protected_disk_fraction_ = 0;
    for (const Claim& claim : claims) {
      if (get_claimed_fraction(claim) == 0) continue;
      job.protected_disk_fraction_ += claim.competitor->disk_fraction;
      Duration& protection_end = claim.competitor->job->protection_end_;
      protection_end = std::max(protection_end, job.suspension_end_);
    }
  }
}

}  // namespace fairfs
