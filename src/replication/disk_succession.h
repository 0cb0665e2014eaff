// Recognizes the disk that has taken the place of another in its server.
#pragma once

#include "common/shard_assignment.h"
#include "protocol/cluster_map.h"

namespace fairfs {

// A drive with fewer partitions also succeeds the others. The partitions of one drive have the same capacity.
inline bool IsSuccessor(const DiskInfo& candidate, const DiskInfo& disk) {
  if (!candidate.is_up || candidate.id == disk.id || candidate.server != disk.server) return false;
  return candidate.slot == disk.slot || (candidate.slot == MakeSlot(GetDiskIndex(disk.slot), 0) &&
                                         candidate.capacity_bytes != disk.capacity_bytes);
}

}  // namespace fairfs
