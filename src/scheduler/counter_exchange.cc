#include "scheduler/counter_exchange.h"

#include <algorithm>
#include <set>

namespace fairfs {
namespace {

constexpr size_t kRadix = 4;
// Rounds start at multiples of kRoundTime on the wall clock and pull one level in each step, so with
// synchronized clocks a sum is complete within its round. With unsynchronized clocks it is up to a period
// older per level.
constexpr Duration kLevelStep = 10ms;
// A sum that lacks a reply of this round holds the previous one, which counts one round twice and omits
// another. So a step waits up to this long for the replies to pulls that a late timer has delayed.
constexpr Duration kMaxReplyWait = kLevelStep / 2;
constexpr Duration kCallTimeout = 300ms;
constexpr Duration kSiblingTimeout = 1s;
// Beyond this count, a reply keeps the jobs with the most service.
constexpr size_t kMaxJobCount = 16384;

bool IsValidUsage(const UsageList& usage) {
  const auto is_valid_rate = [](float rate) { return rate >= 0 && rate < 1e18F; };
  return usage.size() <= kMaxJobCount &&
         std::ranges::adjacent_find(usage, std::greater_equal<>(), &JobUsage::job) == usage.end() &&
         std::ranges::all_of(usage, [&](const JobUsage& entry) {
           return is_valid_rate(entry.cost_per_s) && is_valid_rate(entry.bytes_per_s) &&
                  is_valid_rate(entry.entitled_cost_per_s) && is_valid_rate(entry.wait_cost_per_s) &&
                  is_valid_rate(entry.occupied_disk_count) && is_valid_rate(entry.protected_disk_count) &&
                  is_valid_rate(entry.protected_cost_per_s) && is_valid_rate(entry.min_latency_s) &&
                  is_valid_rate(entry.pending_bytes);
         });
}

UsageList TruncateUsage(UsageList usage) {
  if (usage.size() <= kMaxJobCount) return usage;
  std::ranges::stable_sort(usage, std::greater<>(), &JobUsage::cost_per_s);
  usage.resize(kMaxJobCount);
  std::ranges::sort(usage, {}, &JobUsage::job);
  return usage;
}

UsageList ScaleRates(UsageList usage, double factor) {
  for (JobUsage& entry : usage) {
    entry.cost_per_s *= factor;
    entry.bytes_per_s *= factor;
    entry.entitled_cost_per_s *= factor;
  }
  return usage;
}

}  // namespace

CounterExchange::CounterExchange(Executor& executor, Transport& transport, Dispatcher& dispatcher,
                                 const ClusterMap& map, const SchedulerOptions& options)
    : executor_(executor), transport_(transport), map_(map), options_(options) {
  dispatcher.Register<GetJobUsageRequest>(
      [this](const Peer&, GetJobUsageRequest request, Callback<GetJobUsageReply> done) {
        if (executor_.GetTime() >= next_round_time_) {  // The round's timer is late.
          executor_.CancelTimer(round_timer_);
          StartRound();
        }
        WaitForLevels(request.level, [this, level = request.level, done = std::move(done)]() mutable {
          GetJobUsageReply reply{SumLevelsBelow(level)};
          for (UsageList& usage : reply.usage) usage = TruncateUsage(std::move(usage));
          done(std::move(reply));
        });
      });
  ScheduleRound();
}

void CounterExchange::SetAddress(Address address) {
  address_ = std::move(address);
  map_version_.reset();
}

void CounterExchange::AddQueue(FairQueue& queue) {
  queue.SetJobWeights(GetPool(queue.pool()).weights);
  queues_.push_back(&queue);
}

void CounterExchange::SetJobTable(const JobTable& table) {
  job_table_ = table;
  for (Pool& pool : pools_) {
    pool.weights.SetTable(table);
    pool.weights.UpdateUsage(pool.average_usage);
  }
}

CounterExchange::Pool& CounterExchange::GetPool(PoolId id) {
  while (pools_.size() <= id.value) pools_.emplace_back().weights.SetTable(job_table_);
  return pools_[id.value];
}

void CounterExchange::ScheduleRound() {
  Duration delay = kRoundTime - executor_.GetWallTime().time_since_epoch() % kRoundTime;
  if (delay < kLevelStep) delay += kRoundTime;
  next_round_time_ = executor_.GetTime() + delay;
  round_timer_ = executor_.ScheduleAt(next_round_time_, [this] { StartRound(); });
}

void CounterExchange::StartRound() {
  UpdateTopology();
  for (FairQueue* queue : queues_) queue->SetJobWeights(GetPool(queue->pool()).weights);
  local_usage_.assign(pools_.size(), {});
  for (FairQueue* queue : queues_) {
    UsageList& usage = local_usage_[queue->pool().value];
    usage = MergeUsage(usage, queue->CloseRound());
  }
  pulled_level_count_ = 0;
  for (uint32_t level = 0; level < levels_.size(); ++level) {
    executor_.ScheduleAfter((level + 1) * kLevelStep, [this, level] { PullLevels(level + 1); });
  }
  executor_.ScheduleAfter(static_cast<int>(levels_.size() + 1) * kLevelStep,
                          [this] { WaitForLevels(levels_.size(), [this] { PublishUsage(); }); });
  ScheduleRound();
}

void CounterExchange::UpdateTopology() {
  if (map_version_ == map_.version) return;
  map_version_ = map_.version;
  // Shards that are down keep their index, so that a failure does not change the other shards' subtrees.
  std::map<ServerId, std::vector<Address>> servers;
  std::set<std::string_view> known_addresses;
  for (Pool& pool : pools_) pool.disk_count = 0;
  for (const DiskInfo& disk : map_.disks) {
    if (disk.mode == DiskMode::kRemoved) continue;
    ++GetPool(disk.pool).disk_count;
    if (known_addresses.insert(disk.address).second) servers[disk.server].push_back(disk.address);
  }
  std::vector<std::vector<Address>> shards;
  shards.reserve(servers.size());
  for (auto& [server, addresses] : servers) shards.push_back(std::move(addresses));
  if (shards == shards_ && !levels_.empty()) return;
  shards_ = std::move(shards);
  ++topology_version_;
  BuildLevels();
}

void CounterExchange::BuildLevels() {
  levels_.clear();
  is_follower_ = false;
  const auto own_server = std::ranges::find_if(
      shards_, [&](const std::vector<Address>& shards) { return std::ranges::count(shards, address_) != 0; });
  if (!options_.is_counters_enabled || own_server == shards_.end()) return;
  const size_t own_index = own_server - shards_.begin();
  const Sibling local_sibling{.begin = own_index, .end = own_index + 1, .peer_index = own_index};
  if (std::ranges::any_of(shards_, [](const std::vector<Address>& shards) { return shards.size() > 1; })) {
    std::vector<Sibling>& siblings = levels_.emplace_back(own_server->size() - 1, local_sibling);
    for (size_t index = 0; index < siblings.size(); ++index) siblings[index].shard_index = index + 1;
  }
  for (size_t size = 1; size < shards_.size(); size *= kRadix) {
    std::vector<Sibling>& siblings = levels_.emplace_back();
    const size_t first = AlignDown(own_index, size * kRadix);
    for (size_t begin = first; begin < std::min(first + size * kRadix, shards_.size()); begin += size) {
      const size_t end = std::min(begin + size, shards_.size());
      if (own_index >= begin && own_index < end) continue;
      siblings.push_back({.begin = begin, .end = end, .peer_index = begin + own_index % (end - begin)});
    }
  }
  is_follower_ = own_server->front() != address_;
  if (!is_follower_) return;
  for (std::vector<Sibling>& siblings : levels_) siblings.clear();
  levels_.push_back({local_sibling});
}

void CounterExchange::PullLevels(size_t level_count) {
  while (pulled_level_count_ < std::min(level_count, levels_.size())) PullLevel(pulled_level_count_++);
}

bool CounterExchange::HasPendingPulls(size_t level_count) const {
  const auto is_pending = [](const Sibling& sibling) {
    return sibling.pending_call_count != 0 && !sibling.has_failed;
  };
  for (size_t level = 0; level < std::min(level_count, levels_.size()); ++level) {
    if (std::ranges::any_of(levels_[level], is_pending)) return true;
  }
  return false;
}

void CounterExchange::WaitForLevels(size_t level_count, Task task) {
  PullLevels(level_count);
  if (!HasPendingPulls(level_count)) return task();
  const uint64_t id = next_waiter_id_++;
  const TimerId timer = executor_.ScheduleAfter(kMaxReplyWait, [this, id] { RunWaiter(id); });
  waiters_.emplace(id, Waiter{level_count, std::move(task), timer});
}

void CounterExchange::RunWaiter(uint64_t id) {
  auto node = waiters_.extract(id);
  if (!node) return;
  executor_.CancelTimer(node.mapped().timer);
  node.mapped().task();
}

void CounterExchange::PullLevel(uint32_t level) {
  for (size_t index = 0; index < levels_[level].size(); ++index) {
    const size_t peer_index = levels_[level][index].peer_index;
    auto handle_reply = [this, level, index, peer_index,
                         version = topology_version_](Result<GetJobUsageReply> reply) {
      if (version != topology_version_) return;
      Sibling& sibling = levels_[level][index];
      --sibling.pending_call_count;
      sibling.has_failed = !reply || !std::ranges::all_of(reply->usage, IsValidUsage);
      if (!sibling.has_failed) {
        sibling.usage = std::move(reply->usage);
        sibling.reply_time = executor_.GetTime();
      } else if (sibling.peer_index == peer_index) {
        sibling.peer_index = sibling.begin + executor_.GenerateRandom() % (sibling.end - sibling.begin);
      }
      std::vector<uint64_t> ready_ids;
      for (const auto& [id, waiter] : waiters_) {
        if (!HasPendingPulls(waiter.level_count)) ready_ids.push_back(id);
      }
      for (const uint64_t id : ready_ids) RunWaiter(id);
    };
    ++levels_[level][index].pending_call_count;
    SendRequest(transport_, shards_[peer_index][levels_[level][index].shard_index], GetJobUsageRequest{level},
                kCallTimeout, std::move(handle_reply));
  }
}

PoolUsageLists CounterExchange::SumLevelsBelow(size_t level) const {
  // The total that a follower pulls at its last level includes its own service.
  const bool has_total = is_follower_ && level >= levels_.size() &&
                         executor_.GetTime() - levels_.back().front().reply_time < kSiblingTimeout;
  PoolUsageLists sum = has_total ? PoolUsageLists(local_usage_.size()) : local_usage_;
  for (size_t index = 0; index < std::min(level, levels_.size()); ++index) {
    for (const Sibling& sibling : levels_[index]) {
      if (executor_.GetTime() - sibling.reply_time >= kSiblingTimeout) continue;
      // A pool that this shard's map lacks is left out.
      for (size_t pool = 0; pool < std::min(sum.size(), sibling.usage.size()); ++pool)
        sum[pool] = MergeUsage(sum[pool], sibling.usage[pool]);
    }
  }
  return sum;
}

void CounterExchange::UpdateAverages(const PoolUsageLists& usage) {
  const double decay = ComputeDecay(kRoundTime, kAverageTime);
  for (size_t index = 0; index < usage.size(); ++index) {
    UsageList& average = pools_[index].average_usage;
    for (JobUsage& entry : average) {
      entry = {.job = entry.job,
               .cost_per_s = entry.cost_per_s,
               .bytes_per_s = entry.bytes_per_s,
               .entitled_cost_per_s = entry.entitled_cost_per_s};
    }
    average = MergeUsage(ScaleRates(std::move(average), decay), ScaleRates(usage[index], 1 - decay));
    std::erase_if(average, [](const JobUsage& entry) { return entry.disk_count == 0; });
    pools_[index].weights.UpdateUsage(average);
  }
}

void CounterExchange::PublishUsage() {
  const PoolUsageLists usage = SumLevelsBelow(levels_.size());
  UpdateAverages(usage);

  // A shard that hears from no other one lets its queues fall back to the clients' notes.
  bool has_siblings = false;
  bool has_replies = false;
  for (const std::vector<Sibling>& siblings : levels_) {
    for (const Sibling& sibling : siblings) {
      has_siblings = true;
      has_replies = has_replies || executor_.GetTime() - sibling.reply_time < kSiblingTimeout;
    }
  }
  if (has_siblings && !has_replies) return;
  for (FairQueue* queue : queues_) {
    const size_t own_pool = queue->pool().value;
    for (size_t pool = 0; pool < usage.size(); ++pool) {
      if (pool != own_pool) queue->ChargeLimits(usage[pool]);
    }
    if (own_pool < usage.size()) queue->SetClusterUsage(usage[own_pool], pools_[own_pool].disk_count);
  }
}

LinkShare CounterExchange::GetLinkShare(JobId job, PoolId pool) const {
  const JobShare settings =
      pool.value < pools_.size() ? pools_[pool.value].weights.GetShare(job) : JobShare();
  LinkShare share{
      .job = job, .weight = settings.weight, .server_count = std::max<uint32_t>(shards_.size(), 1)};
  for (const Pool& each_pool : pools_) {
    if (const JobUsage* usage = FindUsage(each_pool.average_usage, job))
      share.cluster_bytes_per_s += usage->bytes_per_s;
  }
  share.is_below_reservation = share.cluster_bytes_per_s < settings.reservation_bytes_per_s;
  return share;
}

std::vector<JobStatistics> CounterExchange::GetJobStatistics() const {
  double total_cost = 1;
  double total_entitled_cost = 1;
  for (const Pool& pool : pools_) {
    for (const JobUsage& entry : pool.average_usage) {
      total_cost += entry.cost_per_s;
      total_entitled_cost += entry.entitled_cost_per_s;
    }
  }
  std::vector<JobStatistics> statistics;
  for (size_t index = 0; index < pools_.size(); ++index) {
    const Pool& pool = pools_[index];
    for (const JobUsage& entry : pool.average_usage) {
      statistics.push_back({.job = entry.job,
                            .weight = pool.weights.GetShare(entry.job).weight,
                            .bytes_per_s = entry.bytes_per_s,
                            .delivered_share = entry.cost_per_s / total_cost,
                            .entitled_share = entry.entitled_cost_per_s / total_entitled_cost,
                            .disk_count = entry.disk_count,
                            .cost_per_s = entry.cost_per_s,
                            .limit_bytes_per_s = pool.weights.GetShare(entry.job).limit_bytes_per_s,
                            .pool = PoolId{static_cast<uint16_t>(index)}});
    }
  }
  return statistics;
}

}  // namespace fairfs
