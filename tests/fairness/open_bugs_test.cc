// Each test shows a known bug, and fails once that is fixed. docs/fairness.md lists them under Limits.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "fairness/scenario_builders.h"
#include "fairness/simulation.h"

namespace fairfs {
namespace {

// Expects that the promise of 2 s from end to end is broken.
void ExpectExcessiveLatency(Duration max_latency) {
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(ConvertToSeconds(max_latency), 2), "max_latency");
}

// Starts job 1 after `delay`, and returns the longest latency of job 0 until `duration` later.
Duration MeasureLatencyAfterArrival(const FairnessScenario& scenario, Duration delay, Duration duration) {
  Simulation simulation(scenario);
  simulation.StopJob(1);
  simulation.RunFor(delay);
  simulation.StartJob(1);
  simulation.RunFor(duration);
  // Lets the stalled requests complete.
  simulation.StopJob(0);
  simulation.StopJob(1);
  simulation.RunFor(5s);
  return simulation.GetLatencyPercentile(0, 1);
}

// The first two disks limit both readers. Each has about 0.5 s of its share in flight.
TEST(OpenBugTest, Share2RequestsGatherBehindTwoContendedDisks) {
  FairnessScenario scenario = MakeScenario(16, {MakeWriter("wide", 1, 96), MakeWriter("narrow", 1, 96)});
  for (FairnessJob& job : scenario.jobs) job.pattern = FairnessPattern::kStreamRead;
  scenario.jobs[1].disk_count = 2;
  Simulation simulation(scenario);
  MeasureMix(simulation, 10s, 10s, 0);
  ExpectExcessiveLatency(simulation.GetLatencyPercentile(0, 1));
}

TEST(OpenBugTest, Share2NarrowWriterStallsStreamingReader) {
  FairnessScenario scenario =
      MakeScenario(12, {MakeSegmentedReader("stream", kGiB), MakeWriter("narrow", 8)});
  scenario.jobs[1].disk_count = 2;
  scenario.cache_bytes = 32 * kMiB;
  ExpectExcessiveLatency(MeasureLatencyAfterArrival(scenario, 2s, 20s));
}

// The job has 1.5 s of its limit in flight.
TEST(OpenBugTest, Share3RequestsOfAJobAtItsLimitAreNotServedInOrder) {
  FairnessScenario scenario = MakeScenario(16, {MakeSegmentedReader("archive", 512 * kMiB)});
  scenario.disks.assign(16, kReferenceDisk);
  scenario.has_late_timers = true;
  scenario.jobs[0].request_size = 64 * kKiB;
  scenario.jobs[0].settings.limit_bytes_per_s = 2 * kMiB * 2 / 3;
  Simulation simulation(scenario);
  simulation.RunFor(120s);
  ExpectExcessiveLatency(simulation.GetLatencyPercentile(0, 1));
}

TEST(OpenBugTest, Share7SegmentedCheckpointCannotLeaveContendedDisks) {
  FairnessScenario scenario =
      MakeScenario(8, {MakeWriter("checkpoint", 1, 256), MakeWriter("narrow", 8, 32)});
  scenario.jobs[0].request_size = 64 * kKiB;
  scenario.jobs[0].region_size = 4 * kMiB;
  scenario.jobs[0].stripe_unit = kMiB;
  scenario.jobs[1].disk_count = 2;
  ExpectExcessiveLatency(MeasureLatencyAfterArrival(scenario, 1s, 10s));
}

// The reader has about 1 s of its later share in flight.
TEST(OpenBugTest, Share8RestartReadsWaitAfterTheShareFalls) {
  FairnessScenario scenario =
      MakeScenario(6, {MakeSegmentedReader("restart", kGiB), MakeWriter("writer", 8)});
  scenario.disks.assign(6, {.bandwidth_bytes_per_s = 64 * kMiB});
  scenario.jobs[0].process_count = 24;
  scenario.jobs[0].stripe_unit = 64 * kKiB;
  ExpectExcessiveLatency(MeasureLatencyAfterArrival(scenario, 1500ms, 10s));
}

// Each disk serves under 50 of these reads in a second, so no order of service can keep the bound.
TEST(OpenBugTest, Share10BurstOfSmallReadsWaitsOnSlowDisks) {
  FairnessScenario scenario = MakeScenario(2, {MakeSmallReader("burst")});
  scenario.disks.assign(2, {.bandwidth_bytes_per_s = 32 * kMiB, .seek_time = 25ms});
  scenario.jobs[0].process_count = 250;
  Simulation simulation(scenario);
  simulation.RunFor(10ms);
  simulation.StopJob(0);
  simulation.RunFor(20s);
  ExpectExcessiveLatency(simulation.GetLatencyPercentile(0, 1));
}

MixResult MeasureRandomMix(uint64_t seed) {
  Simulation simulation(
      GenerateMix(seed, {.max_disk_count = 8, .max_job_count = 40, .disk_bytes_per_s = 32 * kMiB}));
  return MeasureMix(simulation, 9s, 12s);
}

TEST(OpenBugTest, Share9JobOfARandomMixMissesItsMaxMinShare) {
  const double min_share = MeasureRandomMix(50013).min_share;
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(min_share, 0.8), "min_share");
}

TEST(OpenBugTest, Share9RequestOfARandomMixWaitsForSeconds) {
  ExpectExcessiveLatency(MeasureRandomMix(50035).max_latency);
}

// The writer has 0.65 s of the disks' bandwidth in flight. See journal/bugs/hang17-stall-at-peak-load.md.
TEST(OpenBugTest, Hang17PartitionOfOneServerStallsWritesAtPeakLoad) {
  FairnessScenario scenario = MakeScenario(8, {MakeWriter("checkpoint", 8, 248)});
  scenario.disks.assign(8, {.bandwidth_bytes_per_s = 24 * kMiB});
  Duration max_latency{};
  for (scenario.seed = 1; scenario.seed <= 3; ++scenario.seed) {
    Simulation simulation(scenario);
    simulation.RunFor(3s);
    simulation.ResetStatistics();
    simulation.RunFor(3s);
    EXPECT_LT(simulation.GetLatencyPercentile(0, 1), 1500ms);
    simulation.cluster().DisconnectServer({0});
    simulation.RunFor(5s);
    simulation.cluster().ReconnectServer({0});
    simulation.RunFor(3s);
    max_latency = std::max(max_latency, simulation.GetLatencyPercentile(0, 1));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(ConvertToSeconds(max_latency), 3), "max_latency");
}

}  // namespace
}  // namespace fairfs
