// Fault injection into, and resource accounting of, a cluster on this machine.
#pragma once

#include "bench/report.h"
#include "cluster/local_cluster.h"

namespace fairfs {

// Injects each fault at its time after `start_time`, and returns after the last one.
Result<void> InjectFaults(const LocalCluster& cluster, std::span<const FaultSpec> faults,
                          TimePoint start_time);

// Describes a daemon that has exited although `faults` leave it running, or returns an empty string.
std::string FindUnexpectedExit(const LocalCluster& cluster, std::span<const FaultSpec> faults);

// Returns the totals so far, in CPU seconds, busy seconds and counts for each disk.
ResourceUsage SampleResourceTotals(const LocalCluster& cluster);
// Returns the mean rates between two samples.
ResourceUsage ComputeResourceUsage(const ResourceUsage& first, const ResourceUsage& second,
                                   Duration interval);

}  // namespace fairfs
