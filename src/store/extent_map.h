// The extents of one object.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "store/format.h"

namespace fairfs::store {

// The address of a lost piece, which has no blocks. It lies in the superblock.
inline constexpr uint64_t kLostAddress = 1;

// A block is a checksum block of the piece that wrote the extent. An extent that was partly overwritten
// keeps its first and last block whole, and may share them with other remainders of that piece.
struct StoredExtent {
  uint64_t offset = 0;
  uint64_t length = 0;
  uint64_t address = 0;  // Of the byte at `offset`; 0 for a hole.
  Version version;
  uint16_t head_length = 0;  // The bytes of the first block before `offset`.
  uint16_t tail_length = 0;  // The bytes of the last block after the end.
  absl::InlinedVector<uint32_t, 4> checksums;

  uint64_t end() const { return offset + length; }
  bool is_hole() const { return address == 0; }
  bool is_lost() const { return address == kLostAddress; }
  bool has_blocks() const { return address > kLostAddress; }
  DiskRange GetBlocks() const { return {address - head_length, head_length + length + tail_length}; }
  // Returns the part that lies in [begin, limit), which must not be empty.
  StoredExtent Slice(uint64_t begin, uint64_t limit) const;
};

// Receives the address and the signed size of each change in the disk space that a map refers to.
using UsageObserver = absl::FunctionRef<void(uint64_t, int64_t)>;

// Work on a larger part of one object is split into several tasks, so that heartbeats and other jobs run.
inline constexpr size_t kMaxExtentsPerTask = 8192;

class ExtentMap {
 public:
  class PageDecoder;

  // Stores the bytes of `extent` that have no higher version in the map.
  void Write(StoredExtent extent, UsageObserver observer);
  // Removes the bytes of `extent` that have its version.
  void Discard(const Extent& extent, UsageObserver observer);
  // Redirects the bytes that still lie at the source of `move` to `destination_address`.
  void Relocate(const Move& move, uint64_t destination_address, UsageObserver observer);

  // Calls `visit` with each extent that overlaps [begin, end), in order, but at most `max_count`. Returns
  // the offset of the first one that it did not visit, or `end`.
  uint64_t VisitExtents(uint64_t begin, uint64_t end, size_t max_count,
                        absl::FunctionRef<void(const StoredExtent&)> visit) const;

  size_t size() const { return extents_.size(); }
  uint64_t GetDataEnd() const;
  uint64_t data_bytes() const { return data_bytes_; }
  bool has_lost_pieces() const { return lost_extent_count_ != 0; }
  // Depends only on the version of each byte and on whether it is a hole.
  uint64_t digest() const { return digest_; }
  uint64_t GetMemoryBytes() const;
  uint64_t GetEncodedBytes() const;

  // Encodes all extents, and starts a new series of changes.
  std::string EncodeBase();
  // Encodes the ranges that have changed since the base, with their present extents.
  std::string EncodeDelta() const;
  // Frees up to kMaxExtentsPerTask extents of a map that is no longer used. Returns true if none remain.
  bool DestroySomeExtents();

 private:
  // Keyed by the end, so that upper_bound finds the first extent that overlaps a range.
  using Map = std::map<uint64_t, StoredExtent>;

  // Appends the extents in [begin, end), clipped to it.
  void EncodeRange(uint64_t begin, uint64_t end, std::string& output) const;
  void MarkChanged(uint64_t begin, uint64_t end);

  void Insert(Map::const_iterator next, StoredExtent extent, UsageObserver observer);
  // Removes and returns the part of `*position` in [begin, end), and advances `position` past that part.
  StoredExtent RemovePart(Map::iterator& position, uint64_t begin, uint64_t end, UsageObserver observer);
  // Adds `extent`, which is not in the map, to the totals (`sign` is 1) or subtracts it (`sign` is -1).
  void UpdateTotals(const StoredExtent& extent, int64_t sign, UsageObserver observer);
  // Returns the size of the blocks of `extent` that no extent in the map refers to.
  uint64_t CountExclusiveBytes(const StoredExtent& extent) const;

  Map extents_;
  bool has_base_ = false;
  absl::btree_map<uint64_t, uint64_t> changed_ranges_;  // Disjoint; maps the end to the beginning.
  mutable uint64_t data_end_bound_ = 0;  // Spares GetDataEnd the holes that it has passed before.
  uint64_t data_bytes_ = 0;
  uint64_t digest_ = 0;
  uint64_t checksum_count_ = 0;
  uint64_t lost_extent_count_ = 0;
};

// Rebuilds a map from its page in steps.
class ExtentMap::PageDecoder {
 public:
  // `delta` is empty if there is none. The arguments must outlive this object.
  PageDecoder(std::string_view base, std::string_view delta, const Geometry& geometry)
      : input_(base), delta_(delta), geometry_(geometry) {}

  // Adds or removes up to kMaxExtentsPerTask extents. Returns true once `map` is complete, or kCorrupt.
  Result<bool> DecodeSomeExtents(UsageObserver observer);
  ExtentMap& map() { return map_; }

 private:
  // These return false if the input is invalid.
  bool StartRange();
  bool DecodeExtent(UsageObserver observer);

  std::string_view input_;
  std::string_view delta_;
  const Geometry& geometry_;
  ExtentMap map_;
  bool is_started_ = false;
  // What remains of the current range. The decoded extents replace the map's.
  uint64_t range_begin_ = 0;
  uint64_t range_end_ = 0;
  uint64_t extent_count_ = 0;
};

}  // namespace fairfs::store
