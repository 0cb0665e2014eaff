// Finds slow disks by comparing each disk's learned costs with those of its peers.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "protocol/cluster_messages.h"

namespace fairfs {

// The peers of a disk are the disks of its capacity or, if those are too few, all disks. Performs no I/O.
class SlowDiskDetector {
 public:
  // Returns nullptr for a disk that has not reported.
  using ReportFinder = absl::FunctionRef<const DiskReport*(const DiskInfo&)>;

  // Adds each change of DiskInfo::is_slow to `update`, which holds the other planned changes to `map`.
  void PlanChanges(const ClusterMap& map, ReportFinder find_report, TimePoint now, ClusterMapUpdate& update);

 private:
  TimePoint comparison_time_;
  std::map<DiskId, TimePoint> disagreement_times_;  // Since when the reports have contradicted the map.
};

}  // namespace fairfs
