// The effective settings of jobs, with the weights of accounts divided among their active jobs.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "protocol/scheduling_messages.h"
#include "scheduler/job_usage.h"

namespace fairfs {

bool IsSystemJob(JobId job);
// Returns the weight of `job` if it has no settings.
double GetDefaultWeight(JobId job);
// Returns true for the system jobs whose requests may wait for any time: repair, cleaning and scrubbing.
inline bool IsBackgroundJob(JobId job) { return job == kRepairJob || job == kCleanJob || job == kScrubJob; }

struct JobShare {
  double weight = 1;
  double reservation_bytes_per_s = 0;
  double limit_bytes_per_s = 0;  // 0 is unlimited.
};

class JobWeights {
 public:
  JobWeights() { SetTable({}); }

  void SetTable(const JobTable& table);
  // Divides each account's weight again, given the cluster-wide usage.
  void UpdateUsage(const UsageList& usage);
  JobShare GetShare(JobId job) const;

 private:
  struct Job {
    JobShare share;
    std::optional<size_t> account_index;
  };
  struct Account {
    double weight = 1;
    double active_weight = 0;  // The sum of its jobs' weights, each scaled by the part of it that is in use.
  };

  void UpdateServiceFractions(const UsageList& usage);

  absl::flat_hash_map<JobId, Job> jobs_;
  // The part of its account's service that each backlogged job receives and is owed.
  absl::flat_hash_map<JobId, double> service_fractions_;
  std::vector<Account> accounts_;
};

}  // namespace fairfs
