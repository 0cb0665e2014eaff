#include <gtest/gtest.h>

#include <numeric>

#include "fairness/scenario_builders.h"
#include "fairness/simulation.h"

namespace fairfs {
namespace {

// Job 0 has each process on one pair of 8 disks, and job 1 has the first 4. Each is owed 2 disks' bandwidth.
constexpr double kPartitionedShare = 2 * kDiskRate;

FairnessScenario MakePartitionedScenario() {
  FairnessScenario scenario = MakeScenario(8, {MakeWriter("wide", 1), MakeWriter("half", 1)});
  for (FairnessJob& job : scenario.jobs) job.request_size = 128 * kKiB;
  scenario.jobs[0].pattern = FairnessPattern::kPinnedWrite;
  scenario.jobs[1].disk_count = 4;
  return scenario;
}

struct RepairProgress {
  Duration device_time{};
  Duration end_time{};  // The repair counts as running until then, because it is not served in every bin.
};

// Returns the fraction of its share that a job of the partitioned scenario can get now.
double ComputeAvailableFraction(Simulation& simulation, RepairProgress& repair) {
  Duration total_time{};
  size_t online_count = 0;
  for (uint32_t index = 0; index < 4; ++index) {
    const auto& disks = simulation.cluster().GetShard({index}).disks();
    if (disks.empty() || disks.front()->engine() == nullptr) continue;
    ++online_count;
    total_time += simulation.GetEngine(index).GetJobCounters()[kRepairJob].device_time;
  }
  if (std::exchange(repair.device_time, total_time) < total_time)
    repair.end_time = simulation.GetElapsedTime() + 500ms;
  // The repair has weight 2, so it leaves a quarter of a disk to each of two jobs of weight 1.
  return simulation.GetElapsedTime() < repair.end_time ? 0.25 : online_count / 4.0;
}

// Checks both jobs of the partitioned scenario in each 2 s window that starts a second from now or later.
// An outage or a repair relaxes the bounds only during the first `recovery_time`.
void ExpectEqualShares(Simulation& simulation, Duration duration = 8s, Duration recovery_time = 0s) {
  constexpr size_t kBinsPerSecond = 1s / Simulation::kBinTime;
  const Duration resume_time = simulation.GetElapsedTime();
  std::vector<double> fractions;
  for (RepairProgress repair; simulation.GetElapsedTime() < resume_time + duration;) {
    simulation.RunFor(Simulation::kBinTime);
    const bool is_recovering = simulation.GetElapsedTime() <= resume_time + recovery_time;
    fractions.push_back(is_recovering ? ComputeAvailableFraction(simulation, repair) : 1);
  }
  for (size_t bin = kBinsPerSecond; bin + 2 * kBinsPerSecond <= fractions.size(); ++bin) {
    const auto window = std::span(fractions).subspan(bin, 2 * kBinsPerSecond);
    const double fraction = std::accumulate(window.begin(), window.end(), 0.0) / window.size();
    const double min_share = 0.8 * fraction;
    // Job 0 is owed half of the time that job 1 leaves idle while it waits for a disk that is being repaired.
    const std::array max_shares = {1.25 + (1 - fraction) / 2, 1.25};
    const Duration begin = resume_time + bin * Simulation::kBinTime;
    for (size_t job = 0; job < 2; ++job) {
      const double share = simulation.GetRate(job, begin, begin + 2s) / kPartitionedShare;
      ASSERT_TRUE(share >= min_share && share <= max_shares[job])
          << "job " << job << " has " << share << " at " << ConvertToSeconds(begin) << " s; the minimum is "
          << min_share;
    }
  }
}

TEST(IdealRatesTest, NarrowWriterGetsItsDisksAndWideWriterTheRest) {
  std::vector<FairnessJob> jobs = {MakeWriter("wide", 1), MakeWriter("narrow", 1)};
  jobs[0].disk_count = 64;
  jobs[1].disk_count = 3;
  EXPECT_EQ(ComputeIdealRates(jobs, std::vector<double>(64, 128)), (std::vector<double>{3904, 192}));
}

TEST(FairnessTest, CountersEqualizePartitionedProcessesWhereBaselinesDoNot) {
  Simulation simulation(MakePartitionedScenario());
  ExpectEqualShares(simulation);
  for (const SchedulerOptions& options : {SchedulerOptions{.policy = SchedulingPolicy::kPerServer},
                                          SchedulerOptions{.is_counters_enabled = false}}) {
    FairnessScenario scenario = MakePartitionedScenario();
    scenario.options = options;
    Simulation baseline(scenario);
    baseline.RunFor(6s);
    EXPECT_LT(baseline.GetRate(1, 2s, 6s), 0.75 * kPartitionedShare);
  }
}

TEST(FairnessTest, NotesAloneEqualizeStripedJobs) {
  FairnessScenario scenario = MakeScenario(16, {MakeWriter("wide", 1, 64), MakeWriter("half", 1, 64)});
  scenario.jobs[1].disk_count = 8;
  scenario.options.is_counters_enabled = false;
  Simulation simulation(scenario);
  simulation.RunFor(12s);
  EXPECT_NEAR(simulation.GetRate(0, 2s, 12s) / simulation.GetRate(1, 2s, 12s), 1, 0.2);
}

// The notes of job 1 have the parameter's fault.
class RecoveryTest : public testing::TestWithParam<NoteFault> {
 protected:
  static FairnessScenario MakeFaultyScenario() {
    FairnessScenario scenario = MakePartitionedScenario();
    scenario.jobs[1].note_fault = GetParam();
    return scenario;
  }
};

TEST_P(RecoveryTest, SharesHoldFromTheStart) {
  Simulation simulation(MakeFaultyScenario());
  ExpectEqualShares(simulation);
}

TEST_P(RecoveryTest, SharesRecoverAfterServerRestarts) {
  for (const uint32_t server_count : {1, 8}) {
    Simulation simulation(MakeFaultyScenario());
    simulation.RunFor(3s);
    for (uint32_t index = 0; index < server_count; ++index) simulation.cluster().StopServer({index});
    simulation.RunFor(2s);
    for (uint32_t index = 0; index < server_count; ++index) simulation.cluster().StartServer({index});
    // Service resumes when the leases of the old processes have expired.
    do {
      simulation.RunFor(Simulation::kBinTime);
      ASSERT_LT(simulation.GetElapsedTime(), 15s);
    } while (simulation.GetRate(1, simulation.GetElapsedTime() - Simulation::kBinTime,
                                simulation.GetElapsedTime()) == 0);
    // A single server has missed writes, and returns later than the service resumes.
    const Duration resume_time = simulation.GetElapsedTime();
    ExpectEqualShares(simulation, server_count == 1 ? 16s : 8s, server_count == 1 ? 9s : 0s);
    if (GetParam() != NoteFault::kNone) continue;
    // With true notes, job 0 leaves job 1 most of its quarter.
    for (Duration begin = resume_time + 1s; begin <= resume_time + 6s; begin += Simulation::kBinTime) {
      for (size_t job = 0; job < 2; ++job) {
        const double share = simulation.GetRate(job, begin, begin + 2s) / kPartitionedShare;
        ASSERT_TRUE(share >= 1.0 / 3 && share <= 1.25) << "job " << job << " has " << share;
      }
    }
  }
}

TEST_P(RecoveryTest, IdleJobBanksNoCredit) {
  for (const Duration idle_time : {Duration(0s), Duration(3s), Duration(65s)}) {
    for (size_t job = 0; job < 2; ++job) {
      // A long idle time is costly to simulate, and the job with faulty notes is the one that could gain.
      if (GetParam() != NoteFault::kNone && (job == 0 || idle_time == 3s)) continue;
      Simulation simulation(MakeFaultyScenario());
      simulation.RunFor(3s);
      simulation.StopJob(job);
      simulation.RunFor(idle_time);
      simulation.StartJob(job);
      ExpectEqualShares(simulation);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Notes, RecoveryTest,
                         testing::Values(NoteFault::kNone, NoteFault::kZero, NoteFault::kStale,
                                         NoteFault::kAbsurd));

TEST(FairnessTest, AbsurdNotesWithoutCountersDoNotStarve) {
  FairnessScenario scenario = MakeScenario(8, {MakeWriter("absurd", 1), MakeWriter("correct", 1)});
  scenario.jobs[0].note_fault = NoteFault::kAbsurd;
  scenario.options.is_counters_enabled = false;
  Simulation simulation(scenario);
  simulation.RunFor(10s);
  // The floor is an eighth of the other job's rate, which is 22% of the job's share.
  EXPECT_GT(simulation.GetRate(0, 5s, 10s), 0.145 * 2 * kDiskRate);
  EXPECT_LT(simulation.GetMaxQueueTime(), 2s);
}

using WideWriterTest = testing::TestWithParam<uint64_t>;

TEST_P(WideWriterTest, PlacementSteersWideWriterAroundNarrowWriter) {
  FairnessScenario scenario = MakeScenario(32, {MakeWriter("wide", 1, 512), MakeWriter("narrow", 1, 64)});
  scenario.seed = GetParam();
  // The time to finish what is left of a segment depends on the bandwidth.
  scenario.disks.assign(32, kReferenceDisk);
  const double disk_rate = kDiskRate * kReferenceDisk.bandwidth_bytes_per_s / kDisk.bandwidth_bytes_per_s;
  scenario.jobs[1].disk_count = 3;
  Simulation simulation(scenario);
  simulation.StopJob(1);
  simulation.RunFor(2s);
  simulation.StartJob(1);
  simulation.RunFor(8s);
  EXPECT_GT(simulation.GetRate(0, 5s, 10s), 0.95 * 29 * disk_rate / 2);
  EXPECT_GT(simulation.GetRate(1, 5s, 10s), 0.95 * 3 * disk_rate / 2);
  EXPECT_LT(simulation.GetMaxQueueTime(), 2s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, WideWriterTest, testing::Range<uint64_t>(1, 5));

TEST(FairnessTest, MoreProcessesBuyNoShare) {
  Simulation simulation(MakeScenario(8, {MakeWriter("modest", 4), MakeWriter("flood", 1, 20000)}));
  simulation.RunFor(14s);
  EXPECT_NEAR(simulation.GetRate(0, 4s, 14s) / simulation.GetRate(1, 4s, 14s), 4, 0.3);
  EXPECT_LT(simulation.GetMaxQueueTime(), 2s);
}

// The jobs of test_jobs_get_their_weighted_shares. The lightest has 2.9 s of its share in flight.
TEST(FairnessTest, DeepQueueTakesNoOverdraftWhenJobsStart) {
  FairnessScenario scenario =
      MakeScenario(4, {MakeWriter("light", 1, 96), MakeWriter("medium", 2, 72), MakeWriter("heavy", 4, 60)});
  scenario.disks.assign(4, {.bandwidth_bytes_per_s = 16 * kMiB});
  scenario.has_late_timers = true;
  for (FairnessJob& job : scenario.jobs) {
    job.pattern = FairnessPattern::kRandomWrite;
    job.request_size = job.stripe_unit = 128 * kKiB;
    job.input_size = 16 * kMiB;
  }
  // Even without any overdraft, one run in nine is over 0.25 off in its first seconds.
  constexpr uint64_t kSeedCount = 16;
  std::map<Duration, double> mean_ratios;  // By the window's beginning.
  for (scenario.seed = 1; scenario.seed <= kSeedCount; ++scenario.seed) {
    Simulation simulation(scenario);
    simulation.RunFor(8s);
    for (Duration begin = 1s; begin <= 5s; begin += 1s) {
      const auto get_rate = [&](size_t job) { return simulation.GetRate(job, begin, begin + 3s); };
      const double ratio = 7 * get_rate(0) / (get_rate(0) + get_rate(1) + get_rate(2));
      mean_ratios[begin] += ratio / kSeedCount;
      EXPECT_NEAR(ratio, 1,
                  begin == 1s   ? 0.45
                  : begin == 2s ? 0.3
                                : 0.15)
          << "seed " << scenario.seed << " from " << ConvertToSeconds(begin) << " s";
    }
  }
  for (const auto& [begin, ratio] : mean_ratios)
    EXPECT_NEAR(ratio, 1,
                begin == 1s   ? 0.25
                : begin == 2s ? 0.12
                              : 0.05)
        << "from " << ConvertToSeconds(begin) << " s";
}

TEST(FairnessTest, SmallReadsWaitForOneSlice) {
  FairnessScenario scenario = MakeScenario(8, {MakeWriter("checkpoint", 8), MakeSmallReader("analysis")});
  scenario.jobs[1].requests_per_s = 40;
  Simulation simulation(scenario);
  simulation.RunFor(20s);
  EXPECT_LT(simulation.GetLatencyPercentile(1, 0.99), 15ms);
}

TEST(FairnessTest, NarrowSmallReadsStayFastWhileWideWriterMovesAway) {
  FairnessScenario scenario =
      MakeScenario(32, {MakeWriter("checkpoint", 8, 256), MakeSmallReader("stations")});
  scenario.jobs[1].disk_count = 3;
  scenario.jobs[1].requests_per_s = 300;
  Simulation simulation(scenario);
  simulation.StopJob(1);
  simulation.RunFor(2s);
  simulation.StartJob(1);
  simulation.RunFor(3s);
  simulation.ResetStatistics();
  simulation.RunFor(10s);
  EXPECT_LT(simulation.GetLatencyPercentile(1, 0.99), 30ms);
  EXPECT_GT(simulation.GetRate(0, 5s, 15s), 0.95 * 29 * kDiskRate / 2);
}

TEST(FairnessTest, RandomReaderGetsSeekDiscountTimesItsWeightedTime) {
  Simulation simulation(MakeScenario(8, {MakeWriter("checkpoint", 8), MakeSmallReader("scan")}));
  simulation.RunFor(12s);
  const double read_cost = (ConvertToSeconds(kDisk.seek_time) * kDisk.bandwidth_bytes_per_s + 4 * kKiB) / 4;
  const double scan_cost_per_s = simulation.GetRate(1, 2s, 12s) / (4 * kKiB) * read_cost;
  EXPECT_NEAR(simulation.GetRate(0, 2s, 12s) / scan_cost_per_s, 8, 0.8);
  EXPECT_GT(simulation.GetRate(0, 2s, 12s), 0.72 * 4 * kDiskRate);
}

TEST(FairnessTest, ReservationAndLimitAreClusterWide) {
  FairnessScenario scenario =
      MakeScenario(16, {MakeWriter("heavy", 100), MakeWriter("reserved", 1), MakeWriter("limited", 100)});
  scenario.jobs[1].settings.reservation_bytes_per_s = 75 * kMiB;
  scenario.jobs[2].settings.limit_bytes_per_s = 5 * kMiB;
  Simulation simulation(scenario);
  simulation.RunFor(13s);

  EXPECT_NEAR(simulation.GetRate(1, 3s, 13s) / kMiB, 75, 5);
  EXPECT_NEAR(simulation.GetRate(2, 3s, 13s) / kMiB, 5, 0.5);
  EXPECT_GT(simulation.GetRate(0, 3s, 13s), 0.93 * (8 * kDiskRate - 80 * kMiB));
  EXPECT_LT(simulation.GetMaxQueueTime(), 2s);
}

TEST(FairnessTest, WeightChangeTakesEffectWithinOneSecond) {
  Simulation simulation(MakeScenario(8, {MakeWriter("first", 1), MakeWriter("second", 1)}));
  simulation.RunFor(3s);
  simulation.UpdateSettings({.name = "first", .weight = 4});
  simulation.RunFor(3s);
  EXPECT_NEAR(simulation.GetRate(0, 4s, 6s) / (4 * kDiskRate), 0.8, 0.04);
  EXPECT_NEAR(simulation.GetRate(1, 4s, 6s) / (4 * kDiskRate), 0.2, 0.04);
}

TEST(FairnessTest, SplittingAnAccountIntoJobsGainsNothing) {
  FairnessScenario scenario = MakeScenario(8, {MakeWriter("single", 2)});
  scenario.accounts = {{.name = "team", .weight = 2}};
  for (int index = 0; index < 6; ++index) {
    scenario.jobs.push_back(MakeWriter(fmt::format("part-{}", index), index == 0 ? 5 : 1, 16));
    scenario.jobs.back().settings.account = "team";
  }
  Simulation simulation(scenario);
  simulation.RunFor(12s);
  EXPECT_NEAR(simulation.GetRate(0, 2s, 12s) / (4 * kDiskRate), 0.5, 0.025);
  EXPECT_NEAR(simulation.GetRate(1, 2s, 12s) / (4 * kDiskRate), 0.25, 0.025);
}

TEST(FairnessTest, EveryShardKnowsTheSharesWhileAnotherIsDown) {
  FairnessScenario scenario = MakeScenario(21, {MakeWriter("light", 1), MakeWriter("heavy", 3)});
  for (FairnessJob& job : scenario.jobs) {
    job.first_disk = 1;
    job.disk_count = 20;
  }
  Simulation simulation(scenario);
  simulation.cluster().StopServer({0});
  simulation.RunFor(8s);
  for (uint32_t index = 1; index < 21; ++index) {
    const std::vector<JobStatistics> statistics = simulation.FetchStatistics(index).shares;
    ASSERT_EQ(statistics.size(), 2);
    for (const JobStatistics& job : statistics) {
      EXPECT_NEAR(job.bytes_per_s / (10 * kDiskRate), job.weight / 4, 0.04);
      EXPECT_NEAR(job.entitled_share, job.weight / 4, 0.06);
      EXPECT_EQ(job.disk_count, 20);
    }
  }
}

// The jobs of workloads/weights.toml.
FairnessScenario MakeTwentyJobScenario() {
  // Weight, first disk and disk count.
  constexpr std::array<uint32_t, 3> kKinds[] = {{1, 0, 16}, {2, 0, 16}, {4, 0, 16},
                                                {2, 0, 8},  {1, 4, 8},  {3, 8, 8}};
  FairnessScenario scenario{.disks = std::vector<DiskModel>(16, kReferenceDisk)};
  for (size_t index = 0; index < 20; ++index) {
    const auto [weight, first_disk, disk_count] = kKinds[index < 17 ? (index + 3) % std::size(kKinds) : 1];
    FairnessJob& job = scenario.jobs.emplace_back(MakeWriter(fmt::format("job-{}", index), weight, 64));
    job.first_disk = first_disk;
    job.disk_count = disk_count;
    if (index < 17) continue;
    job.pattern = FairnessPattern::kStreamRead;
    job.process_count = 32;
    job.request_size = kMiB;
  }
  return scenario;
}

Duration GetMaxLatency(const Simulation& simulation) {
  Duration latency{};
  for (size_t index = 0; index < simulation.scenario().jobs.size(); ++index)
    latency = std::max(latency, simulation.GetLatencyPercentile(index, 1));
  return latency;
}

TEST(FairnessTest, TwentyJobsOfDifferentWidthsGetTheirShares) {
  Simulation simulation(MakeTwentyJobScenario());
  EXPECT_GE(MeasureMix(simulation, 2s, 28s, 0).min_share, 0.95);
  EXPECT_LT(GetMaxLatency(simulation), 2s);
}

// The first two disks limit both readers. Each has about 0.5 s of its share in flight.
TEST(FairnessTest, SharesAndAdmittedWaitHoldBehindTwoContendedDisks) {
  FairnessScenario scenario = MakeScenario(16, {MakeWriter("wide", 1, 96), MakeWriter("narrow", 1, 96)});
  for (FairnessJob& job : scenario.jobs) job.pattern = FairnessPattern::kStreamRead;
  scenario.jobs[1].disk_count = 2;
  Simulation simulation(scenario);
  const MixResult result = MeasureMix(simulation, 10s, 10s, 0);
  EXPECT_GT(result.min_share, 0.95);
  EXPECT_LT(result.max_queue_time, 2s);
  EXPECT_LT(GetMaxLatency(simulation), 2s);
}

TEST(FairnessTest, AdmittedWaitHoldsWhenAHeavyJobArrives) {
  Simulation simulation(MakeScenario(4, {MakeWriter("light", 1, 1000), MakeWriter("heavy", 1000, 1000)}));
  simulation.StopJob(1);
  simulation.RunFor(3s);
  simulation.StartJob(1);
  simulation.RunFor(10s);
  EXPECT_GT(simulation.GetRate(1, 3s, 13s), 0.8 * 2 * kDiskRate);
  EXPECT_LT(simulation.GetMaxQueueTime(), 2s);
}

TEST(FairnessTest, AdmittedWaitHoldsWhenHundredsOfJobsStartAtOnce) {
  FairnessScenario scenario = MakeScenario(4, {});
  for (int index = 0; index < 300; ++index) {
    FairnessJob& job = scenario.jobs.emplace_back(MakeWriter(fmt::format("job-{}", index), 1 + index % 3, 4));
    if (index % 4 == 0) job.pattern = FairnessPattern::kStreamRead;
  }
  Simulation simulation(scenario);
  simulation.RunFor(6s);
  EXPECT_LT(simulation.GetMaxQueueTime(), 2s);
}

// Each light job is owed three requests in 10 s, and has eight in flight on all disks.
TEST(FairnessTest, JobsThatAreOwedFewRequestsGetNeitherMoreNorLess) {
  constexpr size_t kLightJobCount = 120;
  constexpr double kLightRate = 0.3 * 256 * kKiB;
  FairnessScenario scenario =
      MakeScenario(8, {MakeWriter("heavy", 4 * kDiskRate / kLightRate - kLightJobCount, 256)});
  scenario.jobs[0].pattern = FairnessPattern::kPinnedWrite;  // No disk is ever idle.
  for (size_t index = 0; index < kLightJobCount; ++index) {
    FairnessJob& job = scenario.jobs.emplace_back(MakeWriter(fmt::format("light-{}", index), 1, 8));
    if (index % 3 == 0) job.pattern = FairnessPattern::kStreamRead;
  }
  Simulation simulation(scenario);
  simulation.RunFor(16s);
  double read_rate = 0;
  double write_rate = 0;
  for (size_t index = 1; index <= kLightJobCount; ++index)
    (scenario.jobs[index].IsWriter() ? write_rate : read_rate) += simulation.GetRate(index, 6s, 16s);
  const double rate_per_weight = simulation.GetRate(0, 6s, 16s) / scenario.jobs[0].settings.weight;
  EXPECT_NEAR(read_rate / (kLightJobCount / 3.0) / rate_per_weight, 1, 0.15);
  EXPECT_NEAR(write_rate / (kLightJobCount * 2 / 3.0) / rate_per_weight, 1, 0.15);
  EXPECT_LT(simulation.GetMaxQueueTime(), 2s);
}

// The heavy job uses only disks 1 and 2, so many writes of the light one have one idle and one contended
// disk.
TEST(FairnessTest, BothDisksOfAWriteMustAdmitIt) {
  FairnessScenario scenario = MakeScenario(4, {MakeWriter("light", 1, 1000), MakeWriter("heavy", 50, 100)});
  scenario.jobs[0].pattern = FairnessPattern::kPinnedWrite;
  scenario.jobs[1].first_disk = 1;
  scenario.jobs[1].disk_count = 2;
  Simulation simulation(scenario);
  const MixResult result = MeasureMix(simulation, 3s, 10s, 0);
  EXPECT_GT(simulation.GetRate(1, 3s, 13s), 0.9 * kDiskRate);
  EXPECT_LT(result.max_queue_time, 2s);
}

TEST(FairnessTest, BlockingWriterUnderItsShareWaitsForOneSliceOnFlash) {
  FairnessScenario scenario = MakeScenario(2, {MakeWriter("reader", 4), MakeWriter("journal", 1, 1)});
  scenario.disks.assign(2, {500 * kMiB, 100us, 50us});
  scenario.jobs[0].pattern = FairnessPattern::kStreamRead;
  scenario.jobs[1].request_size = 32 * kKiB;
  Simulation simulation(scenario);
  simulation.RunFor(1s);
  simulation.ResetStatistics();
  simulation.RunFor(1s);
  EXPECT_LT(simulation.GetLatencyPercentile(1, 0.99), 2ms);
}

TEST(FairnessTest, WriterThatHasLeftContendedDisksKeepsItsShare) {
  FairnessScenario scenario = MakeScenario(10, {MakeWriter("wide", 1, 256), MakeWriter("narrow", 100)});
  scenario.jobs[1].disk_count = 3;
  Simulation simulation(scenario);
  EXPECT_GT(MeasureMix(simulation, 9s, 10s).min_share, 0.9);
}

TEST(FairnessTest, DeepQueuesLeaveMemoryForOtherJobsOnFastDisks) {
  FairnessScenario scenario = MakeScenario(
      2, {MakeWriter("first", 1, 2000), MakeWriter("second", 1, 2000), MakeWriter("reader", 1, 64)});
  scenario.disks.assign(2, {500 * kMiB, 100us, 50us});
  scenario.jobs[2].pattern = FairnessPattern::kStreamRead;
  scenario.jobs[2].request_size = kMiB;
  Simulation simulation(scenario);
  EXPECT_GT(MeasureMix(simulation, 3s, 10s).min_share, 0.9);
}

class RandomMixTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomMixTest, KeepsThePromises) {
  Simulation simulation(GenerateMix(GetParam(), {.max_disk_count = 12, .max_job_count = 20}));
  const MixResult result = MeasureMix(simulation, 6s, 11s);
  EXPECT_GE(result.min_share, 0.8);
  EXPECT_GT(result.throughput_ratio, 0.9);
  EXPECT_LT(result.max_queue_time, 2s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomMixTest, testing::Range<uint64_t>(1, 10));

}  // namespace
}  // namespace fairfs
