// The client's half of dmClock.
#pragma once

#include <absl/container/inlined_vector.h>

#include "protocol/cluster_map.h"
#include "protocol/scheduling_messages.h"

namespace fairfs {

// A client may address a disk before its map has it.
inline PoolId GetDiskPool(const ClusterMap& map, DiskId id) {
  const DiskInfo* disk = map.FindDisk(id);
  return disk == nullptr ? PoolId() : disk->pool;
}

// Builds the service notes of one client for one job. A note covers the pool of the disk that gets it. Not
// thread-safe.
class NoteTracker {
 public:
  NoteTracker(ClientId client, TimePoint now) : client_(client), start_time_(now) {}

  ServiceNote BuildNote(PoolId pool, TimePoint now) const {
    const uint64_t total_cost = pool.value < total_costs_.size() ? total_costs_[pool.value] : 0;
    return {.client = client_, .total_cost = total_cost, .age = now - start_time_};
  }
  void RecordReceipt(PoolId pool, const ServiceReceipt& receipt) {
    if (pool.value >= total_costs_.size()) total_costs_.resize(pool.value + 1);
    total_costs_[pool.value] += receipt.cost;
  }

 private:
  ClientId client_;
  TimePoint start_time_;
  absl::InlinedVector<uint64_t, 2> total_costs_;  // By pool id.
};

}  // namespace fairfs
