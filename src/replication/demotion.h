// Moves whole groups from flash to hard disks.
#pragma once

#include "replication/repair_placement.h"

namespace fairfs {

// Returns the next epoch of the settled `group`, in which each copy outside the capacity pool moves there, or
// nothing if the group is not on flash or no hard disks can take it. `effective` is `group` as the choice of
// a disk must see it. `disks` replaces those of `map`.
std::optional<GroupInfo> PlanDemotion(const ClusterMap& map, std::span<const DiskInfo> disks,
                                      RepairPlacement& placement, const GroupInfo& group,
                                      GroupInfo effective);

// True for a flash drive that is nearly out of space for new jobs and for units that cannot move, and that is
// not about to drop a group. Successive jobs can bring that about although none exceeds its share.
bool NeedsDemotion(const ClusterMap& map, const DiskMonitor& monitor, const DiskInfo& disk);

}  // namespace fairfs
