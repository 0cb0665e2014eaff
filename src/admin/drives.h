// Groups the disks of the cluster map, which may be partitions, into the drives that an administrator
// handles.
#pragma once

#include <vector>

#include "protocol/cluster_map.h"

namespace fairfs {

// Returns the ids of each drive's partitions, starting with that of its first. The drives are in order of id.
std::vector<std::vector<DiskId>> ListDrives(const ClusterMap& map);

}  // namespace fairfs
