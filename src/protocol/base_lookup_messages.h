// The requests with which a client finds the bases of a segment without the metadata leader. Types 1360 and
// 1361. See journal/bugs/hang614-read-after-migration-needs-leader.md.
#pragma once

#include "protocol/migration.h"
#include "protocol/storage_messages.h"

namespace fairfs {

struct ListEvictionsReply {
  std::vector<EvictionRecord> records;  // Sorted and disjoint. Each names a base that has been committed.
  // Of the member's GroupInfo. They tell which records may be missing.
  uint64_t expiry_version = 0;
  uint64_t lost_version = 0;
};

// Sent to any synced member. Fails with kStaleGeneration if a truncation or a move has followed the target's
// generation.
struct ListEvictionsRequest {
  static constexpr MessageType kType = 1360;
  static constexpr Access kAccess = Access::kAnyPeer;
  using Reply = ListEvictionsReply;

  ObjectTarget target;
};

// Fails with kNotFound unless `disk` has a chunk of `base` that belongs to the capability's file.
struct DescribeBaseRequest {
  static constexpr MessageType kType = 1361;
  static constexpr Access kAccess = Access::kAnyPeer;
  using Reply = ChunkDescription;

  DiskId disk;
  BaseId base;
  Capability capability;
};

}  // namespace fairfs
