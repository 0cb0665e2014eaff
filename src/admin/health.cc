#include "admin/health.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <map>
#include <set>

#include "admin/drives.h"
#include "admin/pool_health.h"
#include "admin/stripe_health.h"
#include "common/shard_assignment.h"
#include "protocol/pools.h"
#include "replication/attachment.h"
#include "replication/flash_shares.h"
#include "replication/group_recovery.h"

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
  const uint32_t index = GetDiskIndex(key.second);
  const bool is_listed = key.first.value < servers.size() && index < servers[key.first.value].disks.size();
  return is_listed ? servers[key.first.value].disks[index].path : fmt::format("slot {}", index);
}

Json DescribeMetadataServers(const ClusterStatus& status) {
  Json servers = Json::array();
  for (const MetadataServerStatus& server : status.metadata_servers) {
    servers.push_back(
        {{"address", server.address}, {"is_up", server.is_up}, {"is_leader", server.is_leader}});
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
  std::set<ServerId> silent_servers;
  std::set<ServerId> answering_servers;
  std::set<std::pair<uint32_t, uint64_t>> incarnations;  // With their slots.
  if (status) {
    for (const DiskInfo& disk : status->map.disks) incarnations.emplace(disk.slot, disk.incarnation);
  }
  for (const ShardObservation& shard : shards) {
    if (!shard.statistics) {
      if (!silent_servers.insert(shard.server).second || IsRetired(status, shard.server)) continue;
      problems.push_back(fmt::format("storage server {} does not answer: {}", shard.server,
                                     shard.statistics.error().message));
      continue;
    }
    answering_servers.insert(shard.server);
    for (const SlotStatistics& slot : shard.statistics->slots) {
      slots[{shard.server, slot.slot}] = slot;
      if (slot.failure.empty() && (!status || incarnations.contains({slot.slot, slot.incarnation}))) continue;
      problems.push_back(fmt::format(
          "{} on storage server {} is offline: {}", GetDiskPath(config, {shard.server, slot.slot}),
          shard.server,
          slot.failure.empty() ? "it is starting, or cannot reach the metadata leader" : slot.failure));
    }
  }
  for (const ServerId server : answering_servers) {
    if (silent_servers.contains(server) || IsRetired(status, server)) continue;
    for (uint32_t slot = 0; slot < config.storage_servers[server.value].disks.size(); ++slot) {
      if (slots.contains({server, slot})) continue;
      problems.push_back(fmt::format(
          "{} on storage server {} is offline: the server has not opened it, or has an older cluster file",
          GetDiskPath(config, {server, slot}), server));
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
                     {"pool", GetPoolName(status.map, disk.pool)},
                     {"mode", kDiskModeNames.at(static_cast<size_t>(disk.mode))},
                     {"is_up", disk.is_up},
                     {"is_slow", disk.is_up && disk.is_slow},
                     {"capacity_bytes", disk.capacity_bytes},
                     {"free_bytes", health.free_bytes},
                     {"utilization", disk.is_up ? health.load.utilization : 0}});
    // A counter that fell to zero would make its next value look like new errors.
    disks.back()["read_error_count"] = nullptr;
    if (slot != slots.end()) disks.back()["read_error_count"] = slot->second.read_error_count;
    if (disk.mode == DiskMode::kRemoved) continue;
    const double used_fraction = 1 - static_cast<double>(health.free_bytes) / disk.capacity_bytes;
    const std::string name = fmt::format("disk {} ({} on storage server {})", disk.id, path, disk.server);
    if (slot != slots.end() && slot->second.incarnation == disk.incarnation &&
        slot->second.damaged_object_count != 0) {
      problems.push_back(
          fmt::format("{} lacks blocks of {} objects that a repair could not read; `fairfs fsck` restores "
                      "them or names their inodes",
                      name, slot->second.damaged_object_count));
    }
    if (!disk.is_up && slot != slots.end() && slot->second.failure.empty()) {
      problems.push_back(name +
                         " is down although its server answers: it is starting, has been replaced, or cannot "
                         "reach the leader or its partners");
    } else if (disk.is_up && !health.heartbeat_age) {
      problems.push_back(name + " has not reported to the metadata leader yet");
    } else if (disk.is_up && used_fraction > kNearlyFullFraction && !CanSpill(status.map, disk.pool)) {
      problems.push_back(fmt::format("{} is {:.0f}% full", name, 100 * used_fraction));
    }
  }
  return disks;
}

// Returns one element for each drive, from the elements of DescribeDisks.
Json MergePartitions(const ClusterMap& map, const Json& disks) {
  Json drives = Json::array();
  for (std::vector<DiskId>& ids : ListDrives(map)) {
    std::erase_if(ids, [&](DiskId id) { return id.value >= disks.size(); });
    const auto is_removed = [&](DiskId id) { return map.disks[id.value].mode == DiskMode::kRemoved; };
    if (!std::ranges::all_of(ids, is_removed)) std::erase_if(ids, is_removed);
    if (ids.empty()) continue;
    Json drive = disks[ids.front().value];
    for (const DiskId id : ids) {
      drive["partition_ids"].push_back(id.value);
      if (id == ids.front()) continue;
      const Json& partition = disks[id.value];
      for (const char* key : {"capacity_bytes", "free_bytes", "read_error_count"}) {
        const bool is_known = !drive[key].is_null() && !partition[key].is_null();
        drive[key] = is_known ? Json(drive[key].get<uint64_t>() + partition[key].get<uint64_t>()) : Json();
      }
      drive["is_up"] = std::min(drive["is_up"], partition["is_up"]);
      for (const char* key : {"is_slow", "utilization"}) drive[key] = std::max(drive[key], partition[key]);
    }
    drives.push_back(std::move(drive));
  }
  return drives;
}

std::string DescribeWait(const ClusterMap& map, const GroupInfo& group) {
  const std::vector<DiskId> offline_disks = ListOfflineHolders(map.disks, group);
  if (offline_disks.empty())
    return "only old or damaged copies; `fairfs disk accept-loss` serves what remains";
  const std::string disks = fmt::format("disk {}", fmt::join(offline_disks, " or "));
  if (offline_disks.size() == ListHolders(group).size()) {
    return fmt::format(
        "no copy online, and wait for {}; if all are permanently lost, `fairfs disk accept-loss {}` gives up "
        "their data",
        disks, offline_disks.front());
  }
  return fmt::format(
      "no copy online that is known to be complete, and wait for {}; if it is permanently lost, `fairfs disk "
      "accept-loss` serves what remains",
      disks);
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
    } else if (IsDetached(group)) {
      cause = "no disks since the restore; start every storage server and run `fairfs metadata attach`";
    } else if (IsWaiting(map.disks, group)) {
      cause = DescribeWait(map, group);
    } else if (group.is_merging) {
      cause = "copies that are being merged";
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

// Returns the consequences of one more failure that only more hardware can prevent.
Problems ListRedundancyWarnings(const ClusterStatus& status) {
  std::map<std::string_view, uint64_t> capacity_by_domain;
  uint64_t free_bytes = 0;
  for (size_t index = 0; index < std::min(status.map.disks.size(), status.disks.size()); ++index) {
    const DiskInfo& disk = status.map.disks[index];
    if (!disk.IsPlaceable()) continue;
    capacity_by_domain[disk.failure_domain] += disk.capacity_bytes;
    free_bytes += status.disks[index].free_bytes;
  }
  if (capacity_by_domain.size() < 3) return {"writes need two failure domains, and there is no spare one"};
  for (const auto& [domain, capacity_bytes] : capacity_by_domain) {
    if (capacity_bytes > free_bytes)
      return {fmt::format("the other disks lack the space to restore the copies on {} if it fails", domain)};
  }
  return {};
}

Problems ListWarnings(const ClusterConfig& config, const ClusterStatus& status) {
  Problems warnings = ListRedundancyWarnings(status);
  std::ranges::move(ListPoolWarnings(status.map), std::back_inserter(warnings));
  std::map<ServerId, WallTime> maintenance_end_times;
  for (const DiskInfo& disk : status.map.disks) {
    if (disk.maintenance_end_time) maintenance_end_times[disk.server] = *disk.maintenance_end_time;
  }
  for (const auto& [server, end_time] : maintenance_end_times) {
    warnings.push_back(fmt::format(
        "storage server {} is in maintenance for {} more minutes, so its data is not copied", server,
        std::chrono::ceil<std::chrono::minutes>(end_time - std::chrono::system_clock::now()).count()));
  }
  for (const DiskInfo& disk : status.map.disks) {
    if (!disk.is_up || !disk.is_slow) continue;
    warnings.push_back(fmt::format("disk {} ({} on storage server {}) is much slower than its peers", disk.id,
                                   GetDiskPath(config, {disk.server, disk.slot}), disk.server));
  }
  if (const auto& failures = status.migration_failures; !failures.empty()) {
    warnings.push_back(fmt::format("migration keeps failing on {} storage servers; on server {}, {}",
                                   failures.size(), failures.front().server, failures.front().message));
  }
  return warnings;
}

}  // namespace

std::string FormatJson(const Json& value, int indent) {
  return value.dump(indent, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
}

GroupState GetGroupState(const ClusterMap& map, const GroupInfo& group) {
  if (group.is_merging) return GroupState::kUnavailable;
  std::set<std::string_view> domains;
  for (const GroupMember& member : group.members) {
    if (member.is_synced && IsRunning(map.disks, member))
      domains.insert(map.disks[member.disk.value].failure_domain);
  }
  if (domains.size() < 2) return domains.empty() ? GroupState::kUnavailable : GroupState::kDegraded;
  return group.members.size() == 2 ? GroupState::kHealthy : GroupState::kMoving;
}

Json DescribeHealth(const ClusterConfig& config, const Result<ClusterStatus>& status,
                    const std::vector<ShardObservation>& shards) {
  Problems problems;
  Json document = {{"cluster", config.name},
                   {"health", "unavailable"},
                   {"problems", nullptr},
                   {"warnings", status ? ListWarnings(config, *status) : Problems()},
                   {"has_leader", status.has_value()}};
  if (!status) {
    problems.push_back(
        "no metadata leader answers; it needs a metadata server and a majority of the etcd members: " +
        status.error().message);
  }
  const std::map<SlotKey, SlotStatistics> slots = InspectShards(config, status, shards, problems);
  if (status) {
    document["metadata_servers"] = DescribeMetadataServers(*status);
    document["groups"] = DescribeGroups(status->map, problems);
    document["stripes"] = DescribeStripes(*status, problems);
    document["usage"] = {{"capacity_bytes", status->usage.capacity_bytes},
                         {"free_bytes", status->usage.free_bytes},
                         {"file_count", status->usage.file_count}};
    const MigrationStatus& migration = status->migration;
    document["migration"] = {
        {"unencoded_bytes", migration.unencoded_bytes},
        {"backlog_age_s", migration.backlog_age ? Json(*migration.backlog_age / 1s) : Json()},
        {"attempt_count", migration.attempt_count}};
    document["session_count"] = status->session_count;
    document["pending_deletion_count"] = status->pending_deletion_count;
    document["segment_move_count"] = status->segment_move_count;
    document["pools"] = DescribePools(*status);
    document["disks"] = MergePartitions(status->map, DescribeDisks(config, *status, slots, problems));
    for (const auto& [key, slot] : slots) {
      if (slot.read_error_count == 0) continue;
      document["warnings"].push_back(
          fmt::format("{} on storage server {} has failed {} reads since it was opened",
                      GetDiskPath(config, key), key.first, slot.read_error_count));
    }
    if (document["groups"]["unavailable"] == 0 && status->stripes.lost_count == 0)
      document["health"] = problems.empty() ? "healthy" : "degraded";
  }
  document["problems"] = problems;
  return document;
}

}  // namespace fairfs
