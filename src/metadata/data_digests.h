// Summarises what the disks hold of each file, for a backup.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/cluster_map.h"
#include "rpc/blocking_call.h"

namespace fairfs {

// By inode number, the sum of the digests of the objects that have data. A file without data has no entry.
using DataDigests = absl::flat_hash_map<uint64_t, uint64_t>;

// Adds the objects of `group` to `digests`, which is unchanged after a failure. Runs `loop`.
Result<void> AddGroupDigests(EventLoop& loop, Transport& transport, const ClusterMap& map,
                             const GroupInfo& group, DataDigests& digests);

}  // namespace fairfs
