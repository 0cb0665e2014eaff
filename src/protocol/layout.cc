#include "protocol/layout.h"

#include <absl/container/inlined_vector.h>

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
  const std::vector<StripeTarget>& targets = layout_.targets;
  for (const StripeTarget& target : targets) total_weight_ += target.weight;
  FAIRFS_CHECK(total_weight_ != 0 && layout_.stripe_unit != 0);
  if (std::ranges::count(targets, targets.front().weight, &StripeTarget::weight) == std::ssize(targets))
    return;
  phases_.reserve(targets.size());
  for (uint64_t index = 0; index < targets.size(); ++index) {
    phases_.push_back(((2 * index + 1) << 31) / targets.size());
  }
}

// The cycle is sorted by the 32-bit key (turn * 2^32 + phase) / weight, so a key is nearly proportional to
// its index. Only the entries with keys near that estimate are generated.
GroupId StripeMap::GetCycleEntry(uint64_t cycle_index) const {
  const std::vector<StripeTarget>& targets = layout_.targets;
  if (phases_.empty()) return targets[cycle_index % targets.size()].group;
  for (uint64_t margin = 4 + targets.size() / 64;; margin *= 2) {
    const uint64_t begin_key = ((cycle_index - std::min(cycle_index, margin)) << 32) / total_weight_;
    const uint64_t end_key = (std::min(cycle_index + margin, total_weight_) << 32) / total_weight_;
    absl::InlinedVector<std::pair<uint32_t, GroupId>, 64> entries;
    uint64_t begin_index = 0;
    for (size_t index = 0; index < targets.size(); ++index) {
      const uint64_t weight = targets[index].weight;
      const auto count_turns_below = [&](uint64_t key) { return (key * weight + ~phases_[index]) >> 32; };
      begin_index += count_turns_below(begin_key);
      for (uint64_t turn = count_turns_below(begin_key); turn < count_turns_below(end_key); ++turn) {
        entries.emplace_back(((turn << 32) + phases_[index]) / weight, targets[index].group);
      }
    }
    if (cycle_index < begin_index || cycle_index >= begin_index + entries.size()) continue;
    std::ranges::sort(entries);
    return entries[cycle_index - begin_index].second;
  }
}

GroupId StripeMap::GetGroup(uint64_t file_offset) const {
  const uint64_t unit = file_offset / layout_.stripe_unit;
  const uint64_t width = layout_.targets.size();
  const uint64_t stripe = unit / width;
  const uint64_t position =
      stripe * width + PermuteIndex(unit % width, width, MixBits(layout_.seed + stripe));
  return GetCycleEntry(position % total_weight_);
}

}  // namespace fairfs
