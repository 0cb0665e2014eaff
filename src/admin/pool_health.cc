#include "admin/pool_health.h"

#include <algorithm>
#include <set>

#include "admin/drives.h"
#include "common/parse.h"
#include "erasure/set_placement.h"
#include "protocol/pools.h"

namespace fairfs {
namespace {

Json DescribePool(const ClusterStatus& status, PoolId pool) {
  const ClusterMap& map = status.map;
  uint64_t disk_count = 0;
  uint64_t up_disk_count = 0;
  for (std::vector<DiskId>& ids : ListDrives(map)) {
    std::erase_if(ids, [&](DiskId id) {
      return map.disks[id.value].pool != pool || map.disks[id.value].mode == DiskMode::kRemoved;
    });
    if (ids.empty()) continue;
    ++disk_count;
    up_disk_count += std::ranges::all_of(ids, [&](DiskId id) { return map.disks[id.value].is_up; }) ? 1 : 0;
  }
  uint64_t up_partition_count = 0;
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
  double utilization = 0;
  std::set<JobId> spilling_jobs;
  for (size_t index = 0; index < std::min(map.disks.size(), status.disks.size()); ++index) {
    const DiskInfo& disk = map.disks[index];
    if (disk.pool != pool || disk.mode == DiskMode::kRemoved) continue;
    capacity_bytes += disk.capacity_bytes;
    if (!disk.is_up) continue;
    const DiskHealth& health = status.disks[index];
    ++up_partition_count;
    free_bytes += disk.IsPlaceable() ? health.free_bytes : 0;
    utilization += health.load.utilization;
    spilling_jobs.insert(health.spilling_jobs.begin(), health.spilling_jobs.end());
  }
  const PoolInfo* info = map.FindPool(pool);
  const CodeSetTable* table =
      info != nullptr && info->code_table ? map.FindCodeTable(*info->code_table) : nullptr;
  return {{"name", GetPoolName(map, pool)},
          {"is_flash", IsFlashPool(map, pool)},
          {"is_default_write_pool", pool == GetWritePool(map)},
          {"is_default_capacity_pool", pool == GetCapacityPool(map)},
          {"code", table != nullptr ? Json(FormatErasureCode(table->code)) : Json()},
          {"disk_count", disk_count},
          {"up_disk_count", up_disk_count},
          {"capacity_bytes", capacity_bytes},
          {"free_bytes", free_bytes},
          {"utilization", utilization / static_cast<double>(std::max<uint64_t>(up_partition_count, 1))},
          {"group_count", std::ranges::count(map.groups, pool, &GroupInfo::pool)},
          {"spilling_job_count", spilling_jobs.size()}};
}

}  // namespace

Json DescribePools(const ClusterStatus& status) {
  Json pools = Json::array();
  for (const PoolId pool : ListUsedPools(status.map)) pools.push_back(DescribePool(status, pool));
  return pools;
}

std::string FormatPoolSummary(const Json& pool) {
  std::string text =
      fmt::format("{} of {} disks up, {} of {} free, {:.0f}% busy", pool["up_disk_count"].dump(),
                  pool["disk_count"].dump(), FormatSize(pool["free_bytes"]),
                  FormatSize(pool["capacity_bytes"]), 100 * pool["utilization"].get<double>());
  if (pool["spilling_job_count"] != 0)
    text += fmt::format(", spilling jobs: {}", pool["spilling_job_count"].dump());
  return text;
}

std::vector<std::string> ListPoolWarnings(const ClusterMap& map) {
  const std::vector<PoolId> pools = ListUsedPools(map);
  std::vector<std::string> warnings;
  for (const PoolId pool : pools) {
    std::set<std::string_view> domains;
    for (const DiskInfo& disk : map.disks) {
      if (disk.pool == pool && disk.IsPlaceable()) domains.insert(disk.failure_domain);
    }
    // ListPlacementProblems covers the tables that are used, and a default code adapts by itself.
    const PoolInfo* info = map.FindPool(pool);
    const CodeSetTable* table =
        info != nullptr && info->code_table ? map.FindCodeTable(*info->code_table) : nullptr;
    if (table != nullptr && !table->is_used && !table->is_default &&
        CountActiveDomains(map, {&pool, 1}) < table->code.GetWidth()) {
      warnings.push_back(
          fmt::format("pool {} has too few failure domains for its code {}, so no data migrates to it",
                      GetPoolName(map, pool), FormatErasureCode(table->code)));
    }
    if (pools.size() == 1 || domains.size() >= 2) continue;
    warnings.push_back(fmt::format(
        "pool {} has active disks in fewer than two failure domains, so its writes use another pool",
        GetPoolName(map, pool)));
  }
  return warnings;
}

}  // namespace fairfs
