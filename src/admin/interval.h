// What each job did in a span of time. Intervals hold sums and histograms, so they merge without error.
#pragma once

#include <map>

#include "admin/health.h"

namespace fairfs {

struct JobInterval {
  // The latest known values.
  std::string name;  // Raw text; empty if unknown.
  std::string user;
  uint32_t node_count = 0;
  std::optional<double> weight;  // Absent if no disk has reported the job.
  double limit_bytes_per_s = 0;
  uint32_t disk_count = 0;

  uint64_t bytes = 0;
  std::array<uint64_t, std::tuple_size_v<LatencyHistogram>> latencies{};  // One count for each request.
  uint64_t metadata_request_count = 0;
  // Of the requests that storage servers have completed.
  uint64_t reply_count = 0;
  uint64_t overdue_count = 0;
  double client_wait_s = 0;
  double queue_time_s = 0;
  double excess_queue_time_s = 0;  // The part beyond one queued request for each disk, sample by sample.
  double disk_time_s = 0;
  std::vector<uint64_t> server_bytes;
  // Parts of Interval::total_cost.
  double delivered_cost = 0;
  double entitled_cost = 0;
  double weighted_cost = 0;  // The client jobs' service, divided by their weights whatever their demand.

  void Append(const JobInterval& later);
};

struct Interval {
  double end_time = 0;  // Unix time in seconds.
  double duration_s = 0;
  double total_cost = 0;  // The service that all disks delivered.
  std::map<JobId, JobInterval> jobs;

  double GetStartTime() const { return end_time - duration_s; }
  // Sets each job's `excess_queue_time_s`. Must be called on each sample before it is merged.
  void ComputeExcessQueueTimes();
  void Append(const Interval& later);
};

// Returns the fields that docs/monitoring.md lists, as means over all of `interval`. Text is escaped.
Json DescribeJob(const Interval& interval, JobId id);

// Returns at most `max_count` jobs, the busiest first. If there are more, a quarter of the result are the
// busiest, and the rest are the slowest.
std::vector<JobId> SelectJobs(const Interval& interval, size_t max_count);

// Applies DescribeJob to the result of SelectJobs.
Json DescribeJobs(const Interval& interval, size_t max_count);

}  // namespace fairfs
