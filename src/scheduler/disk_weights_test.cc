#include "scheduler/disk_weights.h"

#include <gmock/gmock.h>

namespace fairfs {
namespace {

TEST(DiskWeightsTest, UnevenLoadLowersWeightsButIgnoresSmallExcess) {
  EXPECT_THAT(ComputeDiskWeights({1, 1, 1, 1, 0.5, 0.875, 1.125, 1.5}, std::vector<double>(8, 1)),
              testing::ElementsAre(32, 32, 32, 32, 16, 28, 32, 48));
}

TEST(DiskWeightsTest, ScarceSpaceIsFollowedOnlyIfOneDiskHasMuchOfIt) {
  EXPECT_THAT(ComputeDiskWeights({1, 1, 1}, {8, 8, 10}), testing::ElementsAre(32, 32, 32));
  EXPECT_THAT(ComputeDiskWeights({1, 1, 1}, {8, 8, 10}, /*is_space_scarce=*/true),
              testing::ElementsAre(32, 32, 40));
  EXPECT_THAT(ComputeDiskWeights({1, 1, 1, 1}, {8, 8, 8, 10}, /*is_space_scarce=*/true), testing::Each(32));
}

}  // namespace
}  // namespace fairfs
