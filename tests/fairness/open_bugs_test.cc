// Each test shows a known bug, and fails once that is fixed. The README lists them.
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

// A rank finishes its begun stripe unit on the contended disks, at about one write in a second.
TEST(OpenBugTest, Share7SegmentedCheckpointCannotLeaveContendedDisks) {
  FairnessScenario scenario = MakeSegmentedCheckpointScenario();
  scenario.jobs[0].region_size = 64 * kMiB;
  Simulation simulation(scenario);
  simulation.StopJob(1);
  simulation.RunFor(1s);
  simulation.StartJob(1);
  simulation.RunFor(5s);
  simulation.ResetStatistics();
  simulation.RunFor(2s);
  const Duration max_latency = simulation.GetLatencyPercentile(0, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(ConvertToSeconds(max_latency), 0.8), "max_latency");
}

// See journal/bugs/share2-narrow-job.md.
TEST(OpenBugTest, Share2RequestOfARandomMixWaitsForSeconds) {
  MixLimits limits{.max_disk_count = 8, .max_job_count = 40, .disk_bytes_per_s = 32 * kMiB};
  limits.disk_model = kNearlineDisk;
  Simulation simulation(GenerateMix(810116, limits));
  const Duration max_latency = MeasureMix(simulation, 9s, 12s).max_latency;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(ConvertToSeconds(max_latency), 2), "max_latency");
}

TEST(OpenBugTest, Share9JobOfARandomMixMissesItsMaxMinShare) {
  const double min_share = MeasureRandomMix(50013).min_share;
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(min_share, 0.8), "min_share");
}

// Job 4, a writer of weight 1, is owed the time that is idle on two of six disks.
TEST(OpenBugTest, Share440LightWriterGetsLittleOfTheIdleDisks) {
  MixLimits limits{.max_disk_count = 8, .max_job_count = 40, .disk_bytes_per_s = 32 * kMiB};
  limits.disk_model = kFlashDisk;
  Simulation simulation(GenerateMix(940245, limits));
  const double min_share = MeasureMix(simulation, 9s, 12s).min_share;
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(min_share, 0.8), "min_share");
}

// A quarter of the wide job's copies are on the narrow job's disks, so the narrow job is owed 32/33 of them.
TEST(OpenBugTest, Share441BurstsOfAWideOverwriterTakeANarrowJobsShare) {
  FairnessScenario scenario = MakeScenario(8, {MakeWriter("wide", 1, 96), MakeWriter("narrow", 8)});
  scenario.has_late_timers = true;
  scenario.jobs[0].pattern = FairnessPattern::kRandomWrite;
  scenario.jobs[0].input_size = 128 * kMiB;
  scenario.jobs[0].stripe_unit = 256 * kKiB;
  scenario.jobs[1].disk_count = 2;
  double min_share = 1;
  for (scenario.seed = 1; scenario.seed <= 8 && min_share >= 0.8; ++scenario.seed) {
    Simulation simulation(scenario);
    simulation.StopJob(1);
    simulation.RunFor(2s);
    simulation.StartJob(1);
    simulation.RunFor(2s);
    while (simulation.GetElapsedTime() < 18s) {
      simulation.StopJob(0);
      simulation.RunFor(300ms);
      simulation.StartJob(0);
      simulation.RunFor(200ms);
    }
    for (Duration begin = 4s; begin <= 8s; begin += 1s)
      min_share = std::min(min_share, simulation.GetRate(1, begin, begin + 10s) / (kDiskRate * 32 / 33));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(min_share, 0.8), "min_share");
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
