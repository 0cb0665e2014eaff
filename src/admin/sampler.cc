#include "admin/sampler.h"

#include "admin/consensus_health.h"
#include "admin/releases.h"

#include "scheduler/successor_job.h"

namespace fairfs {
namespace {

constexpr Duration kShardTimeout = 1s;
constexpr Duration kLeaderTimeout = 2s;

double GetUnixTime() { return ConvertToSeconds(std::chrono::system_clock::now().time_since_epoch()); }

// These are no problems of the cluster, because one client with a wrong MUNGE key causes them too.
void WarnOfUserVerificationFailures(const ConsensusState& consensus,
                                    const std::vector<ShardObservation>& shards, Json& warnings) {
  std::map<std::pair<std::string_view, size_t>, std::string_view> failures;
  for (size_t index = 0; index < consensus.user_verification_failures.size(); ++index)
    failures[{"metadata", index}] = consensus.user_verification_failures[index];
  for (const ShardObservation& shard : shards) {
    if (shard.statistics)
      failures[{"storage", shard.server.value}] = shard.statistics->user_verification_failure;
  }
  for (const auto& [server, failure] : failures) {
    if (failure.empty()) continue;
    warnings.push_back(fmt::format("{} server {} could not verify its latest user: {}", server.first,
                                   server.second, failure));
  }
}

}  // namespace

Json Sampler::TakeSample() {
  const Result<ClusterStatus> status = client_.CallLeader(GetClusterStatusRequest{});
  return DescribeCluster(status, ObserveShards());
}

JobSample Sampler::TakeJobSample() {
  const Result<ClusterStatus> status = client_.CallLeader(GetClusterStatusRequest{}, kLeaderTimeout);
  const TimePoint time = std::chrono::steady_clock::now();
  Interval interval{.end_time = GetUnixTime(),
                    .duration_s = ConvertToSeconds(time - sample_time_.value_or(time))};
  const std::vector<ShardObservation> shards = ObserveShards();
  counters_.AddShardCounters(shards, interval);
  interval.ComputeExcessQueueTimes();
  if (status) QueryJobActivity(interval);
  if (!sample_time_) interval.jobs.clear();
  sample_time_ = time;
  // A new leader knows a job that only does I/O from the job table alone.
  if (!counters_.IdentifyJobs(interval) && status) {
    const ListJobsReply table =
        client_.CallLeader(ListJobsRequest{}, kLeaderTimeout).value_or(ListJobsReply());
    for (const JobInfo& job : table.jobs) {
      counters_.AddJobName(job.settings.name);
      if (!job.settings.account.empty()) counters_.AddJobName(MakeSuccessorName(job.settings.account));
    }
    for (const AccountSettings& account : table.accounts)
      counters_.AddJobName(MakeSuccessorName(account.name));
    counters_.IdentifyJobs(interval);
  }
  return {DescribeCluster(status, shards), std::move(interval)};
}

void Sampler::QueryJobActivity(Interval& interval) {
  const TimePoint time = std::chrono::steady_clock::now();
  const Duration max_idle_time = activity_time_ ? time - *activity_time_ + kLeaderTimeout : Duration::max();
  const Result<JobActivityReply> reply =
      client_.CallLeader(JobActivityRequest{.max_idle_time = max_idle_time}, kLeaderTimeout);
  if (!reply) return;
  activity_time_ = time;
  counters_.AddLeaderCounters(reply->jobs, interval);
}

Json Sampler::DescribeCluster(const Result<ClusterStatus>& status,
                              const std::vector<ShardObservation>& shards) {
  Json health = DescribeHealth(client_.config(), status, shards);
  const ConsensusState consensus = ObserveConsensus(client_);
  AddConsensusHealth(consensus, health);
  WarnOfUserVerificationFailures(consensus, shards, health["warnings"]);
  health["releases"] = DescribeReleases(consensus.releases, shards);
  health["time"] = GetUnixTime();
  return health;
}

std::vector<ShardObservation> Sampler::ObserveShards() {
  std::vector<ShardObservation> shards;
  std::vector<std::pair<Address, GetShardStatisticsRequest>> calls;
  const std::vector<StorageServerConfig>& servers = client_.config().storage_servers;
  for (uint32_t server = 0; server < servers.size(); ++server) {
    for (uint32_t shard = 0; shard < servers[server].shard_count; ++shard) {
      shards.push_back({ServerId{server}, servers[server].GetShardAddress(shard)});
      calls.emplace_back(shards.back().address, GetShardStatisticsRequest{});
    }
  }
  std::vector<Result<ShardStatistics>> replies = client_.CallShards(calls, kShardTimeout);
  for (size_t index = 0; index < shards.size(); ++index) shards[index].statistics = std::move(replies[index]);
  return shards;
}

}  // namespace fairfs
