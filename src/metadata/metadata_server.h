// The metadata daemon.
#pragma once

#include "common/cluster_config.h"

namespace fairfs {

// Runs metadata server number `index` of `config` until SIGTERM or SIGINT. The process may also be
// killed at any moment.
Result<void> RunMetadataServer(const ClusterConfig& config, uint32_t index);

// Returns kInvalidArgument unless `config` has etcd members and a metadata server number `index`.
Result<void> ValidateMetadataServerIndex(const ClusterConfig& config, uint32_t index);

}  // namespace fairfs
