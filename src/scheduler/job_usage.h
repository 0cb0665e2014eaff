// The per-job counters that storage shards add up.
#pragma once

#include <vector>

#include "common/ids.h"

namespace fairfs {

// The recent rates of one job on some set of disks. Each copy of a write counts half.
struct JobUsage {
  static constexpr size_t kRequiredFieldCount = 6;

  JobId job;
  float cost_per_s = 0;
  float bytes_per_s = 0;
  // What the disks at which the job is backlogged owe it, plus what it uses at the others.
  float entitled_cost_per_s = 0;
  float wait_cost_per_s = 0;  // `cost_per_s` weighted by the wait, in seconds, of the job's oldest request.
  uint32_t disk_count = 0;    // The disks at which the job is active.
  uint32_t backlogged_disk_count = 0;  // Those at which it waits most of the time.
  // For the Coscheduler. The first two are means over the round's time.
  float occupied_disk_count = 0;      // The disks at which the job has an incomplete request.
  float protected_disk_count = 0;     // Those at which its competitors are suspended.
  float protected_cost_per_s = 0;     // The part of `cost_per_s` that it received then.
  uint32_t contended_disk_count = 0;  // The disks at which another job waits most of the time.
  float min_latency_s = 0;            // The highest that any disk asks for. See ServiceReceipt.
  float pending_bytes =
      0;  // Queued at the disks at the end of the round, or waiting for them in the clients.
};

// In increasing order of job id.
using UsageList = std::vector<JobUsage>;

UsageList MergeUsage(const UsageList& left, const UsageList& right);
// Returns nullptr if `list` has no entry for `job`.
const JobUsage* FindUsage(const UsageList& list, JobId job);

}  // namespace fairfs
