// Turns the shards' running totals into rates for each job.
#pragma once

#include <map>

#include "admin/health.h"
#include "cluster/admin_client.h"

namespace fairfs {

class Sampler {
 public:
  // `client` must outlive the sampler.
  explicit Sampler(AdminClient& client) : client_(client) {}

  // Returns DescribeHealth's document with "time" and "jobs", the busiest first. Rates cover the time since
  // the previous sample, so the first sample has no jobs.
  Json TakeSample();

 private:
  std::vector<ShardObservation> ObserveShards();
  void ProbeEtcdMembers();
  Json DescribeJobs(const std::vector<ShardObservation>& shards, double elapsed_s, bool has_leader);

  AdminClient& client_;
  TimePoint previous_time_;
  std::vector<ShardObservation> previous_shards_;
  std::map<JobId, std::string> job_names_;
  TimePoint next_etcd_probe_time_;
  std::vector<uint32_t> unreachable_etcd_members_;
};

}  // namespace fairfs
