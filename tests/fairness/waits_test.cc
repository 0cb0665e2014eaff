// The wait from end to end, where a job's requests gather at a few disks.
#include <gtest/gtest.h>

#include "fairness/scenario_builders.h"

namespace fairfs {
namespace {

// Starts job 1 after `delay`. Expects the bound of 2 s for both jobs, and their rates from 1 s later.
void ExpectWaitsAndRates(const FairnessScenario& scenario, Duration delay, std::array<double, 2> min_mib_s) {
  Simulation simulation(scenario);
  RunWithArrival(simulation, delay, 12s);
  for (size_t job = 0; job < 2; ++job) {
    SCOPED_TRACE(scenario.jobs[job].settings.name);
    EXPECT_LT(ConvertToSeconds(simulation.GetLatencyPercentile(job, 1)), 2);
    EXPECT_GT(simulation.GetRate(job, delay + 1s, delay + 11s) / kMiB, min_mib_s[job]);
  }
}

FairnessScenario MakeStreamScenario(FairnessJob narrow_job) {
  FairnessScenario scenario = MakeScenario(12, {MakeSegmentedReader("stream", kGiB), std::move(narrow_job)});
  scenario.jobs[1].disk_count = 2;
  scenario.cache_bytes = 32 * kMiB;
  return scenario;
}

// Without the other replicas, the reader's 32 MiB in flight would give it under 25 MiB/s.
TEST(WaitTest, StreamingReaderUsesOtherReplicasBesideANarrowWriter) {
  ExpectWaitsAndRates(MakeStreamScenario(MakeWriter("narrow", 8)), 2s, {60, 0.8 * kDiskRate / kMiB});
}

// Neither a move nor another replica can help. Each job is owed about 27 MiB/s.
TEST(WaitTest, WideOverwriterKeepsTheBoundBesideANarrowWriter) {
  FairnessScenario scenario = MakeScenario(16, {MakeWriter("wide", 1, 96), MakeWriter("narrow", 1)});
  scenario.jobs[0].region_size = 4 * kMiB;
  scenario.jobs[0].stripe_unit = 256 * kKiB;
  scenario.jobs[1].disk_count = 2;
  ExpectWaitsAndRates(scenario, 2s, {21, 21});
}

TEST(WaitTest, SegmentedCheckpointKeepsTheBoundBesideANarrowWriter) {
  ExpectWaitsAndRates(MakeSegmentedCheckpointScenario(), 1s,
                      {0.8 * 3 * kDiskRate / kMiB, 0.8 * kDiskRate / kMiB});
}

// The gaps between the ranks' begun units are shorter than two stripes. A unit takes four writes.
TEST(WaitTest, SegmentedCheckpointLeavesContendedDisksAfterItsBegunUnits) {
  FairnessScenario scenario = MakeSegmentedCheckpointScenario();
  scenario.jobs[0].request_size = 256 * kKiB;
  scenario.jobs[0].region_size = 6 * kMiB;
  Simulation simulation(scenario);
  const auto get_contended_mib = [&] {
    const JobCounters counters = simulation.GetEngine(0).GetJobCounters()[MakeJobId("checkpoint")];
    return static_cast<double>(counters.write_bytes + counters.replica_write_bytes) / kMiB;
  };
  simulation.StopJob(1);
  simulation.RunFor(300ms);
  simulation.StartJob(1);
  simulation.RunFor(8s);
  const double initial_mib = get_contended_mib();
  simulation.RunFor(4s);
  EXPECT_LT(get_contended_mib() - initial_mib, 8);
  EXPECT_GT(simulation.GetRate(1, 8s, 12s), 0.9 * kDiskRate);
}

using RestartWaitTest = testing::TestWithParam<uint64_t>;

// The reader has about 0.7 s of its later share in flight.
TEST_P(RestartWaitTest, RestartKeepsTheBoundWhenAHeavyWriterArrives) {
  FairnessScenario scenario =
      MakeScenario(6, {MakeSegmentedReader("restart", kGiB), MakeWriter("writer", 8)});
  scenario.disks.assign(6, {.bandwidth_bytes_per_s = 64 * kMiB});
  scenario.jobs[0].process_count = 16;
  scenario.jobs[0].region_size = kGiB / 16;
  scenario.jobs[0].stripe_unit = 64 * kKiB;
  scenario.seed = GetParam();
  ExpectWaitsAndRates(scenario, 1500ms, {15, 120});
}

INSTANTIATE_TEST_SUITE_P(Seeds, RestartWaitTest, testing::Range<uint64_t>(1, 11));

// The reader has about 1 s of its later share in flight.
TEST(WaitTest, RestartWithOneSecondInFlightKeepsTheBoundAfterItsShareFalls) {
  FairnessScenario scenario =
      MakeScenario(6, {MakeSegmentedReader("restart", kGiB), MakeWriter("writer", 8)});
  scenario.disks.assign(6, {.bandwidth_bytes_per_s = 64 * kMiB});
  scenario.jobs[0].process_count = 24;
  scenario.jobs[0].stripe_unit = 64 * kKiB;
  Simulation simulation(scenario);
  RunWithArrival(simulation, 1500ms, 10s);
  EXPECT_LT(ConvertToSeconds(simulation.GetLatencyPercentile(0, 1)), 2);
}

TEST(WaitTest, RandomMixWithAGatheringJobKeepsTheBound) {
  EXPECT_LT(ConvertToSeconds(MeasureRandomMix(50035).max_latency), 2);
}

// No order of service keeps the bound of 2 s, because the seeks alone take 3.1 s on each disk.
TEST(WaitTest, BurstOfSmallReadsTakesOnlyItsDiskTime) {
  constexpr Duration kSeekTime = 25ms;
  FairnessScenario scenario = MakeScenario(2, {MakeSmallReader("burst")});
  scenario.disks.assign(2, {.bandwidth_bytes_per_s = 32 * kMiB, .seek_time = kSeekTime});
  scenario.jobs[0].process_count = 250;
  Simulation simulation(scenario);
  simulation.RunFor(10ms);
  simulation.StopJob(0);
  simulation.RunFor(20s);
  EXPECT_LT(ConvertToSeconds(simulation.GetLatencyPercentile(0, 1)),
            1.2 * 250 / 2 * ConvertToSeconds(kSeekTime));
  EXPECT_LT(simulation.GetMaxQueueTime(), 2s);
}

// The jobs of the main job on 8 nearline disks.
TEST(WaitTest, CheckpointMixKeepsThePromisesOnNearlineDisks) {
  FairnessScenario scenario =
      MakeScenario(8, {MakeWriter("ocean", 20, 2000), MakeWriter("atmosphere", 1, 16),
                       MakeSegmentedReader("postprocess", kGiB), MakeSmallReader("analysis")});
  scenario.disks.assign(8, kNearlineDisk);
  scenario.cache_bytes = 32 * kMiB;
  scenario.jobs[0].request_size = 64 * kKiB;
  scenario.jobs[1].request_size = kMiB;
  scenario.jobs[2].process_count = 16;
  scenario.jobs[3].requests_per_s = 60;
  Simulation simulation(scenario);
  simulation.RunFor(11s);
  double total_rate = 0;
  for (size_t job = 0; job < 3; ++job) total_rate += simulation.GetRate(job, 1s, 11s);
  for (size_t job = 0; job < 3; ++job)
    EXPECT_GT(simulation.GetRate(job, 1s, 11s) / total_rate, 0.8 * scenario.jobs[job].settings.weight / 22);
  for (size_t job = 0; job < 4; ++job)
    EXPECT_LT(ConvertToSeconds(simulation.GetLatencyPercentile(job, 1)), 2) << "job " << job;
}

}  // namespace
}  // namespace fairfs
