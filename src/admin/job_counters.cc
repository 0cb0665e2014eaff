#include "admin/job_counters.h"

#include <algorithm>
#include <numeric>

#include "common/user_name.h"

namespace fairfs {
namespace {

constexpr size_t kMaxKnownJobCount = 100'000;
constexpr double kMinBackgroundBytesPerS = kMiB;  // Slower background work is not listed.

const char* FindSystemJobName(JobId job) {
  for (const char* name : {"system.repair", "system.scrub", "system.clean", "system.urgent"}) {
    if (MakeJobId(name) == job) return name;
  }
  return nullptr;
}

void AddIncrease(const JobTotals& current, const JobTotals& previous, ServerId server, JobInterval& job) {
  job.bytes += current.bytes - previous.bytes;
  job.server_bytes[server.value] += current.bytes - previous.bytes;
  job.reply_count += current.request_count - previous.request_count;
  job.overdue_count += current.overdue_count - previous.overdue_count;
  job.client_wait_s += ConvertToSeconds(current.client_wait - previous.client_wait);
  job.queue_time_s += ConvertToSeconds(current.queue_time - previous.queue_time);
  job.disk_time_s += ConvertToSeconds(current.disk_time - previous.disk_time);
  for (size_t bucket = 0; bucket < job.latencies.size(); ++bucket)
    job.latencies[bucket] += current.latencies[bucket] - previous.latencies[bucket];
}

double SumCostRates(const ShardObservation& shard) {
  if (!shard.statistics) return -1;
  const std::vector<JobStatistics>& shares = shard.statistics->shares;
  return std::transform_reduce(shares.begin(), shares.end(), 0.0, std::plus(),
                               [](const JobStatistics& share) { return share.cost_per_s; });
}

// Each shard has cluster-wide shares. Those of one shard add up; the one that sees the most service is used.
void AddShares(const std::vector<ShardObservation>& shards, Interval& interval) {
  const auto shard = std::ranges::max_element(shards, {}, SumCostRates);
  if (shard == shards.end() || !shard->statistics) return;
  interval.total_cost = SumCostRates(*shard) * interval.duration_s;
  // Jobs compete only within a pool.
  struct PoolTotals {
    double weight = 0;
    double cost = 0;
    std::vector<const JobStatistics*> clients;
  };
  std::map<PoolId, PoolTotals> pools;
  for (const JobStatistics& share : shard->statistics->shares) {
    const bool is_background = FindSystemJobName(share.job) != nullptr;
    const bool is_active =
        is_background ? share.bytes_per_s >= kMinBackgroundBytesPerS
                      : interval.jobs.contains(share.job) || share.entitled_share > 2 * share.delivered_share;
    if (!is_active) continue;
    JobInterval& job = interval.jobs[share.job];
    job.weight = share.weight;
    job.limit_bytes_per_s = share.limit_bytes_per_s;
    job.disk_count += share.disk_count;
    job.delivered_cost += share.cost_per_s * interval.duration_s;
    job.entitled_cost += share.entitled_share * interval.total_cost;
    // Background jobs have no client requests; only the scheduler counts their bytes.
    if (is_background) {
      job.bytes += std::llround(share.bytes_per_s * interval.duration_s);
    } else {
      PoolTotals& pool = pools[share.pool];
      pool.weight += share.weight;
      pool.cost += share.cost_per_s * interval.duration_s;
      pool.clients.push_back(&share);
    }
  }
  for (const auto& [id, pool] : pools) {
    for (const JobStatistics* share : pool.clients) {
      if (pool.weight > 0) interval.jobs[share->job].weighted_cost += share->weight / pool.weight * pool.cost;
    }
  }
}

}  // namespace

void JobCounterTracker::AddShardCounters(const std::vector<ShardObservation>& shards, Interval& interval) {
  shard_totals_.resize(shards.size());
  const JobTotals zero_totals;
  for (size_t index = 0; index < shards.size(); ++index) {
    const ShardObservation& shard = shards[index];
    if (!shard.statistics) continue;
    const auto earlier = std::exchange(shard_totals_[index], shard.statistics->totals);
    if (!earlier) continue;
    for (const JobTotals& totals : shard.statistics->totals) {
      const auto found = std::ranges::lower_bound(*earlier, totals.job, {}, &JobTotals::job);
      const bool is_continued =
          found != earlier->end() && found->job == totals.job && found->start_time == totals.start_time;
      const JobTotals& previous = is_continued ? *found : zero_totals;
      if (totals.request_count == previous.request_count) continue;
      JobInterval& job = interval.jobs[totals.job];
      job.server_bytes.resize(shards.back().server.value + 1);
      AddIncrease(totals, previous, shard.server, job);
    }
  }
  AddShares(shards, interval);
}

void JobCounterTracker::AddLeaderCounters(const std::vector<JobActivity>& jobs, Interval& interval) {
  for (const JobActivity& current : jobs) {
    const JobId id = MakeJobId(current.name);
    const JobActivity previous = std::exchange(activities_[id], current);
    const uint64_t increase =
        current.request_count - (previous.start_time == current.start_time ? previous.request_count : 0);
    if (has_leader_baseline_ && increase != 0) interval.jobs[id].metadata_request_count = increase;
  }
  has_leader_baseline_ = true;
  if (activities_.size() <= kMaxKnownJobCount) return;
  // The leader holds a fifth as many jobs, so it has forgotten nearly all of the older half.
  std::vector<WallTime> start_times;
  start_times.reserve(activities_.size());
  for (const auto& [id, activity] : activities_) start_times.push_back(activity.start_time);
  const auto median = start_times.begin() + std::ssize(start_times) / 2;
  std::ranges::nth_element(start_times, median);
  std::erase_if(activities_, [&](const auto& entry) {
    return entry.second.start_time <= *median && !interval.jobs.contains(entry.first);
  });
}

void JobCounterTracker::AddJobName(const std::string& name) { activities_[MakeJobId(name)].name = name; }

bool JobCounterTracker::IdentifyJobs(Interval& interval) {
  bool are_names_known = true;
  for (auto& [id, job] : interval.jobs) {
    if (const auto activity = activities_.find(id); activity != activities_.end()) {
      job.name = activity->second.name;
      job.node_count = activity->second.node_count;
      if (job.node_count != 0) job.user = FindUserName(activity->second.uid);
    } else if (const char* name = FindSystemJobName(id)) {
      job.name = name;
    } else {
      are_names_known = false;
    }
  }
  return are_names_known;
}

const std::string& JobCounterTracker::FindUserName(uint32_t uid) {
  std::string& name = user_names_[uid];
  if (name.empty()) name = GetUserName(uid);
  return name;
}

}  // namespace fairfs
