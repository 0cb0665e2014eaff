// Divides the disks of a storage server among its shards.
#pragma once

#include <span>
#include <vector>

#include "common/cluster_config.h"

namespace fairfs {

// True if the disk's pool is kFlashPoolName or its path names an NVMe device. Every host derives a server's
// ports from the cluster file alone, so this does not examine the device.
bool IsConfiguredAsFlash(const DiskConfig& disk);

// Returns the number of partitions that `disk` gets if it is blank, and for which its server has shards.
uint32_t GetPartitionCount(const DiskConfig& disk);

// A slot names one partition of the disk at `disk_index` in its server's list. The rest of the cluster takes
// each partition for a disk.
constexpr uint32_t MakeSlot(uint32_t disk_index, uint32_t partition_index) {
  return partition_index * kMaxDisksPerServer + disk_index;
}
constexpr uint32_t GetDiskIndex(uint32_t slot) { return slot % kMaxDisksPerServer; }
constexpr uint32_t GetPartitionIndex(uint32_t slot) { return slot / kMaxDisksPerServer; }
std::vector<uint32_t> ListSlots(std::span<const DiskConfig> disks);

// Gives each partition of a flash drive a shard of its own.
uint32_t ComputeDefaultShardCount(std::span<const DiskConfig> disks);

// Returns the slots of each of the server's shards. Flash drives share a shard with other disks only if the
// server has no second one.
std::vector<std::vector<uint32_t>> AssignDisksToShards(const StorageServerConfig& server);

}  // namespace fairfs
