// The records of a migration from replica groups to a base, and their state transitions. See
// journal/chunk-formats.md.
#pragma once

#include <span>

#include "protocol/layout.h"

namespace fairfs {

inline constexpr size_t kMaxSegmentBaseCount = 1024;
inline constexpr size_t kMaxAttemptObjectCount = 65536;

Result<void> ValidateSegmentBases(const SegmentBases& segment);

// Returns the base whose range contains `file_offset`, or nullptr.
const BaseRecord* FindBase(const SegmentBases& segment, uint64_t file_offset);
// Returns the id that a read or a conditional write at `file_offset` names.
BaseId GetKnownBase(const SegmentBases& segment, uint64_t file_offset);
// True if `file_offset` is inside a base and before the end of its data.
bool IsBelowBaseDataEnd(const SegmentBases& segment, uint64_t file_offset);

// Returns the ids of the bases that overlap `range`, in order.
std::vector<BaseId> ListOverlappingBases(const SegmentBases& segment, ByteRange range);

// Adds the valid `base`, and returns the bases that it replaces. Changes nothing and fails if it has no data
// or covers only part of another base, or if a truncation or an overlapping base is newer.
Result<std::vector<BaseRecord>> CommitBase(SegmentBases& segment, BaseRecord base);
// Lowers the ends to `size`, and returns the bases that it removes because their range is past it.
// `last_issued_id` becomes the floor, so no attempt from before the truncation can commit.
std::vector<BaseRecord> TruncateBases(SegmentBases& segment, uint64_t size, BaseId last_issued_id);

// Stored. kWriting leads to kEvicting or kDeleting, and never to both.
enum class AttemptState : uint8_t {
  kWriting,   // The chunks may be incomplete. They are neither read, repaired nor deleted.
  kEvicting,  // The base is committed. The record is removed once every object has its EvictionRecord.
  kDeleting,  // Aborted, replaced, truncated away or of a deleted file. Only this permits deleting chunks.
};

// What the worker saw of the segment's object in `group` before it listed and read the data.
struct ObjectSnapshot {
  GroupId group;
  Version version;        // Each write up to this one had committed, or never will.
  uint64_t data_end = 0;  // Of the object's data in the base's range, evicted or not; 0 if it has none.

  friend bool operator==(const ObjectSnapshot&, const ObjectSnapshot&) = default;
};

// Logged before the first chunk is written.
struct AttemptRecord {
  static constexpr size_t kRequiredFieldCount = 9;

  AttemptState state = AttemptState::kWriting;
  FileId file;
  uint32_t segment = 0;
  uint64_t generation = 0;  // Of the file. The base commits only if it is unchanged.
  JobId job;                // Is charged for the work.
  ServerId worker;
  WallTime start_time;
  BaseRecord base;
  std::vector<ObjectSnapshot> objects;  // In order of group.

  friend bool operator==(const AttemptRecord&, const AttemptRecord&) = default;
};

// `segment_size` is the file's.
Result<void> ValidateAttempt(const AttemptRecord& attempt, SegmentSize segment_size);

ChunkDescription DescribeChunk(const AttemptRecord& attempt, const ChunkId& chunk);

// States that an object's writes up to `version` in `range` are in `base` or in a later one. The object drops
// those extents, ignores them if they arrive again, and refuses requests in `range` that name a lower base.
struct EvictionRecord {
  ByteRange range;
  Version version;
  BaseId base;
  // The end of the dropped data, inside `range`, or 0. It counts as the object's data end unless a hole with
  // a higher version covers its last byte.
  uint64_t data_end = 0;

  friend bool operator==(const EvictionRecord&, const EvictionRecord&) = default;
};

// Names the eviction records of `base` in one object of a given group.
struct ObjectExpiry {
  FileId file;
  uint32_t segment = 0;
  BaseId base;
};

inline constexpr size_t kMaxExpiryCount = 1024;  // In one request or log record.

Result<void> ValidateEviction(const EvictionRecord& record);

EvictionRecord BuildEviction(const AttemptRecord& attempt, const ObjectSnapshot& object);

// Adds the valid `added` to the sorted, disjoint `records`. Each byte gets the higher base and the higher
// version, so additions commute and are idempotent, as catch-up and merges require.
void MergeEviction(std::vector<EvictionRecord>& records, const EvictionRecord& added);
// Returns the one of the sorted, disjoint `records` that contains `file_offset`, or nullptr.
const EvictionRecord* FindEviction(std::span<const EvictionRecord> records, uint64_t file_offset);

}  // namespace fairfs
