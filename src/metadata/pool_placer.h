// Chooses the pool for new data, and keeps each pool's load plan.
#pragma once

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

  // An allocation does not wait for a planner's thread, so the first one after a pause needs a recent plan.
  void RefreshPlans(TimePoint now);
  // See LoadPlanner::RecordAllocation.
  void RecordWriter(JobId job, const LayoutPolicy& policy, TimePoint now);

  // Calls `place` for the write pool, then for the capacity pool, and then for both and the default capacity
  // pool together, and returns the first success or the last error.
  Result<std::vector<WeightedPair>> PlaceInPools(PlaceFunction& place, PlacementRequest request,
                                                 const PoolPolicy& pools, TimePoint now);

 private:
  LoadPlanner& GetPlanner(PoolId pool);

  const ClusterMap& map_;
  const std::vector<PlacementDisk>& statuses_;
  const bool is_load_aware_;
  const bool has_planner_thread_;
  std::deque<LoadPlanner> planners_;  // By pool id.
};

}  // namespace fairfs
