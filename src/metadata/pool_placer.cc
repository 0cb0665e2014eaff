#include "metadata/pool_placer.h"

namespace fairfs {

LoadPlanner& PoolPlacer::GetPlanner(PoolId pool) {
  while (planners_.size() <= pool.value)
    planners_.emplace_back(has_planner_thread_, PoolId{static_cast<uint16_t>(planners_.size())});
  return planners_[pool.value];
}

void PoolPlacer::RefreshPlans(TimePoint now) {
  if (!is_load_aware_ || !has_planner_thread_) return;
  for (const PoolId pool : ListUsedPools(map_)) GetPlanner(pool).GetPreferences(map_, statuses_, now);
}

void PoolPlacer::RecordWriter(JobId job, const LayoutPolicy& policy, TimePoint now) {
  // A plan ignores a writer without load in its pool.
  for (const PoolId pool : ListUsedPools(map_)) GetPlanner(pool).RecordAllocation(job, policy, now);
}

Result<std::vector<WeightedPair>> PoolPlacer::PlaceInPools(PlaceFunction& place, PlacementRequest request,
                                                           const PoolPolicy& pools, TimePoint now) {
  const auto place_in_pool = [&](PoolId pool) {
    request.pools = {pool};
    if (is_load_aware_) request.disk_preferences = GetPlanner(pool).GetPreferences(map_, statuses_, now);
    return place(map_, statuses_, request);
  };
  const PoolId write_pool = GetWritePool(map_, pools);
  Result<std::vector<WeightedPair>> pairs = place_in_pool(write_pool);
  if (pairs) return pairs;
  const PoolId capacity_pool = GetCapacityPool(map_, pools);
  if (capacity_pool != write_pool) {
    pairs = place_in_pool(capacity_pool);
    if (pairs) return pairs;
  }
  // A policy may name pools that have been drained since.
  request.pools = {write_pool, capacity_pool, GetCapacityPool(map_)};
  if (std::ranges::count(request.pools, write_pool) == std::ssize(request.pools)) return pairs;
  request.disk_preferences = {};
  return place(map_, statuses_, request);
}

}  // namespace fairfs
