#include "client/cluster_map_cache.h"

#include <spdlog/spdlog.h>

#include <set>

#include "common/backoff.h"
#include "protocol/cluster_messages.h"

namespace fairfs {
namespace {

constexpr Duration kPollTimeout = 1s;
constexpr Duration kLeaderPollInterval = 1s;
constexpr Duration kMinRefreshInterval = 100ms;
// A client that lacks this many groups asks a storage shard first, and the leader only for the rest.
constexpr uint64_t kMinBulkGroupCount = 256;
constexpr Duration kBulkFetchTimeout = 200ms;
constexpr uint32_t kMaxFetchFailureCount = 50;
// Both lanes together stay far below the usual limit of 1,024 descriptors.
constexpr size_t kMaxEagerShardCount = 128;

// Returns the entry count after applying `changes`, or nothing if they would leave a gap.
template <typename Entry>
std::optional<size_t> CountEntries(size_t count, const std::vector<Entry>& changes) {
  for (const Entry& entry : changes) {
    if (entry.id.value > count) return std::nullopt;
    if (entry.id.value == count) ++count;
  }
  return count;
}

bool AreCodeTablesApplicable(const ClusterMap& map, const ClusterMapUpdate& update, size_t disk_count) {
  const auto is_known = [&](DiskId disk) { return disk.value < disk_count; };
  size_t table_count = map.code_tables.size();
  for (const auto& [table, set_indexes] : update.code_tables) {
    table_count += table.id.value == table_count;
    if (table.id.value >= table_count || set_indexes.size() != table.sets.size()) return false;
    const CodeSetTable* known = map.FindCodeTable(table.id);
    size_t set_count = known == nullptr ? 0 : known->sets.size();
    for (const uint32_t index : set_indexes) {
      set_count += index == set_count;
      if (index >= set_count) return false;
    }
    for (const CodeSet& set : table.sets) {
      if (set.members.size() != table.code.GetWidth()) return false;
      for (const CodeSetMember& member : set.members) {
        if (!is_known(member.disk) || !std::ranges::all_of(member.previous_disks, is_known)) return false;
      }
    }
  }
  return true;
}

bool IsApplicable(const ClusterMap& map, const ClusterMapUpdate& update) {
  const std::optional<size_t> disk_count = CountEntries(map.disks.size(), update.disks);
  if (!disk_count || !CountEntries(map.groups.size(), update.groups)) return false;
  if (!AreCodeTablesApplicable(map, update, *disk_count)) return false;
  const auto is_known = [&](const GroupMember& member) { return member.disk.value < *disk_count; };
  return std::ranges::all_of(update.groups, [&](const GroupInfo& group) {
    return !group.members.empty() && std::ranges::all_of(group.members, is_known);
  });
}

}  // namespace

void ClusterMapCache::Poll(GroupId group, Duration min_interval) {
  const GroupInfo* info = map_.FindGroup(group);
  if (info == nullptr) return PollLeader(kLeaderPollInterval);
  if (executor_.GetTime() - member_poll_time_ < min_interval) return;
  member_poll_time_ = executor_.GetTime();
  for (const GroupMember& member : info->members) {
    SendRequest(transport_, map_.disks[member.disk.value].address, GetClusterMapRequest{map_.version},
                kPollTimeout, [this](const Result<ClusterMapUpdate>& update) {
                  ApplyUpdate(update);
                  PollLeader(kLeaderPollInterval);
                });
  }
}

void ClusterMapCache::PollShard(const Address& address) {
  if (std::exchange(is_polling_shard_, true)) return;
  SendRequest(transport_, address, GetClusterMapRequest{map_.version}, kPollTimeout,
              [this](const Result<ClusterMapUpdate>& update) {
                is_polling_shard_ = false;
                ApplyUpdate(update);
              });
}

void ClusterMapCache::PollLeader(Duration min_interval) {
  if (is_polling_ || executor_.GetTime() - poll_time_ < min_interval) return;
  is_polling_ = true;
  poll_time_ = executor_.GetTime();
  metadata_.SendOnce(GetClusterMapRequest{map_.version}, kPollTimeout,
                     [this](const Result<ClusterMapUpdate>& update) { HandleFetchReply(update); });
}

void ClusterMapCache::FetchGroup(GroupId group) {
  if (group.value < std::max<uint64_t>(map_.groups.size(), required_group_count_)) return;
  required_group_count_ = uint64_t{group.value} + 1;
  failure_count_ = 0;
  if (is_polling_ || map_.disks.empty() || required_group_count_ - map_.groups.size() < kMinBulkGroupCount)
    return PollLeader(0s);
  const DiskInfo& disk = map_.disks[executor_.GenerateRandom() % map_.disks.size()];
  if (!disk.IsPlaceable() || disk.is_slow) return PollLeader(0s);
  is_polling_ = true;
  SendRequest(transport_, disk.address, GetClusterMapRequest{map_.version}, kBulkFetchTimeout,
              [this](const Result<ClusterMapUpdate>& update) { HandleFetchReply(update); });
}

void ClusterMapCache::Refresh(Callback<void> done) {
  refresh_waiters_.push_back(std::move(done));
  SendRefreshRequest();
}

void ClusterMapCache::SendRefreshRequest() {
  if (refresh_waiters_.empty() || std::exchange(is_refreshing_, true)) return;
  metadata_.SendOnce(
      GetClusterMapRequest{map_.version}, kPollTimeout,
      [this, waiters = std::exchange(refresh_waiters_, {})](const Result<ClusterMapUpdate>& update) mutable {
        ApplyUpdate(update);
        for (Callback<void>& waiter : waiters) waiter(update ? Result<void>() : ForwardError(update));
        executor_.ScheduleAfter(kMinRefreshInterval, [this] {
          is_refreshing_ = false;
          SendRefreshRequest();
        });
      });
}

void ClusterMapCache::ConnectToShards(Lane lane) {
  if (std::exchange(is_lane_connected_[static_cast<size_t>(lane)], true)) return;
  metadata_.SendOnce(GetClusterMapRequest{map_.version}, kPollTimeout,
                     [this, lane](const Result<ClusterMapUpdate>& update) {
                       ApplyUpdate(update);
                       std::set<Address> addresses;
                       for (const DiskInfo& disk : map_.disks) {
                         if (disk.IsPlaceable()) addresses.insert(disk.address);
                       }
                       if (addresses.size() > kMaxEagerShardCount) return;
                       for (const Address& address : addresses) transport_.Connect(address, lane);
                     });
}

void ClusterMapCache::ApplyUpdate(const Result<ClusterMapUpdate>& update) {
  if (update && !IsApplicable(map_, *update)) {
    spdlog::warn("ignored cluster map version {}, which names unknown disks or groups", update->version);
  } else if (update && map_.ApplyUpdate(*update)) {
    on_change_();
  }
}

void ClusterMapCache::HandleFetchReply(const Result<ClusterMapUpdate>& update) {
  is_polling_ = false;
  ApplyUpdate(update);
  if (required_group_count_ <= map_.groups.size()) return;
  if (++failure_count_ > kMaxFetchFailureCount) {
    required_group_count_ = 0;
    return;
  }
  executor_.ScheduleAfter(ComputeBackoff(executor_, failure_count_ - 1), [this] { PollLeader(0s); });
}

}  // namespace fairfs
