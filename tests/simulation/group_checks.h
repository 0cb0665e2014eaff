// Conditions on the cluster map, for the simulator and for tests on real processes.
#pragma once

#include <set>

#include "protocol/cluster_map.h"

namespace fairfs {

std::string DescribeGroup(const GroupInfo& group);

// Succeeds if each group has exactly two members, synced, on different servers and among `working_disks`.
Result<void> CheckGroupsAreSettled(const ClusterMap& map, const std::set<DiskId>& working_disks);

}  // namespace fairfs
