// The state that the processes of one job share.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>

#include "bench/request_generator.h"
#include "common/thread_pool.h"

namespace fairfs {

// What a job measures besides its trace. The totals of several processes or workers add up.
struct JobMeasurements {
  uint64_t fragment_count = 0;  // Requests to storage servers.
  uint64_t retry_count = 0;
  uint64_t client_wait_us = 0;
  uint64_t queue_time_us = 0;
  uint64_t disk_time_us = 0;
  uint64_t striped_operation_count = 0;
  double stretch_sum = 0;         // See FileStatistics.
  uint64_t rotation_wait_us = 0;  // Writers waited for slower writers, or for the deletion of a file.
  uint64_t unissued_count = 0;    // Open-loop arrivals that no process was free for before the run ended.
  uint64_t sample_count = 0;      // Written ranges that were read back.
  uint64_t sample_mismatch_count = 0;
  uint64_t sample_error_count = 0;  // Samples that could not be read, and files that could not be deleted.
  std::string first_error;

  void Add(const JobMeasurements& other);
};

// The part of a job that one worker runs.
struct JobAssignment {
  uint16_t job_index = 0;
  uint32_t first_process = 0;
  uint32_t process_count = 0;
  uint32_t worker_count = 1;  // The workers that have any process of the job.
  uint64_t seed = 0;
  std::string directory;    // Holds the job's files.
  std::string file_prefix;  // Distinguishes input files, and the output of each run.
};

// Releases the steps of each round once all processes have completed the previous round. Thread-safe.
class StepBarrier {
 public:
  // A zero `steps_per_round` disables the barrier. `post` must run its task later.
  StepBarrier(std::function<void(Task)> post, uint64_t steps_per_round, uint64_t process_count)
      : post_(std::move(post)), steps_per_round_(steps_per_round), process_count_(process_count) {}

  // Runs `task` at once or, later, through `post`.
  void RunWhenReleased(uint64_t step, Task task);
  void CompleteStep(uint64_t step);

 private:
  const std::function<void(Task)> post_;
  const uint64_t steps_per_round_;
  const uint64_t process_count_;
  std::mutex mutex_;
  uint64_t current_round_ = 0;
  std::map<uint64_t, uint64_t> completed_counts_;  // By round.
  std::multimap<uint64_t, Task> waiters_;
};

// Thread-safe once `start_time` has been set.
class JobContext {
 public:
  JobContext(JobSpec job_spec, JobAssignment job_assignment);

  // Claims the next arrival of the job's Poisson stream, or returns Duration::max() after the last one.
  Duration ClaimArrival();
  void AddTotals(const JobMeasurements& totals);
  JobMeasurements GetTotals() const;

  const JobSpec spec;
  const JobAssignment assignment;
  ThreadPool timers{1};  // Each job has its own thread, so that no job delays the arrivals of another.
  StepBarrier barrier;
  TimePoint start_time;
  std::atomic<bool> is_stopping = false;

 private:
  mutable std::mutex mutex_;
  SplitMixRandom random_;
  Duration last_arrival_;
  JobMeasurements totals_;
};

}  // namespace fairfs
