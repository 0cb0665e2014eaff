#include "simulation/random_run.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <array>
#include <atomic>
#include <thread>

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

TEST_F(RandomRunTest, FindsPlantedBugs) {
  constexpr uint64_t kLastSeed = 300;
  for (const PlantedBug bug :
       {PlantedBug::kAcknowledgeBeforeFlush, PlantedBug::kAcknowledgeOneCopy, PlantedBug::kApplyRetryTwice}) {
    std::atomic<uint64_t> next_seed = 1;
    std::atomic<bool> is_found = false;
    std::array<std::thread, 4> threads;
    for (std::thread& thread : threads) {
      thread = std::thread([&] {
        for (uint64_t seed = next_seed++; seed <= kLastSeed && !is_found; seed = next_seed++)
          if (!RunSimulation(seed, {bug}).violations.empty()) is_found = true;
      });
    }
    for (std::thread& thread : threads) thread.join();
    EXPECT_TRUE(is_found) << kPlantedBugNames.at(static_cast<size_t>(bug));
  }
}

// Only a partition exposes this bug, so 1 seed in 100 would find it among all kinds of faults.
TEST_F(RandomRunTest, FindsReadWithoutLease) {
  constexpr uint64_t kLastSeed = 300;
  const auto has_violation = [](uint64_t seed, PlantedBug bug) {
    return !RunSimulation(seed, {.bug = bug, .only_fault = FaultKind::kIsolation}).violations.empty();
  };
  uint64_t seed = 1;
  while (seed <= kLastSeed && !has_violation(seed, PlantedBug::kReadWithoutLease)) ++seed;
  EXPECT_LE(seed, kLastSeed);
  EXPECT_FALSE(has_violation(seed, PlantedBug::kNone));
}

TEST_F(RandomRunTest, FindsPlantedBugsOfMoves) {
  constexpr uint64_t kLastSeed = 100;
  for (const PlantedBug bug : {PlantedBug::kSealForgetsRange, PlantedBug::kSealDoesNotFence}) {
    uint64_t seed = 1;
    while (seed <= kLastSeed &&
           RunSimulation(seed, {.bug = bug, .has_move_pressure = true}).violations.empty())
      ++seed;
    EXPECT_LE(seed, kLastSeed) << kPlantedBugNames.at(static_cast<size_t>(bug));
  }
}

}  // namespace
}  // namespace fairfs
