// Finds the members of groups again after the cluster map has been restored from a backup.
//
// A group may have moved since the backup. Trusting its old members would serve holes, and would make the
// disks that hold its data drop it. A detached group has no synced member, so no disk serves or drops it.
#pragma once

#include "replication/membership_controller.h"

namespace fairfs {

// Also seals the group. Its past memberships then locate the writes from before the backup.
void DetachGroup(GroupInfo& group);

bool IsDetached(const GroupInfo& group);

// Whether only the administrator can tell if a disk that `map` lacks is foreign or was added after the
// backup.
bool MayAdoptDisk(const ClusterMap& map, FileSystemIdentity file_system);

// Fails if the disk `uuid`, which has recorded `file_system`, must not be used under `map`. `has_groups`
// tells whether it holds any.
Result<void> CheckDiskIdentity(const ClusterMap& map, uint64_t uuid, FileSystemIdentity file_system,
                               bool has_groups);

// Returns the next epoch of each detached group. Every running disk that holds any of its data is a
// member, so they merge their copies; the controller then reduces them to two. The caller must know that no
// other disk holds newer data. Fails with kUnavailable if a disk that is up has not reported its groups yet.
// Groups that only the disks know are added, in an epoch after `first_epoch`. See AttachGroupsRequest for
// `required_disks`.
Result<std::vector<GroupInfo>> PlanAttachment(const ClusterMap& map, const MembershipController& controller,
                                              Epoch first_epoch, const std::vector<DiskId>& required_disks);

// Returns the disks that are down and unused after an attachment, as removed. The administrator has declared
// them drained or lost.
std::vector<DiskInfo> RemoveAbandonedDisks(const ClusterMap& map);

// Returns the offline disks that may return, if a base can have all of its chunks on them. Every base has
// chunks in two failure domains.
std::vector<DiskId> ListDisksHidingBases(const ClusterMap& map, const std::set<DiskId>& listed_disks = {});

}  // namespace fairfs
