// Which pool a disk joins, and which pools a file uses. Pure functions.
#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "protocol/cluster_map.h"

namespace fairfs {

// The pools of a file. Directories pass theirs on to new entries. An absent field means the default.
struct PoolPolicy {
  static constexpr size_t kRequiredFieldCount = 2;

  std::optional<PoolId> write_pool;     // Takes new data.
  std::optional<PoolId> capacity_pool;  // Takes migrated data, and new data when the write pool cannot.

  friend auto operator<=>(const PoolPolicy&, const PoolPolicy&) = default;
};

// The default is the first flash pool with an active disk, or else the file's capacity pool.
PoolId GetWritePool(const ClusterMap& map, const PoolPolicy& policy = {});
// The default is the first pool of hard disks with an active disk, or else the first flash pool with one.
PoolId GetCapacityPool(const ClusterMap& map, const PoolPolicy& policy = {});

bool IsFlashPool(const ClusterMap& map, PoolId pool);
// Returns the pools that have a disk that is not removed, in order.
std::vector<PoolId> ListUsedPools(const ClusterMap& map);
// A map from before pools existed has no entry for pool 0 until a disk registers.
std::string_view GetPoolName(const ClusterMap& map, PoolId pool);
// Ignores letter case. Fails with kInvalidArgument, and lists the names, unless the pool has a disk.
Result<PoolId> FindPoolByName(const ClusterMap& map, std::string_view name);
// Sets a field of a PoolPolicy from a pool's name or kDefaultPoolKeyword. Does nothing without `name`.
Result<void> ParsePoolChoice(const ClusterMap& map, const std::optional<std::string>& name,
                             std::optional<PoolId>& pool);

// Returns the pool of a disk that registers for the first time and whose cluster file names none: the first
// pool of its kind, so that a cluster with one kind of disk has one pool. Appends to `pools` if necessary.
PoolId ChooseDefaultPool(std::span<const DiskInfo> disks, bool is_flash, std::vector<PoolInfo>& pools);
// Appends to `pools` if none has `name`. Pool 0 always exists afterwards.
PoolId FindOrAddPool(std::string_view name, std::vector<PoolInfo>& pools);
// Sets PoolInfo::is_flash of each pool that has disks.
void UpdatePoolKinds(std::span<const DiskInfo> disks, std::vector<PoolInfo>& pools);

}  // namespace fairfs
