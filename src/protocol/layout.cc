#include "protocol/layout.h"

#include <algorithm>
#include <bit>

#include "common/result.h"

namespace fairfs {
namespace {

// Returns the image of `index` under a permutation of [0, count) that `key` selects. Each round is a
// bijection on the enclosing power of two; values outside the range are mapped again (cycle walking).
uint64_t PermuteIndex(uint64_t index, uint64_t count, uint64_t key) {
  const uint64_t mask = std::bit_ceil(count) - 1;
  const int shift = (std::popcount(mask) + 1) / 2;
  if (mask == 0) return 0;
  do {
    uint64_t round_key = key;
    for (int round = 0; round < 3; ++round) {
      round_key = MixBits(round_key + 1);
      index = (index * (round_key | 1) + (round_key >> 32)) & mask;
      index ^= index >> shift;
    }
  } while (index >= count);
  return index;
}

}  // namespace

StripeMap::StripeMap(SegmentLayout layout) : layout_(std::move(layout)) {
  std::vector<std::pair<uint64_t, GroupId>> positions;
  for (uint64_t index = 0; index < layout_.targets.size(); ++index) {
    const StripeTarget& target = layout_.targets[index];
    const uint64_t phase = ((2 * index + 1) << 31) / layout_.targets.size();
    for (uint64_t turn = 0; turn < target.weight; ++turn) {
      positions.emplace_back(((turn << 32) + phase) / target.weight, target.group);
    }
  }
  FAIRFS_CHECK(!positions.empty() && layout_.stripe_unit != 0);
  std::sort(positions.begin(), positions.end());
  for (const auto& [position, group] : positions) cycle_.push_back(group);
}

GroupId StripeMap::GetGroup(uint64_t file_offset) const {
  const uint64_t unit = file_offset / layout_.stripe_unit;
  const uint64_t width = layout_.targets.size();
  const uint64_t stripe = unit / width;
  const uint64_t position =
      stripe * width + PermuteIndex(unit % width, width, MixBits(layout_.seed + stripe));
  return cycle_[position % cycle_.size()];
}

}  // namespace fairfs
