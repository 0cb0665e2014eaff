#include "replication/usable_space.h"

#include "protocol/pools.h"

namespace fairfs {
namespace {

constexpr ErasureCode kTwoCopies{1, 1};

uint64_t RemoveParity(uint64_t byte_count, ErasureCode code) {
  return byte_count * code.data_count / code.GetWidth();
}

// A default table that nothing has used counts only in the pool to which data migrates, and only if it gains
// space.
std::vector<ErasureCode> ListPoolCodes(const ClusterMap& map) {
  std::vector<ErasureCode> codes(std::max<size_t>(map.pools.size(), 1), kTwoCopies);
  const PoolId capacity_pool = GetCapacityPool(map);
  for (const PoolInfo& pool : map.pools) {
    const CodeSetTable* table = pool.code_table ? map.FindCodeTable(*pool.code_table) : nullptr;
    if (table != nullptr &&
        (table->is_used || !table->is_default || (pool.id == capacity_pool && table->code.data_count > 1)))
      codes[pool.id.value] = table->code;
  }
  return codes;
}

}  // namespace

UsableSpace ComputeUsableSpace(const ClusterMap& map, const DiskMonitor& monitor) {
  const std::vector<ErasureCode> codes = ListPoolCodes(map);
  UsableSpace space;
  for (const DiskInfo& disk : map.disks) {
    if (disk.mode == DiskMode::kRemoved) continue;
    const uint64_t free_bytes = std::min(monitor.GetFreeBytes(disk), disk.capacity_bytes);
    uint64_t replicated_bytes = disk.capacity_bytes - free_bytes;
    if (const DiskReport* report = monitor.FindReport(disk)) {
      for (const StoredMember& member : report->chunks.stored_members) {
        const CodeSetTable* table = map.FindCodeTable(member.id.set.table);
        const uint64_t byte_count = table == nullptr ? 0 : std::min(member.byte_count, replicated_bytes);
        replicated_bytes -= byte_count;
        if (table != nullptr) space.capacity_bytes += RemoveParity(byte_count, table->code);
      }
    }
    const ErasureCode code = codes.at(disk.pool.value);
    const uint64_t usable_free_bytes = RemoveParity(free_bytes, code);
    space.capacity_bytes +=
        code == kTwoCopies ? (replicated_bytes + free_bytes) / 2 : replicated_bytes / 2 + usable_free_bytes;
    if (disk.IsPlaceable()) space.free_bytes += usable_free_bytes;
  }
  return space;
}

}  // namespace fairfs
