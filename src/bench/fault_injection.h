// Fault injection into a cluster on this machine.
#pragma once

#include "bench/workload.h"
#include "cluster/local_cluster.h"

namespace fairfs {

std::string DescribeFault(const FaultSpec& fault);

// Injects each fault at its time after `start_time`, and returns after the last one.
Result<void> InjectFaults(const LocalCluster& cluster, std::span<const FaultSpec> faults,
                          TimePoint start_time);

// Describes a daemon that has exited although `faults` leave it running, or returns an empty string.
std::string FindUnexpectedExit(const LocalCluster& cluster, std::span<const FaultSpec> faults);

}  // namespace fairfs
