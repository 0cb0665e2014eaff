// The metadata daemon.
#pragma once

#include "common/cluster_config.h"

namespace fairfs {

// Runs metadata server number `index` of `config`, and returns only if it fails. The process may be killed at
// any moment.
Result<void> RunMetadataServer(const ClusterConfig& config, uint32_t index);

// Returns kInvalidArgument unless `config` has etcd members and a metadata server number `index`.
Result<void> ValidateMetadataServerIndex(const ClusterConfig& config, uint32_t index);

}  // namespace fairfs
