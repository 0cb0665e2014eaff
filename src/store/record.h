// The changes that can be appended to a store. Each record takes effect atomically and in log order.
#pragma once

#include <variant>
#include <vector>

#include "protocol/migration.h"
#include "protocol/object.h"

namespace fairfs {

// A range of an object that one write produced, or that one truncation emptied.
struct Extent {
  uint64_t offset = 0;
  uint64_t length = 0;  // A truncation's extent ends at kMaxFileSize.
  Version version;
  bool is_hole = false;

  uint64_t end() const { return offset + length; }
};

// A piece that is not a hole and has no checksums is lost: its data was damaged on the disk that it was
// copied from. Reads of it fail, and it never replaces an equal version.
struct Piece {
  Extent extent;
  std::vector<uint32_t> checksums;  // ComputeBlockChecksums of the piece's data; empty for a hole.

  bool is_lost() const { return !extent.is_hole && checksums.empty(); }
  uint64_t GetPayloadLength() const { return checksums.empty() ? 0 : extent.length; }
};

// States that the write `id` was given `version`.
struct RequestEntry {
  RequestId id;
  Version version;
};

// Each byte of a piece replaces the stored byte unless that has a higher version, so these records
// commute and are idempotent. An equal version replaces the stored copy, which repairs damage. The
// record's payload is the concatenated data of its pieces, at most kMaxStripeUnit bytes.
struct WriteRecord {
  ObjectId object;
  uint64_t generation = 0;  // The object's generation becomes at least this.
  std::vector<Piece> pieces;
  std::vector<RequestEntry> requests;
};

// Removes the stored bytes that lie in one of `extents` and have its version.
struct DiscardRecord {
  ObjectId object;
  std::vector<Extent> extents;
};

// Removes an object, also if its index page is damaged. A later WriteRecord creates it again.
struct DropObjectRecord {
  ObjectId object;
};

// Removes all objects and request entries of a group.
struct DropGroupRecord {
  GroupId group;
};

// Removes all objects of `files`. Their WriteRecords are ignored from then on for at least an hour.
struct DeleteFilesRecord {
  std::vector<FileId> files;
};

// Forgets the group's request entries from epochs below `discard_below`, then adds `requests`. For each
// request the higher version is kept, and for each client the higher `completed_below`.
struct RequestsRecord {
  GroupId group;
  Epoch discard_below;
  std::vector<RequestEntry> requests;
};

// Resets Store::HasLostRecords, once the cluster map accounts for the loss.
struct AcknowledgeLossRecord {};

// States that the disk holds every write that the group committed before `epoch`. Any copy of the disk that
// has this record also has those writes, so the statement is true for an old image and after a lost tail.
// It is withdrawn by lost records, and by each DiscardRecord, ReplaceExtentsRecord, DropObjectRecord or
// DropGroupRecord of the group.
struct CompleteEpochRecord {
  GroupId group;
  Epoch epoch;
};

// States that the disk belongs to the file system `id`; see FileSystemIdentity. A higher `restore_stamp` ends
// the effect of all earlier DeleteFilesRecords, because the restored metadata may have those files again.
struct JoinFileSystemRecord {
  uint64_t id = 0;
  uint64_t restore_stamp = 0;
};

// States that the metadata log `log_id` has reached `index`. While a metadata server is down, this reveals a
// rollback of one of the other hosts.
struct WitnessLogRecord {
  uint64_t log_id = 0;
  uint64_t index = 0;
};

// States that each write of the group committed in its own epoch if that has an element in `bounds` and the
// write is below it, or if it precedes the epochs of all elements. Replaces the group's earlier record.
struct CommittedVersionsRecord {
  GroupId group;
  std::vector<Version> bounds;  // At most one for each epoch.
};

// States that the disk had no object of the group at the start of `epoch`. So each of its extents of an
// earlier epoch was the latest of those epochs on the primary. It is withdrawn by one with epoch 0, by lost
// records, and by each CompleteEpochRecord or DropGroupRecord of the group.
struct EmptyJoinRecord {
  GroupId group;
  Epoch epoch;
};

// Precedes extents that a later write of an earlier epoch may have overwritten on another disk. Excludes
// `object` from its group's EmptyJoinRecord, also from one that follows.
struct StaleObjectRecord {
  ObjectId object;
};

// Removes `chunks`, and every chunk of `bases`.
struct DeleteChunksRecord {
  std::vector<BaseId> bases;
  std::vector<ChunkId> chunks;
};

// Merges `eviction` into the object's records, and removes the extents that it covers. Creates an absent
// object. It commutes with WriteRecords and is idempotent. The records are removed with the object.
struct EvictExtentsRecord {
  ObjectId object;
  EvictionRecord eviction;
};

// Removes the eviction records that `objects` name, and each of those objects that has nothing else. It
// commutes with WriteRecords and with the evictions of later bases.
struct ExpireEvictionsRecord {
  GroupId group;
  std::vector<ObjectExpiry> objects;
};

// Holds the fields of the same names in GroupInfo, which a restore of the metadata may roll back. Replaces
// the group's earlier record, and is withdrawn by a DropGroupRecord.
struct LostEpochsRecord {
  GroupId group;
  Epoch first_intact_epoch;
  uint64_t lost_version = 0;
};

// Applies `discard`, and stores `replacements` as holes and lost pieces. They are all committed extents that
// the discarded bytes had overwritten, so the object still accounts for each committed write that it has
// received.
struct ReplaceExtentsRecord {
  DiscardRecord discard;
  std::vector<Extent> replacements;
};

using Record = std::variant<WriteRecord, DiscardRecord, DropObjectRecord, DropGroupRecord, DeleteFilesRecord,
                            RequestsRecord, AcknowledgeLossRecord, CompleteEpochRecord, JoinFileSystemRecord,
                            WitnessLogRecord, CommittedVersionsRecord, EmptyJoinRecord, StaleObjectRecord,
                            DeleteChunksRecord, EvictExtentsRecord, ExpireEvictionsRecord, LostEpochsRecord,
                            ReplaceExtentsRecord>;

}  // namespace fairfs
