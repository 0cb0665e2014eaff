// Jobs whose ranks each wait for one request at a time, beside jobs with deep queues.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "fairness/scenario_builders.h"
#include "fairness/simulation.h"

namespace fairfs {
namespace {

constexpr Duration kWarmupTime = 2s;
constexpr Duration kEndTime = kWarmupTime + 10s;

FairnessJob MakeBlockingWriter(std::string name, double weight, uint32_t process_count) {
  FairnessJob job = MakeWriter(std::move(name), weight, process_count);
  job.request_size = 47008;
  return job;
}

FairnessJob MakeStream(double weight, uint32_t process_count) {
  FairnessJob job = MakeWriter("stream", weight, process_count);
  job.request_size = 4 * kMiB;
  return job;
}

FairnessScenario MakeReferenceScenario(size_t disk_count, std::vector<FairnessJob> jobs) {
  return {.disks = std::vector<DiskModel>(disk_count, kReferenceDisk), .jobs = std::move(jobs)};
}

struct Measurement {
  std::vector<double> mib_per_s;
  // Each job's part of the delivered bytes, over its part of the weight.
  std::vector<double> shares;
  double max_latency_seconds = 0;
};

// `pacing` applies to the first job.
Measurement MeasureRates(const FairnessScenario& scenario, RankPacing pacing = {}) {
  Simulation simulation(scenario);
  simulation.SetPacing(0, pacing);
  simulation.RunFor(kEndTime);
  Measurement result;
  double total_mib_per_s = 0;
  double total_weight = 0;
  for (size_t index = 0; index < scenario.jobs.size(); ++index) {
    total_mib_per_s += result.mib_per_s.emplace_back(simulation.GetRate(index, kWarmupTime, kEndTime) / kMiB);
    total_weight += scenario.jobs[index].settings.weight;
    result.max_latency_seconds =
        std::max(result.max_latency_seconds, ConvertToSeconds(simulation.GetLatencyPercentile(index, 1)));
  }
  for (size_t index = 0; index < scenario.jobs.size(); ++index) {
    const double weight_fraction = scenario.jobs[index].settings.weight / total_weight;
    result.shares.push_back(result.mib_per_s[index] / total_mib_per_s / weight_fraction);
  }
  return result;
}

void ExpectPromises(const Measurement& result) {
  for (size_t index = 0; index < result.shares.size(); ++index)
    EXPECT_GE(result.shares[index], 0.8) << "job " << index;
  EXPECT_LT(result.max_latency_seconds, 2);
}

// The minimum rates of the first two tests are those of workloads/blocking-*.toml.
TEST(BlockingJobTest, SmallWritersGetTheirShareBesideAStream) {
  const Measurement result =
      MeasureRates(MakeReferenceScenario(8, {MakeBlockingWriter("ocean", 8, 32), MakeStream(1, 16)}));
  ExpectPromises(result);
  EXPECT_GE(result.mib_per_s[0], 205);
  EXPECT_GE(result.mib_per_s[1], 42);
}

TEST(BlockingJobTest, CollectiveWritersGetTheirShareBesideAStream) {
  FairnessJob ocean = MakeWriter("ocean", 8, 4);
  ocean.request_size = kMiB;
  const Measurement result =
      MeasureRates(MakeReferenceScenario(8, {ocean, MakeStream(1, 16)}), {.has_barrier = true});
  ExpectPromises(result);
  EXPECT_GE(result.mib_per_s[0], 293);
  EXPECT_GE(result.mib_per_s[1], 42);
}

TEST(BlockingJobTest, TwoBlockingJobsAndAStreamGetTheirShares) {
  ExpectPromises(MeasureRates(MakeReferenceScenario(
      4, {MakeBlockingWriter("ocean", 8, 16), MakeBlockingWriter("ice", 4, 16), MakeStream(1, 4)})));
}

TEST(BlockingJobTest, WeightsSeparateTwoBlockingJobs) {
  ExpectPromises(MeasureRates(
      MakeReferenceScenario(4, {MakeBlockingWriter("ocean", 8, 16), MakeBlockingWriter("ice", 1, 16)})));
}

TEST(BlockingJobTest, ReservationHoldsAgainstAHeavierStream) {
  FairnessScenario scenario =
      MakeReferenceScenario(4, {MakeBlockingWriter("ocean", 1, 16), MakeStream(8, 8)});
  scenario.jobs[0].settings.reservation_bytes_per_s = 100 * kMiB;
  const Measurement result = MeasureRates(scenario);
  EXPECT_GE(result.mib_per_s[0], 100);
  EXPECT_GE(result.mib_per_s[1], 50);
  EXPECT_LT(result.max_latency_seconds, 2);
}

// Flushes bound the ranks to a small part of the disks' bandwidth, and the stream keeps its part of the time.
TEST(BlockingJobTest, NearlineWritersKeepTheirWeightedPartOfTheirOwnRate) {
  FairnessScenario scenario{.disks = std::vector(4, kNearlineDisk),
                            .jobs = {MakeBlockingWriter("ocean", 4, 16)}};
  const double alone_mib_per_s = MeasureRates(scenario).mib_per_s[0];
  scenario.jobs.push_back(MakeStream(1, 8));
  const Measurement result = MeasureRates(scenario);
  EXPECT_GE(result.mib_per_s[0], 0.8 * 4 / 5 * alone_mib_per_s);
  EXPECT_GE(result.shares[1], 0.8);
  EXPECT_LT(result.max_latency_seconds, 2);
}

// Each of two pairs of disks streams 128 MiB/s, less a flush in each commit.
constexpr double kFourDiskMibPerSecond = 2 * 128.0 * 20 / 21;

TEST(BlockingJobTest, JobThatMostlyComputesLeavesTheDisksToTheStream) {
  FairnessScenario scenario =
      MakeReferenceScenario(4, {MakeBlockingWriter("ocean", 8, 64), MakeStream(1, 8)});
  const Measurement result = MeasureRates(scenario, {.think_time = 250ms});
  EXPECT_GE(result.mib_per_s[0] + result.mib_per_s[1], 0.9 * kFourDiskMibPerSecond);
}

TEST(BlockingJobTest, LimitedJobLeavesTheRestToTheStream) {
  FairnessScenario scenario =
      MakeReferenceScenario(4, {MakeBlockingWriter("ocean", 8, 16), MakeStream(1, 8)});
  scenario.jobs[0].settings.limit_bytes_per_s = 40 * kMiB;
  const Measurement result = MeasureRates(scenario);
  EXPECT_GE(result.mib_per_s[0], 0.8 * 40);
  EXPECT_GE(result.mib_per_s[1], 0.8 * (kFourDiskMibPerSecond - 40));
}

TEST(BlockingJobTest, SmallReadsDoNotWaitForASuspension) {
  FairnessJob analysis = MakeSmallReader("analysis");
  analysis.requests_per_s = 40;
  Simulation simulation(
      MakeReferenceScenario(4, {MakeBlockingWriter("ocean", 8, 16), MakeStream(1, 4), analysis}));
  simulation.RunFor(kEndTime);
  EXPECT_LT(simulation.GetLatencyPercentile(2, 0.99), 20ms);
  const double ocean_rate = simulation.GetRate(0, kWarmupTime, kEndTime);
  EXPECT_GE(ocean_rate / (ocean_rate + simulation.GetRate(1, kWarmupTime, kEndTime)), 0.8 * 8 / 9);
}

TEST(BlockingJobTest, StreamRecoversWhenTheBlockingJobEnds) {
  Simulation simulation(MakeReferenceScenario(4, {MakeBlockingWriter("ocean", 8, 16), MakeStream(1, 8)}));
  simulation.RunFor(4s);
  simulation.StopJob(0);
  simulation.RunFor(4s);
  EXPECT_GE(simulation.GetRate(1, 5s, 8s) / kMiB, 0.9 * kFourDiskMibPerSecond);
}

// Returns the rates of a stream of weight 8 and of `job`, which has `reservation_mib_per_s`.
Measurement MeasureReservation(FairnessJob job, double reservation_mib_per_s) {
  job.settings.reservation_bytes_per_s = reservation_mib_per_s * kMiB;
  return MeasureRates(MakeReferenceScenario(4, {MakeStream(8, 8), std::move(job)}));
}

TEST(BlockingJobTest, UnattainableReservationLeavesTheStreamItsRate) {
  FairnessJob analysis = MakeSmallReader("analysis");
  analysis.process_count = 2;
  FairnessScenario scenario = MakeScenario(4, {MakeWriter("stream", 8, 16), analysis});
  scenario.jobs[0].request_size = kMiB;
  const double unreserved_mib_per_s = MeasureRates(scenario).mib_per_s[0];
  scenario.jobs[1].settings.reservation_bytes_per_s = 20 * kMiB;
  const Measurement result = MeasureRates(scenario);
  EXPECT_GE(result.mib_per_s[0], 0.8 * unreserved_mib_per_s);
  EXPECT_LT(result.max_latency_seconds, 2);
}

// The ranks write about 150 MiB/s alone.
TEST(BlockingJobTest, StreamKeepsItsShareOfWhatAnUnattainableReservationLeaves) {
  const Measurement result = MeasureReservation(MakeBlockingWriter("ocean", 1, 16), 200);
  EXPECT_GE(result.mib_per_s[0], 0.8 * (kFourDiskMibPerSecond - 200));
  EXPECT_LT(result.max_latency_seconds, 2);
}

// The scenario of workloads/blocking-writers.toml.
TEST(BlockingJobTest, SuspendedStreamOnNearlineDisksWaitsUnderTwoSeconds) {
  const Measurement result = MeasureRates({.disks = std::vector(8, kNearlineDisk),
                                           .jobs = {MakeBlockingWriter("ocean", 8, 32), MakeStream(1, 16)}});
  EXPECT_GE(result.shares[1], 0.8);
  EXPECT_LT(result.max_latency_seconds, 2);
}

TEST(BlockingJobTest, JobThatSendsOnlyEarlyInEachPeriodLeavesTheDisksToTheStream) {
  Simulation simulation(MakeReferenceScenario(4, {MakeBlockingWriter("ocean", 8, 16), MakeStream(1, 8)}));
  simulation.StopJob(0);
  // The simulation starts in the middle of a period of the wall clock.
  simulation.RunFor(200ms);
  while (simulation.GetElapsedTime() < kEndTime) {
    simulation.StartJob(0);
    simulation.RunFor(100ms);
    simulation.StopJob(0);
    simulation.RunFor(300ms);
  }
  const double total_rate =
      simulation.GetRate(0, kWarmupTime, kEndTime) + simulation.GetRate(1, kWarmupTime, kEndTime);
  EXPECT_GE(total_rate / kMiB, 0.8 * kFourDiskMibPerSecond);
}

// Each of the following tests shows a known bug, and fails once that is fixed.
void ExpectMissedShare(double share) { EXPECT_NONFATAL_FAILURE(EXPECT_GE(share, 0.8), "share"); }

TEST(BlockingJobTest, Share165WritersThatAreSlowAloneMissTheirShare) {
  ExpectMissedShare(
      MeasureRates(MakeReferenceScenario(4, {MakeBlockingWriter("ocean", 8, 2), MakeStream(1, 8)}))
          .shares[0]);
}

// The stream has 256 MiB in flight. The writers get 0.78 to 0.84 of their share, depending on the seed.
TEST(BlockingJobTest, Share166WritersMissTheirShareBesideADeepQueue) {
  FairnessScenario scenario =
      MakeReferenceScenario(4, {MakeBlockingWriter("ocean", 8, 16), MakeStream(1, 64)});
  double share = 1;
  for (scenario.seed = 1; scenario.seed <= 24 && share >= 0.8; ++scenario.seed)
    share = MeasureRates(scenario).shares[0];
  ExpectMissedShare(share);
}

TEST(BlockingJobTest, Share167StreamMissesTheBandwidthThatAReservationLeaves) {
  const Measurement result = MeasureReservation(MakeBlockingWriter("ocean", 1, 16), 100);
  ExpectMissedShare(result.mib_per_s[0] / (kFourDiskMibPerSecond - 100));
}

}  // namespace
}  // namespace fairfs
