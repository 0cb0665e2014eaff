// The space for files, after the copies and the parity.
#pragma once

#include "replication/disk_monitor.h"

namespace fairfs {

struct UsableSpace {
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
};

// Stored data counts as it is stored now. Free space counts as if it were filled with the pool's code, so the
// capacity grows as data migrates.
UsableSpace ComputeUsableSpace(const ClusterMap& map, const DiskMonitor& monitor);

}  // namespace fairfs
