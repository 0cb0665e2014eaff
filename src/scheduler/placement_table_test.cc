#include "scheduler/placement_table.h"

#include "common/test_support.h"

namespace fairfs {
namespace {

class PlacementTableTest : public testing::Test {
 protected:
  PlacementTableTest() {
    std::vector<WeightedPair> pairs;
    for (uint32_t index = 0; index < 40; index += 2) {
      for (const uint32_t id : {index, index + 1}) map_.disks.push_back({.id = {id}, .capacity_bytes = kTiB});
      pairs.push_back({{index}, {index + 1}, static_cast<uint16_t>(index < 10 ? 30 : 10)});
    }
    table_.SetPairs(map_, std::move(pairs), TimePoint());
  }

  ClusterMap map_;
  PlacementTable table_{/*seed=*/7};
};

TEST_F(PlacementTableTest, DrawsFollowTheWeightsAndSkipUnusableDisks) {
  std::map<uint32_t, int> weights;
  for (int count = 0; count < 2900; ++count) {
    for (const WeightedPair& pair :
         table_.DrawPairs(3, kMiB, TimePoint(), [](DiskId disk) { return disk.value != 39; }))
      weights[pair.primary.value] += pair.weight;
  }
  EXPECT_EQ(weights.size(), 19);
  for (const auto& [primary, weight] : weights) EXPECT_NEAR(weight, primary < 10 ? 900 : 300, 30) << primary;
  EXPECT_TRUE(table_.DrawPairs(3, kMiB, TimePoint(), [](DiskId) { return false; }).empty());
}

TEST_F(PlacementTableTest, MatchingAdvancesWithDrawnBytesOnly) {
  EXPECT_TRUE(table_.IsExpired(TimePoint() + 1s));
  table_.DrawPairs(8, 19 * kGiB, TimePoint(), [](DiskId) { return true; });
  EXPECT_FALSE(table_.IsExpired(TimePoint()));
  EXPECT_EQ(table_.SelectMatching(), 7);
  table_.DrawPairs(8, 2 * kGiB, TimePoint(), [](DiskId) { return true; });
  EXPECT_TRUE(table_.IsExpired(TimePoint()));
  EXPECT_EQ(table_.SelectMatching(), 8);
}

}  // namespace
}  // namespace fairfs
