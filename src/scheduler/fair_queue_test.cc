// One disk. tests/fairness covers clusters.
#include "scheduler/fair_queue.h"

#include "common/test_support.h"
#include "scheduler/admission_controller.h"

namespace fairfs {
namespace {

constexpr JobId kFirst = MakeJobId("first");
constexpr JobId kSecond = MakeJobId("second");
constexpr uint64_t kSliceSize = 256 * kKiB;
constexpr Duration kSliceTime = 2ms;
constexpr Slice kWriteSlice{.is_write = true, .bytes = kSliceSize, .device_time = kSliceTime};

class FairQueueTest : public testing::Test {
 protected:
  FairQueueTest() {
    queue_.SetDiskCosts(
        {.streaming_bytes_per_s = kSliceSize / ConvertToSeconds(kSliceTime), .seek_time = 4ms});
    queue_.SetJobWeights(weights_);
    executor_.SchedulePeriodically(100ms, [this] { queue_.SetClusterUsage(queue_.CloseRound(), 1); });
  }

  // Serves write slices of `jobs`, which stay backlogged, and returns the count for each.
  std::map<JobId, double> ServeSlices(std::initializer_list<JobId> jobs, int count) {
    std::map<JobId, double> counts;
    for (int slice = 0; slice < count; ++slice) {
      for (const JobId job : jobs) queue_.SetBacklog(job, Backlog{executor_.GetTime()});
      if (const std::optional<JobId> job = queue_.PickNext().job) {
        queue_.Charge(*job, kWriteSlice);
        ++counts[*job];
      }
      executor_.RunFor(kSliceTime);
    }
    return counts;
  }

  ManualExecutor executor_;
  JobWeights weights_;
  FairQueue queue_{executor_};
};

TEST_F(FairQueueTest, SharesFollowWeightsOfOneToOneThousand) {
  weights_.SetTable({.jobs = {{.name = "second", .weight = 1000}}});
  ServeSlices({kFirst, kSecond}, 1000);  // Spends the initial credit.
  EXPECT_NEAR(ServeSlices({kFirst, kSecond}, 100100)[kFirst], 100, 15);
}

TEST_F(FairQueueTest, ReturningJobHasBoundedCredit) {
  ServeSlices({kFirst, kSecond}, 500);
  queue_.SetBacklog(kSecond, std::nullopt);
  ServeSlices({kFirst}, 10000);
  EXPECT_GT(ServeSlices({kFirst, kSecond}, 1000)[kFirst], 400);
}

TEST_F(FairQueueTest, ShortBacklogPreemptsAndTheTurnContinues) {
  ServeSlices({kFirst}, 505);
  queue_.SetBacklog(kSecond, Backlog{.oldest_arrival_time = executor_.GetTime(), .is_short = true});
  EXPECT_EQ(queue_.PickNext().job, kSecond);
  EXPECT_EQ(queue_.PickNext().reason, TurnReason::kPreemption);
  queue_.SetBacklog(kSecond, std::nullopt);
  EXPECT_EQ(queue_.PickNext().job, kFirst);
}

TEST_F(FairQueueTest, LightJobGetsItsShareWhileTheDominantWritersQueueIsShort) {
  weights_.SetTable({.jobs = {{.name = "first", .weight = 9}}});
  std::map<bool, int> light_counts;
  for (int slice = 0; slice < 15000; ++slice) {
    const bool is_queue_long = slice / 50 % 2 == 0;
    queue_.SetBacklog(kFirst, Backlog{.oldest_arrival_time = executor_.GetTime(),
                                      .write_bytes = is_queue_long ? 25 * kSliceSize : kSliceSize / 2});
    queue_.SetBacklog(kSecond, Backlog{executor_.GetTime()});
    const JobId job = queue_.PickNext().job.value();
    queue_.Charge(job, kWriteSlice);
    if (job == kSecond && slice >= 5000) ++light_counts[is_queue_long];
    executor_.RunFor(kSliceTime);
  }
  EXPECT_NEAR(light_counts[false] + light_counts[true], 1000, 50);
  EXPECT_LT(light_counts[true], 200);
}

TEST_F(FairQueueTest, DiskWaitsForTheDominantJobForAtMostTwoSeekTimes) {
  weights_.SetTable({.jobs = {{.name = "first", .weight = 9}}});
  queue_.SetDiskCosts(
      {.streaming_bytes_per_s = kSliceSize / ConvertToSeconds(kSliceTime), .seek_time = 100us});
  ServeSlices({kFirst, kSecond}, 1000);
  for (int slice = 0; slice < 50; ++slice) queue_.Charge(kSecond, kWriteSlice);
  queue_.SetBacklog(kFirst, std::nullopt);
  EXPECT_EQ(queue_.PickNext().retry_time, executor_.GetTime() + 200us);
}

TEST_F(FairQueueTest, ReadOfALimitedJobKeepsItsClientWaitDuringReadAhead) {
  weights_.SetTable({.jobs = {{.name = "first", .limit_bytes_per_s = kGiB}}});
  const TimePoint arrival_time = executor_.GetTime();
  queue_.RecordArrival({.job = kFirst, .client_wait = 1s}, /*is_write=*/false, kSliceSize);
  executor_.RunFor(150ms);
  queue_.SetBacklog(kFirst, Backlog{executor_.GetTime()});  // Only read-ahead is queued.
  queue_.SetBacklog(kFirst, std::nullopt);
  queue_.SetBacklog(kFirst, Backlog{arrival_time});
  queue_.Charge(kFirst, {.bytes = kSliceSize});
  const JobUsage usage = queue_.CloseRound().at(0);
  EXPECT_NEAR(usage.wait_cost_per_s / usage.cost_per_s, 1.15, 0.01);
}

TEST_F(FairQueueTest, WriteKeepsItsClientWaitWhileTheStoreIsBlocked) {
  const TimePoint arrival_time = executor_.GetTime();
  queue_.RecordArrival({.job = kFirst, .client_wait = 1s}, /*is_write=*/true, kSliceSize);
  queue_.SetBacklog(kFirst, Backlog{arrival_time});
  queue_.SetBacklog(kFirst, std::nullopt);
  executor_.RunFor(150ms);
  queue_.SetBacklog(kFirst, Backlog{arrival_time});
  queue_.Charge(kFirst, kWriteSlice);
  const JobUsage usage = queue_.CloseRound().at(0);
  EXPECT_NEAR(usage.wait_cost_per_s / usage.cost_per_s, 1.15, 0.01);
}

// The first job reads quickly from eleven idle disks, so it is in debt at this one, which the second job
// uses.
class BottleneckTest : public testing::Test {
 protected:
  static constexpr uint32_t kDiskCount = 12;

  BottleneckTest() {
    queue_.SetDiskCosts(
        {.streaming_bytes_per_s = kSliceSize / ConvertToSeconds(kSliceTime), .seek_time = 4ms});
    weights_.SetTable({.jobs = {{.name = "second", .weight = 8}}});
    queue_.SetJobWeights(weights_);
    executor_.SchedulePeriodically(100ms, [this] {
      queue_.Charge(kFirst, {.bytes = kSliceSize, .device_time = kSliceTime});
      UsageList usage = queue_.CloseRound();
      JobUsage& reader = *std::ranges::find(usage, kFirst, &JobUsage::job);
      reader.disk_count = kDiskCount;
      reader.cost_per_s = reader.bytes_per_s = kGiB;
      reader.pending_bytes = kGiB / 2.0;
      queue_.SetClusterUsage(usage, kDiskCount);
    });
    for (int slice = 0; slice < 2000; ++slice) ServeSlice();
  }

  // Returns the job that the disk has served.
  JobId ServeSlice() {
    queue_.SetBacklog(kSecond, Backlog{executor_.GetTime()});
    const JobId job = queue_.PickNext().job.value();
    queue_.Charge(job, {.is_write = job == kSecond, .bytes = kSliceSize, .device_time = kSliceTime});
    executor_.RunFor(kSliceTime);
    return job;
  }

  double ComputeOverdraftBytes(Duration client_wait) {
    const RequestTag tag{.job = kFirst, .client_wait = client_wait};
    return queue_.ComputeAllowance(tag, /*is_write=*/false, kSliceSize, kAdmittedSeconds).overdraft_bytes;
  }

  ManualExecutor executor_;
  JobWeights weights_;
  FairQueue queue_{executor_};
};

TEST_F(BottleneckTest, ReaderGetsAnOverdraftAlthoughFewOfItsPendingBytesAreAtThisDisk) {
  EXPECT_GT(ComputeOverdraftBytes(/*client_wait=*/500ms), 16 * kSliceSize);
}

TEST_F(BottleneckTest, NewRequestGetsNoOverdraft) { EXPECT_EQ(ComputeOverdraftBytes(/*client_wait=*/0s), 0); }

TEST_F(BottleneckTest, DeadlineOfAnOverdraftCountsTheClientWait) {
  const TimePoint arrival_time = executor_.GetTime();
  queue_.RecordArrival({.job = kFirst, .client_wait = 1200ms}, /*is_write=*/false, kSliceSize);
  queue_.SetBacklog(kFirst, Backlog{arrival_time});
  while (ServeSlice() != kFirst) ASSERT_LT(executor_.GetTime() - arrival_time, 500ms);
}

TEST_F(FairQueueTest, SeekBoundReadCostsItsDiscountedTime) {
  EXPECT_NEAR(queue_.Charge(kFirst, {false, 4 * kKiB, 4ms}), kSliceSize / 2.0, 1);
  EXPECT_EQ(queue_.Charge(kSecond, {false, kSliceSize, 6ms}), kSliceSize);
  EXPECT_EQ(queue_.Charge(kFirst, {true, 4 * kKiB, 4ms}), 4 * kKiB);
}

TEST_F(FairQueueTest, SlicesOfOneReadCostNoMoreThanTheWholeRead) {
  const uint64_t first_cost = queue_.Charge(kFirst, {false, kSliceSize / 4, 4500us});
  EXPECT_GT(first_cost, kSliceSize / 2);
  EXPECT_NEAR(first_cost + queue_.Charge(kFirst, {false, kSliceSize, kSliceTime}), 1.25 * kSliceSize, 2);
}

TEST_F(FairQueueTest, LimitLeavesTheDiskIdleUntilTheRetryTime) {
  weights_.SetTable({.jobs = {{.name = "first", .limit_bytes_per_s = 10 * kSliceSize}}});
  ServeSlices({kFirst}, 1000);
  // Each slice is one of two copies.
  EXPECT_NEAR(ServeSlices({kFirst}, 5000)[kFirst], 200, 5);
  while (queue_.PickNext().job) queue_.Charge(kFirst, kWriteSlice);
  EXPECT_LE(queue_.PickNext().retry_time, executor_.GetTime() + 100ms);
}

TEST_F(FairQueueTest, OverdueRequestOvertakesHeavierJob) {
  weights_.SetTable({.jobs = {{.name = "second", .weight = 1000}}});
  ServeSlices({kFirst, kSecond}, 100);
  queue_.SetBacklog(kFirst, Backlog{executor_.GetTime() - 1500ms});
  EXPECT_GT(ServeSlices({kSecond}, 40)[kFirst], 0);
}

TEST_F(FairQueueTest, DeadlineLeavesTimeForAllQueuedWork) {
  weights_.SetTable({.jobs = {{.name = "second", .weight = 1000}}});
  ServeSlices({kFirst, kSecond}, 1000);
  for (const Duration queued_time : {Duration(100ms), Duration(1s)}) {
    queue_.SetBacklog(kFirst, Backlog{executor_.GetTime() - 1s});
    queue_.SetBacklog(kSecond, Backlog{.oldest_arrival_time = executor_.GetTime(),
                                       .write_bytes = queued_time / kSliceTime * kSliceSize});
    queue_.Charge(queue_.PickNext().job.value(), {.is_write = true, .device_time = 100ms});  // Ends the turn.
    EXPECT_EQ(queue_.PickNext().reason == TurnReason::kDeadline, queued_time == 1s);
  }
}

TEST_F(FairQueueTest, WaitInTheClientCountsAsAge) {
  for (const auto& [delayed, other] : {std::pair(kFirst, kSecond), std::pair(kSecond, kFirst)}) {
    FairQueue queue(executor_);
    queue.SetBacklog(other, Backlog{executor_.GetTime() - 200ms});
    queue.RecordArrival({.job = delayed, .client_wait = 400ms}, /*is_write=*/true, kSliceSize);
    queue.SetBacklog(delayed, Backlog{executor_.GetTime()});
    EXPECT_EQ(queue.PickNext().job, delayed);
  }
}

TEST_F(FairQueueTest, RoundsDoNotVisitIdleJobs) {
  for (uint64_t job = 1; job <= 5000; ++job) queue_.Charge({job}, {true, 512, 4us});
  EXPECT_EQ(queue_.GetActiveJobCount(), 5000);
  ServeSlices({kFirst}, 1500);
  EXPECT_EQ(queue_.GetActiveJobCount(), 1);
}

TEST_F(FairQueueTest, HeavyJobsShareEvenlyAfterAVeryLightOneHasAdvancedTheVirtualTime) {
  weights_.SetTable({.jobs = {{.name = "first", .weight = 1e8},
                              {.name = "second", .weight = 3e8},
                              {.name = "light", .weight = 1e-6}}});
  ServeSlices({MakeJobId("light")}, 5000);
  queue_.SetBacklog(MakeJobId("light"), std::nullopt);
  ServeSlices({kFirst, kSecond}, 500);
  EXPECT_NEAR(ServeSlices({kFirst, kSecond}, 2000)[kFirst], 500, 50);
}

TEST_F(FairQueueTest, StreamingRateIsReportedOnlyAfterASecondOfTransfers) {
  ServeSlices({kFirst}, 400);
  EXPECT_EQ(queue_.GetLoad().streaming_bytes_per_s, 0);
  ServeSlices({kFirst}, 200);
  EXPECT_FLOAT_EQ(queue_.GetLoad().streaming_bytes_per_s, kSliceSize / ConvertToSeconds(kSliceTime));
}

TEST_F(FairQueueTest, OlderStripedOperationGoesFirst) {
  for (const auto& [older, younger] : {std::pair(kFirst, kSecond), std::pair(kSecond, kFirst)}) {
    FairQueue queue(executor_);
    queue.SetBacklog(younger, Backlog{executor_.GetTime() - 1ms, executor_.GetWallTime(), 16});
    queue.SetBacklog(older, Backlog{executor_.GetTime(), executor_.GetWallTime() - 1ms, 16});
    EXPECT_EQ(queue.PickNext().job, older);
  }
}

class AdmissionTest : public FairQueueTest {
 protected:
  std::optional<ServiceReceipt> Admit(JobId job, Duration age = 0s) {
    return admission_.Admit({.job = job, .ordering_key = executor_.GetWallTime() - age, .client_wait = age},
                            /*is_write=*/true, kSliceSize);
  }

  // Returns the disk time of the writes that `job` can have admitted.
  Duration FillAllowance(JobId job) {
    Duration time{};
    while (!Admit(job)) time += kSliceTime;
    return time;
  }

  AdmissionController admission_{executor_, queue_};
};

TEST_F(AdmissionTest, LoneJobGetsUnderASecondOfTheDisk) {
  ServeSlices({kFirst}, 1000);
  const Duration time = FillAllowance(kFirst);
  EXPECT_GT(time, 500ms);
  EXPECT_LT(time, 1s);
}

TEST_F(AdmissionTest, OverdraftLeavesMemoryForJobsWithCredit) {
  ServeSlices({kFirst, kSecond}, 2000);
  const RequestTag tag{.job = kFirst, .client_wait = 500ms};
  ASSERT_GT(queue_.ComputeAllowance(tag, /*is_write=*/true, kSliceSize, 1).overdraft_bytes, 16 * kMiB);
  AdmissionController admission(executor_, queue_, /*max_admitted_bytes=*/16 * kMiB);
  uint64_t admitted_bytes = 0;
  while (!admission.Admit(tag, /*is_write=*/true, 64 * kKiB)) admitted_bytes += 64 * kKiB;
  EXPECT_LT(admitted_bytes, 14 * kMiB);
}

TEST_F(AdmissionTest, AllowancesFollowTheWeights) {
  weights_.SetTable({.jobs = {{.name = "second", .weight = 9}}});
  ServeSlices({kFirst, kSecond}, 2000);
  const auto get_drain_rate = [&](JobId job) {
    return queue_.ComputeAllowance({.job = job}, /*is_write=*/true, kSliceSize, /*wait_seconds=*/1)
        .bytes_per_s;
  };
  EXPECT_NEAR(get_drain_rate(kSecond) / get_drain_rate(kFirst), 9, 0.1);
}

TEST_F(AdmissionTest, OlderDeferredRequestsGoFirst) {
  ServeSlices({kFirst}, 1000);
  FillAllowance(kFirst);
  while (!Admit(kFirst, 1s)) {
  }
  for (int index = 0; index < 100; ++index) EXPECT_GT(Admit(kFirst, 0s).value().retry_delay, 0s);
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(Admit(kFirst, 1s).has_value());
  EXPECT_TRUE(Admit(kFirst, 0s).has_value());
  admission_.CancelWrite(kFirst, kSliceSize);
  EXPECT_TRUE(Admit(kFirst, 0s).has_value());
  EXPECT_FALSE(Admit(kFirst, 1s).has_value());
}

TEST_F(AdmissionTest, ThousandJobsTogetherGetLessThanTheDiskCanFinishInTime) {
  Duration time{};
  for (uint64_t job = 1; job <= 1000; ++job) time += FillAllowance({job});
  EXPECT_LT(time, 1s);
}

TEST_F(AdmissionTest, MemoryIsBoundedAndAJobWithCreditFindsRoom) {
  ServeSlices({kFirst}, 1000);
  AdmissionController admission(executor_, queue_, /*max_admitted_bytes=*/16 * kMiB);
  uint64_t admitted_bytes = 0;
  while (!admission.Admit({.job = kFirst}, /*is_write=*/true, 64 * kKiB)) admitted_bytes += 64 * kKiB;
  EXPECT_FALSE(admission.Admit({.job = kSecond}, /*is_write=*/true, 64 * kKiB));
  for (uint64_t job = 1; job <= 100; ++job) {
    while (!admission.Admit({.job = {job}}, /*is_write=*/true, 64 * kKiB)) admitted_bytes += 64 * kKiB;
  }
  EXPECT_LT(admitted_bytes, 16 * kMiB);
}

TEST_F(AdmissionTest, DiskThatHasNeverSoughtAdmitsFewReads) {
  queue_.SetDiskCosts(
      {.streaming_bytes_per_s = kSliceSize / ConvertToSeconds(kSliceTime), .seek_time = 100us});
  ServeSlices({kFirst}, 1000);
  int read_count = 0;
  for (uint64_t job = 1; job <= 1000; ++job)
    read_count += admission_.Admit({.job = {job}}, /*is_write=*/false, kSliceSize) ? 0 : 1;
  // On a slow disk, each takes two seeks of 12 ms.
  EXPECT_LT(read_count * 24ms, 1s);
}

TEST_F(AdmissionTest, JobsThatStartInOneRoundDivideTheDisk) {
  const auto get_drain_rate = [&](JobId job) {
    return queue_.ComputeAllowance({.job = job}, /*is_write=*/true, kSliceSize, /*wait_seconds=*/1)
        .bytes_per_s;
  };
  const double first_rate = get_drain_rate({1});
  for (uint64_t job = 2; job < 100; ++job) get_drain_rate({job});
  EXPECT_NEAR(first_rate / get_drain_rate({100}), 100, 1);
}

TEST(MaxMinAllocationTest, AnotherWeightReplacesTheClaims) {
  const MaxMinAllocation allocation({{1, 1}, {1, 1}, {1, 1}});
  EXPECT_NEAR(allocation.ComputeEntitlement({1, 1}, 2), 0.5, 1e-9);
}

TEST(MaxMinAllocationTest, EntitlementIncludesWhatOthersLeave) {
  const MaxMinAllocation allocation({{1, 0.1}, {1, 1}, {2, 1}});
  EXPECT_NEAR(allocation.ComputeEntitlement({2, 1}, 2), 0.6, 1e-9);
  EXPECT_NEAR(allocation.ComputeEntitlement({1, 0.1}, 1), 0.25, 1e-9);
  EXPECT_NEAR(allocation.ComputeEntitlement({3, 0}, 3), 0.45, 1e-9);
  EXPECT_EQ(MaxMinAllocation().ComputeEntitlement({5, 0}, 5), 1);
}

}  // namespace
}  // namespace fairfs
