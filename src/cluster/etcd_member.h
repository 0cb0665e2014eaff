// Starts one etcd member without ever letting it vote from an old or empty directory.
#pragma once

#include "common/cluster_config.h"

namespace fairfs {

// Returns whether `directory` holds a member's log and is the original, not a copy.
bool IsEtcdDirectoryTrusted(const std::string& directory);

// Replaces this process with etcd, and returns only on failure.
//
// Raft assumes that a member remembers its votes and its log, so one that has forgotten either can make an
// acknowledged write vanish. Therefore:
//
//   others have a quorum | directory     | action
//   yes                  | any           | remove the member, add it with a new id, start it empty
//   no                   | trusted       | start from the directory
//   no                   | empty or copy | wait for a quorum, unless `is_bootstrap` is set
//
// A file named as the directory with the suffix .bootstrap has the effect of `is_bootstrap`, and is removed.
Result<void> RunEtcdMember(const ClusterConfig& config, uint32_t index, bool is_bootstrap);

}  // namespace fairfs
