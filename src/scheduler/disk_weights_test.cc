#include "scheduler/disk_weights.h"

#include <gmock/gmock.h>

namespace fairfs {
namespace {

TEST(DiskWeightsTest, UnevenLoadLowersWeightsButIgnoresSmallExcess) {
  EXPECT_THAT(ComputeDiskWeights({1, 1, 1, 1, 0.5, 0.875, 1.125, 1.5}, std::vector<double>(8, 1)),
              testing::ElementsAre(32, 32, 32, 32, 16, 28, 32, 48));
}

}  // namespace
}  // namespace fairfs
