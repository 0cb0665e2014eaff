#include "protocol/pools.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/escape_text.h"
#include "common/pool_names.h"

namespace fairfs {
namespace {

// Prefers a pool whose active disks span two failure domains, because a write needs both.
std::optional<PoolId> FindFirstActivePool(const ClusterMap& map, bool is_flash) {
  std::optional<PoolId> first_pool;
  for (const PoolInfo& pool : map.pools) {
    if (pool.is_flash != is_flash) continue;
    const DiskInfo* first_disk = nullptr;
    for (const DiskInfo& disk : map.disks) {
      if (disk.pool != pool.id || disk.mode != DiskMode::kActive) continue;
      if (first_disk == nullptr) first_disk = &disk;
      if (disk.failure_domain != first_disk->failure_domain) return pool.id;
    }
    if (first_disk != nullptr && !first_pool) first_pool = pool.id;
  }
  return first_pool;
}

bool HasDisk(std::span<const DiskInfo> disks, PoolId pool) {
  return std::ranges::any_of(
      disks, [&](const DiskInfo& disk) { return disk.pool == pool && disk.mode != DiskMode::kRemoved; });
}

}  // namespace

PoolId GetWritePool(const ClusterMap& map, const PoolPolicy& policy) {
  if (policy.write_pool) return *policy.write_pool;
  const std::optional<PoolId> flash = FindFirstActivePool(map, /*is_flash=*/true);
  return flash ? *flash : GetCapacityPool(map, policy);
}

PoolId GetCapacityPool(const ClusterMap& map, const PoolPolicy& policy) {
  if (policy.capacity_pool) return *policy.capacity_pool;
  const std::optional<PoolId> hard_disks = FindFirstActivePool(map, /*is_flash=*/false);
  return hard_disks ? *hard_disks : FindFirstActivePool(map, /*is_flash=*/true).value_or(PoolId());
}

bool IsFlashPool(const ClusterMap& map, PoolId pool) {
  const PoolInfo* info = map.FindPool(pool);
  return info != nullptr && info->is_flash;
}

std::vector<PoolId> ListUsedPools(const ClusterMap& map) {
  std::vector<PoolId> pools;
  for (PoolId pool; pool.value < std::max<size_t>(map.pools.size(), 1); ++pool.value) {
    if (HasDisk(map.disks, pool)) pools.push_back(pool);
  }
  return pools;
}

std::string_view GetPoolName(const ClusterMap& map, PoolId pool) {
  const PoolInfo* info = map.FindPool(pool);
  return info == nullptr ? kCapacityPoolName : info->name;
}

Result<PoolId> FindPoolByName(const ClusterMap& map, std::string_view name) {
  std::vector<std::string_view> names;
  for (const PoolId pool : ListUsedPools(map)) {
    if (names.emplace_back(GetPoolName(map, pool)) == absl::AsciiStrToLower(std::string(name))) return pool;
  }
  return MakeError(ErrorCode::kInvalidArgument, "no pool is called '{}'; the pools are: {}",
                   EscapeText(name.substr(0, 2 * kMaxPoolNameLength)), fmt::join(names, ", "));
}

Result<void> ParsePoolChoice(const ClusterMap& map, const std::optional<std::string>& name,
                             std::optional<PoolId>& pool) {
  if (!name) return {};
  if (absl::AsciiStrToLower(*name) == kDefaultPoolKeyword) {
    pool.reset();
    return {};
  }
  const Result<PoolId> found = FindPoolByName(map, *name);
  if (!found) return ForwardError(found);
  pool = *found;
  return {};
}

PoolId ChooseDefaultPool(std::span<const DiskInfo> disks, bool is_flash, std::vector<PoolInfo>& pools) {
  FindOrAddPool(kCapacityPoolName, pools);
  UpdatePoolKinds(disks, pools);
  for (const PoolInfo& pool : pools) {
    if (pool.is_flash == is_flash && HasDisk(disks, pool.id)) return pool.id;
  }
  const PoolId pool = FindOrAddPool(is_flash ? kFlashPoolName : kCapacityPoolName, pools);
  // Pool 0 of a cluster that began before pools existed may consist of flash.
  return HasDisk(disks, pool) && !is_flash ? FindOrAddPool(kHardDiskPoolName, pools) : pool;
}

PoolId FindOrAddPool(std::string_view name, std::vector<PoolInfo>& pools) {
  if (pools.empty()) pools.push_back({.name = std::string(kCapacityPoolName)});
  const auto pool = std::ranges::find(pools, name, &PoolInfo::name);
  if (pool != pools.end()) return pool->id;
  pools.push_back({.id = PoolId{static_cast<uint16_t>(pools.size())}, .name = std::string(name)});
  return pools.back().id;
}

void UpdatePoolKinds(std::span<const DiskInfo> disks, std::vector<PoolInfo>& pools) {
  for (PoolInfo& pool : pools) {
    if (!HasDisk(disks, pool.id)) continue;
    pool.is_flash = std::ranges::all_of(disks, [&](const DiskInfo& disk) {
      return disk.pool != pool.id || disk.mode == DiskMode::kRemoved || disk.is_flash;
    });
  }
}

}  // namespace fairfs
