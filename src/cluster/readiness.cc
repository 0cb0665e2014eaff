#include "cluster/readiness.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "common/shard_assignment.h"
#include "replication/attachment.h"
#include "replication/group_recovery.h"

namespace fairfs {
namespace {

bool HasPendingMerge(const ClusterMap& map, const GroupInfo& group) {
  if (IsDetached(group)) return false;
  if (!IsWaiting(map.disks, group)) return group.is_merging;
  // The map has no complete epochs. A merge that is possible with the lowest one is possible with any.
  std::vector<OnlineCopy> copies;
  for (const DiskId id : ListHolders(group)) {
    if (const DiskInfo& disk = map.disks[id.value]; disk.is_up)
      copies.push_back({.disk = id, .incarnation = disk.incarnation, .server = disk.server});
  }
  return PlanMerge(group, std::move(copies)).has_value();
}

}  // namespace

Result<void> CheckDisksUp(const ClusterConfig& config, const ClusterStatus& status,
                          std::span<const ServerId> servers, Duration max_heartbeat_age) {
  std::map<std::pair<ServerId, uint32_t>, const DiskHealth*> reports;  // By slot.
  for (size_t index = 0; index < std::min(status.disks.size(), status.map.disks.size()); ++index) {
    const DiskInfo& disk = status.map.disks[index];
    const DiskHealth& report = status.disks[index];
    if (report.heartbeat_age.value_or(Duration::max()) > max_heartbeat_age) continue;
    if (disk.is_up || disk.mode == DiskMode::kRemoved || !report.failure.empty()) {
      reports[{disk.server, disk.slot}] = &report;
    }
  }
  std::vector<std::string> warnings;
  for (const ServerId server : servers) {
    const std::vector<DiskConfig>& disks = config.storage_servers[server.value].disks;
    for (uint32_t disk_index = 0; disk_index < disks.size(); ++disk_index) {
      const std::string& path = disks[disk_index].path;
      for (uint32_t index = 0, partition_count = 1; index < partition_count; ++index) {
        const auto report = reports.find({server, MakeSlot(disk_index, index)});
        if (report == reports.end())
          return MakeError(ErrorCode::kUnavailable, "disk {} of storage server {} is not up", path, server);
        partition_count = report->second->partition_count;
        if (!report->second->failure.empty())
          warnings.push_back(path + " is offline: " + report->second->failure);
      }
    }
  }
  for (const std::string& warning : warnings) spdlog::warn("{}", warning);
  return {};
}

Result<void> CheckGroupsMerged(const ClusterMap& map, std::span<const ServerId> servers) {
  const auto is_selected = [&](const GroupMember& member) {
    return std::ranges::count(servers, map.disks[member.disk.value].server) != 0;
  };
  for (const GroupInfo& group : map.groups) {
    if (std::ranges::any_of(group.members, is_selected) && HasPendingMerge(map, group))
      return MakeError(ErrorCode::kUnavailable, "group {} has not merged its copies", group.id);
  }
  return {};
}

}  // namespace fairfs
