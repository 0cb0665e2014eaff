#include "admin/sampler.h"

#include <algorithm>

#include "cluster/ports.h"

namespace fairfs {
namespace {

constexpr Duration kShardTimeout = 1s;
constexpr Duration kEtcdProbeInterval = 30s;  // etcd logs each connection that ends before the TLS handshake.
constexpr size_t kMaxJobCount = 1000;

struct JobInterval {
  JobTotals totals;
  JobStatistics share;
  std::vector<uint64_t> server_bytes;
};

void AddIncrease(const JobTotals& current, JobTotals previous, JobTotals& sum) {
  if (previous.request_count > current.request_count) previous = {};  // The shard has restarted.
  sum.bytes += current.bytes - previous.bytes;
  sum.request_count += current.request_count - previous.request_count;
  sum.overdue_count += current.overdue_count - previous.overdue_count;
  sum.client_wait += current.client_wait - previous.client_wait;
  sum.queue_time += current.queue_time - previous.queue_time;
  sum.disk_time += current.disk_time - previous.disk_time;
  for (size_t bucket = 0; bucket < sum.latencies.size(); ++bucket)
    sum.latencies[bucket] += current.latencies[bucket] - previous.latencies[bucket];
}

double ComputeP99Milliseconds(const JobTotals& totals) {
  uint64_t count = 0;
  for (size_t bucket = 0; bucket < totals.latencies.size() && totals.request_count != 0; ++bucket) {
    count += totals.latencies[bucket];
    if (100 * count >= 99 * totals.request_count) return 1e3 * GetBucketLimitSeconds(bucket);
  }
  return 0;
}

Json DescribeJob(const std::string& name, const JobInterval& job, double elapsed_s) {
  const JobTotals& totals = job.totals;
  const auto compute_mean_ms = [&](Duration sum) {
    return 1e3 * ConvertToSeconds(sum) / std::max<uint64_t>(totals.request_count, 1);
  };
  Json server_rates = Json::array();
  for (const uint64_t bytes : job.server_bytes) server_rates.push_back(std::llround(bytes / elapsed_s));
  // Background jobs have no client requests; only the scheduler counts their bytes.
  return {{"name", name},
          {"weight", job.share.weight},
          {"entitled_share", job.share.entitled_share},
          {"delivered_share", job.share.delivered_share},
          {"bytes_per_s", name.starts_with("system.") ? job.share.bytes_per_s : totals.bytes / elapsed_s},
          {"requests_per_s", totals.request_count / elapsed_s},
          {"overdue_requests_per_s", totals.overdue_count / elapsed_s},
          {"p99_ms", ComputeP99Milliseconds(totals)},
          {"client_wait_ms", compute_mean_ms(totals.client_wait)},
          {"queue_wait_ms", compute_mean_ms(totals.queue_time)},
          {"disk_wait_ms", compute_mean_ms(totals.disk_time)},
          {"server_bytes_per_s", std::move(server_rates)}};
}

}  // namespace

Json Sampler::TakeSample() {
  const Result<ClusterStatus> status = client_.CallLeader(GetClusterStatusRequest{});
  ProbeEtcdMembers();
  const TimePoint time = std::chrono::steady_clock::now();
  std::vector<ShardObservation> shards = ObserveShards();
  Json sample = DescribeHealth(client_.config(), status, shards, unreachable_etcd_members_);
  sample["time"] = ConvertToSeconds(std::chrono::system_clock::now().time_since_epoch());
  sample["jobs"] = previous_shards_.empty()
                       ? Json::array()
                       : DescribeJobs(shards, ConvertToSeconds(time - previous_time_), status.has_value());
  previous_time_ = time;
  previous_shards_ = std::move(shards);
  return sample;
}

void Sampler::ProbeEtcdMembers() {
  const TimePoint now = std::chrono::steady_clock::now();
  if (now < next_etcd_probe_time_) return;
  next_etcd_probe_time_ = now + kEtcdProbeInterval;
  unreachable_etcd_members_.clear();
  const std::vector<EtcdMemberConfig>& members = client_.config().etcd_members;
  for (uint32_t index = 0; index < members.size(); ++index) {
    if (!IsListening(members[index].client_address)) unreachable_etcd_members_.push_back(index);
  }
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

Json Sampler::DescribeJobs(const std::vector<ShardObservation>& shards, double elapsed_s, bool has_leader) {
  std::map<JobId, JobInterval> jobs;
  for (size_t index = 0; index < shards.size(); ++index) {
    if (!shards[index].statistics || !previous_shards_[index].statistics) continue;
    const std::vector<JobTotals>& earlier = previous_shards_[index].statistics->totals;
    for (const JobTotals& totals : shards[index].statistics->totals) {
      const auto previous = std::ranges::lower_bound(earlier, totals.job, {}, &JobTotals::job);
      JobInterval& job = jobs[totals.job];
      const uint64_t bytes_before = job.totals.bytes;
      AddIncrease(totals, previous != earlier.end() && previous->job == totals.job ? *previous : JobTotals(),
                  job.totals);
      job.server_bytes.resize(client_.config().storage_servers.size());
      job.server_bytes[shards[index].server.value] += job.totals.bytes - bytes_before;
    }
    for (const JobStatistics& share : shards[index].statistics->shares) jobs[share.job].share = share;
  }
  std::erase_if(jobs, [](const auto& entry) {
    return entry.second.totals.request_count == 0 && entry.second.share.bytes_per_s < kMiB;
  });

  if (has_leader &&
      !std::ranges::all_of(jobs, [&](const auto& entry) { return job_names_.contains(entry.first); })) {
    job_names_.clear();
    for (const char* name : {"system.repair", "system.scrub", "system.clean", "system.urgent"})
      job_names_[MakeJobId(name)] = name;
    for (const JobInfo& job : client_.CallLeader(ListJobsRequest{}).value_or(ListJobsReply()).jobs) {
      job_names_[MakeJobId(job.settings.name)] = job.settings.name;
    }
  }
  std::vector<Json> descriptions;
  for (const auto& [id, job] : jobs) {
    const auto name = job_names_.find(id);
    descriptions.push_back(
        DescribeJob(name == job_names_.end() ? fmt::format("#{:016x}", id) : name->second, job, elapsed_s));
  }
  std::ranges::stable_sort(descriptions, std::greater(),
                           [](const Json& job) { return job["bytes_per_s"].get<double>(); });
  descriptions.resize(std::min(descriptions.size(), kMaxJobCount));
  return descriptions;
}

}  // namespace fairfs
