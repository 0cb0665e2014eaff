// Adds up each job's service in each pool over all storage shards, as soft state and without a coordinator.
#pragma once

#include <deque>
#include <map>

#include "protocol/cluster_map.h"
#include "protocol/statistics_messages.h"
#include "rpc/typed_rpc.h"
#include "scheduler/credit_queue.h"
#include "scheduler/fair_queue.h"

namespace fairfs {

using PoolUsageLists = std::vector<UsageList>;  // By pool id.

struct GetJobUsageReply {
  PoolUsageLists usage;
};

// Returns the sum over the receiver's subtree of height `level`, in which level 0 is the receiver alone.
struct GetJobUsageRequest {
  static constexpr MessageType kType = 300;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = GetJobUsageReply;

  uint32_t level = 0;
};

// One for each shard. The first shard of each server sums that server's shards. These first shards form a
// butterfly of radix 4: at each level a shard asks one member of each of three sibling subtrees for that
// subtree's sum. Any member can answer, so a dead server hides only its own service. The other shards, the
// followers, then ask their first shard for the total. So a server makes 3 log4(server count) calls over the
// network in each period. Not thread-safe.
class CounterExchange {
 public:
  // Registers its handler and starts its timer. The arguments must outlive this object; `map` may change.
  CounterExchange(Executor& executor, Transport& transport, Dispatcher& dispatcher, const ClusterMap& map,
                  const SchedulerOptions& options = {});

  // Sets this shard's address, as it appears in the cluster map.
  void SetAddress(Address address);
  // `queue` must outlive the executor's run, unless it is removed.
  void AddQueue(FairQueue& queue);
  void RemoveQueue(FairQueue& queue) { std::erase(queues_, &queue); }
  void SetJobTable(const JobTable& table);
  // Returns an entry for each job in each pool.
  std::vector<JobStatistics> GetJobStatistics() const;
  // `pool` decides the job's part of its account's weight.
  LinkShare GetLinkShare(JobId job, PoolId pool) const;

 private:
  // A sibling subtree: the servers with indexes in [begin, end).
  struct Sibling {
    size_t begin = 0;
    size_t end = 0;
    size_t peer_index = 0;   // The server to ask.
    size_t shard_index = 0;  // Among that server's shards.
    PoolUsageLists usage;
    TimePoint reply_time;
    uint32_t pending_call_count = 0;
    bool has_failed = false;  // In its last call. Nothing waits for such a sibling.
  };

  // Runs `task` when this round's pulls of the first `level_count` levels have ended.
  struct Waiter {
    size_t level_count = 0;
    Task task;
    TimerId timer;
  };

  struct Pool {
    JobWeights weights;
    uint32_t disk_count = 0;
    UsageList average_usage;
  };

  Pool& GetPool(PoolId id);
  void UpdateAverages(const PoolUsageLists& usage);
  void ScheduleRound();
  void StartRound();
  void UpdateTopology();
  void BuildLevels();
  // Sends the pulls of the first `level_count` levels that this round has not sent yet.
  void PullLevels(size_t level_count);
  void PullLevel(uint32_t level);
  bool HasPendingPulls(size_t level_count) const;
  // Runs `task` when the first `level_count` levels have this round's sums, or after a timeout.
  void WaitForLevels(size_t level_count, Task task);
  void RunWaiter(uint64_t id);
  PoolUsageLists SumLevelsBelow(size_t level) const;
  void PublishUsage();

  Executor& executor_;
  Transport& transport_;
  const ClusterMap& map_;
  const SchedulerOptions options_;
  Address address_;
  std::vector<FairQueue*> queues_;
  JobTable job_table_;
  std::deque<Pool> pools_;  // By id.
  std::optional<uint64_t> map_version_;
  std::vector<std::vector<Address>> shards_;  // For each server.
  bool is_follower_ = false;
  uint64_t topology_version_ = 0;
  std::vector<std::vector<Sibling>> levels_;
  PoolUsageLists local_usage_;
  TimerId round_timer_;
  TimePoint next_round_time_;
  size_t pulled_level_count_ = 0;  // In this round.
  std::map<uint64_t, Waiter> waiters_;
  uint64_t next_waiter_id_ = 0;
};

}  // namespace fairfs
