#include "simulation/random_run.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

namespace fairfs {
namespace {

class RandomRunTest : public testing::Test {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::off); }
};

TEST_F(RandomRunTest, SeedDeterminesTheRun) {
  const uint64_t digest = RunSimulation(1).digest;
  EXPECT_NE(RunSimulation(2).digest, digest);
  EXPECT_EQ(RunSimulation(1).digest, digest);
}

TEST_F(RandomRunTest, FindsEachPlantedBug) {
  constexpr uint64_t kLastSeed = 1000;
  for (size_t bug = 1; bug < kPlantedBugNames.size(); ++bug) {
    uint64_t seed = 1;
    while (seed <= kLastSeed && RunSimulation(seed, static_cast<PlantedBug>(bug)).violations.empty()) ++seed;
    EXPECT_LE(seed, kLastSeed) << kPlantedBugNames[bug];
  }
}

}  // namespace
}  // namespace fairfs
