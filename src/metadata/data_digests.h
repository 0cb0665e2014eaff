// Summarises what the disks hold of each file, for a backup.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "metadata/schema.h"
#include "protocol/cluster_map.h"
#include "protocol/storage_messages.h"
#include "rpc/blocking_call.h"

namespace fairfs {

// Of the objects of one file that have data.
struct DataDigest {
  uint64_t digest = 0;  // The sum of theirs.
  // The expiry of eviction records changes neither of these.
  uint64_t extent_digest = 0;
  uint64_t data_end = 0;

  void AddObject(const ObjectSummary& summary);
  bool HasSameData(const DataDigest& other) const {
    return extent_digest == other.extent_digest && data_end == other.data_end;
  }
};

// By inode number. A file without data has no entry.
using DataDigests = absl::flat_hash_map<uint64_t, DataDigest>;

BackupObjectRecord BuildBackupObjectRecord(const ObjectSummary& summary);

// Lists the objects of `group` that have data or are damaged. Runs `loop`.
Result<std::vector<ObjectSummary>> ListObjectsWithData(EventLoop& loop, Transport& transport,
                                                       const ClusterMap& map, const GroupInfo& group);

}  // namespace fairfs
