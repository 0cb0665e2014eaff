#include "scheduler/admission_controller.h"

#include <algorithm>

#include "protocol/urgent_requests.h"

namespace fairfs {
namespace {

constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 150ms;
constexpr size_t kMaxCohortCount = 128;
// The threshold falls from its maximum to zero over this last part of the disk's capacity.
constexpr double kPressureFraction = 0.25;

}  // namespace

AdmissionController::AdmissionController(Executor& executor, FairQueue& queue, uint64_t max_admitted_bytes)
    : executor_(executor),
      queue_(queue),
      max_admitted_bytes_(max_admitted_bytes),
      expiry_time_(executor.GetTime()) {}

ByteAllowance AdmissionController::ComputeAllowance(const RequestTag& tag, bool is_write, uint64_t bytes) {
  const double memory_fill = admitted_bytes_ / ((1 - kPressureFraction) * max_admitted_bytes_);
  const double fill = std::max(queue_.GetQueuedSeconds() / queue_.GetCapacitySeconds(), memory_fill);
  const double threshold_seconds = kAdmittedSeconds * std::min(1.0, (1 - fill) / kPressureFraction);
  ByteAllowance allowance = queue_.ComputeAllowance(tag, is_write, bytes, threshold_seconds);
  // The rest of the memory is for jobs with credit.
  if (allowance.overdraft_bytes > 0 && memory_fill < 1)
    allowance.allowed_bytes = std::max(allowance.allowed_bytes, allowance.overdraft_bytes);
  return allowance;
}

std::optional<ServiceReceipt> AdmissionController::Admit(const RequestTag& tag, bool is_write,
                                                         uint64_t bytes) {
  std::optional<ServiceReceipt> deferral = ReserveOrDefer(tag, is_write, bytes);
  if (!deferral) admitted_bytes_ += bytes;
  return deferral;
}

bool AdmissionController::AdmitCacheHit(uint64_t bytes) {
  if (admitted_bytes_ + bytes > max_admitted_bytes_) return false;
  admitted_bytes_ += bytes;
  return true;
}

std::optional<ServiceReceipt> AdmissionController::AdmitCopy(const RequestTag& tag, uint64_t bytes) {
  return ReserveOrDefer(tag, /*is_write=*/true, bytes);
}

std::optional<ServiceReceipt> AdmissionController::FindWriteDeferral(const RequestTag& tag, uint64_t bytes) {
  std::optional<ServiceReceipt> deferral = Admit(tag, /*is_write=*/true, bytes);
  if (!deferral) CancelWrite(tag.job, bytes);
  return deferral;
}

std::optional<ServiceReceipt> AdmissionController::ReserveOrDefer(const RequestTag& tag, bool is_write,
                                                                  uint64_t bytes) {
  const TimePoint now = executor_.GetTime();
  ExpireCohorts(now);
  if (const Duration delay = queue_.ComputeLimitDelay(tag.job, bytes) - tag.client_wait; delay > 0s) {
    return ServiceReceipt{.is_admitted = false, .retry_delay = delay, .window_bytes = bytes};
  }
  // The ordering key is the same in each attempt, so it identifies the request's position among the deferred.
  const WallTime cohort_key(tag.ordering_key.time_since_epoch() / kRoundTime * kRoundTime);
  double older_bytes = 0;
  bool has_later_requests = false;
  if (const auto job = deferred_.find(tag.job); job != deferred_.end()) {
    for (auto& [key, cohort] : job->second) {
      has_later_requests |= key > cohort_key;
      if (key < cohort_key) older_bytes += cohort.bytes;
      if (key == cohort_key && tag.client_wait >= kMinRetryDelay)
        cohort.bytes -= std::min(cohort.bytes, bytes);
    }
  }
  const ByteAllowance allowance = ComputeAllowance(tag, is_write, bytes);
  // Older requests have priority for part of the allowance only, because their clients may not return.
  const double held_bytes =
      std::min(older_bytes, std::max(0.0, allowance.allowed_bytes) * (1 - kPressureFraction));
  const bool has_memory = admitted_bytes_ == 0 || admitted_bytes_ + bytes <= max_admitted_bytes_;
  const bool has_allowance = allowance.queued_bytes + held_bytes <= allowance.allowed_bytes;
  // Small writes have an allowance first, so urgent ones would otherwise take the whole limit.
  const bool is_rationed = IsUrgentWrite(tag, is_write, bytes) && queue_.IsAtLimit(tag.job) &&
                           (has_later_requests || !has_allowance);
  if (has_memory && (is_rationed ? queue_.AdmitUrgentWrite(tag.job, bytes) : has_allowance)) {
    queue_.ReserveBytes(tag.job, is_write, static_cast<int64_t>(bytes));
    return std::nullopt;
  }

  Cohorts& cohorts = deferred_[tag.job];
  if (cohorts.size() >= kMaxCohortCount) cohorts.erase(std::prev(cohorts.end()));
  Cohort& cohort = cohorts[cohort_key];
  // Requests come back at the job's rate, a little before their turn.
  const double excess_bytes = allowance.queued_bytes + older_bytes + cohort.bytes - allowance.allowed_bytes;
  const Duration retry_delay =
      ConvertFromSeconds(std::clamp(excess_bytes / 2 / allowance.bytes_per_s,
                                    ConvertToSeconds(kMinRetryDelay), ConvertToSeconds(kMaxRetryDelay)));
  cohort.bytes += bytes;
  cohort.expiry_time = std::max(cohort.expiry_time, now + retry_delay + kRoundTime);
  uint64_t deferred_bytes = 0;
  for (const auto& [key, other] : cohorts) deferred_bytes += other.bytes;
  queue_.RecordDeferral(tag.job, tag.client_wait, retry_delay, deferred_bytes);
  return ServiceReceipt{
      .is_admitted = false, .retry_delay = retry_delay, .window_bytes = ComputeWindow(allowance, bytes)};
}

uint64_t AdmissionController::ComputeWindow(const ByteAllowance& allowance, uint64_t request_bytes) const {
  const double bytes = std::max(allowance.allowed_bytes, allowance.min_window_bytes);
  return std::max(static_cast<uint64_t>(std::min<double>(bytes, max_admitted_bytes_)), request_bytes);
}

uint64_t AdmissionController::Release(const RequestTag& tag, bool is_write, uint64_t bytes) {
  FAIRFS_CHECK(admitted_bytes_ >= bytes);
  admitted_bytes_ -= bytes;
  return ComputeWindow(ComputeAllowance(tag, is_write, bytes), bytes);
}

void AdmissionController::CancelWrite(JobId job, uint64_t bytes) {
  FAIRFS_CHECK(admitted_bytes_ >= bytes);
  admitted_bytes_ -= bytes;
  queue_.ReserveBytes(job, /*is_write=*/true, -static_cast<int64_t>(bytes));
}

void AdmissionController::ExpireCohorts(TimePoint now) {
  if (now - expiry_time_ < kRoundTime) return;
  expiry_time_ = now;
  for (auto& [job, cohorts] : deferred_)
    absl::erase_if(cohorts, [now](const auto& entry) {
      return entry.second.expiry_time < now || entry.second.bytes == 0;
    });
  absl::erase_if(deferred_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace fairfs
