#include "replication/attachment.h"

#include <algorithm>
#include <map>

#include "erasure/set_health.h"
#include "replication/group_recovery.h"

namespace fairfs {
namespace {

constexpr uint64_t kDetachedIncarnation = 0;  // No disk has it.

// Records the losses that the backup cannot know: those that `copies` have stored since, and that of its own
// members if no copy is recent enough to replace them.
void RecordLossesSinceBackup(GroupInfo& group, const std::vector<OnlineCopy>& copies, const ClusterMap& map,
                             const DiskMonitor& monitor) {
  for (const OnlineCopy& copy : copies) {
    const StoredGroup stored = monitor.GetStoredGroup(map.disks[copy.disk.value], group.id);
    group.first_intact_epoch = std::max(group.first_intact_epoch, stored.first_intact_epoch);
    group.lost_version = std::max(group.lost_version, stored.lost_version);
  }
  group.members.clear();  // The detached epoch has no writes.
  if (!copies.empty() && !group.past_memberships.empty()) RecordLostEpochs(group, copies, map.version);
  group.past_memberships.clear();
}

}  // namespace

void DetachGroup(GroupInfo& group) {
  if (!IsDetached(group)) RecordPastMembership(GroupInfo(group), group);
  group.is_sealed = true;
  group.is_merging = false;
  for (GroupMember& member : group.members) member = {member.disk, kDetachedIncarnation};
}

bool IsDetached(const GroupInfo& group) {
  return std::ranges::count(group.members, kDetachedIncarnation, &GroupMember::incarnation) != 0;
}

bool MayAdoptDisk(const ClusterMap& map, FileSystemIdentity file_system) {
  return file_system.id == 0 && std::ranges::any_of(map.groups, IsDetached);
}

Result<void> CheckDiskIdentity(const ClusterMap& map, uint64_t uuid, FileSystemIdentity file_system,
                               bool has_groups) {
  const FileSystemIdentity expected = map.GetIdentity();
  if (file_system.id != 0 && file_system.id != expected.id) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "it belongs to file system {:x}, but the metadata belongs to {}; restore its metadata, or erase it",
        file_system.id, expected.id == 0 ? "a new one" : fmt::format("{:x}", expected.id));
  }
  if (file_system.restore_stamp > expected.restore_stamp) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "it has served the restore with stamp {}, but the metadata is from before it (stamp {})",
                     file_system.restore_stamp, expected.restore_stamp);
  }
  // Disk formats 1 and 2 record no file system.
  if (file_system.id == 0 && has_groups && std::ranges::count(map.disks, uuid, &DiskInfo::uuid) == 0) {
    if (MayAdoptDisk(map, file_system)) {
      return MakeError(
          ErrorCode::kInvalidArgument,
          "it holds data of an earlier release, and the backup lacks it; if it was added to this "
          "file system after the backup, run `fairfs metadata attach --adopt-disk {:x}`",
          uuid);
    }
    return MakeError(
        ErrorCode::kInvalidArgument,
        "it holds data, but the metadata has no disk with uuid {:x}; restore its metadata, or erase it",
        uuid);
  }
  return {};
}

Result<std::vector<GroupInfo>> PlanAttachment(const ClusterMap& map, const MembershipController& controller,
                                              Epoch first_epoch, const std::vector<DiskId>& required_disks) {
  for (const DiskId id : required_disks) {
    if (const DiskInfo* disk = map.FindDisk(id); disk == nullptr || !disk->is_up)
      return MakeError(ErrorCode::kUnavailable, "disk {} is offline", id);
  }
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
    for (const StoredGroup& stored : report->stored_groups)
      holders[stored.group].push_back(running_disks.back());
  }
  if (running_disks.empty()) return MakeError(ErrorCode::kUnavailable, "no disk is up");

  // The groups that were created after the backup keep their ids, or new groups would inherit their objects.
  std::vector<GroupInfo> groups = map.groups;
  for (GroupId id{static_cast<uint32_t>(groups.size())}; holders.lower_bound(id) != holders.end();
       ++id.value) {
    groups.push_back({.id = id, .epoch = first_epoch, .members = {running_disks.front()}});
    DetachGroup(groups.back());
    groups.back().past_memberships.clear();
  }

  std::vector<GroupInfo> attached_groups;
  for (GroupInfo& group : groups) {
    if (!IsDetached(group)) continue;
    for (const GroupMember& member : group.members) {
      if (required_disks.empty() || !holders[group.id].empty() || map.disks[member.disk.value].is_up)
        continue;
      return MakeError(
          ErrorCode::kUnavailable,
          "no disk that is up holds group {}, and its member disk {} on storage server {} is offline; "
          "start it, or pass --force if it is permanently lost",
          group.id, member.disk, map.disks[member.disk.value].server);
    }
    std::vector<OnlineCopy> copies;
    for (const GroupMember& holder : holders[group.id])
      copies.push_back(controller.monitor().GetOnlineCopy(map.disks[holder.disk.value], group.id));
    const auto is_incomplete = [&](const OnlineCopy& copy) {
      return std::ranges::count(group.incomplete_disks, copy.disk) != 0;
    };
    RecordLossesSinceBackup(group, copies, map, controller.monitor());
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

std::vector<DiskInfo> RemoveAbandonedDisks(const ClusterMap& map) {
  std::vector<DiskInfo> disks;
  const std::vector<uint32_t> member_counts = CountHeldMembers(map);
  for (DiskInfo disk : map.disks) {
    if (member_counts[disk.id.value] != 0) continue;
    const auto uses_disk = [&](const GroupInfo& group) { return group.FindMember(disk.id) != nullptr; };
    if (disk.is_up || disk.mode == DiskMode::kRemoved || std::ranges::any_of(map.groups, uses_disk)) continue;
    disk.is_replaced = disk.mode == DiskMode::kActive;
    disk.mode = DiskMode::kRemoved;
    disks.push_back(std::move(disk));
  }
  return disks;
}

std::vector<DiskId> ListDisksHidingBases(const ClusterMap& map, const std::set<DiskId>& listed_disks) {
  std::vector<DiskId> disks;
  std::set<std::string_view> domains;
  for (const DiskInfo& disk : map.disks) {
    if (listed_disks.contains(disk.id) || !MayDiskReturn(map.disks, disk)) continue;
    disks.push_back(disk.id);
    domains.insert(disk.failure_domain);
  }
  if (domains.size() < 2) disks.clear();
  return disks;
}

}  // namespace fairfs
