// Keeps an etcd member that misses a restore out of the restored cluster.
#pragma once

#include <vector>

#include "common/cluster_config.h"

namespace fairfs {

// Removes the members that do not answer from an etcd cluster that holds no metadata, and returns their
// indexes. A second bootstrap can yield the same ids as the first, so a process that was paused or cut off
// could otherwise win an election with its old log. etcd refuses every message from a removed id.
Result<std::vector<uint32_t>> RemoveAbsentEtcdMembers(const ClusterConfig& config);

}  // namespace fairfs
