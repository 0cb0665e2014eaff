// Polls the leader, the shards and etcd.
#pragma once

#include "admin/job_counters.h"
#include "cluster/admin_client.h"

namespace fairfs {

struct JobSample {
  Json health;        // DescribeHealth's document with "time".
  Interval interval;  // Since the previous sample; empty in the first.
};

class Sampler {
 public:
  // `client` must outlive the sampler.
  explicit Sampler(AdminClient& client) : client_(client) {}

  // Returns DescribeHealth's document with "time". Waits long enough for the election of a leader.
  Json TakeSample();
  // Waits only briefly for a leader, so that samples stay frequent during an outage.
  JobSample TakeJobSample();

 private:
  std::vector<ShardObservation> ObserveShards();
  Json DescribeCluster(const Result<ClusterStatus>& status, const std::vector<ShardObservation>& shards);
  void QueryJobActivity(Interval& interval);

  AdminClient& client_;
  JobCounterTracker counters_;
  std::optional<TimePoint> sample_time_;
  std::optional<TimePoint> activity_time_;
};

}  // namespace fairfs
