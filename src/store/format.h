// The structures on disk. See docs/disk-format.md.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <span>
#include <string>

#include "store/store.h"

namespace fairfs::store {

inline constexpr uint32_t kFormatVersion = 5;
// Each format since this one has only added record kinds, fields and parity. Open writes kFormatVersion.
inline constexpr uint32_t kOldestFormatVersion = 1;
inline constexpr uint64_t kBlockSize = BlockDevice::kBlockSize;
inline constexpr uint32_t kSuperblockCount = 2;
inline constexpr uint64_t kFirstZoneAddress = kSuperblockCount * kBlockSize;
inline constexpr uint64_t kMinDiskSize = 7 * kMiB;
inline constexpr uint64_t kMaxLogZoneCount = 896;  // The zone numbers that fit in a superblock.
inline constexpr uint64_t kMaxEntrySize = 16 * kMiB;

struct Geometry {
  uint64_t zone_size = 0;
  uint32_t zone_count = 0;

  uint64_t GetTotalBytes() const { return zone_size * zone_count; }
  uint64_t GetZoneAddress(uint32_t zone) const { return kFirstZoneAddress + zone * zone_size; }
  uint32_t GetZone(uint64_t address) const { return (address - kFirstZoneAddress) / zone_size; }
  // Returns true if `range` is not empty and lies inside one zone.
  bool IsValidRange(DiskRange range) const;
};

// Derives the zone size from `disk_size` if `zone_size` is 0.
Result<Geometry> ComputeGeometry(uint64_t disk_size, uint64_t zone_size);

// The location of an index page, a table chunk or a manifest.
struct BlobAddress {
  // Those of the content. A page's are followed by an empty range and those of its parity, except in
  // format 1.
  std::vector<DiskRange> ranges;
  uint32_t checksum = 0;  // Of the content.

  std::span<const DiskRange> GetContentRanges() const;
  std::span<const DiskRange> GetParityRanges() const;
  void AppendParityRanges(std::span<const DiskRange> parity_ranges);
  uint64_t GetSize() const;  // Including the parity.
  bool IsValid(const Geometry& geometry) const;
  bool OverlapsZone(const Geometry& geometry, uint32_t zone) const;

  friend bool operator==(const BlobAddress&, const BlobAddress&) = default;
};

// A blob without which the store cannot be opened is written twice.
struct MirroredBlob {
  BlobAddress first;
  BlobAddress second;
};

// A log position counts the bytes of the log since the disk was formatted.
struct LogCursor {
  uint64_t position = 0;
  uint64_t sequence = 0;  // Of the last frame before `position`.
};

// The sequences of consecutive frames.
struct SequenceRange {
  uint64_t first = 0;
  uint64_t last = 0;
};

struct Superblock {
  static constexpr size_t kRequiredFieldCount = 8;

  uint64_t uuid = 0;
  uint64_t update_count = 0;
  Geometry geometry;
  uint64_t frame_marker = 0;  // Random for each Open, and never disclosed to clients.
  LogCursor replay_start;
  uint64_t durable_sequence = 0;
  MirroredBlob manifest;            // Has no ranges before the first checkpoint.
  std::vector<uint32_t> log_zones;  // The zones of the log in order, from the one with `replay_start`.
  bool is_retired = false;          // See Store::Retire.
};

Buffer EncodeSuperblock(const Superblock& superblock);
// Fails with kNotFound if `block` lacks the magic number, kUnsupported for another format version, and
// kCorrupt otherwise.
Result<Superblock> DecodeSuperblock(std::string_view block, uint64_t disk_size);

// Whole checksum blocks of one piece that the cleaner copied.
struct Move {
  uint64_t offset = 0;  // In the file.
  uint64_t source_address = 0;
  uint32_t length = 0;
};

// Redirects the extents that still refer to the source of a move to its copy in the payload.
struct Relocation {
  ObjectId object;
  std::vector<Move> moves;
  uint32_t payload_checksum = 0;  // Detects a torn write. The index keeps the client's checksums.
};

// Carries part of a blob, or nothing. It has no effect in replay.
struct BlobFragment {
  uint32_t length = 0;
};

// A relocation without a payload: the copies are already durable, back to back in a zone outside the log.
struct ExternalRelocation {
  ObjectId object;
  std::vector<Move> moves;
  uint64_t destination_address = 0;

  std::vector<DiskRange> ListDestinations() const;
};

// Replaces the object of a chunk; see chunk_index.h. It has no payload: the pieces are already durable, in
// zones outside the log.
struct ChunkSeal {
  WriteRecord write;
  std::vector<uint64_t> addresses;  // One for each piece.
};

using LogEntry = std::variant<Record, Relocation, BlobFragment, ExternalRelocation, ChunkSeal>;

// Checks the bounds of every field, and returns the size of the entry's payload.
Result<uint64_t> ValidateEntry(const LogEntry& entry);

// A frame is this header, an encoded LogEntry and its payload.
struct FrameHeader {
  uint64_t marker = 0;
  uint64_t sequence = 0;
  uint64_t durable_sequence = 0;  // The last frame that was durable when this one was appended.
  uint32_t entry_size = 0;
  uint32_t checksum = 0;
};
static_assert(sizeof(FrameHeader) == 32);

// Covers the frame's log position, so that a frame is valid nowhere else.
uint32_t ComputeFrameChecksum(uint64_t position, FrameHeader header, std::string_view encoded_entry);

// Calls `visit` with the log position and length of each contiguous part of the payload of `entry`, which
// starts at `position`, and returns its end. A checksum block never crosses a zone boundary.
uint64_t LayOutPayload(const LogEntry& entry, uint64_t position, uint64_t zone_size,
                       absl::FunctionRef<void(uint64_t, uint64_t)> visit);

// The disk ranges of the parts that LayOutPayload visits.
using PayloadRanges = absl::InlinedVector<DiskRange, 2>;

struct Frame {
  LogEntry entry;
  PayloadRanges ranges;
  LogCursor end;
};

}  // namespace fairfs::store
