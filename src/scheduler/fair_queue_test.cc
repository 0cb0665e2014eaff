// One disk. tests/fairness covers clusters.
#include "scheduler/fair_queue.h"

#include "common/test_support.h"
#include "scheduler/admission_controller.h"
#include "scheduler/tuning.h"

namespace fairfs {
namespace {

constexpr JobId kFirst = MakeJobId("first");
constexpr JobId kSecond = MakeJobId("second");
constexpr uint64_t kSliceSize = 256 * kKiB;
constexpr Duration kSliceTime = 2ms;

class FairQueueTest : public testing::Test {
 protected:
  FairQueueTest() {
    queue_.SetDiskCosts(
        {.streaming_bytes_per_s = kSliceSize / ConvertToSeconds(kSliceTime), .seek_time = 4ms});
    queue_.SetJobWeights(weights_);
  }

  // Serves write slices of `jobs`, which stay backlogged, and returns the count for each.
  std::map<JobId, double> ServeSlices(std::initializer_list<JobId> jobs, int count) {
    std::map<JobId, double> counts;
    for (int slice = 0; slice < count; ++slice) {
      for (const JobId job : jobs) queue_.SetBacklog(job, Backlog{executor_.GetTime()});
      if (const std::optional<JobId> job = queue_.PickNext().job) {
        queue_.Charge(*job, /*is_write=*/true, kSliceSize, kSliceTime);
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
  EXPECT_EQ(queue_.PickNext().reason, TurnReason::kBurst);
  queue_.SetBacklog(kSecond, std::nullopt);
  EXPECT_EQ(queue_.PickNext().job, kFirst);
}

TEST_F(FairQueueTest, LightJobGetsItsShareWhileTheDominantWritersQueueIsShort) {
  weights_.SetTable({.jobs = {{.name = "first", .weight = 9}}});
  std::map<bool, int> light_counts;
  for (int slice = 0; slice < 15000; ++slice) {
    const bool is_queue_long = slice / 50 % 2 == 0;
    queue_.SetBacklog(kFirst, Backlog{.oldest_arrival_time = executor_.GetTime(),
                                      .write_time = is_queue_long ? 50ms : 1ms});
    queue_.SetBacklog(kSecond, Backlog{executor_.GetTime()});
    const JobId job = queue_.PickNext().job.value();
    queue_.Charge(job, /*is_write=*/true, kSliceSize, kSliceTime);
    if (job == kSecond && slice >= 5000) ++light_counts[is_queue_long];
    executor_.RunFor(kSliceTime);
  }
  EXPECT_NEAR(light_counts[false] + light_counts[true], 1000, 50);
  EXPECT_LT(light_counts[true], 200);
}

TEST_F(FairQueueTest, SeekBoundReadCostsItsDiscountedTime) {
  EXPECT_NEAR(queue_.Charge(kFirst, /*is_write=*/false, 4 * kKiB, 4ms), kSliceSize / 2.0, 1);
  EXPECT_EQ(queue_.Charge(kFirst, /*is_write=*/false, kSliceSize, 6ms), kSliceSize);
  EXPECT_EQ(queue_.Charge(kFirst, /*is_write=*/true, 4 * kKiB, 4ms), 4 * kKiB);
}

TEST_F(FairQueueTest, LimitLeavesTheDiskIdleUntilTheRetryTime) {
  weights_.SetTable({.jobs = {{.name = "first", .limit_bytes_per_s = 10 * kSliceSize}}});
  ServeSlices({kFirst}, 1000);
  // Each slice is one of two copies.
  EXPECT_NEAR(ServeSlices({kFirst}, 5000)[kFirst], 200, 5);
  while (queue_.PickNext().job) queue_.Charge(kFirst, /*is_write=*/true, kSliceSize, kSliceTime);
  EXPECT_LE(queue_.PickNext().retry_time, executor_.GetTime() + 100ms);
}

TEST_F(FairQueueTest, OverdueRequestOvertakesHeavierJob) {
  weights_.SetTable({.jobs = {{.name = "second", .weight = 1000}}});
  ServeSlices({kFirst, kSecond}, 100);
  queue_.SetBacklog(kFirst, Backlog{executor_.GetTime() - kDeadline});
  EXPECT_GT(ServeSlices({kSecond}, 40)[kFirst], 0);
}

TEST_F(FairQueueTest, ClientWaitCountsTowardsTheDeadlineOnlyWithinTheShare) {
  for (const auto& [outstanding_bytes, expected_reason] :
       {std::pair(kMiB, TurnReason::kDeadline), std::pair(kTiB, TurnReason::kWeight)}) {
    FairQueue queue(executor_);
    queue.RecordArrival({.job = kFirst});
    queue.SetClusterUsage(
        {{.job = kFirst, .disk_count = 1, .outstanding_bytes = static_cast<float>(outstanding_bytes)}}, 1);
    queue.RecordArrival({.job = kFirst, .client_wait = 1s});
    queue.SetBacklog(kFirst, Backlog{executor_.GetTime()});
    executor_.RunFor(kDeadline - 1s);
    EXPECT_EQ(queue.PickNext().reason, expected_reason);
  }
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

TEST_F(FairQueueTest, AdmissionDefersTheExcessAndTakesOlderRequestsFirst) {
  AdmissionController admission(executor_, queue_);
  const auto admit = [&](Duration age) {
    return admission.Admit({.job = kFirst, .ordering_key = executor_.GetWallTime() - age, .client_wait = age},
                           4 * kMiB);
  };
  int admitted_count = 0;
  while (!admit(0s)) ++admitted_count;
  EXPECT_NEAR(admitted_count * 4.0 * kMiB / kSliceSize * ConvertToSeconds(kSliceTime),
              ConvertToSeconds(kAdmittedWait), 0.1);
  EXPECT_GT(admit(1s).value_or(ServiceReceipt()).retry_delay, 0s);

  admission.Release(kFirst, 4 * kMiB);
  EXPECT_TRUE(admit(0s).has_value());
  EXPECT_FALSE(admit(1s).has_value());
}

TEST_F(FairQueueTest, AdmissionBoundsMemoryAndKeepsRoomForNewJobs) {
  AdmissionController admission(executor_, queue_, /*max_admitted_bytes=*/64 * kMiB);
  uint64_t admitted_bytes = 0;
  for (uint64_t job = 1; job <= 100; ++job) {
    const uint64_t previous_bytes = admitted_bytes;
    while (!admission.Admit({.job = {job}}, kMiB)) admitted_bytes += kMiB;
    if (job <= 16) {
      EXPECT_GT(admitted_bytes, previous_bytes);
    }
  }
  EXPECT_EQ(admitted_bytes, 64 * kMiB);
}

TEST(NoteLedgerTest, CountsDuplicatedAndReorderedNotesOnce) {
  NoteLedger ledger;
  EXPECT_EQ(ledger.ConsumeNote({{1}, 100, 100ms}), 100);
  EXPECT_EQ(ledger.ConsumeNote({{1}, 300, 200ms}), 200);
  EXPECT_EQ(ledger.ConsumeNote({{1}, 300, 200ms}), 0);
  EXPECT_EQ(ledger.ConsumeNote({{1}, 200, 150ms}), 0);
  // A disk that meets a client late counts half a second of its history.
  EXPECT_EQ(ledger.ConsumeNote({{2}, 60000, 60s}), 500);
}

TEST(MaxMinAllocationTest, EntitlementIncludesWhatOthersLeave) {
  const MaxMinAllocation allocation({{1, 0.1}, {1, 1}, {2, 1}});
  EXPECT_NEAR(allocation.ComputeEntitlement({2, 1}), 0.6, 1e-9);
  EXPECT_NEAR(allocation.ComputeEntitlement({1, 0.1}), 0.25, 1e-9);
  EXPECT_NEAR(allocation.ComputeEntitlement({3, 0}), 0.45, 1e-9);
  EXPECT_EQ(MaxMinAllocation().ComputeEntitlement({5, 0}), 1);
}

}  // namespace
}  // namespace fairfs
