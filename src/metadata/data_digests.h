// Summarises what the disks hold of each file, for a backup.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>

#include "metadata/schema.h"
#include "protocol/cluster_map.h"
#include "protocol/storage_messages.h"
#include "replication/peer_messages.h"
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

// Builds the BackupObjectRecords of one snapshot.
class BackupObjectRecorder {
 public:
  using ExtentLister = absl::FunctionRef<Result<ListExtentsReply>(uint64_t offset)>;

  // `earlier_map` is from before the snapshot.
  explicit BackupObjectRecorder(ClusterMap earlier_map) : earlier_map_(std::move(earlier_map)) {}

  // Call this for each entry of the snapshot, before BuildRecord.
  void AddSnapshotEntry(std::string_view key, std::string_view value);
  // Lists the object's extents only if the snapshot has an attempt that can evict them.
  Result<BackupObjectRecord> BuildRecord(const ObjectSummary& summary, ExtentLister list_extents) const;

 private:
  ClusterMap earlier_map_;
  std::map<ObjectId, std::vector<EvictionRecord>> pending_evictions_;
};

// Lists the objects of `group` that have data or are damaged. Runs `loop`.
Result<std::vector<ObjectSummary>> ListObjectsWithData(EventLoop& loop, Transport& transport,
                                                       const ClusterMap& map, const GroupInfo& group);
// Lists one page of the extents of `object`. Runs `loop`.
Result<ListExtentsReply> ListObjectExtents(EventLoop& loop, Transport& transport, const ClusterMap& map,
                                           const ObjectId& object, uint64_t offset);

}  // namespace fairfs
