// Starts one etcd member without ever letting an old or empty directory decide an election.
#pragma once

#include "common/cluster_config.h"

namespace fairfs {

// Replaces this process with etcd, and returns only on failure.
//
// If a majority of the members has caught up without this one, whatever this one has forgotten is harmless.
// It then runs from its log in a trial: on another client port, until it has caught up too. Only if it has no
// log, or the trial fails, is it removed and added again with a new id. Without that majority,
// DecideEtcdStart decides, unless `is_bootstrap` is set.
//
// A file named as the directory with the suffix .bootstrap has the effect of `is_bootstrap`, and is removed.
Result<void> RunEtcdMember(const ClusterConfig& config, uint32_t index, bool is_bootstrap);

}  // namespace fairfs
