#include "admin/health.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <map>
#include <set>

#include "replication/attachment.h"

namespace fairfs {
namespace {

constexpr double kNearlyFullFraction = 0.9;
constexpr size_t kMaxListedGroupCount = 8;
constexpr std::array<const char*, 4> kGroupStateNames = {"healthy", "moving", "degraded", "unavailable"};
constexpr std::array<const char*, 3> kDiskModeNames = {"active", "draining", "removed"};

using Problems = std::vector<std::string>;
using SlotKey = std::pair<ServerId, uint32_t>;

std::string GetDiskPath(const ClusterConfig& config, SlotKey key) {
  const auto& servers = config.storage_servers;
  const bool is_listed =
      key.first.value < servers.size() && key.second < servers[key.first.value].disks.size();
  return is_listed ? servers[key.first.value].disks[key.second].path : fmt::format("slot {}", key.second);
}

Json DescribeMetadataServers(const ClusterStatus& status, Problems& problems) {
  Json servers = Json::array();
  for (const MetadataServerStatus& server : status.metadata_servers) {
    servers.push_back(
        {{"address", server.address}, {"is_up", server.is_up}, {"is_leader", server.is_leader}});
    if (!server.is_up)
      problems.push_back(fmt::format("metadata server {} does not answer the leader", server.address));
  }
  return servers;
}

// A server whose disks have all been drained and removed may be switched off.
bool IsRetired(const Result<ClusterStatus>& status, ServerId server) {
  if (!status) return false;
  const auto is_on_server = [&](const DiskInfo& disk) { return disk.server == server; };
  const auto is_in_use = [&](const DiskInfo& disk) {
    return is_on_server(disk) && disk.mode != DiskMode::kRemoved;
  };
  return std::ranges::any_of(status->map.disks, is_on_server) &&
         std::ranges::none_of(status->map.disks, is_in_use);
}

std::map<SlotKey, SlotStatistics> InspectShards(const ClusterConfig& config,
                                                const Result<ClusterStatus>& status,
                                                const std::vector<ShardObservation>& shards,
                                                Problems& problems) {
  std::map<SlotKey, SlotStatistics> slots;
  std::optional<ServerId> last_silent_server;
  std::set<uint64_t> incarnations;
  if (status) {
    for (const DiskInfo& disk : status->map.disks) incarnations.insert(disk.incarnation);
  }
  for (const ShardObservation& shard : shards) {
    if (!shard.statistics) {
      if (std::exchange(last_silent_server, shard.server) == shard.server || IsRetired(status, shard.server))
        continue;
      problems.push_back(fmt::format("storage server {} does not answer: {}", shard.server,
                                     shard.statistics.error().message));
      continue;
    }
    for (const SlotStatistics& slot : shard.statistics->slots) {
      slots[{shard.server, slot.slot}] = slot;
      if (slot.failure.empty() && (!status || incarnations.contains(slot.incarnation))) continue;
      problems.push_back(fmt::format(
          "{} on storage server {} is offline: {}", GetDiskPath(config, {shard.server, slot.slot}),
          shard.server,
          slot.failure.empty() ? "it is starting, or cannot reach the metadata leader" : slot.failure));
    }
  }
  return slots;
}

Json DescribeDisks(const ClusterConfig& config, const ClusterStatus& status,
                   const std::map<SlotKey, SlotStatistics>& slots, Problems& problems) {
  Json disks = Json::array();
  for (size_t index = 0; index < std::min(status.map.disks.size(), status.disks.size()); ++index) {
    const DiskInfo& disk = status.map.disks[index];
    const DiskHealth& health = status.disks[index];
    const std::string path = GetDiskPath(config, {disk.server, disk.slot});
    const auto slot = slots.find({disk.server, disk.slot});
    disks.push_back({{"id", disk.id.value},
                     {"server", disk.server.value},
                     {"path", path},
                     {"mode", kDiskModeNames.at(static_cast<size_t>(disk.mode))},
                     {"is_up", disk.is_up},
                     {"capacity_bytes", disk.capacity_bytes},
                     {"free_bytes", health.free_bytes},
                     {"utilization", disk.is_up ? health.load.utilization : 0},
                     {"read_error_count", slot == slots.end() ? 0 : slot->second.read_error_count}});
    if (disk.mode == DiskMode::kRemoved) continue;
    const double used_fraction = 1 - static_cast<double>(health.free_bytes) / disk.capacity_bytes;
    const std::string name = fmt::format("disk {} ({} on storage server {})", disk.id, path, disk.server);
    if (!disk.is_up && slot != slots.end() && slot->second.failure.empty()) {
      problems.push_back(name +
                         " is down although its server answers: it is starting, has been replaced, or cannot "
                         "reach the leader or its partners");
    } else if (disk.is_up && health.heartbeat_age && used_fraction > kNearlyFullFraction) {
      problems.push_back(fmt::format("{} is {:.0f}% full", name, 100 * used_fraction));
    }
  }
  return disks;
}

Json DescribeGroups(const ClusterMap& map, Problems& problems) {
  std::array<size_t, kGroupStateNames.size()> counts{};
  std::map<std::string, std::vector<uint32_t>> groups_by_cause;
  for (const GroupInfo& group : map.groups) {
    const GroupState state = GetGroupState(map, group);
    ++counts.at(static_cast<size_t>(state));
    std::string cause;
    if (state == GroupState::kDegraded) {
      cause = group.members.size() > 1
                  ? "one full copy while a second is made"
                  : "one copy and accept no writes, because no disk in another failure domain is up";
    } else if (group.is_merging) {
      cause = "copies that are being merged after the restore, which needs all their disks";
    } else if (IsDetached(group)) {
      cause = "no disks since the restore; start every storage server and run `fairfs metadata attach`";
    } else if (state == GroupState::kUnavailable) {
      cause = group.CountSyncedMembers() == 0
                  ? "no full copy left; `fairfs disk accept-loss` serves what remains"
                  : fmt::format("no full copy online, and wait for disk {}", group.members.front().disk);
    }
    if (!cause.empty()) groups_by_cause[cause].push_back(group.id.value);
  }
  for (auto& [cause, groups] : groups_by_cause) {
    const size_t count = groups.size();
    groups.resize(std::min(count, kMaxListedGroupCount));
    problems.push_back(fmt::format("{} replica groups ({}{}) have {}", count, absl::StrJoin(groups, ", "),
                                   count > groups.size() ? ", ..." : "", cause));
  }
  Json result;
  for (size_t state = 0; state < counts.size(); ++state)
    result[kGroupStateNames.at(state)] = counts.at(state);
  return result;
}

}  // namespace

std::string FormatJson(const Json& value, int indent) {
  return value.dump(indent, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
}

GroupState GetGroupState(const ClusterMap& map, const GroupInfo& group) {
  if (group.is_merging) return GroupState::kUnavailable;
  const auto copy_count = std::ranges::count_if(group.members, [&](const GroupMember& member) {
    const DiskInfo& disk = map.disks[member.disk.value];
    return member.is_synced && disk.is_up && disk.incarnation == member.incarnation;
  });
  if (copy_count < 2) return copy_count == 0 ? GroupState::kUnavailable : GroupState::kDegraded;
  return group.members.size() == 2 ? GroupState::kHealthy : GroupState::kMoving;
}

Json DescribeHealth(const ClusterConfig& config, const Result<ClusterStatus>& status,
                    const std::vector<ShardObservation>& shards,
                    const std::vector<uint32_t>& unreachable_etcd_members) {
  Problems problems;
  Json document = {{"cluster", config.name},
                   {"health", "unavailable"},
                   {"problems", nullptr},
                   {"has_leader", status.has_value()}};
  if (!status) {
    problems.push_back(
        "no metadata leader answers; it needs a metadata server and a majority of the etcd members: " +
        status.error().message);
  }
  for (const uint32_t index : unreachable_etcd_members) {
    problems.push_back(fmt::format("etcd member {} accepts no connection at {}", index,
                                   config.etcd_members[index].client_address));
  }
  const std::map<SlotKey, SlotStatistics> slots = InspectShards(config, status, shards, problems);
  if (status) {
    document["metadata_servers"] = DescribeMetadataServers(*status, problems);
    document["groups"] = DescribeGroups(status->map, problems);
    document["usage"] = {{"capacity_bytes", status->usage.capacity_bytes},
                         {"free_bytes", status->usage.free_bytes},
                         {"file_count", status->usage.file_count}};
    document["session_count"] = status->session_count;
    document["pending_deletion_count"] = status->pending_deletion_count;
    document["disks"] = DescribeDisks(config, *status, slots, problems);
    if (document["groups"]["unavailable"] == 0)
      document["health"] = problems.empty() ? "healthy" : "degraded";
  }
  document["problems"] = problems;
  return document;
}

}  // namespace fairfs
