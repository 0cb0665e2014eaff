// The requests with which a migration inspects and empties objects. Types 109 to 119, and 800.
// See journal/migration-protocol.md.
#pragma once

#include "protocol/migration.h"
#include "protocol/storage_messages.h"

namespace fairfs {

struct SnapshotObjectReply {
  ObjectSnapshot snapshot;
  // Listed after the snapshot was taken. Sorted; they cover the data that the object stores in the range.
  std::vector<ByteRange> data_ranges;
  bool has_exact_holes = true;  // Otherwise short gaps are closed, to bound `data_ranges`.
  uint64_t data_bytes = 0;      // In the range, without those gaps.
};

// Sent to the primary, which refuses it with kUnavailable until the group has two full copies.
struct SnapshotObjectRequest {
  static constexpr MessageType kType = 109;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = SnapshotObjectReply;

  ObjectTarget target;
  ByteRange range;
};

struct ObjectEviction {
  FileId file;
  uint32_t segment = 0;
  EvictionRecord record;
};

// Each object may need a seek for its index page.
inline constexpr size_t kMaxEvictionsPerRequest = 32;

struct EvictExtentsReply {
  std::vector<uint32_t> failed_indexes;  // Into the request's `objects`.
  // For each of those: the offset of the first data that remains in the record's range, or the range's end.
  std::vector<uint64_t> retired_ends;
};

// Stores eviction records on every member of one group, each independently of the others. Idempotent. `disk`
// is the primary.
struct EvictExtentsRequest {
  static constexpr MessageType kType = 111;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = EvictExtentsReply;

  GroupId group;
  DiskId disk;
  Epoch epoch;
  std::vector<ObjectEviction> objects;
  FileSystemIdentity file_system;  // See DeleteFilesRequest.
  bool is_relayed = false;         // As in TruncateObjectsRequest.
};

// Removes eviction records from every member of one group, and the objects that have nothing else. An object
// that was truncated or sealed keeps them. Idempotent. `disk` is the primary.
struct ExpireEvictionsRequest {
  static constexpr size_t kRequiredFieldCount = 5;
  static constexpr MessageType kType = 800;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = EmptyReply;

  GroupId group;
  DiskId disk;
  Epoch epoch;
  std::vector<ObjectExpiry> objects;  // Their evictions ended before GroupInfo::expiry_version.
  FileSystemIdentity file_system;     // See DeleteFilesRequest.
  // These keep their records if they have data. A backup of metadata format 5 may have a digest that includes
  // the record, and its restore would take the expiry for a write.
  std::vector<ObjectExpiry> objects_if_empty;
};

}  // namespace fairfs
