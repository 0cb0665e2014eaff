#include "replication/group_recovery.h"

#include <algorithm>
#include <set>

#include "replication/disk_succession.h"

namespace fairfs {
namespace {

bool IsIncomplete(const GroupInfo& group, DiskId disk) {
  return std::ranges::count(group.incomplete_disks, disk) != 0;
}

bool IsSyncedMember(const GroupInfo& group, DiskId disk) {
  const GroupMember* member = group.FindMember(disk);
  return member != nullptr && member->is_synced;
}

// Returns memberships that together cover every epoch up to the current one.
std::vector<PastMembership> ListMemberships(const GroupInfo& group) {
  std::vector<PastMembership> memberships = group.past_memberships;
  if (memberships.empty()) {
    const Epoch previous_epoch{group.epoch.value - 1};
    if (group.is_merging) {
      // After ForceMerge, each member may have the only copy of a write.
      for (const GroupMember& member : group.members) memberships.push_back({previous_epoch, {member}});
    } else {
      std::ranges::copy_if(
          group.members, std::back_inserter(memberships.emplace_back(PastMembership{previous_epoch}).members),
          &GroupMember::is_synced);
    }
  }
  // A single member commits no write.
  if (group.members.size() > 1) memberships.push_back({group.epoch, group.members});
  return memberships;
}

// Returns the memberships whose writes no CompleteEpochRecord of `copies` covers.
std::vector<PastMembership> ListNeededMemberships(const GroupInfo& group,
                                                  const std::vector<OnlineCopy>& copies) {
  const Epoch complete_epoch = std::ranges::max(copies, {}, &OnlineCopy::complete_epoch).complete_epoch;
  std::vector<PastMembership> memberships = ListMemberships(group);
  std::erase_if(memberships,
                [&](const PastMembership& membership) { return membership.last_epoch < complete_epoch; });
  return memberships;
}

enum class Coverage : uint8_t {
  kNone,
  kPresumed,  // A restarted copy has every write, unless it has lost some unnoticed.
  kCertain,
};

Coverage GetCoverage(const GroupInfo& group, const PastMembership& membership,
                     const std::vector<OnlineCopy>& copies) {
  size_t online_count = 0;
  std::set<ServerId> servers;  // The disks of one server can lose their tails, or be rolled back, together.
  bool has_intact_copy = false;
  for (const GroupMember& member : membership.members) {
    const auto copy = std::ranges::find(copies, member.disk, &OnlineCopy::disk);
    if (copy == copies.end()) continue;
    if (copy->incarnation == member.incarnation) return Coverage::kCertain;
    ++online_count;
    servers.insert(copy->server);
    has_intact_copy |= !IsIncomplete(group, member.disk);
  }
  if (!has_intact_copy) return Coverage::kNone;
  return servers.size() >= 2 || online_count == membership.members.size() ? Coverage::kCertain
                                                                          : Coverage::kPresumed;
}

// The primary has the highest complete epoch, so it ignores the uncommitted writes of earlier epochs that
// other copies may still hold. Those copies are backfilled afterwards.
void StartMergingEpoch(GroupInfo& group, std::vector<OnlineCopy> copies) {
  std::ranges::stable_sort(copies, std::greater(), [&](const OnlineCopy& copy) {
    return std::tuple(copy.complete_epoch, !IsIncomplete(group, copy.disk), IsSyncedMember(group, copy.disk));
  });
  std::vector<GroupMember> members;
  for (const OnlineCopy& copy : copies) {
    const GroupMember* member = group.FindMember(copy.disk);
    const bool is_synced =
        members.empty() || (IsSyncedMember(group, copy.disk) && !IsIncomplete(group, copy.disk) &&
                            copy.complete_epoch == copies.front().complete_epoch);
    members.push_back({copy.disk, copy.incarnation, is_synced, member != nullptr && member->is_leaving});
  }
  if (copies.front().complete_epoch < group.epoch) group.uncertain_epoch = group.epoch;
  group.members = std::move(members);
  group.is_merging = true;
  ++group.epoch.value;
}

}  // namespace

bool IsRunning(std::span<const DiskInfo> disks, const GroupMember& member) {
  const DiskInfo& disk = disks[member.disk.value];
  return disk.is_up && disk.incarnation == member.incarnation;
}

bool HasTwoFullCopies(std::span<const DiskInfo> disks, const GroupInfo& group) {
  const std::string* first_domain = nullptr;
  return std::ranges::any_of(group.members, [&](const GroupMember& member) {
    if (!member.is_synced) return false;
    const std::string& domain = disks[member.disk.value].failure_domain;
    if (first_domain == nullptr) first_domain = &domain;
    return domain != *first_domain;
  });
}

bool IsWaiting(std::span<const DiskInfo> disks, const GroupInfo& group) {
  const auto is_running = [&](const GroupMember& member) { return IsRunning(disks, member); };
  if (group.is_merging) return !std::ranges::all_of(group.members, is_running);
  return std::ranges::none_of(
      group.members, [&](const GroupMember& member) { return member.is_synced && is_running(member); });
}

std::vector<DiskId> ListHolders(const GroupInfo& group) {
  std::vector<DiskId> disks;
  const auto add_members = [&](const std::vector<GroupMember>& members) {
    for (const GroupMember& member : members) {
      if (std::ranges::count(disks, member.disk) == 0) disks.push_back(member.disk);
    }
  };
  add_members(group.members);
  for (const PastMembership& membership : group.past_memberships) add_members(membership.members);
  return disks;
}

std::vector<DiskId> ListOfflineHolders(std::span<const DiskInfo> disks, const GroupInfo& group) {
  std::vector<DiskId> holders = ListHolders(group);
  std::erase_if(holders, [&](DiskId disk) { return disks[disk.value].is_up; });
  std::ranges::sort(holders);
  return holders;
}

bool MayDiskReturn(std::span<const DiskInfo> disks, const DiskInfo& disk) {
  return !disk.is_up && disk.mode == DiskMode::kActive &&
         std::ranges::none_of(disks, [&](const DiskInfo& other) { return IsSuccessor(other, disk); });
}

void RecordPastMembership(const GroupInfo& previous, GroupInfo& next) {
  next.past_memberships.clear();
  for (PastMembership& membership : ListMemberships(previous)) {
    // One entry for each set of disks bounds the list while a member fails repeatedly. It keeps the earlier
    // incarnations, because only those have seen all of its epochs.
    const auto equal = std::ranges::find_if(next.past_memberships, [&](const PastMembership& other) {
      return std::ranges::is_permutation(other.members, membership.members, {}, &GroupMember::disk,
                                         &GroupMember::disk);
    });
    if (equal == next.past_memberships.end()) {
      next.past_memberships.push_back(std::move(membership));
    } else {
      equal->last_epoch = membership.last_epoch;
    }
  }
}

std::optional<GroupInfo> PlanMerge(const GroupInfo& group, std::vector<OnlineCopy> copies) {
  // Only a synced member knows which uncommitted writes the past members must not bring back.
  if (std::ranges::none_of(copies, [&](const OnlineCopy& copy) { return IsSyncedMember(group, copy.disk); }))
    return std::nullopt;
  for (const PastMembership& membership : ListNeededMemberships(group, copies)) {
    if (GetCoverage(group, membership, copies) != Coverage::kCertain) return std::nullopt;
  }
  GroupInfo next = group;
  RecordPastMembership(group, next);
  StartMergingEpoch(next, std::move(copies));
  return next;
}

void RecordLostEpochs(GroupInfo& group, const std::vector<OnlineCopy>& copies, uint64_t map_version) {
  for (const PastMembership& membership : ListNeededMemberships(group, copies)) {
    if (GetCoverage(group, membership, copies) != Coverage::kNone) continue;
    group.lost_version = map_version;
    group.first_intact_epoch = std::max(group.first_intact_epoch, Epoch{membership.last_epoch.value + 1});
  }
}

GroupInfo ForceMerge(GroupInfo group, std::vector<OnlineCopy> copies) {
  StartMergingEpoch(group, std::move(copies));
  group.past_memberships.clear();
  group.incomplete_disks.clear();
  return group;
}

void FinishMerge(GroupInfo& group) {
  // No set of disks is known to have the writes from before a forced merge.
  if (group.past_memberships.empty()) group.past_memberships.push_back({Epoch{group.epoch.value - 1}});
  group.is_merging = false;
  std::erase_if(group.incomplete_disks, [&](DiskId disk) { return IsSyncedMember(group, disk); });
}

}  // namespace fairfs
