// Chooses the pool for new data, and keeps each pool's load plan and the placement tables.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "protocol/pools.h"
#include "scheduler/link_planner.h"
#include "scheduler/load_planner.h"
#include "scheduler/placement_table.h"

namespace fairfs {

class PoolPlacer {
 public:
  // PlaceSegment or PairAllowedDisks.
  using PlaceFunction = Result<std::vector<WeightedPair>>(const ClusterMap&, std::span<const PlacementDisk>,
                                                          const PlacementRequest&);

  // `map` and `statuses` may change, and must outlive this object, which sets PlacementDisk::link.
  PoolPlacer(const ClusterMap& map, std::vector<PlacementDisk>& statuses, bool is_load_aware,
             bool has_planner_thread)
      : map_(map),
        statuses_(statuses),
        is_load_aware_(is_load_aware),
        has_planner_thread_(has_planner_thread) {}

  // Call after each change of the disks or pools of the map.
  void HandleDiskChange();
  void HandleStatusChange(TimePoint now);
  // Increases whenever earlier placements overload the link of a server.
  uint64_t link_plan_version() const { return link_plan_version_; }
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
  std::vector<PlacementDisk>& statuses_;
  const bool is_load_aware_;
  const bool has_planner_thread_;
  std::deque<LoadPlanner> planners_;  // By pool id.
  std::map<PoolId, LinkPlanner> link_planners_;
  uint64_t link_plan_version_ = 0;
  absl::flat_hash_set<JobId> spilling_jobs_;
  std::vector<PoolId> used_pools_;
  std::map<std::pair<PoolPolicy, JobId>, PlacementTable> tables_;  // The job is zero unless it spills.
};

}  // namespace fairfs
