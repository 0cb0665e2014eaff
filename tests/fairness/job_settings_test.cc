// Limits, reservations and accounts.
#include <gtest/gtest.h>

#include "fairness/scenario_builders.h"
#include "fairness/simulation.h"

namespace fairfs {
namespace {

// Expects `fraction` of `bytes_per_s` in each window of 10 s between `begin` and now.
void ExpectMinRate(const Simulation& simulation, size_t job_index, Duration begin, double bytes_per_s,
                   double fraction = 0.8) {
  for (; begin + 10s <= simulation.GetElapsedTime(); begin += 1s) {
    ASSERT_GE(simulation.GetRate(job_index, begin, begin + 10s) / bytes_per_s, fraction)
        << "from " << ConvertToSeconds(begin) << " s";
  }
}

// Stops the job and lets its requests complete, so that the result includes those that have stalled.
double MeasureMaxLatencySeconds(Simulation& simulation, size_t job_index) {
  simulation.StopJob(job_index);
  simulation.RunFor(10s);
  return ConvertToSeconds(simulation.GetLatencyPercentile(job_index, 1));
}

FairnessScenario MakeLimitedReaderScenario(size_t disk_count, uint64_t request_size, uint64_t bytes_per_s) {
  FairnessScenario scenario = MakeScenario(disk_count, {MakeSegmentedReader("archive", 512 * kMiB)});
  scenario.disks.assign(disk_count, kReferenceDisk);
  scenario.has_late_timers = true;
  scenario.jobs[0].request_size = request_size;
  scenario.jobs[0].settings.limit_bytes_per_s = bytes_per_s;
  return scenario;
}

TEST(JobSettingsTest, RandomReaderBelowItsLimitDoesNotWait) {
  FairnessScenario scenario = MakeLimitedReaderScenario(16, 4 * kKiB, 200 * kKiB);
  scenario.jobs[0].pattern = FairnessPattern::kRandomRead;
  scenario.jobs[0].region_size = 0;
  scenario.jobs[0].requests_per_s = 20;
  Simulation simulation(scenario);
  simulation.RunFor(20s);
  EXPECT_LT(MeasureMaxLatencySeconds(simulation, 0), 0.5);
}

TEST(JobSettingsTest, NewLimitDoesNotStopARunningJob) {
  Simulation simulation(MakeScenario(4, {MakeWriter("archive", 1, 256)}));
  simulation.RunFor(4s);
  simulation.UpdateSettings({.name = "archive", .limit_bytes_per_s = kMiB});
  simulation.RunFor(20s);
  ExpectMinRate(simulation, 0, 6s, kMiB);
  EXPECT_LT(simulation.GetRate(0, 10s, 24s), 1.2 * kMiB);
}

// The job has 1.9 s of its limit in flight. If the deadline served all of that, it would get 125%.
TEST(JobSettingsTest, DeadlineDoesNotRaiseAJobAboveANewLimit) {
  FairnessScenario scenario = MakeScenario(4, {MakeWriter("limited", 4, 60), MakeWriter("other", 1, 96)});
  scenario.disks.assign(4, {.bandwidth_bytes_per_s = 16 * kMiB});
  scenario.has_late_timers = true;
  for (FairnessJob& job : scenario.jobs) {
    job.pattern = FairnessPattern::kRandomWrite;
    job.request_size = job.stripe_unit = 128 * kKiB;
    job.input_size = 16 * kMiB;
  }
  for (scenario.seed = 1; scenario.seed <= 8; ++scenario.seed) {
    Simulation simulation(scenario);
    simulation.RunFor(3s);
    simulation.UpdateSettings({.name = "limited", .weight = 4, .limit_bytes_per_s = 4 * kMiB});
    simulation.RunFor(8s);
    EXPECT_LT(simulation.GetRate(0, 5s, 11s) / (4 * kMiB), 1.12) << "seed " << scenario.seed;
  }
}

TEST(JobSettingsTest, LimitedJobServesAllOfItsProcesses) {
  Simulation simulation(MakeLimitedReaderScenario(16, 64 * kKiB, 2 * kMiB));
  simulation.RunFor(30s);
  ExpectMinRate(simulation, 0, 0s, 2 * kMiB);
  EXPECT_LT(simulation.GetRate(0, 5s, 30s), 1.1 * 2 * kMiB);
  EXPECT_LT(MeasureMaxLatencySeconds(simulation, 0), 2);
}

using LimitedReaderTest = testing::TestWithParam<uint64_t>;

TEST_P(LimitedReaderTest, ReaderWithOneSecondOfItsLimitInFlightHasBoundedLatency) {
  FairnessScenario scenario = MakeLimitedReaderScenario(16, 64 * kKiB, 2 * kMiB);
  scenario.seed = GetParam();
  Simulation simulation(scenario);
  simulation.RunFor(120s);
  EXPECT_NEAR(simulation.GetRate(0, 5s, 120s) / (2 * kMiB), 1, 0.03);
  EXPECT_LT(MeasureMaxLatencySeconds(simulation, 0), 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LimitedReaderTest, testing::Range<uint64_t>(1, 11));

TEST(JobSettingsTest, LimitedJobWithLargeRequestsRunsSteadily) {
  for (const size_t disk_count : {2, 16, 64}) {
    SCOPED_TRACE(disk_count);
    Simulation simulation(MakeLimitedReaderScenario(disk_count, kMiB, kMiB));
    simulation.RunFor(60s);
    // A window has only ten requests.
    ExpectMinRate(simulation, 0, 0s, kMiB, /*fraction=*/0.5);
    EXPECT_NEAR(simulation.GetRate(0, 10s, 60s) / kMiB, 1, 0.15);
  }
}

// Each write goes to other disks, which learn of the previous ones only from the counters.
TEST(JobSettingsTest, SequentialWriterAtItsLimitHasBoundedLatency) {
  FairnessScenario scenario = MakeScenario(64, {MakeWriter("archive", 1, 1)});
  scenario.disks.assign(64, kReferenceDisk);
  scenario.jobs[0].request_size = scenario.jobs[0].stripe_unit = kMiB;
  scenario.jobs[0].settings.limit_bytes_per_s = kMiB;
  scenario.has_late_timers = true;
  Duration max_latency{};
  for (scenario.seed = 1; scenario.seed <= 4; ++scenario.seed) {
    Simulation simulation(scenario);
    simulation.RunFor(30s);
    max_latency = std::max(max_latency, simulation.GetLatencyPercentile(0, 1));
  }
  EXPECT_LT(ConvertToSeconds(max_latency), 2);
}

TEST(JobSettingsTest, SmallReadsGetTheirWholeReservationAndLimit) {
  constexpr uint64_t kRate = 512 * kKiB;
  FairnessScenario scenario = MakeScenario(4, {MakeSmallReader("analysis"), MakeWriter("checkpoint", 2000)});
  scenario.jobs[0].settings.reservation_bytes_per_s = kRate;
  scenario.jobs[0].input_size = 512 * kMiB;
  Simulation simulation(scenario);
  simulation.RunFor(12s);
  EXPECT_GT(simulation.GetRate(0, 2s, 12s) / kRate, 0.9);
  simulation.StopJob(1);
  simulation.UpdateSettings({.name = "analysis", .limit_bytes_per_s = kRate});
  simulation.RunFor(13s);
  EXPECT_NEAR(simulation.GetRate(0, 15s, 25s) / kRate, 1, 0.1);
}

TEST(JobSettingsTest, PlacementSteersWideWriterAroundAReservation) {
  FairnessScenario scenario = MakeScenario(8, {MakeWriter("wide", 100, 128), MakeWriter("narrow", 1, 32)});
  scenario.jobs[1].disk_count = 2;
  scenario.jobs[1].settings.reservation_bytes_per_s = 28 * kMiB;
  Simulation simulation(scenario);
  simulation.StopJob(1);
  simulation.RunFor(2s);
  simulation.StartJob(1);
  simulation.RunFor(23s);
  ExpectMinRate(simulation, 0, 6s, 3 * kDiskRate);
  ExpectMinRate(simulation, 1, 6s, 28 * kMiB);
}

// Job 0 is the only one of its account, and all others share another.
void AssignAccounts(FairnessScenario& scenario) {
  scenario.accounts = {{.name = "single"}, {.name = "split"}};
  for (FairnessJob& job : scenario.jobs) job.settings.account = "split";
  scenario.jobs[0].settings.account = "single";
}

TEST(JobSettingsTest, AccountGainsNothingFromAJobOnUncontendedDisks) {
  for (const uint64_t limit_bytes_per_s : {uint64_t{0}, kGiB}) {
    SCOPED_TRACE(limit_bytes_per_s);
    FairnessScenario scenario = MakeScenario(4, {MakeWriter("single", 1, 32), MakeWriter("remote", 1, 32)});
    for (int index = 0; index < 10; ++index)
      scenario.jobs.push_back(MakeWriter(fmt::format("member-{}", index), 1, 4));
    for (FairnessJob& job : scenario.jobs) job.disk_count = 2;
    scenario.jobs[1].first_disk = 2;
    for (FairnessJob& job : scenario.jobs) job.settings.limit_bytes_per_s = limit_bytes_per_s;
    AssignAccounts(scenario);
    Simulation simulation(scenario);
    simulation.RunFor(15s);
    EXPECT_GT(simulation.GetRate(0, 5s, 15s) / (kDiskRate / 2), 0.9);
  }
}

TEST(JobSettingsTest, AccountLosesNothingToAHeavyJobWithALowLimit) {
  FairnessScenario scenario = MakeScenario(
      4, {MakeWriter("single", 1, 32), MakeWriter("sibling", 1, 32), MakeWriter("limited", 50, 2)});
  scenario.jobs[2].request_size = kMiB;
  scenario.jobs[2].settings.limit_bytes_per_s = 256 * kKiB;
  AssignAccounts(scenario);
  Simulation simulation(scenario);
  simulation.RunFor(20s);
  EXPECT_NEAR(simulation.GetRate(1, 5s, 20s) / simulation.GetRate(0, 5s, 20s), 1, 0.15);
}

TEST(JobSettingsTest, AccountLosesNothingToAHeavyJobOnFewDisks) {
  FairnessScenario scenario =
      MakeScenario(8, {MakeWriter("other", 1), MakeWriter("sibling", 1), MakeWriter("narrow", 50, 32)});
  scenario.jobs[2].disk_count = 2;
  scenario.accounts = {{.name = "first"}, {.name = "second"}};
  for (FairnessJob& job : scenario.jobs) job.settings.account = "first";
  scenario.jobs[0].settings.account = "second";
  Simulation simulation(scenario);
  simulation.RunFor(15s);
  const double account_rate = simulation.GetRate(1, 5s, 15s) + simulation.GetRate(2, 5s, 15s);
  const double share_fraction = 2 * account_rate / (account_rate + simulation.GetRate(0, 5s, 15s));
  EXPECT_NEAR(share_fraction, 1, 0.1);
}

// The settings are those that packaging/slurm/prolog registers for jobs of 500 and 16 nodes.
TEST(JobSettingsTest, NodeCountOfASlurmJobWithoutAnAccountDoesNotOutweighAnAccount) {
  FairnessScenario scenario =
      MakeScenario(4, {MakeWriter("slurm.1.test", 500), MakeWriter("slurm.2.test", 16)});
  scenario.jobs[0].settings.account = "climate";
  scenario.jobs[1].settings.account = "user.1001";
  scenario.accounts = {{"climate", 4}};
  Simulation simulation(scenario);
  simulation.RunFor(13s);
  EXPECT_NEAR(simulation.GetRate(0, 3s, 13s) / (2 * kDiskRate), 0.8, 0.04);
  EXPECT_NEAR(simulation.GetRate(1, 3s, 13s) / (2 * kDiskRate), 0.2, 0.04);
}

TEST(JobSettingsTest, AccountGainsNothingFromHundredsOfJobs) {
  FairnessScenario scenario = MakeScenario(4, {MakeWriter("single", 1)});
  for (int index = 0; index < 200; ++index)
    scenario.jobs.emplace_back(MakeWriter(fmt::format("member-{}", index), 1, 1)).request_size = kMiB;
  AssignAccounts(scenario);
  Simulation simulation(scenario);
  simulation.RunFor(30s);
  EXPECT_NEAR(simulation.GetRate(0, 10s, 30s) / kDiskRate, 1, 0.05);
}

}  // namespace
}  // namespace fairfs
