#include "migration/migration_budget.h"

#include <algorithm>

namespace fairfs {
namespace {

constexpr uint64_t kSharedSlotCount = 80;  // A job that is alone gets 64.
constexpr uint64_t kReservedSlotCount = 944;
constexpr uint64_t kMemoryBytesPerReservedByte = 6;
constexpr uint64_t kBatchesPerShare = 2;

constexpr double kMaxLimitFraction = 0.9;
// The bytes in flight, in seconds of the limit. Disks serve a job with under 1.5 s by their deadline.
constexpr double kMaxInFlightSeconds = 0.5;

}  // namespace

uint64_t JobAllocator::GetHeldCount(JobId job) const {
  const auto entry = held_counts_.find(job);
  return entry == held_counts_.end() ? 0 : entry->second;
}

uint64_t JobAllocator::ComputeShare(JobId job) const {
  return (shared_count_ - std::min(shared_count_, used_count_ - GetHeldCount(job))) * 4 / 5;
}

bool JobAllocator::CanAcquire(JobId job, uint64_t count) const {
  const uint64_t held_count = GetHeldCount(job);
  if (held_count != 0) return held_count + count <= ComputeShare(job);
  return used_count_ == 0 || used_count_ + count <= total_count_;
}

void JobAllocator::Acquire(JobId job, uint64_t count) {
  held_counts_[job] += count;
  used_count_ += count;
}

void JobAllocator::Release(JobId job, uint64_t count) {
  if ((held_counts_[job] -= count) == 0) held_counts_.erase(job);
  used_count_ -= count;
}

void MigrationPacer::SetLimit(double bytes_per_s) {
  limit_bytes_per_s_ = bytes_per_s;
  StartWaiters();
}

void MigrationPacer::Acquire(uint64_t byte_count, Callback<TimePoint> done) {
  if (limit_bytes_per_s_ == 0) {
    in_flight_bytes_ += byte_count;
    return done(executor_.GetTime());
  }
  waiters_.emplace_back(byte_count, std::move(done));
  StartWaiters();
}

void MigrationPacer::Release(uint64_t byte_count, TimePoint start_time) {
  in_flight_bytes_ -= byte_count;
  if (limit_bytes_per_s_ == 0) return;
  mean_latency_ += (executor_.GetTime() - start_time - mean_latency_) / 4;
  StartWaiters();
}

// By Little's law, this rate keeps kMaxInFlightSeconds on average even if one request exceeds that.
TimePoint MigrationPacer::ComputeDueTime() const {
  const double slowdown =
      std::max(1 / kMaxLimitFraction, ConvertToSeconds(mean_latency_) / kMaxInFlightSeconds);
  return last_start_time_ +
         ConvertFromSeconds(slowdown * static_cast<double>(last_byte_count_) / limit_bytes_per_s_);
}

void MigrationPacer::StartWaiters() {
  executor_.CancelTimer(std::exchange(timer_, 0));
  const TimePoint now = executor_.GetTime();
  for (; !waiters_.empty(); waiters_.pop_front()) {
    auto& [byte_count, done] = waiters_.front();
    if (limit_bytes_per_s_ != 0) {
      if (static_cast<double>(in_flight_bytes_) >= kMaxInFlightSeconds * limit_bytes_per_s_) return;
      const TimePoint due_time = ComputeDueTime();
      if (due_time > now) {
        timer_ = executor_.ScheduleAfter(due_time - now, lifetime_.Guard([this] { StartWaiters(); }));
        return;
      }
      // A late timer must not lower the rate.
      last_start_time_ = std::max(due_time, now - 10ms);
      last_byte_count_ = byte_count;
    }
    in_flight_bytes_ += byte_count;
    executor_.Post([now, done = std::move(done)]() mutable { done(now); });
  }
}

MigrationBudget::MigrationBudget(Executor& executor, uint64_t memory_bytes)
    : executor_(executor),
      automatic_slots_(kSharedSlotCount + kReservedSlotCount, kReservedSlotCount),
      command_slots_(kSharedSlotCount + kReservedSlotCount, kReservedSlotCount),
      memory_(memory_bytes, memory_bytes / kMemoryBytesPerReservedByte) {}

void MigrationBudget::AcquireMemory(const MemoryRequest& request, Callback<uint64_t> done) {
  waiters_[request.job].push_back({request, ++last_sequence_, std::move(done)});
  GrantMemory();
}

void MigrationBudget::ReleaseMemory(JobId job, uint64_t byte_count) {
  memory_.Release(job, byte_count);
  GrantMemory();
}

uint64_t MigrationBudget::ComputeRowCount(const MemoryRequest& request) const {
  const uint64_t share_bytes = std::min(memory_.ComputeShare(request.job), request.max_job_bytes);
  const uint64_t row_count =
      std::clamp<uint64_t>(share_bytes / kBatchesPerShare / request.row_bytes, 1, request.max_row_count);
  const uint64_t byte_count = row_count * request.row_bytes;
  const uint64_t held_bytes = memory_.GetHeldCount(request.job);
  const bool is_within_share = held_bytes == 0 || held_bytes + byte_count <= share_bytes;
  return is_within_share && memory_.CanAcquire(request.job, byte_count) ? row_count : 0;
}

void MigrationBudget::GrantMemory() {
  while (true) {
    std::vector<std::tuple<uint64_t, uint64_t, JobId>> jobs;
    jobs.reserve(waiters_.size());
    for (const auto& [job, queue] : waiters_)
      jobs.emplace_back(memory_.GetHeldCount(job), queue.front().sequence, job);
    std::ranges::sort(jobs);
    // Smaller requests must not keep overtaking that of a job that holds nothing.
    const auto first = std::ranges::find_if(jobs, [&](const auto& entry) {
      return std::get<0>(entry) == 0 || ComputeRowCount(waiters_.at(std::get<2>(entry)).front().request) != 0;
    });
    if (first == jobs.end()) return;
    const JobId job = std::get<2>(*first);
    std::deque<Waiter>& queue = waiters_.at(job);
    const uint64_t row_count = ComputeRowCount(queue.front().request);
    if (row_count == 0) return;
    memory_.Acquire(job, row_count * queue.front().request.row_bytes);
    executor_.Post([row_count, done = std::move(queue.front().done)]() mutable { done(row_count); });
    queue.pop_front();
    if (queue.empty()) {
      waiters_.erase(job);
    } else {
      queue.front().sequence = ++last_sequence_;  // Jobs that hold equally much take turns.
    }
  }
}

}  // namespace fairfs
