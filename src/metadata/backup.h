// Backup and restore of the metadata. File contents are not included.
#pragma once

#include "common/cluster_config.h"

namespace fairfs {

// Writes a consistent snapshot of a running cluster's metadata to the new file `path`. Returns its size.
Result<uint64_t> BackUpMetadata(const ClusterConfig& config, const std::string& path);

// Fills the directory of the stopped metadata server number `index` from the backup `path`, and starts a new
// log in etcd. That directory and the log must be empty. The other servers then copy the state from it.
// The replica groups are detached (replication/attachment.h).
Result<void> RestoreMetadata(const ClusterConfig& config, uint32_t index, const std::string& path);

}  // namespace fairfs
