// The summary of a run: the printed table and report.json.
#pragma once

#include "bench/job_context.h"
#include "bench/resource_usage.h"
#include "bench/tcp_relay.h"
#include "bench/trace.h"

namespace fairfs {

struct RunResults {
  std::vector<TraceRow> rows;
  std::vector<JobMeasurements> totals;  // Parallel to Workload::jobs.
  std::vector<double> limits;           // Parallel too, or empty. See ComputePhysicalLimits.
  std::optional<ResourceUsage> usage;
  std::optional<RelayResult> relay;
  uint64_t segment_move_count = 0;  // Since the metadata leader was elected; zero for workers.
  std::string cluster_failure;      // If not empty, a daemon exited although no fault stopped it.
  std::string dashboard;            // The page report.html; empty for workers.
  uint32_t worker_index = 0;
  uint32_t worker_count = 1;
  int64_t start_unix_us = 0;
};

// Writes trace.csv, report.json and report.html, and prints the summary. Returns an error if any request
// failed permanently or any data was wrong.
Result<void> PublishResults(const Workload& workload, RunResults& results, const std::string& directory);

// Combines the output directories of all workers of one run.
Result<RunResults> MergeResults(const Workload& workload, const std::vector<std::string>& directories);

}  // namespace fairfs
