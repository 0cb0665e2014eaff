// Divides the disks of a storage server among its shards.
#pragma once

#include <span>
#include <vector>

#include "common/cluster_config.h"

namespace fairfs {

// True if the disk's pool is kFlashPoolName or its path names an NVMe device. Every host derives a server's
// ports from the cluster file alone, so this does not examine the device.
bool IsConfiguredAsFlash(const DiskConfig& disk);

// Gives each such disk a shard of its own.
uint32_t ComputeDefaultShardCount(std::span<const DiskConfig> disks);

// Returns the slots of the disks of each of the server's shards. Flash drives share a shard with other disks
// only if the server has no second one.
std::vector<std::vector<uint32_t>> AssignDisksToShards(const StorageServerConfig& server);

}  // namespace fairfs
