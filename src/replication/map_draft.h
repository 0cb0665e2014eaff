// The next version of the cluster map, while MembershipController plans it.
#pragma once

#include <map>
#include <set>

#include "replication/disk_monitor.h"
#include "replication/repair_placement.h"

namespace fairfs {

inline constexpr size_t kReplicaCount = 2;

bool ContainsEpoch(const std::vector<GroupEpoch>& entries, const GroupInfo& group);

// The disks are planned first. The groups are then judged by the new `disks`.
class MapDraft {
 public:
  MapDraft(const ClusterMap& current_map, DiskMonitor& disk_monitor)
      : map(current_map), monitor(disk_monitor), disks(map.disks) {}

  const DiskInfo& GetDisk(const GroupMember& member) const { return disks[member.disk.value]; }
  RepairPlacement& GetPlacement();
  bool HasRestarted(const GroupMember& member) const;
  bool CanStay(const GroupMember& member) const;
  bool IsDamaged(const GroupInfo& group, const GroupMember& member) const;
  bool IsHealthy(const GroupInfo& group, const GroupMember& member) const;
  // Returns a member that has no space for an overwrite.
  std::optional<DiskId> FindFullMember(const GroupInfo& group) const;
  bool IsSettled(const GroupInfo& group) const;
  void RecordReport(DiskInfo& disk);
  // Returns `group` as the choice of a disk must see it. The stored group keeps its `allowed_servers`, which
  // apply again once they have active disks in two failure domains.
  GroupInfo UnpinIfDrained(GroupInfo group) const;
  bool IsInNewDomain(const DiskInfo& disk, const std::vector<GroupMember>& members) const;

  const ClusterMap& map;
  DiskMonitor& monitor;
  std::vector<DiskInfo> disks;
  std::set<DiskId> changed_disks;
  bool may_remove_disks = true;  // False while a disk that `map` does not use may hold the only chunks.
  // Only this draft knows these two, so it must apply them to every group.
  std::set<DiskId> incomplete_disks;
  std::map<GroupId, DiskId> old_copies;  // On disks that have just returned.

 private:
  std::optional<RepairPlacement> placement_;  // Built on demand, once `disks` is final.
};

}  // namespace fairfs
