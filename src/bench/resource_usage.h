// The CPU and disk usage of a cluster on this machine.
#pragma once

#include "cluster/local_cluster.h"

namespace fairfs {

// Means over the measured time.
struct ResourceUsage {
  double benchmark_cores = 0;  // Includes its mounts and the processes of their jobs.
  double storage_cores = 0;
  double metadata_cores = 0;  // Includes etcd.
  double disk_busy_fraction = 0;
  double seeks_per_disk_s = 0;
  double flushes_per_disk_s = 0;
};

// Returns the totals so far, in CPU seconds, busy seconds and counts for each disk.
ResourceUsage SampleResourceTotals(const LocalCluster& cluster, const std::vector<pid_t>& child_ids);
// Returns the mean rates between two samples.
ResourceUsage ComputeResourceUsage(const ResourceUsage& first, const ResourceUsage& second,
                                   Duration interval);

}  // namespace fairfs
