// A base is an immutable, erasure-coded copy of a range of a file. See journal/chunk-formats.md.
//
// The bytes of its `data_ranges` are concatenated and cut into cells, and `data_count` consecutive cells form
// a stripe with their parity cells. The stripes take turns on the base's code sets. A chunk is the cells that
// one member of one set holds, back to back. So the chunks of a set encode each other at equal offsets, where
// a chunk counts as zeros past its end. A chunk of length 0 is not stored.
#pragma once

#include "protocol/byte_range.h"
#include "protocol/code_set_table.h"
#include "protocol/object.h"

namespace fairfs {

// The leader issues one for each migration attempt, in increasing order over the whole file system, and never
// reuses it, not even after a restore. Zero stands for no base.
using BaseId = StrongId<struct BaseIdTag, uint64_t>;

inline constexpr uint32_t kCellAlignment = 4 * kKiB;
inline constexpr uint32_t kMaxCellSize = 64 * kMiB;
inline constexpr uint64_t kMaxChunkLength = kGiB;
inline constexpr size_t kMaxDataRangeCount = 4096;
inline constexpr uint32_t kMaxBaseSetCount = 4096;
inline constexpr size_t kMaxSkippedSetCount = 16384;

// Names the same bytes for ever, on whichever disk they are.
struct ChunkId {
  CodeSetId set;
  BaseId base;
  uint8_t member_index = 0;

  friend auto operator<=>(const ChunkId&, const ChunkId&) = default;
};

// Returns text for messages, such as "chunk 3 of base 17 in code set 0.52".
std::string FormatChunkId(const ChunkId& id);

// `set_count` consecutive sets of a table's ring, from `first_set` on and without the skipped ones.
struct CodeSetSelection {
  CodeTableId table;
  uint64_t table_version = 0;  // A reader needs this version or a later one.
  uint32_t ring_size = 0;      // The number of sets in that version.
  uint32_t first_set = 0;
  uint32_t set_count = 0;
  std::vector<uint32_t> skipped_distances;  // From `first_set`, in increasing order.

  friend bool operator==(const CodeSetSelection&, const CodeSetSelection&) = default;
};

// The leader has let clients write to a base's range from `begin` on since its map had `map_version`.
struct BaseReopening {
  uint64_t begin = 0;
  uint64_t map_version = 0;
  std::vector<GroupId> closed_groups;  // Sorted. They were unavailable, so their stripe units are excluded.

  friend bool operator==(const BaseReopening&, const BaseReopening&) = default;
};

// Only `end` and the last two fields change after the attempt is logged.
struct BaseRecord {
  static constexpr size_t kRequiredFieldCount = 8;

  BaseId id;
  // Inside one segment. Its bounds are multiples of kMaxStripeUnit, so a request concerns at most one base.
  ByteRange range;
  uint64_t end = 0;  // At first `range.end`. A truncation lowers it; the bytes from here on are holes.
  std::vector<ByteRange> data_ranges;  // Sorted and not adjacent. The rest of `range` is holes.
  bool has_exact_holes = true;         // Otherwise short holes are stored as zeros, to bound `data_ranges`.
  ErasureCode code;
  uint32_t cell_size = 0;  // The consecutive bytes on one disk; a multiple of kCellAlignment.
  CodeSetSelection sets;   // Has no sets if there is no data, and otherwise at most one for each stripe.

  // Of the file, when the attempt was logged, unless it had a writer. Tells a restore that no data is new.
  std::optional<WallTime> modification_time;
  // The rest is for protocol/retirement.h.
  uint64_t map_version = 0;  // Of the leader's map, when the attempt was logged.
  uint64_t retired_end = 0;  // The evictions have left no data in [range.begin, retired_end) in any group.
  std::vector<BaseReopening> reopenings;

  friend bool operator==(const BaseRecord&, const BaseRecord&) = default;
};

// The committed bases of one segment.
struct SegmentBases {
  static constexpr size_t kRequiredFieldCount = 2;

  // The highest id that had been issued when the segment was allocated or last truncated. Objects keep their
  // eviction records when a truncation removes the bases, so requests outside all bases name this id.
  BaseId floor;
  std::vector<BaseRecord> bases;  // In order of range; disjoint.

  friend bool operator==(const SegmentBases&, const SegmentBases&) = default;
};

// Checks the first two fields of a base.
Result<void> ValidateBaseRange(BaseId id, ByteRange range);
Result<void> ValidateBase(const BaseRecord& base);

// Returns the file offset after the last byte of data that no truncation has removed, or 0.
uint64_t GetBaseDataEnd(const BaseRecord& base);

// Stored with each chunk, so that a restore can rebuild bases and code sets that its backup lacks.
struct ChunkDescription {
  static constexpr size_t kRequiredFieldCount = 6;

  ChunkId id;
  FileId file;
  uint32_t segment = 0;
  uint64_t generation = 0;  // Of the file, at the start of the attempt.
  JobId job;                // The job that wrote the data.
  BaseRecord base;          // As the attempt logged it.

  friend bool operator==(const ChunkDescription&, const ChunkDescription&) = default;
};

// Returns the length of the chunk, or kInvalidArgument unless the base is valid and stores that chunk.
Result<uint64_t> ValidateChunkDescription(const ChunkDescription& description);

// A range of a file that is contiguous in one data chunk.
struct ChunkExtent {
  uint64_t file_offset = 0;
  uint64_t length = 0;
  uint64_t stripe = 0;
  ChunkId chunk;
  uint64_t chunk_offset = 0;

  friend bool operator==(const ChunkExtent&, const ChunkExtent&) = default;
};

struct ChunkSize {
  ChunkId id;
  uint64_t length = 0;
};

// Maps between file offsets and chunk offsets.
class BaseMap {
 public:
  // Requires ValidateBase.
  explicit BaseMap(BaseRecord base);

  const BaseRecord& base() const { return base_; }

  // Returns the stored parts of `range` in order. The gaps are holes, including all from BaseRecord::end on.
  std::vector<ChunkExtent> MapFileRange(ByteRange range) const;
  // Returns the file's bytes in `range` of a data chunk, in order, including those that are truncated.
  std::vector<ChunkExtent> MapChunkRange(const ChunkId& chunk, ByteRange range) const;

  // Returns 0 if the base does not store `chunk`.
  uint64_t GetChunkLength(const ChunkId& chunk) const;
  // Returns the stored chunks, in the order of the base's sets and their members.
  std::vector<ChunkSize> ListChunks() const;

 private:
  // Returns the index of the chunk's set in `set_indexes_`, unless the chunk is of another base.
  std::optional<uint64_t> FindSetPosition(const ChunkId& chunk) const;
  uint64_t GetChunkLength(uint64_t set_position, uint32_t member_index) const;
  // Appends the extents of `packed`, a range of the concatenated data.
  void AppendExtents(ByteRange packed, std::vector<ChunkExtent>& extents) const;
  // Returns the bytes of data below `file_offset`.
  uint64_t GetPackedOffset(uint64_t file_offset) const;

  BaseRecord base_;
  std::vector<uint64_t> packed_offsets_;  // Of each data range, and then the total.
  std::vector<uint32_t> set_indexes_;
};

// Returns the member that holds `chunk`, or nullptr if `table` is another table or too old.
const CodeSetMember* FindChunkMember(const CodeSetTable& table, const ChunkId& chunk);

}  // namespace fairfs
