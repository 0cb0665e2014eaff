// The bandwidth that ideal scheduling and placement would give each job on the modelled disks.
#pragma once

#include "bench/workload.h"

namespace fairfs {

// Returns each job's mean bytes per second while it is active, under weighted max-min fairness over the disk
// time of the servers that it may use. Ignores faults, caches, CPU and network. Returns an empty vector
// unless the disks of each pool have one model. With flash, jobs that only read use the other disks. Writers
// use flash, and are also bound by two copies on the other disks if their files do not fit in it.
std::vector<double> ComputePhysicalLimits(const Workload& workload, const ClusterConfig& cluster);

}  // namespace fairfs
