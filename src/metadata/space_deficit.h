// How much free space the pools and the repairs lack.
#pragma once

#include <map>

#include "replication/disk_monitor.h"

namespace fairfs {

struct DiskSpace {
  std::optional<uint64_t> free_bytes;  // The last known value.
  bool is_online = false;              // Deletions free its space now. Implies `free_bytes`.
};

// The free space that the trash must leave to repairs and migrations, on average over a pool.
inline uint64_t GetReserveBytes(const DiskInfo& disk) { return disk.capacity_bytes / 20; }

// Returns the bytes that each pool lacks of its reserve, and omits the other pools. An outage never raises a
// deficit: an offline disk counts with its last known free space, or as empty, and only if it has a surplus
// together with the others that are offline. `spaces` is indexed by disk id.
std::map<PoolId, uint64_t> ComputePoolDeficits(const ClusterMap& map, std::span<const DiskSpace> spaces);

// Returns the free space that the repairs of chunks and groups need to continue, by disk id. It is zero
// unless they have run out of space.
std::vector<uint64_t> ComputeRepairBytes(const ClusterMap& map, const DiskMonitor& monitor);

}  // namespace fairfs
