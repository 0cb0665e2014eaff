// Turns the running totals of the shards and of the leader into intervals. Performs no I/O.
#pragma once

#include "admin/interval.h"
#include "protocol/job_activity_messages.h"

namespace fairfs {

class JobCounterTracker {
 public:
  // Adds the increase since each shard's last reply, and the current shares, to `interval`, whose duration
  // must be set. `shards` has the same order in each call.
  void AddShardCounters(const std::vector<ShardObservation>& shards, Interval& interval);
  // Adds the increase since the last call. The first call must list all jobs.
  void AddLeaderCounters(const std::vector<JobActivity>& jobs, Interval& interval);
  void AddJobName(const std::string& name);
  // Sets the names, users and node counts in `interval`. Returns false if some name is unknown.
  bool IdentifyJobs(Interval& interval);

 private:
  const std::string& FindUserName(uint32_t uid);

  std::vector<std::optional<std::vector<JobTotals>>> shard_totals_;
  std::map<JobId, JobActivity> activities_;
  bool has_leader_baseline_ = false;
  std::map<uint32_t, std::string> user_names_;
};

}  // namespace fairfs
