// Estimates where writers should put new segments so that every job can get its weighted max-min share.
#pragma once

#include <absl/container/btree_map.h>

#include <future>

#include "scheduler/placement.h"

namespace fairfs {

// The plan is soft state derived from load reports. It steers placement only, never the order of requests.
// Not thread-safe.
class LoadPlanner {
 public:
  // With `uses_thread`, plans are computed in the background, and the caller only copies their input.
  // The plan covers the disks of `pool`.
  explicit LoadPlanner(bool uses_thread = false, PoolId pool = {}) : uses_thread_(uses_thread), pool_(pool) {}

  bool uses_thread() const { return uses_thread_; }
  // Records that `job` allocates segments under `policy`, so its writes can be moved among those servers.
  void RecordAllocation(JobId job, const LayoutPolicy& policy, TimePoint now);

  // Returns PlacementRequest::disk_preferences, valid until the next call. Starts a new plan if the last one
  // has expired. The result is empty until the first plan is ready. `statuses` is as in PlaceSegment.
  std::span<const double> GetPreferences(const ClusterMap& map, std::span<const PlacementDisk> statuses,
                                         TimePoint now);

 private:
  struct Writer {
    std::vector<ServerId> servers;  // Sorted; empty means all.
    TimePoint allocation_time;
  };
  struct Input;
  struct Plan {
    std::vector<double> preferences;
    Duration lifetime{};
  };

  static Plan ComputePlan(const Input& input);
  void CollectPlan();
  // Returns the disk's rate for the plan. `decay` is the weight of the earlier reports.
  float SmoothRate(DiskId disk, float bytes_per_s, double decay);

  const bool uses_thread_;
  const PoolId pool_;
  absl::btree_map<JobId, Writer> writers_;
  std::vector<float> mean_rates_;  // By disk id; zero if unknown.
  Plan plan_;
  std::future<Plan> next_plan_;
  TimePoint start_time_ = TimePoint::min();  // Of the latest plan.
};

}  // namespace fairfs
