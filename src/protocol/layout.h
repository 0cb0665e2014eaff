// The mapping from file offsets to segments, and from stripe units to replica groups.
#pragma once

#include <algorithm>
#include <bit>
#include <map>
#include <vector>

#include "common/result.h"
#include "protocol/base.h"
#include "protocol/object.h"

namespace fairfs {

// Segment 0 is this long and lies on one group, so a small file needs no further allocation.
inline constexpr uint64_t kFirstSegmentSize = kMiB;

// The user's constraints on a file's placement. Directories pass theirs on to new entries.
struct LayoutPolicy {
  uint32_t stripe_unit = 0;       // 0: chosen for each segment from the size of its first write.
  uint32_t stripe_count = 0;      // The number of groups; 0: the file system's choice.
  std::vector<ServerId> servers;  // If not empty, both replicas lie on these servers.
};

// Returns kInvalidArgument unless `stripe_unit` is a power of two in [kMinStripeUnit, kMaxStripeUnit].
Result<void> ValidateStripeUnit(uint32_t stripe_unit);

// Returns sorted, disjoint ranges that cover `ranges`. Closes each gap of at most `max_gap` bytes, and then
// the shortest gaps until at most `max_count` ranges remain.
std::vector<ByteRange> MergeRanges(std::vector<ByteRange> ranges, uint64_t max_gap, size_t max_count);

// Divides a file into segments; fixed when the file is created. Segment 0 ends at kFirstSegmentSize, each set
// bit ends the next segment, and the highest one is also the length of all later segments. The segments that
// the lower bits end are *short*, and use few groups.
struct SegmentSize {
  uint64_t bits = 0;  // Zero unless the inode is a regular file.

  constexpr bool IsValid() const { return bits != 0 && bits % (2 * kFirstSegmentSize) == 0; }
  constexpr uint64_t GetFullLength() const { return std::bit_floor(bits); }
  // The short segments have the indexes from 1 to this count.
  constexpr uint32_t CountShortSegments() const { return std::popcount(bits ^ GetFullLength()); }
  // Returns the largest size of a file with `segment_count` segments, rounded down to full lengths.
  constexpr uint64_t GetMaxFileSize(uint64_t segment_count) const {
    return std::min(kMaxFileSize / GetFullLength(), segment_count - 1 - CountShortSegments()) *
           GetFullLength();
  }
};

constexpr uint64_t GetSegmentIndex(uint64_t offset, SegmentSize size) {
  if (offset < kFirstSegmentSize) return 0;
  if (offset >= size.GetFullLength()) return size.CountShortSegments() + 1 + offset / size.GetFullLength();
  return 1 + std::popcount(size.bits & (2 * std::bit_floor(offset) - 1));
}

constexpr uint64_t GetSegmentEnd(uint64_t index, SegmentSize size) {
  if (index == 0) return kFirstSegmentSize;
  if (index > size.CountShortSegments()) return (index - size.CountShortSegments()) * size.GetFullLength();
  for (; index > 1; --index) size.bits &= size.bits - 1;
  return uint64_t{1} << std::countr_zero(size.bits);
}

constexpr ByteRange GetSegmentRange(uint64_t index, SegmentSize size) {
  return {index == 0 ? 0 : GetSegmentEnd(index - 1, size), GetSegmentEnd(index, size)};
}

struct StripeTarget {
  GroupId group;
  uint16_t weight = 1;  // The group's relative share of the segment's stripe units.
};

// Gives new groups to the stripe units that mapped to `sealed_groups` and were unwritten when those were
// sealed.
struct LayoutMove {
  uint64_t generation = 0;             // Of the seals.
  std::vector<GroupId> sealed_groups;  // Sorted.
  std::vector<ByteRange> kept_ranges;  // Sorted. They cover every unit that the sealed groups held.
  bool is_exact = false;               // `kept_ranges` has not been shortened by closing gaps.
  std::vector<StripeTarget> targets;   // May include sealed groups.
};

// From allocation until a truncation removes the whole segment, only the last four fields change.
struct SegmentLayout {
  static constexpr size_t kRequiredFieldCount = 4;

  uint32_t index = 0;
  uint32_t stripe_unit = 0;  // A power of two in [kMinStripeUnit, kMaxStripeUnit].
  uint64_t seed = 0;
  std::vector<StripeTarget> targets;
  // Requests carry the higher of this and the file's generation. A sealed object refuses lower ones.
  uint64_t generation = 0;
  std::vector<LayoutMove> moves;  // In order of generation.
  SegmentBases bases;             // Hold the bytes that the groups do not have.
  uint64_t map_version = 0;       // Of the leader's map, when it gave this copy to a client. Not stored.
};

// The generations in [begin, end), which changes that a restore has undone may have given a file.
struct GenerationRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// True if an object of `layout` got `object_generation` from a move or truncation that the metadata has lost.
// Its holes may then stand for acknowledged data.
bool IsGenerationLost(uint64_t object_generation, const SegmentLayout& layout,
                      const std::vector<GenerationRange>& lost_generations);

// Returns the groups that may hold data of the segment, in order.
std::vector<GroupId> ListLayoutGroups(const SegmentLayout& layout);
// Returns the groups that may hold data of `range`, which lies inside the segment, in order.
std::vector<GroupId> ListRangeGroups(const SegmentLayout& layout, ByteRange range);

using GroupShares = std::vector<std::pair<GroupId, double>>;  // In order of group.

// Returns the fraction of the units outside all kept ranges that each group gets. Omits zeros.
GroupShares ComputeGroupShares(const SegmentLayout& layout);

// Maps the stripe units of one segment to groups. Any run of consecutive units is spread over the groups
// nearly in proportion to their weights, in an order that changes from stripe to stripe.
class StripeMap {
 public:
  explicit StripeMap(SegmentLayout layout);

  const SegmentLayout& layout() const { return layout_; }
  GroupId GetGroup(uint64_t file_offset) const;

 private:
  // Lists each target `weight` times, evenly spaced. The entries are not stored, because on a large cluster
  // there are tens of thousands.
  class Cycle {
   public:
    explicit Cycle(const std::vector<StripeTarget>& targets);

    // `targets` is the constructor's argument.
    GroupId GetGroup(const std::vector<StripeTarget>& targets, uint64_t seed, uint64_t unit) const;

   private:
    GroupId GetEntry(const std::vector<StripeTarget>& targets, uint64_t cycle_index) const;

    uint64_t total_weight_ = 0;
    std::vector<uint32_t> phases_;  // One for each target. Empty if all weights are equal.
  };

  SegmentLayout layout_;
  Cycle cycle_;
  std::vector<Cycle> move_cycles_;  // Parallel to `layout_.moves`.
};

// True if one of the sorted, disjoint `ranges` contains `offset`.
bool ContainsOffset(const std::vector<ByteRange>& ranges, uint64_t offset);

}  // namespace fairfs
