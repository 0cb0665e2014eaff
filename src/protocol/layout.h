// The mapping from file offsets to segments, and from stripe units to replica groups.
#pragma once

#include <vector>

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

struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// `segment_size` is a power of two above kFirstSegmentSize and is fixed when the file is created.
// Segment 1 is [kFirstSegmentSize, segment_size), and each later segment is `segment_size` long.
constexpr uint64_t GetSegmentIndex(uint64_t offset, uint64_t segment_size) {
  return offset < kFirstSegmentSize ? 0 : offset / segment_size + 1;
}

constexpr ByteRange GetSegmentRange(uint64_t index, uint64_t segment_size) {
  if (index == 0) return {0, kFirstSegmentSize};
  return {index == 1 ? kFirstSegmentSize : (index - 1) * segment_size, index * segment_size};
}

struct StripeTarget {
  GroupId group;
  uint16_t weight = 1;  // The group's relative share of the segment's stripe units.
};

// Immutable from allocation until a truncation removes the whole segment.
struct SegmentLayout {
  uint32_t index = 0;
  uint32_t stripe_unit = 0;  // A power of two in [kMinStripeUnit, kMaxStripeUnit].
  uint64_t seed = 0;
  std::vector<StripeTarget> targets;
};

// Maps the stripe units of one segment to groups. Any run of consecutive units is spread over the groups
// nearly in proportion to their weights, in an order that changes from stripe to stripe.
class StripeMap {
 public:
  explicit StripeMap(SegmentLayout layout);

  const SegmentLayout& layout() const { return layout_; }
  GroupId GetGroup(uint64_t file_offset) const;

 private:
  // The cycle lists each group `weight` times, evenly spaced. It is not stored, because on a large cluster it
  // has tens of thousands of entries.
  GroupId GetCycleEntry(uint64_t cycle_index) const;

  SegmentLayout layout_;
  uint64_t total_weight_ = 0;
  std::vector<uint32_t> phases_;  // One for each target. Empty if all weights are equal.
};

}  // namespace fairfs
