#include "bench/job_context.h"

#include <boost/pfr/core.hpp>
#include <random>

namespace fairfs {

void JobMeasurements::Add(const JobMeasurements& other) {
  constexpr size_t kCounterCount = boost::pfr::tuple_size_v<JobMeasurements> - 1;
  const auto add_counters = [&]<size_t... Index>(std::index_sequence<Index...>) {
    ((boost::pfr::get<Index>(*this) += boost::pfr::get<Index>(other)), ...);
  };
  add_counters(std::make_index_sequence<kCounterCount>());
  if (first_error.empty()) first_error = other.first_error;
}

void StepBarrier::RunWhenReleased(uint64_t step, Task task) {
  if (steps_per_round_ != 0) {
    const std::scoped_lock lock(mutex_);
    if (step / steps_per_round_ > current_round_) {
      waiters_.emplace(step / steps_per_round_, std::move(task));
      return;
    }
  }
  task();
}

void StepBarrier::CompleteStep(uint64_t step) {
  if (steps_per_round_ == 0) return;
  const std::scoped_lock lock(mutex_);
  ++completed_counts_[step / steps_per_round_];
  while (completed_counts_[current_round_] == steps_per_round_ * process_count_) {
    completed_counts_.erase(current_round_++);
  }
  while (!waiters_.empty() && waiters_.begin()->first <= current_round_) {
    post_(std::move(waiters_.extract(waiters_.begin()).mapped()));
  }
}

JobContext::JobContext(JobSpec job_spec, JobAssignment job_assignment)
    : spec(std::move(job_spec)),
      assignment(std::move(job_assignment)),
      barrier([this](Task task) { timers.Post(std::move(task)); }, spec.barrier_every,
              assignment.process_count),
      random_(~assignment.seed + assignment.first_process),
      last_arrival_(spec.schedule.start) {}

Duration JobContext::ClaimArrival() {
  std::exponential_distribution<double> gap(spec.rate_per_s * assignment.process_count / spec.process_count);
  const std::scoped_lock lock(mutex_);
  while (last_arrival_ != Duration::max()) {
    const Duration arrival = last_arrival_ + ConvertFromSeconds(std::min(gap(random_), 1e9));
    // The gaps are memoryless, so after an idle period the stream simply starts again.
    last_arrival_ = spec.schedule.GetNextActiveTime(arrival);
    if (last_arrival_ == arrival) break;
  }
  return last_arrival_;
}

void JobContext::AddTotals(const JobMeasurements& totals) {
  const std::scoped_lock lock(mutex_);
  totals_.Add(totals);
}

JobMeasurements JobContext::GetTotals() const {
  const std::scoped_lock lock(mutex_);
  return totals_;
}

}  // namespace fairfs
