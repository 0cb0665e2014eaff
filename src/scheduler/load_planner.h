// Estimates where writers should put new segments so that every job can get its weighted max-min share.
#pragma once

#include <absl/container/btree_map.h>

#include "scheduler/placement.h"

namespace fairfs {

// The plan is soft state derived from load reports. It steers placement only, never the order of requests.
// Not thread-safe.
class LoadPlanner {
 public:
  // Records that `job` allocates segments under `policy`, so its writes can be moved among those servers.
  void RecordAllocation(JobId job, const LayoutPolicy& policy, TimePoint now);

  // Returns PlacementRequest::disk_preferences, valid until the next call. Recomputes them a few times a
  // second. `statuses` is as in PlaceSegment.
  std::span<const double> GetPreferences(const ClusterMap& map, std::span<const PlacementDisk> statuses,
                                         TimePoint now);

 private:
  struct Writer {
    std::vector<ServerId> servers;  // Sorted; empty means all.
    TimePoint allocation_time;
  };

  absl::btree_map<JobId, Writer> writers_;
  std::vector<double> preferences_;
  TimePoint expiry_time_ = TimePoint::min();
};

}  // namespace fairfs
