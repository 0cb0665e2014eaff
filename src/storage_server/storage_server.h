// The storage server daemon.
#pragma once

#include "common/cluster_config.h"

namespace fairfs {

// Serves the disks of `server`, with one thread for each shard, until SIGTERM or SIGINT. A disk that cannot
// be opened is logged and skipped. Fails if no disk can be opened or a shard cannot listen. Must be called
// before the process starts other threads, since it blocks those signals.
Result<void> RunStorageServer(const ClusterConfig& config, ServerId server);

}  // namespace fairfs
