#include "scheduler/coscheduler.h"

#include <gtest/gtest.h>

#include <deque>

#include "scheduler/tuning.h"

namespace fairfs {
namespace {

struct JobDescription {
  JobShare share;
  double cost_per_s = 0;
  double wait_seconds = 0;
  uint32_t disk_count = 64;
  double occupancy = 1;
  double speedup = 0;  // 0 for a job that has not been protected.
};

constexpr JobDescription kStream{.cost_per_s = 400e6, .wait_seconds = 0.5};
constexpr JobDescription kRanks{.share = {.weight = 8}, .cost_per_s = 40e6, .speedup = 5};

// Returns the part of a period for which each job is suspended after 5 s of constant counters.
std::vector<double> ComputeSuspendedFractions(const std::vector<JobDescription>& descriptions) {
  std::deque<CoscheduledJob> jobs;
  std::vector<Competitor> competitors;
  TimePoint now;
  for (const JobDescription& job : descriptions) {
    competitors.push_back(
        {.job = &jobs.emplace_back(), .share = job.share, .wait_seconds = job.wait_seconds});
    const auto cost_per_s = static_cast<float>(job.cost_per_s);
    const JobUsage usage{
        .cost_per_s = cost_per_s,
        .bytes_per_s = cost_per_s,
        .disk_count = job.disk_count,
        .occupied_disk_count = static_cast<float>(job.occupancy * job.disk_count),
        .protected_disk_count = job.speedup > 0 ? static_cast<float>(job.disk_count) / 2 : 0,
        .protected_cost_per_s = static_cast<float>(cost_per_s * job.speedup / (1 + job.speedup))};
    for (now = {}; now < TimePoint(5s); now += kRoundTime) jobs.back().ApplyCounters(usage, kRoundTime, now);
  }
  Coscheduler::Plan(competitors, now);
  std::vector<double> fractions;
  for (const CoscheduledJob& job : jobs) {
    const Duration time = job.IsSuspended(WallTime()) ? job.GetTimeToTransition(WallTime()) : 0s;
    fractions.push_back(ConvertToSeconds(time) / ConvertToSeconds(Coscheduler::kPeriod));
  }
  return fractions;
}

double ComputeStreamSuspension(const JobDescription& ranks) {
  const std::vector<double> fractions = ComputeSuspendedFractions({ranks, kStream});
  EXPECT_EQ(fractions[0], 0);
  return fractions[1];
}

// Returns kRanks with one member changed.
template <typename Value>
JobDescription VaryRanks(Value JobDescription::*member, std::type_identity_t<Value> value) {
  JobDescription ranks = kRanks;
  ranks.*member = value;
  return ranks;
}

TEST(CoschedulerTest, StreamKeepsItsWeightedPartOfTheTime) {
  EXPECT_NEAR(ComputeStreamSuspension(kRanks), 8.0 / 9, 0.01);
  EXPECT_NEAR(ComputeStreamSuspension(VaryRanks(&JobDescription::share, {.weight = 1})), 0.5, 0.01);
  EXPECT_NEAR(ComputeStreamSuspension(VaryRanks(&JobDescription::share, {.weight = 1e9})), 0.94, 0.01);
}

TEST(CoschedulerTest, OnlyABackloggedBlockingJobBelowItsShareIsProtected) {
  EXPECT_EQ(ComputeStreamSuspension(VaryRanks(&JobDescription::cost_per_s, 8 * kStream.cost_per_s)), 0);
  EXPECT_EQ(ComputeStreamSuspension(VaryRanks(&JobDescription::wait_seconds, 0.5)), 0);
  EXPECT_EQ(ComputeStreamSuspension(VaryRanks(&JobDescription::occupancy, 0.1)), 0);
  EXPECT_EQ(
      ComputeStreamSuspension(VaryRanks(&JobDescription::share, {.weight = 8, .limit_bytes_per_s = 40e6})),
      0);
}

TEST(CoschedulerTest, ProtectionStartsWithATrialAndNeedsASpeedup) {
  EXPECT_NEAR(ComputeStreamSuspension(VaryRanks(&JobDescription::speedup, 0)), 0.25, 0.01);
  EXPECT_EQ(ComputeStreamSuspension(VaryRanks(&JobDescription::speedup, 1)), 0);
}

TEST(CoschedulerTest, NarrowJobDoesNotStallAWideOne) {
  JobDescription log_writer = VaryRanks(&JobDescription::share, {.weight = 1});
  log_writer.disk_count = 2;
  EXPECT_LT(ComputeStreamSuspension(log_writer), 0.04);
}

TEST(CoschedulerTest, JobBelowItsShareOrReservationIsNotSuspended) {
  const JobDescription below_share{.cost_per_s = 20e6, .wait_seconds = 0.5};
  JobDescription reserved = kStream;
  reserved.share.reservation_bytes_per_s = kStream.cost_per_s;
  const std::vector<double> fractions = ComputeSuspendedFractions({kRanks, kStream, below_share, reserved});
  EXPECT_GT(fractions[1], 0.5);
  EXPECT_EQ(fractions[2], 0);
  EXPECT_EQ(fractions[3], 0);
}

}  // namespace
}  // namespace fairfs
