// Chooses the pool for new data, and keeps each pool's load plan and the placement tables.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "protocol/pools.h"
#include "scheduler/load_planner.h"
#include "scheduler/placement_table.h"

namespace fairfs {

class PoolPlacer {
 public:
  // PlaceSegment or PairAllowedDisks.
  using PlaceFunction = Result<std::vector<WeightedPair>>(const ClusterMap&, std::span<const PlacementDisk>,
                                                          const PlacementRequest&);

  // `map` and `statuses` may change, and must outlive this object.
  PoolPlacer(const ClusterMap& map, const std::vector<PlacementDisk>& statuses, bool is_load_aware,
             bool has_planner_thread)
      : map_(map),
        statuses_(statuses),
        is_load_aware_(is_load_aware),
        has_planner_thread_(has_planner_thread) {}

  // Call after each change of the disks or pools of the map.
  void HandleDiskChange();
  void HandleStatusChange(TimePoint now);
  // True if `job` has used up its part of some flash drive, so that other jobs' placements do not suit it.
  bool IsSpilling(JobId job) const;
  // See LoadPlanner::RecordAllocation.
  void RecordWriter(JobId job, const LayoutPolicy& policy, TimePoint now);

  // Calls `place` for the write pool, the capacity pool and the default capacity pool, and then for all of
  // them together and without regard to shares of flash. Returns the first success or the last error.
  Result<std::vector<WeightedPair>> PlaceInPools(PlaceFunction& place, PlacementRequest request,
                                                 const PoolPolicy& pools, TimePoint now);
  // Returns up to `count` pairs for `byte_count` bytes, from the table that all jobs with `pools` share
  // unless they spill. `seed` selects the first matching of a new table.
  Result<std::vector<WeightedPair>> DrawPairs(JobId job, const PoolPolicy& pools, size_t count,
                                              uint64_t byte_count, uint64_t seed, TimePoint now);

 private:
  LoadPlanner& GetPlanner(PoolId pool);
  bool HasEnoughDrives(PoolId pool, JobId job) const;

  const ClusterMap& map_;
  const std::vector<PlacementDisk>& statuses_;
  const bool is_load_aware_;
  const bool has_planner_thread_;
  std::deque<LoadPlanner> planners_;  // By pool id.
  absl::flat_hash_set<JobId> spilling_jobs_;
  std::vector<PoolId> used_pools_;
  std::map<std::pair<PoolPolicy, JobId>, PlacementTable> tables_;  // The job is zero unless it spills.
};

}  // namespace fairfs
