#include "scheduler/load_planner.h"

#include <gtest/gtest.h>

#include <thread>

namespace fairfs {
namespace {

class LoadPlannerTest : public testing::Test {
 protected:
  // Each disk is full of the writes of `jobs_per_disk` out of `job_count` equal jobs.
  void BuildCluster(uint32_t disk_count, uint32_t job_count, uint32_t jobs_per_disk) {
    for (uint32_t disk = 0; disk < disk_count; ++disk) {
      map_.disks.push_back({.id = {disk}, .server = {disk}, .is_up = true});
      DiskLoad& load = statuses_.emplace_back().load;
      for (uint32_t index = 0; index < jobs_per_disk; ++index) {
        load.jobs.push_back({.job = {1 + (disk + index) % job_count},
                             .cost_per_s = 64e6F / jobs_per_disk,
                             .write_fraction = 1.0F / jobs_per_disk,
                             .backlog_fraction = 1});
      }
    }
  }

  ClusterMap map_;
  std::vector<PlacementDisk> statuses_;
};

TEST_F(LoadPlannerTest, ThreadComputesTheSamePlanWithoutBlockingTheCaller) {
  BuildCluster(1000, 1000, 128);
  LoadPlanner inline_planner;
  const std::span<const double> expected = inline_planner.GetPreferences(map_, statuses_, TimePoint());
  ASSERT_EQ(expected.size(), 1000);

  LoadPlanner planner(/*uses_thread=*/true);
  EXPECT_TRUE(planner.GetPreferences(map_, statuses_, TimePoint()).empty());
  while (planner.GetPreferences(map_, statuses_, TimePoint()).empty()) std::this_thread::sleep_for(1ms);
  EXPECT_TRUE(std::ranges::equal(planner.GetPreferences(map_, statuses_, TimePoint()), expected));
}

TEST_F(LoadPlannerTest, DiskWhereJobsWaitLongerGetsLessData) {
  BuildCluster(8, 4, 4);
  statuses_[0].load.excess_wait_s = 0.5;
  statuses_[1].load.excess_wait_s = std::numeric_limits<float>::quiet_NaN();
  LoadPlanner planner;
  const std::span<const double> preferences = planner.GetPreferences(map_, statuses_, TimePoint());
  EXPECT_LT(preferences[0], 0.95 * preferences[2]);
  EXPECT_DOUBLE_EQ(preferences[1], preferences[2]);
}

TEST_F(LoadPlannerTest, ShortExcessWaitCountsOnlyWhereOneJobDominates) {
  for (const uint32_t job_count : {1, 20}) {
    map_ = {};
    statuses_.clear();
    BuildCluster(8, job_count, job_count);
    statuses_[0].load.excess_wait_s = 0.1F;
    LoadPlanner planner;
    const std::span<const double> preferences = planner.GetPreferences(map_, statuses_, TimePoint());
    EXPECT_NEAR(preferences[0] / preferences[1], job_count == 1 ? 0.93 : 1, 0.01);
  }
}

TEST_F(LoadPlannerTest, PlanFollowsLastingAndSevereChangesOfARateButNotNoise) {
  BuildCluster(16, 1, 1);
  for (PlacementDisk& status : statuses_) status.load.streaming_bytes_per_s = 100e6;
  LoadPlanner planner;
  TimePoint now;
  // Returns the relative preference of disk 0 after it has reported `bytes_per_s` for `duration`.
  const auto report_rate = [&](float bytes_per_s, Duration duration) {
    statuses_[0].load.streaming_bytes_per_s = bytes_per_s;
    std::span<const double> preferences;
    for (const TimePoint end = now + duration; now < end; now += 200ms) {
      planner.RecordAllocation({1}, {}, now);
      preferences = planner.GetPreferences(map_, statuses_, now);
    }
    return preferences[0] / preferences[1];
  };
  EXPECT_NEAR(report_rate(100e6, 1s), 1, 0.01);
  EXPECT_NEAR(report_rate(300e6, 400ms), 1, 0.01);
  EXPECT_NEAR(report_rate(50e6, 600ms), 1, 0.01);
  EXPECT_LT(report_rate(16e6, 200ms), 0.25);
  EXPECT_NEAR(report_rate(50e6, 15s), 0.5, 0.05);
}

}  // namespace
}  // namespace fairfs
