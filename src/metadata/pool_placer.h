// Chooses the pool for new data, and keeps each pool's load plan.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "protocol/pools.h"
#include "scheduler/load_planner.h"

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

  void HandleStatusChange(TimePoint now);
  // True if `job` has used up its part of some flash drive, so that other jobs' placements do not suit it.
  bool IsSpilling(JobId job) const;
  // See LoadPlanner::RecordAllocation.
  void RecordWriter(JobId job, const LayoutPolicy& policy, TimePoint now);

  // Calls `place` for the write pool, the capacity pool and the default capacity pool, and then for all of
  // them together and without regard to shares of flash. Returns the first success or the last error.
  Result<std::vector<WeightedPair>> PlaceInPools(PlaceFunction& place, PlacementRequest request,
                                                 const PoolPolicy& pools, TimePoint now);

 private:
  LoadPlanner& GetPlanner(PoolId pool);
  bool HasEnoughDrives(PoolId pool, JobId job) const;

  const ClusterMap& map_;
  const std::vector<PlacementDisk>& statuses_;
  const bool is_load_aware_;
  const bool has_planner_thread_;
  std::deque<LoadPlanner> planners_;  // By pool id.
  absl::flat_hash_set<JobId> spilling_jobs_;
};

}  // namespace fairfs
