#include "replication/map_draft.h"

#include <algorithm>

#include "protocol/pools.h"
#include "scheduler/placement.h"

namespace fairfs {

bool ContainsEpoch(const std::vector<GroupEpoch>& entries, const GroupInfo& group) {
  return std::ranges::any_of(entries, [&](const GroupEpoch& entry) {
    return entry.group == group.id && entry.epoch == group.epoch;
  });
}

RepairPlacement& MapDraft::GetPlacement() {
  if (!placement_) placement_.emplace(disks, map.groups, monitor, GetCapacityPool(map));
  return *placement_;
}

bool MapDraft::HasRestarted(const GroupMember& member) const {
  return GetDisk(member).incarnation != member.incarnation;
}

bool MapDraft::CanStay(const GroupMember& member) const {
  return GetDisk(member).mode == DiskMode::kActive && !member.is_leaving;
}

bool MapDraft::IsDamaged(const GroupInfo& group, const GroupMember& member) const {
  const DiskReport* report = monitor.FindReport(GetDisk(member));
  return member.is_synced && report != nullptr && ContainsEpoch(report->damaged_groups, group);
}

bool MapDraft::IsHealthy(const GroupInfo& group, const GroupMember& member) const {
  return GetDisk(member).is_up && !HasRestarted(member) && !IsDamaged(group, member);
}

std::optional<DiskId> MapDraft::FindFullMember(const GroupInfo& group) const {
  if (const DiskReport* report = monitor.FindReport(GetDisk(group.members.front()))) {
    const auto full = std::ranges::find(report->full_members, group.id, &FullMember::group);
    if (full != report->full_members.end() && group.FindMember(full->disk) != nullptr) return full->disk;
  }
  return std::nullopt;
}

bool MapDraft::IsSettled(const GroupInfo& group) const {
  return !group.is_merging && group.past_memberships.empty() && group.members.size() == kReplicaCount &&
         GetDisk(group.members[0]).failure_domain != GetDisk(group.members[1]).failure_domain &&
         std::ranges::all_of(group.members, [&](const GroupMember& member) {
           return member.is_synced && CanStay(member) && IsHealthy(group, member);
         });
}

void MapDraft::RecordReport(DiskInfo& disk) {
  disk.sequence_floor = monitor.GetHighestSequence(disk);
  disk.recorded_free_bytes = monitor.GetFreeBytes(disk);
  changed_disks.insert(disk.id);
}

GroupInfo MapDraft::UnpinIfDrained(GroupInfo group) const {
  if (AreServersDrained(map, {.servers = group.allowed_servers})) {
    group.is_pinned = false;
    group.allowed_servers.clear();
  }
  return group;
}

bool MapDraft::IsInNewDomain(const DiskInfo& disk, const std::vector<GroupMember>& members) const {
  return std::ranges::none_of(members, [&](const GroupMember& member) {
    return GetDisk(member).failure_domain == disk.failure_domain;
  });
}

}  // namespace fairfs
