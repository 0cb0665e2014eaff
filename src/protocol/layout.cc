#include "protocol/layout.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <ranges>
#include <set>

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

Result<void> ValidateStripeUnit(uint32_t stripe_unit) {
  if (stripe_unit >= kMinStripeUnit && stripe_unit <= kMaxStripeUnit && std::has_single_bit(stripe_unit))
    return {};
  return MakeError(ErrorCode::kInvalidArgument, "stripe_unit {} is not a power of two in [{}, {}]",
                   stripe_unit, kMinStripeUnit, kMaxStripeUnit);
}

std::vector<ByteRange> MergeRanges(std::vector<ByteRange> ranges, uint64_t max_gap, size_t max_count) {
  std::ranges::sort(ranges, {}, &ByteRange::begin);
  std::vector<ByteRange> merged;
  std::vector<uint64_t> gaps;
  for (const ByteRange& range : ranges) {
    if (!merged.empty() && range.begin <= merged.back().end + max_gap) {
      merged.back().end = std::max(merged.back().end, range.end);
      continue;
    }
    if (!merged.empty()) gaps.push_back(range.begin - merged.back().end);
    merged.push_back(range);
  }
  if (merged.size() <= max_count) return merged;
  std::ranges::sort(gaps, std::greater<>());
  // Of the gaps of this length, only the surplus closes.
  const uint64_t threshold = gaps[max_count - 1];
  auto kept_count = std::count(gaps.begin(), gaps.begin() + static_cast<ptrdiff_t>(max_count - 1), threshold);
  std::vector<ByteRange> bounded{merged.front()};
  for (const ByteRange& range : merged | std::views::drop(1)) {
    const uint64_t gap = range.begin - bounded.back().end;
    if (gap > threshold || (gap == threshold && kept_count-- > 0)) {
      bounded.push_back(range);
    } else {
      bounded.back().end = range.end;
    }
  }
  return bounded;
}

bool ContainsOffset(const std::vector<ByteRange>& ranges, uint64_t offset) {
  const auto range = std::ranges::upper_bound(ranges, offset, {}, &ByteRange::end);
  return range != ranges.end() && range->begin <= offset;
}

bool IsGenerationLost(uint64_t object_generation, const SegmentLayout& layout,
                      const std::vector<GenerationRange>& lost_generations) {
  const auto contains_generation = [&](const GenerationRange& range) {
    return range.begin <= object_generation && object_generation < range.end;
  };
  return std::ranges::any_of(lost_generations, contains_generation) &&
         std::ranges::count(layout.moves, object_generation, &LayoutMove::generation) == 0;
}

std::vector<GroupId> ListLayoutGroups(const SegmentLayout& layout) {
  std::vector<GroupId> groups;
  std::ranges::transform(layout.targets, std::back_inserter(groups), &StripeTarget::group);
  for (const LayoutMove& move : layout.moves) {
    std::ranges::transform(move.targets, std::back_inserter(groups), &StripeTarget::group);
  }
  std::ranges::sort(groups);
  groups.erase(std::unique(groups.begin(), groups.end()), groups.end());
  return groups;
}

std::vector<GroupId> ListRangeGroups(const SegmentLayout& layout, ByteRange range) {
  const uint64_t begin = AlignDown(range.begin, layout.stripe_unit);
  if (!layout.moves.empty() || (range.end - begin) / layout.stripe_unit >= layout.targets.size())
    return ListLayoutGroups(layout);
  const StripeMap map(layout);
  std::set<GroupId> groups;
  for (uint64_t offset = begin; offset < range.end; offset += layout.stripe_unit)
    groups.insert(map.GetGroup(offset));
  return {groups.begin(), groups.end()};
}

GroupShares ComputeGroupShares(const SegmentLayout& layout) {
  absl::flat_hash_map<GroupId, double> entries;
  const auto distribute_share = [&](double share, const std::vector<StripeTarget>& targets) {
    double total_weight = 0;
    for (const StripeTarget& target : targets) total_weight += target.weight;
    for (const StripeTarget& target : targets) {
      if (share > 0 && target.weight != 0) entries[target.group] += share * target.weight / total_weight;
    }
  };
  distribute_share(1, layout.targets);
  for (const LayoutMove& move : layout.moves) {
    double moved_share = 0;
    for (const GroupId group : move.sealed_groups) {
      if (const auto entry = entries.extract(group)) moved_share += entry.mapped();
    }
    distribute_share(moved_share, move.targets);
  }
  GroupShares shares(entries.begin(), entries.end());
  std::ranges::sort(shares, {}, &GroupShares::value_type::first);
  return shares;
}

StripeMap::StripeMap(SegmentLayout layout) : layout_(std::move(layout)), cycle_(layout_.targets) {
  FAIRFS_CHECK(layout_.stripe_unit != 0);
  for (const LayoutMove& move : layout_.moves) move_cycles_.emplace_back(move.targets);
}

GroupId StripeMap::GetGroup(uint64_t file_offset) const {
  const uint64_t unit = file_offset / layout_.stripe_unit;
  GroupId group = cycle_.GetGroup(layout_.targets, layout_.seed, unit);
  for (size_t index = 0; index < layout_.moves.size(); ++index) {
    const LayoutMove& move = layout_.moves[index];
    if (std::ranges::binary_search(move.sealed_groups, group) &&
        !ContainsOffset(move.kept_ranges, file_offset)) {
      group = move_cycles_[index].GetGroup(move.targets, MixBits(layout_.seed + move.generation), unit);
    }
  }
  return group;
}

StripeMap::Cycle::Cycle(const std::vector<StripeTarget>& targets) {
  for (const StripeTarget& target : targets) total_weight_ += target.weight;
  FAIRFS_CHECK(total_weight_ != 0);
  if (std::ranges::count(targets, targets.front().weight, &StripeTarget::weight) == std::ssize(targets))
    return;
  phases_.reserve(targets.size());
  for (uint64_t index = 0; index < targets.size(); ++index) {
    phases_.push_back(((2 * index + 1) << 31) / targets.size());
  }
}

// The cycle is sorted by the 32-bit key (turn * 2^32 + phase) / weight, so a key is nearly proportional to
// its index. Only the entries with keys near that estimate are generated.
GroupId StripeMap::Cycle::GetEntry(const std::vector<StripeTarget>& targets, uint64_t cycle_index) const {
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

GroupId StripeMap::Cycle::GetGroup(const std::vector<StripeTarget>& targets, uint64_t seed,
                                   uint64_t unit) const {
  const uint64_t width = targets.size();
  const uint64_t stripe = unit / width;
  const uint64_t position = stripe * width + PermuteIndex(unit % width, width, MixBits(seed + stripe));
  return GetEntry(targets, position % total_weight_);
}

}  // namespace fairfs
