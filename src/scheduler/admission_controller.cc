#include "scheduler/admission_controller.h"

#include <algorithm>

#include "scheduler/tuning.h"

namespace fairfs {
namespace {

constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 100ms;
constexpr Duration kCohortSpan = 50ms;
// A client that has not come back this long after its retry time has given up.
constexpr Duration kCohortGracePeriod = 200ms;
constexpr size_t kMaxCohortCount = 256;
constexpr Duration kExpiryInterval = 100ms;
constexpr Duration kJobTimeout = 5s;
// The cost of a job's requests is known only after some have completed. Beyond this count, a job may have as
// many requests admitted as it completed in the last kAdmittedWait.
constexpr uint64_t kInitialRequestCount = 128;
// A job with less than this part of its allowance admitted does not wait for older, deferred requests.
constexpr double kOvertakingFraction = 0.25;
// The allowance shrinks if admitted requests take longer than this to drain.
constexpr Duration kMaxDrainTime = (kAdmittedWait + kDeadline) / 2;
// A job whose admitted requests have not drained in this time gets no more until they have.
constexpr Duration kMaxProbeTime = 1800ms;
constexpr double kMinAllowanceScale = 1.0 / 64;
// The jobs' allowances add up to at most this part of the memory.
constexpr double kSharedMemoryFraction = 0.7;
// Pooling stops when this part of all allowances is in use. Replica writes take about as much disk time
// again.
constexpr double kMaxPooledFraction = 0.5;

}  // namespace

AdmissionController::AdmissionController(Executor& executor, FairQueue& queue, uint64_t max_admitted_bytes)
    : executor_(executor),
      queue_(queue),
      max_admitted_bytes_(max_admitted_bytes),
      expiry_time_(executor.GetTime()) {}

std::optional<ServiceReceipt> AdmissionController::Admit(const RequestTag& tag, uint64_t bytes) {
  const TimePoint now = executor_.GetTime();
  ExpireState(now);
  const ServiceForecast forecast = queue_.ForecastService(tag.job);
  Job& job = jobs_[tag.job];
  job.active_time = now;

  // The ordering key is the same in each attempt, so it identifies the request's position among the deferred.
  const WallTime cohort_key(tag.ordering_key.time_since_epoch() / kCohortSpan * kCohortSpan);
  uint64_t older_bytes = 0;
  for (auto& [key, cohort] : job.cohorts) {
    if (key < cohort_key) older_bytes += cohort.bytes;
    if (key == cohort_key && tag.client_wait >= kMinRetryDelay) cohort.bytes -= std::min(cohort.bytes, bytes);
  }
  const double allowance = ComputeAllowance(job, forecast);
  const double excess_bytes = static_cast<double>(job.admitted_bytes + older_bytes + bytes) - allowance;
  const bool is_next = excess_bytes <= 0 || job.admitted_bytes + older_bytes == 0 ||
                       job.admitted_bytes + bytes <= kOvertakingFraction * allowance;
  if (is_next && HasCapacity(job, forecast, bytes, now)) {
    job.admitted_bytes += bytes;
    ++job.admitted_count;
    admitted_bytes_ += bytes;
    if (job.probe_bytes == 0) {
      job.probe_bytes = job.admitted_bytes;
      job.probe_time = now;
    }
    return std::nullopt;
  }

  if (job.cohorts.size() >= kMaxCohortCount) job.cohorts.erase(std::prev(job.cohorts.end()));
  Cohort& cohort = job.cohorts[cohort_key];
  // Requests come back at the job's rate, a little before their turn.
  const double drain_bytes = std::max((std::max(excess_bytes, 0.0) + cohort.bytes) / 2, -forecast.bytes);
  const double drain_seconds = std::min(drain_bytes / forecast.bytes_per_s, ConvertToSeconds(kMaxRetryDelay));
  const Duration retry_delay = std::max(ConvertFromSeconds(drain_seconds), kMinRetryDelay);
  cohort.bytes += bytes;
  cohort.expiry_time = std::max(cohort.expiry_time, now + retry_delay + kCohortGracePeriod);
  queue_.RecordDeferral(tag);
  return ServiceReceipt{.is_admitted = false,
                        .retry_delay = retry_delay,
                        .credit_bytes = std::max(static_cast<uint64_t>(allowance), bytes)};
}

uint64_t AdmissionController::Release(JobId job_id, uint64_t bytes) {
  const TimePoint now = executor_.GetTime();
  Job& job = jobs_[job_id];
  FAIRFS_CHECK(job.admitted_count > 0 && job.admitted_bytes >= bytes);
  job.admitted_bytes -= bytes;
  --job.admitted_count;
  ++job.recent_release_count;
  job.active_time = now;
  admitted_bytes_ -= bytes;

  job.probe_bytes -= std::min(job.probe_bytes, bytes);
  if (job.probe_bytes == 0) {
    const Duration drain_time = now - job.probe_time;
    const double factor = drain_time > kMaxDrainTime ? 0.6 : (drain_time < kAdmittedWait ? 1.25 : 1);
    job.allowance_scale = std::clamp(job.allowance_scale * factor, kMinAllowanceScale, 1.0);
    job.probe_bytes = job.admitted_bytes;
    job.probe_time = now;
  }
  return std::max(static_cast<uint64_t>(ComputeAllowance(job, queue_.ForecastService(job_id))), bytes);
}

double AdmissionController::ComputeAllowance(const Job& job, const ServiceForecast& forecast) const {
  // On a fast disk, memory is the tighter bound. The jobs divide it like the disk's time.
  const double streamed_bytes = forecast.streaming_bytes_per_s * ConvertToSeconds(kAdmittedWait);
  const double capacity = std::min(streamed_bytes, max_admitted_bytes_ * kSharedMemoryFraction);
  const double allowance = std::max(forecast.bytes, 0.0) * job.allowance_scale * capacity / streamed_bytes;
  const bool can_pool = admitted_bytes_ < kMaxPooledFraction * capacity;
  return std::min({can_pool ? forecast.pooling_factor * allowance : allowance, capacity,
                   forecast.disk_bytes_per_s * ConvertToSeconds(kAdmittedWait)});
}

bool AdmissionController::HasCapacity(const Job& job, const ServiceForecast& forecast, uint64_t bytes,
                                      TimePoint now) const {
  if (forecast.bytes < 0) return false;
  // Hundreds of jobs whose allowances are each under one request could exceed the disk's time together.
  const double admitted_seconds =
      admitted_bytes_ / forecast.streaming_bytes_per_s + ConvertToSeconds(forecast.seek_time);
  if (bytes > forecast.bytes && admitted_seconds > ConvertToSeconds(kDeadline)) return false;
  // A quarter of the memory is kept for the first request of each job, so that heavy jobs cannot exclude
  // others.
  if (job.admitted_count == 0) return admitted_bytes_ == 0 || admitted_bytes_ + bytes <= max_admitted_bytes_;
  return admitted_bytes_ + bytes <= max_admitted_bytes_ / 4 * 3 &&
         job.admitted_count < kInitialRequestCount + job.recent_release_count &&
         (job.probe_bytes == 0 || now - job.probe_time < kMaxProbeTime);
}

void AdmissionController::ExpireState(TimePoint now) {
  if (now - expiry_time_ < kExpiryInterval) return;
  const double decay = ComputeDecay(now - std::exchange(expiry_time_, now), kAdmittedWait);
  for (auto& [id, job] : jobs_) {
    job.recent_release_count *= decay;
    absl::erase_if(job.cohorts, [now](const auto& entry) { return entry.second.expiry_time < now; });
  }
  absl::erase_if(jobs_, [now](const auto& entry) {
    return entry.second.admitted_count == 0 && now - entry.second.active_time > kJobTimeout;
  });
}

}  // namespace fairfs
