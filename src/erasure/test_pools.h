// Pools and their tables, for tests and tools.
#pragma once

#include "erasure/code_sets.h"

namespace fairfs {

inline void AddTestServers(std::vector<PoolDisk>& disks, uint32_t server_count, uint32_t disks_per_server,
                           uint64_t capacity_bytes = 20 * kTiB) {
  for (uint32_t server = 0; server < server_count; ++server) {
    const uint32_t first_id = disks.empty() ? 0 : disks.back().id.value + 1;
    for (uint32_t slot = 0; slot < disks_per_server; ++slot)
      disks.push_back({DiskId{first_id + slot}, fmt::format("server-{}", first_id), capacity_bytes});
  }
}

inline std::vector<PoolDisk> MakeTestPool(uint32_t server_count, uint32_t disks_per_server) {
  std::vector<PoolDisk> disks;
  AddTestServers(disks, server_count, disks_per_server);
  return disks;
}

inline CodeSetTable BuildTestTable(ErasureCode code, std::span<const PoolDisk> disks) {
  CodeSetTable table{.code = code};
  FAIRFS_CHECK(ExtendCodeSetTable(table, disks));
  return table;
}

}  // namespace fairfs
