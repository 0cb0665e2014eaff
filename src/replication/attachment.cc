#include "replication/attachment.h"

#include <algorithm>
#include <map>

#include "replication/group_recovery.h"

namespace fairfs {
namespace {

constexpr uint64_t kDetachedIncarnation = 0;  // No disk has it.

}  // namespace

void DetachGroup(GroupInfo& group) {
  group.is_sealed = true;
  group.is_merging = false;
  group.past_memberships.clear();
  for (GroupMember& member : group.members) member = {member.disk, kDetachedIncarnation};
}

bool IsDetached(const GroupInfo& group) {
  return std::ranges::count(group.members, kDetachedIncarnation, &GroupMember::incarnation) != 0;
}

Result<std::vector<GroupInfo>> PlanAttachment(const ClusterMap& map, const MembershipController& controller,
                                              Epoch first_epoch) {
  std::vector<GroupMember> running_disks;
  std::map<GroupId, std::vector<GroupMember>> holders;
  for (const DiskInfo& disk : map.disks) {
    if (!disk.is_up) continue;
    const DiskReport* report = controller.FindReport(disk);
    if (report == nullptr) {
      return MakeError(ErrorCode::kUnavailable, "disk {} has not reported its groups yet", disk.id);
    }
    if (disk.mode == DiskMode::kRemoved) continue;
    running_disks.push_back({disk.id, disk.incarnation, /*is_synced=*/true});
    for (const GroupId group : report->retained_groups) holders[group].push_back(running_disks.back());
  }
  if (running_disks.empty()) return MakeError(ErrorCode::kUnavailable, "no disk is up");

  // The groups that were created after the backup keep their ids, or new groups would inherit their objects.
  std::vector<GroupInfo> groups = map.groups;
  for (GroupId id{static_cast<uint32_t>(groups.size())}; holders.lower_bound(id) != holders.end();
       ++id.value) {
    groups.push_back({.id = id, .epoch = first_epoch, .members = {running_disks.front()}});
    DetachGroup(groups.back());
  }

  std::vector<GroupInfo> attached_groups;
  for (GroupInfo& group : groups) {
    if (!IsDetached(group)) continue;
    std::vector<OnlineCopy> copies;
    for (const GroupMember& holder : holders[group.id])
      copies.push_back(controller.monitor().GetOnlineCopy(map.disks[holder.disk.value], group.id));
    const auto is_incomplete = [&](const OnlineCopy& copy) {
      return std::ranges::count(group.incomplete_disks, copy.disk) != 0;
    };
    group.members = holders[group.id];
    if (!std::ranges::all_of(copies, is_incomplete)) {
      attached_groups.push_back(ForceMerge(std::move(group), std::move(copies)));
      continue;
    }
    // Without a synced member, the group waits until the loss is accepted.
    group.members.clear();
    for (const DiskId disk : group.incomplete_disks)
      group.members.push_back({disk, map.disks[disk.value].incarnation});
    if (group.members.empty())
      group.members = {running_disks[group.id.value % running_disks.size()]};  // The group holds no data.
    ++group.epoch.value;
    attached_groups.push_back(std::move(group));
  }
  return attached_groups;
}

}  // namespace fairfs
