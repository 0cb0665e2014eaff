// Summarises what the disks hold of each file, for a backup.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/cluster_map.h"
#include "protocol/storage_messages.h"
#include "rpc/blocking_call.h"

namespace fairfs {

// By inode number, the sum of the digests of the objects that have data. A file without data has no entry.
using DataDigests = absl::flat_hash_map<uint64_t, uint64_t>;

// Lists the objects of `group` that have data or are damaged. Runs `loop`.
Result<std::vector<ObjectSummary>> ListObjectsWithData(EventLoop& loop, Transport& transport,
                                                       const ClusterMap& map, const GroupInfo& group);

}  // namespace fairfs
