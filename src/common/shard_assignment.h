// Divides the disks of a storage server among its shards.
#pragma once

#include <span>
#include <vector>

#include "common/cluster_config.h"

namespace fairfs {

// Each flash drive gets a shard of its own. Every host derives the ports from the cluster file alone, so a drive
// counts only if its pool is kFlashPoolName or its path names an NVMe device.
uint32_t ComputeDefaultShardCount(std::span<const DiskConfig> disks);

// Returns the slots of the disks of each of the server's shards. Flash drives share a shard with other disks
// only if the server has no second one.
std::vector<std::vector<uint32_t>> AssignDisksToShards(const StorageServerConfig& server);

}  // namespace fairfs
