// Starts the moves that keep the disks evenly full without a command. Performs no I/O.
#pragma once

#include "replication/disk_monitor.h"

namespace fairfs {

// Begins when the disks have been uneven for a minute, so that short-lived files move nothing. Moves only
// while no group needs a repair, and only between disks that have spare time or are nearly full.
class BackgroundRebalancer {
 public:
  // Returns the next epoch of each group that starts to move. The caller invokes this after each change of
  // `monitor`'s clock, unless it has other changes for `map`.
  std::vector<GroupInfo> PlanChanges(const ClusterMap& map, const DiskMonitor& monitor);

 private:
  Duration next_plan_time_{};
  std::optional<Duration> uneven_time_;  // When the disks were first found to be uneven.
};

}  // namespace fairfs
