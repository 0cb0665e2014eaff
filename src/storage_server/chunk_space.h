// The space that a new chunk may take.
#pragma once

#include "protocol/pools.h"
#include "replication/group_context.h"

namespace fairfs {

// Leaves the space that replica groups have been promised, and unless `may_use_reserve` that for repairs.
inline Result<void> CheckChunkSpace(DiskContext& disk, uint64_t length, bool may_use_reserve) {
  const uint64_t free_bytes = disk.GetFreeBytes();
  if (length > free_bytes && !may_use_reserve)
    return MakeError(ErrorCode::kNoSpace, "a chunk of {} bytes exceeds the {} free bytes", length,
                     free_bytes);
  // Chunks never spill, so they must leave the part of the write pool that FlashShares keeps free.
  constexpr uint64_t kCapacityPerReservedByte = 6;
  const uint64_t reserved_bytes = disk.GetStore().GetUsage().capacity_bytes / kCapacityPerReservedByte;
  if (length + reserved_bytes > free_bytes && !may_use_reserve && disk.flash_shares.is_enabled() &&
      disk.GetPool() == GetWritePool(disk.map)) {
    return MakeError(
        ErrorCode::kNoSpace,
        "a chunk of {} bytes would leave less than the {} bytes that the flash drive keeps for writes",
        length, reserved_bytes);
  }
  // The store counts the chunk from its creation on.
  FAIRFS_RETURN_IF_ERROR(disk.space.AcquireRepairSpace(length, free_bytes));
  disk.space.ReleaseRepairSpace(length);
  return {};
}

}  // namespace fairfs
