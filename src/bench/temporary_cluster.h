// A local cluster that exists for one benchmark run.
#pragma once

#include <memory>

#include "bench/workload.h"
#include "cluster/local_cluster.h"

namespace fairfs {

// A separate process stops the daemons and removes the disks, so that happens also if this process crashes
// or is killed. The daemons' logs stay in the output directory. At most one may exist at a time, and it must
// be created while this process has a single thread.
class TemporaryCluster {
 public:
  // If `disk_directory` is empty, modelled disks are in /dev/shm and others in `output_directory`.
  static Result<std::unique_ptr<TemporaryCluster>> Start(const Workload& workload,
                                                         const std::string& output_directory,
                                                         std::string disk_directory);
  ~TemporaryCluster();

  const LocalCluster& cluster() const { return *cluster_; }

 private:
  TemporaryCluster() = default;

  std::optional<LocalCluster> cluster_;
};

}  // namespace fairfs
