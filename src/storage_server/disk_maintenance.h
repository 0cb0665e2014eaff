// Slow background passes over one disk.
#pragma once

#include <map>

#include "protocol/leader_client.h"
#include "replication/replica_set.h"
#include "storage_server/chunk_maintenance.h"

namespace fairfs {

// Verifies every object once in each `scrub_period`, and deletes the objects of files that no longer exist.
// Such orphans come from a write that arrives after its file's tombstone has expired.
class DiskMaintenance {
 public:
  DiskMaintenance(ReplicaSet& replicas, LeaderClient& leader, StoreScheduler& scheduler,
                  const ChunkMaintenance& chunks, Duration scrub_period);

 private:
  // The attempts to fetch the lost pieces of one group.
  struct Restore {
    bool is_running = false;
    Epoch epoch;
    size_t object_count = 0;
    TimePoint end_time;
    Duration delay{};
  };

  // A piece is copied as lost if the source cannot read it at that moment, so the source may still have it.
  void StartRestores();
  // Returns the next objects after `cursor`, wrapping around at the end of the disk, and advances it.
  std::vector<ObjectSummary> TakeObjects(ObjectId& cursor, size_t max_count) const;
  void ScrubNextObject();
  void CollectOrphans();
  // See FindDeletedFilesRequest::restored_objects.
  bool IsRestoredObject(const ObjectSummary& summary) const;
  // Makes one pass from `first` on, faster than CollectOrphans, which covers its failures.
  void ReportRestoredObjects(ObjectId first);
  // Clients avoid a slow disk, so without these reads it could not learn that it has recovered.
  void ProbeIfSlow();

  ReplicaSet& replicas_;
  DiskContext& disk_;
  LeaderClient& leader_;
  StoreScheduler& scheduler_;
  const ChunkMaintenance& chunks_;
  const Duration scrub_period_;
  ScrubPacer scrub_pacer_;
  ObjectId scrub_cursor_;
  uint64_t scrub_offset_ = 0;  // In the object at `scrub_cursor_`.
  ObjectId orphan_cursor_;
  std::map<GroupId, Restore> restores_;
  Lifetime lifetime_;  // `leader_` belongs to the shard, which outlives a closed disk.
};

}  // namespace fairfs
