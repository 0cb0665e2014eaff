// Decides how a group continues after every synced member has restarted or is down. Performs no I/O.
//
// A restarted disk may lack its tail, or be an old or forked image, and cannot know it. Its
// CompleteEpochRecord is true nevertheless. The writes of that epoch and of later ones are on each member of
// their epoch, so they are certain to be found on one that has kept running, or on one of two that restarted.
#pragma once

#include <span>

#include "protocol/cluster_map.h"

namespace fairfs {

// A disk that is up and may hold writes of the group.
struct OnlineCopy {
  DiskId disk;
  uint64_t incarnation = 0;
  Epoch complete_epoch;
  ServerId server;
};

// True if the disk is up in the incarnation that `member` names.
bool IsRunning(std::span<const DiskInfo> disks, const GroupMember& member);

// True if the synced members are in two failure domains. During a move, two of them can be in one.
bool HasTwoFullCopies(std::span<const DiskInfo> disks, const GroupInfo& group);
// True if no epoch of the group can become active until a disk returns or the loss is accepted.
bool IsWaiting(std::span<const DiskInfo> disks, const GroupInfo& group);

// Returns the present members, and then the past members.
std::vector<DiskId> ListHolders(const GroupInfo& group);

// Returns the holders that are down, sorted.
std::vector<DiskId> ListOfflineHolders(std::span<const DiskInfo> disks, const GroupInfo& group);

// True if `disk` is down, and is neither being drained nor replaced by a newer disk in its slot.
bool MayDiskReturn(std::span<const DiskInfo> disks, const DiskInfo& disk);

// Adds the membership of `previous`, whose epoch ends, to `next.past_memberships`.
void RecordPastMembership(const GroupInfo& previous, GroupInfo& next);

// Returns the next epoch, in which the primary merges `copies`, or std::nullopt if they may lack a committed
// write.
std::optional<GroupInfo> PlanMerge(const GroupInfo& group, std::vector<OnlineCopy> copies);

// Records a loss after `map_version` if the writes of some epoch have no intact copy among `copies`, which
// must not be empty. Precedes ForceMerge.
void RecordLostEpochs(GroupInfo& group, const std::vector<OnlineCopy>& copies, uint64_t map_version);

// As PlanMerge, but gives up all other copies. `copies` must not be empty.
GroupInfo ForceMerge(GroupInfo group, std::vector<OnlineCopy> copies);

// Records that the merging epoch has become active.
void FinishMerge(GroupInfo& group);

}  // namespace fairfs
