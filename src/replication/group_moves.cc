#include "replication/group_moves.h"

#include <algorithm>

#include "replication/demotion.h"
#include "replication/rebalancer.h"

namespace fairfs {

std::optional<GroupInfo> GroupMovePlanner::PlanSettledGroup(const GroupInfo& group) {
  // As after a cancelled demotion, a restore, or a change of the pool names in the cluster file.
  if (const PoolId pool = draft_.GetDisk(group.members.front()).pool;
      pool != group.pool && pool == draft_.GetDisk(group.members.back()).pool) {
    GroupInfo next = group;
    next.pool = pool;
    return next;
  }
  const auto old_copy = draft_.old_copies.find(group.id);
  if (old_copy == draft_.old_copies.end() || group.FindMember(old_copy->second) != nullptr ||
      draft_.disks[old_copy->second.value].pool != group.pool) {
    return PlanRequiredMove(group);
  }
  const DiskInfo& disk = draft_.disks[old_copy->second.value];
  // The member that joined last has taken the disk's role.
  const GroupMember& leaving =
      draft_.IsInNewDomain(disk, {group.members.front()}) ? group.members.back() : group.members.front();
  if (!draft_.GetPlacement().ReserveCopy(group, disk.id)) return std::nullopt;
  GroupInfo next = group;
  StartMove(next, leaving.disk, disk);
  return next;
}

std::optional<DiskId> GroupMovePlanner::FindUnsuitableMember(const GroupInfo& group) const {
  if (const std::optional<DiskId> full = draft_.FindFullMember(group)) return full;
  for (const GroupMember& member : group.members) {
    if (draft_.GetDisk(member).pool != group.pool || !group.IsServerAllowed(draft_.GetDisk(member).server))
      return member.disk;
  }
  return std::nullopt;
}

std::optional<GroupInfo> GroupMovePlanner::PlanRequiredMove(const GroupInfo& group) {
  if (!FindUnsuitableMember(group)) return std::nullopt;
  const GroupInfo effective = draft_.UnpinIfDrained(group);
  const std::optional<DiskId> leaving = FindUnsuitableMember(effective);
  if (!leaving) return std::nullopt;
  std::optional<GroupInfo> next = PlanMoveFromDisk(group, *leaving);
  const bool is_full = leaving == draft_.FindFullMember(group);
  if (!next && (is_full || draft_.disks[leaving->value].pool != group.pool)) next = PlanGroupDemotion(group);
  if (!next && is_full) full_disks_.insert(*leaving);
  return next;
}

std::optional<GroupInfo> GroupMovePlanner::PlanGroupDemotion(const GroupInfo& group) {
  return PlanDemotion(draft_.map, draft_.disks, draft_.GetPlacement(), group, draft_.UnpinIfDrained(group));
}

std::vector<GroupInfo> GroupMovePlanner::PlanDemotions() {
  std::set<DiskId> crowded_disks;
  for (const DiskInfo& disk : draft_.disks) {
    if (NeedsDemotion(draft_.map, draft_.monitor, disk)) crowded_disks.insert(disk.id);
  }
  const auto is_crowded = [&](const GroupMember& member) { return crowded_disks.contains(member.disk); };
  std::vector<GroupInfo> moves;
  for (const GroupInfo& group : draft_.map.groups) {
    if (crowded_disks.empty()) break;
    if (std::ranges::none_of(group.members, is_crowded) || !draft_.IsSettled(group) ||
        draft_.monitor.GetStoredGroup(draft_.GetDisk(group.members.front()), group.id).byte_count == 0) {
      continue;
    }
    if (std::optional<GroupInfo> next = PlanGroupDemotion(group)) {
      moves.push_back(std::move(*next));
      for (const GroupMember& member : group.members) crowded_disks.erase(member.disk);
    }
  }
  return moves;
}

std::optional<GroupInfo> GroupMovePlanner::PlanMoveFromDisk(const GroupInfo& group, DiskId leaving) {
  std::vector<GroupMember> kept = group.members;
  std::erase_if(kept, [&](const GroupMember& member) { return member.disk == leaving; });
  const std::optional<DiskId> target =
      draft_.GetPlacement().ChooseAllowedTarget(draft_.UnpinIfDrained(group), kept);
  if (!target) return std::nullopt;
  GroupInfo next = group;
  StartMove(next, leaving, draft_.disks[target->value]);
  return next;
}

std::vector<GroupInfo> GroupMovePlanner::PlanEvictions() {
  if (full_disks_.empty()) return {};
  for (const GroupInfo& group : draft_.map.groups) {
    for (const GroupMember& member : group.members) {
      if (member.is_leaving && !group.is_merging) full_disks_.erase(member.disk);
    }
  }
  const uint64_t max_bytes = draft_.GetPlacement().GetMaxCopyBytes();
  std::vector<GroupInfo> moves;
  for (const GroupInfo& group : draft_.map.groups) {
    for (const GroupMember& member : group.members) {
      if (!full_disks_.contains(member.disk) || !draft_.IsSettled(group)) continue;
      const uint64_t byte_count = draft_.monitor.GetStoredGroup(draft_.GetDisk(member), group.id).byte_count;
      if (byte_count == 0 || byte_count > max_bytes) continue;
      if (std::optional<GroupInfo> next = PlanMoveFromDisk(group, member.disk)) {
        moves.push_back(std::move(*next));
        full_disks_.erase(member.disk);
        break;
      }
    }
  }
  return moves;
}

}  // namespace fairfs
