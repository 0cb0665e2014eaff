#include "protocol/layout.h"

#include <gtest/gtest.h>

#include <map>

namespace fairfs {
namespace {

StripeMap BuildStripeMap(const std::vector<uint16_t>& weights) {
  SegmentLayout layout{.stripe_unit = kMinStripeUnit, .seed = 5};
  for (uint32_t index = 0; index < weights.size(); ++index)
    layout.targets.push_back({GroupId{index}, weights[index]});
  return StripeMap(layout);
}

std::map<uint32_t, uint64_t> CountUnits(const StripeMap& map, uint64_t first, uint64_t count,
                                        uint64_t stride = 1) {
  std::map<uint32_t, uint64_t> counts;
  for (uint64_t index = 0; index < count; ++index)
    ++counts[map.GetGroup((first + index * stride) * kMinStripeUnit).value];
  return counts;
}

TEST(LayoutTest, SegmentsTileTheFile) {
  for (uint64_t index = 0; index < 5; ++index) {
    const ByteRange range = GetSegmentRange(index, {32 * kMiB});
    EXPECT_EQ(GetSegmentIndex(range.begin, {32 * kMiB}), index);
    EXPECT_EQ(GetSegmentIndex(range.end - 1, {32 * kMiB}), index);
    EXPECT_EQ(GetSegmentRange(index + 1, {32 * kMiB}).begin, range.end);
  }
}

TEST(LayoutTest, ShortSegmentsPrecedeTheFullOnes) {
  const SegmentSize size{64 * kMiB | 2 * kGiB | 8 * kGiB};
  const std::vector<uint64_t> bounds{0, kMiB, 64 * kMiB, 2 * kGiB, 8 * kGiB, 16 * kGiB, 24 * kGiB};
  for (uint64_t index = 0; index + 1 < bounds.size(); ++index) {
    EXPECT_EQ(GetSegmentRange(index, size), (ByteRange{bounds[index], bounds[index + 1]}));
    for (const uint64_t offset :
         {bounds[index], (bounds[index] + bounds[index + 1]) / 2, bounds[index + 1] - 1})
      EXPECT_EQ(GetSegmentIndex(offset, size), index) << offset;
  }
  EXPECT_EQ(size.GetMaxFileSize(/*segment_count=*/6), bounds.back());
}

TEST(LayoutTest, EachStripeVisitsEachGroupOnce) {
  for (const size_t width : {1, 2, 3, 7, 32, 100}) {
    const StripeMap map = BuildStripeMap(std::vector<uint16_t>(width, 4));
    for (uint64_t stripe = 0; stripe < 20; ++stripe)
      EXPECT_EQ(CountUnits(map, stripe * width, width).size(), width);
  }
}

TEST(LayoutTest, UnitsFollowWeights) {
  const std::map<uint32_t, uint64_t> expected{{0, 300}, {1, 600}, {2, 1500}};
  EXPECT_EQ(CountUnits(BuildStripeMap({1, 2, 5}), 0, 2400), expected);
}

// Stored files depend on the mapping. The digest was computed from an explicitly sorted cycle.
TEST(LayoutTest, MappingIsStable) {
  uint64_t digest = 0;
  for (const size_t width : {1, 2, 7, 32, 768}) {
    for (const uint64_t weight_range : {1, 3, 64, 2000}) {
      std::vector<uint16_t> weights(width, 5);
      for (size_t index = 1; index < width && weight_range > 1; ++index)
        weights[index] = MixBits(index) % weight_range;
      const StripeMap map = BuildStripeMap(weights);
      for (uint64_t unit = 0; unit < 3000; ++unit)
        digest = MixBits(digest + map.GetGroup(unit * unit * kMinStripeUnit).value);
    }
  }
  EXPECT_EQ(digest, 2396271438540139041U);
}

TEST(LayoutTest, StrideEqualToWidthReachesEveryGroup) {
  EXPECT_EQ(CountUnits(BuildStripeMap(std::vector<uint16_t>(8, 1)), 3, 200, /*stride=*/8).size(), 8);
}

TEST(LayoutTest, MergeRangesClosesTheShortestGaps) {
  using Ranges = std::vector<ByteRange>;
  const Ranges ranges = {{50, 60}, {0, 10}, {5, 8}, {10, 20}, {22, 30}, {100, 110}};
  EXPECT_EQ(MergeRanges(ranges, /*max_gap=*/0, 4), Ranges({{0, 20}, {22, 30}, {50, 60}, {100, 110}}));
  EXPECT_EQ(MergeRanges(ranges, /*max_gap=*/2, 4), Ranges({{0, 30}, {50, 60}, {100, 110}}));
  EXPECT_EQ(MergeRanges(ranges, /*max_gap=*/0, 2), Ranges({{0, 60}, {100, 110}}));
  EXPECT_EQ(MergeRanges(ranges, /*max_gap=*/0, 1), Ranges({{0, 110}}));
  EXPECT_EQ(MergeRanges({{0, 1}, {2, 3}, {4, 5}, {9, 10}}, /*max_gap=*/0, 3),
            Ranges({{0, 1}, {2, 5}, {9, 10}}));
}

// Stored layouts depend on this mapping.
TEST(LayoutTest, MovesChangeOnlyUnkeptUnitsOfSealedGroups) {
  const StripeMap original = BuildStripeMap({1, 1, 1, 1});
  SegmentLayout layout = original.layout();
  const ByteRange kept_range{100 * uint64_t{kMinStripeUnit}, 200 * uint64_t{kMinStripeUnit}};
  layout.moves = {
      {.generation = 3, .sealed_groups = {{0}}, .kept_ranges = {kept_range}, .targets = {{{1}, 1}, {{4}, 3}}},
      {.generation = 4, .sealed_groups = {{4}}, .targets = {{{4}, 1}, {{5}, 2}}}};
  const StripeMap moved(layout);
  constexpr uint64_t kUnitCount = 40000;
  uint64_t digest = 0;
  for (uint64_t offset = 0; offset < kUnitCount * kMinStripeUnit; offset += kMinStripeUnit) {
    const bool stays = original.GetGroup(offset) != GroupId{0} || ContainsOffset({kept_range}, offset);
    ASSERT_EQ(moved.GetGroup(offset) == original.GetGroup(offset), stays) << offset;
    digest = MixBits(digest + moved.GetGroup(offset).value);
  }
  EXPECT_EQ(digest, 1997205866293899413U);

  const GroupShares shares = ComputeGroupShares(layout);
  EXPECT_EQ(shares, (GroupShares{{{1}, 0.3125}, {{2}, 0.25}, {{3}, 0.25}, {{4}, 0.0625}, {{5}, 0.125}}));
  auto counts = CountUnits(moved, 200, kUnitCount, 1);
  for (const auto& [group, share] : shares)
    EXPECT_NEAR(counts[group.value], share * kUnitCount, 0.005 * kUnitCount);
  EXPECT_EQ(ListLayoutGroups(layout).size(), 6);
}

}  // namespace
}  // namespace fairfs
