// Divides the slots and the memory of one migration worker among jobs, and paces those that have a limit.
// See journal/bugs/share603-share605-migration-by-job.md.
#pragma once

#include <deque>
#include <map>

#include "common/ids.h"
#include "common/lifetime.h"
#include "common/result.h"

namespace fairfs {

// A job may hold four fifths of what the other jobs leave, so jobs that release and acquire converge to equal
// parts, however slow some are. The first units of a job that holds none come from a reserve if necessary.
class JobAllocator {
 public:
  // `total_count` includes `reserved_count`.
  JobAllocator(uint64_t total_count, uint64_t reserved_count)
      : total_count_(total_count), shared_count_(total_count - reserved_count) {}

  uint64_t GetHeldCount(JobId job) const;
  // Returns the most that `job` may hold, without the reserve.
  uint64_t ComputeShare(JobId job) const;
  bool CanAcquire(JobId job, uint64_t count) const;
  void Acquire(JobId job, uint64_t count);
  void Release(JobId job, uint64_t count);

 private:
  const uint64_t total_count_;
  const uint64_t shared_count_;
  uint64_t used_count_ = 0;
  std::map<JobId, uint64_t> held_counts_;
};

// Spaces the requests of one job's migration. They leave part of the job's limit unused, and slow down when
// they wait, which they do if the job's own requests need more. So they form no queue ahead of those.
class MigrationPacer {
 public:
  explicit MigrationPacer(Executor& executor) : executor_(executor) {}

  // This worker's part of the job's limit, or 0 if the job has none.
  double limit_bytes_per_s() const { return limit_bytes_per_s_; }
  void SetLimit(double bytes_per_s);
  // True if a request would have to wait for the interval of the previous one.
  bool IsDelaying() const { return limit_bytes_per_s_ != 0 && ComputeDueTime() > executor_.GetTime(); }
  // `byte_count` is what the request counts toward the limit. `done` may run before this returns.
  void Acquire(uint64_t byte_count, Callback<TimePoint> done);
  // `start_time` is the result of Acquire.
  void Release(uint64_t byte_count, TimePoint start_time);
  void DiscardWaiters() { waiters_.clear(); }

 private:
  TimePoint ComputeDueTime() const;
  void StartWaiters();

  Executor& executor_;
  double limit_bytes_per_s_ = 0;
  std::deque<std::pair<uint64_t, Callback<TimePoint>>> waiters_;
  uint64_t in_flight_bytes_ = 0;
  Duration mean_latency_{};
  TimePoint last_start_time_;
  uint64_t last_byte_count_ = 0;
  TimerId timer_ = 0;
  Lifetime lifetime_;
};

class MigrationBudget {
 public:
  struct MemoryRequest {
    JobId job;
    uint64_t row_bytes = 0;  // The grant is a number of rows, at least one.
    uint64_t max_row_count = 0;
    uint64_t max_job_bytes = UINT64_MAX;  // Lowers the job's share.
  };

  MigrationBudget(Executor& executor, uint64_t memory_bytes);

  // One slot is one running migration of a segment.
  JobAllocator& automatic_slots() { return automatic_slots_; }
  JobAllocator& command_slots() { return command_slots_; }

  // Grants at most half of the job's share, so that one batch is read while another is written. The job that
  // holds the least goes first. `done` gets the row count in a later task.
  void AcquireMemory(const MemoryRequest& request, Callback<uint64_t> done);
  void ReleaseMemory(JobId job, uint64_t byte_count);

 private:
  struct Waiter {
    MemoryRequest request;
    uint64_t sequence = 0;
    Callback<uint64_t> done;
  };

  // Returns 0 if `request` must wait.
  uint64_t ComputeRowCount(const MemoryRequest& request) const;
  void GrantMemory();

  Executor& executor_;
  JobAllocator automatic_slots_;
  JobAllocator command_slots_;
  JobAllocator memory_;
  std::map<JobId, std::deque<Waiter>> waiters_;
  uint64_t last_sequence_ = 0;
};

}  // namespace fairfs
