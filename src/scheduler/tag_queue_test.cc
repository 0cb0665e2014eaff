#include "scheduler/tag_queue.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>

namespace fairfs {
namespace {

constexpr double kShareCostPerSecond = 1000;

// Each job is owed kShareCostPerSecond, and starts without credit.
class TagQueueTest : public testing::Test {
 protected:
  JobTags& AddJob(const JobShare& share = {}) {
    JobTags& job = jobs_.emplace_back(JobId{jobs_.size() + 1});
    SetShare(job, share, kShareCostPerSecond);
    queue_.SetHead(job, QueueHead{now_}, now_);
    while (queue_.IsDue(job, now_)) Serve(job, 0.01);
    return job;
  }
  void SetShare(JobTags& job, const JobShare& share, double cost_per_s) {
    queue_.SetEntitlement(job, {.share = share, .cost_per_s = cost_per_s, .floor_cost_per_s = cost_per_s / 8},
                          now_);
  }
  // The job uses one disk.
  void Serve(JobTags& job, double seconds) {
    queue_.UpdateService(job, seconds * kShareCostPerSecond, 0, now_);
    queue_.AdvanceFloor(job, seconds * kShareCostPerSecond, now_);
  }
  double GetAllowedSeconds(const JobTags& job) const {
    return queue_.ComputeAllowance(job, {.wait_seconds = 1}, now_).cost / job.GetShareCostPerSecond();
  }

  TimePoint now_{1h};
  TagQueue queue_;
  std::deque<JobTags> jobs_;
};

TEST_F(TagQueueTest, ServesTheLowestTagUnlessAnotherJobHasWaitedLonger) {
  JobTags& ahead = AddJob();
  JobTags& behind = AddJob();
  Serve(ahead, 0.2);
  EXPECT_EQ(queue_.ChooseJob(now_).job, &behind);
  queue_.SetHead(ahead, QueueHead{now_ - 900ms}, now_);
  EXPECT_EQ(queue_.ChooseJob(now_).job, &ahead);
  EXPECT_EQ(queue_.ChooseJob(now_).reason, TurnReason::kTag);
}

TEST_F(TagQueueTest, JobsWithFullCreditAreServedInArrivalOrderWhateverTheirShares) {
  JobTags& older = jobs_.emplace_back(JobId{1});
  JobTags& larger = jobs_.emplace_back(JobId{2});
  queue_.StartRound(now_);
  SetShare(older, {}, kShareCostPerSecond);
  SetShare(larger, {}, 3 * kShareCostPerSecond);
  queue_.SetHead(older, QueueHead{now_ - 10ms}, now_);
  queue_.SetHead(larger, QueueHead{now_}, now_);
  EXPECT_EQ(queue_.ChooseJob(now_).job, &older);
}

TEST_F(TagQueueTest, WithdrawingAnEstimateRestoresTheTag) {
  JobTags& job = AddJob();
  const double allowed_seconds = GetAllowedSeconds(job);
  queue_.UpdateService(job, 0, 1e15, now_);
  SetShare(job, {}, kShareCostPerSecond);
  EXPECT_LT(GetAllowedSeconds(job), allowed_seconds);
  queue_.UpdateService(job, 0, 0, now_);
  EXPECT_NEAR(GetAllowedSeconds(job), allowed_seconds, 1e-3);
}

TEST_F(TagQueueTest, DebtIsAtMostThreeSecondsAndGetsOnlyAQuarterLongerWhenTheShareFalls) {
  JobTags& job = AddJob();
  Serve(job, 0.5);
  const double allowed_seconds = GetAllowedSeconds(job);
  SetShare(job, {}, kShareCostPerSecond / 100);
  // AddJob leaves a debt of 0.01 s.
  EXPECT_NEAR(GetAllowedSeconds(job), allowed_seconds - (0.5 + 0.01) / 4, 1e-3);
  Serve(job, 1000);
  SetShare(job, {}, kShareCostPerSecond / 100);
  EXPECT_LT(GetAllowedSeconds(job), 0);
  EXPECT_GT(GetAllowedSeconds(job), -2);
}

TEST_F(TagQueueTest, DebtKeepsItsCostWhenTheShareRises) {
  JobTags& steady_job = AddJob();
  JobTags& job = AddJob();
  SetShare(job, {}, kShareCostPerSecond / 7);
  Serve(job, 0.2);
  for (int round = 0; round < 20; ++round) SetShare(job, {}, kShareCostPerSecond);
  Serve(steady_job, 0.2);
  EXPECT_NEAR(GetAllowedSeconds(job), GetAllowedSeconds(steady_job), 0.02);
}

TEST_F(TagQueueTest, OvershootOfTheShareNeverIncreasesADebtAndLeavesItsBoundedPart) {
  JobTags& job = AddJob();
  const double debt_free_seconds = GetAllowedSeconds(job);
  Serve(job, 0.8);
  SetShare(job, {}, kShareCostPerSecond * 4);
  SetShare(job, {}, kShareCostPerSecond);
  EXPECT_NEAR(debt_free_seconds - GetAllowedSeconds(job), 0.8 * 1.25 / 4, 0.02);
}

// Shows a known bug, and fails once that is fixed.
TEST_F(TagQueueTest, Share9OvershootOfTheShareForgivesMostOfADebt) {
  JobTags& job = AddJob();
  Serve(job, 0.8);
  const double expected_seconds = GetAllowedSeconds(job);
  SetShare(job, {}, kShareCostPerSecond * 4);
  SetShare(job, {}, kShareCostPerSecond);
  const double allowed_seconds = GetAllowedSeconds(job);
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(allowed_seconds, expected_seconds, 0.02), "allowed_seconds");
}

TEST_F(TagQueueTest, NoiseInTheShareForgivesNoDebt) {
  JobTags& job = AddJob();
  Serve(job, 0.5);
  const double expected_seconds = GetAllowedSeconds(job);
  for (int round = 0; round < 100; ++round) {
    SetShare(job, {}, 0.9 * kShareCostPerSecond);
    SetShare(job, {}, kShareCostPerSecond);
  }
  EXPECT_NEAR(GetAllowedSeconds(job), expected_seconds, 1e-3);
}

TEST_F(TagQueueTest, IdlenessRepaysDebtAndBanksUnderHalfASecond) {
  JobTags& job = AddJob();
  const double allowed_seconds = GetAllowedSeconds(job);
  Serve(job, 1);
  queue_.RestartJob(job, 1h, now_);
  EXPECT_GT(GetAllowedSeconds(job), allowed_seconds);
  EXPECT_LT(GetAllowedSeconds(job), allowed_seconds + 0.5);
}

TEST_F(TagQueueTest, JobThatIsFarAheadElsewhereKeepsAFloor) {
  JobTags& remote = AddJob();
  JobTags& local = AddJob();
  int remote_turn_count = 0;
  for (int turn = 0; turn < 10000; ++turn) {
    queue_.UpdateService(remote, 100 * kShareCostPerSecond, 0, now_);
    JobTags& job = *queue_.ChooseJob(now_).job;
    queue_.StartTurn(now_);
    Serve(job, 0.01);
    remote_turn_count += &job != &local ? 1 : 0;
  }
  EXPECT_GT(remote_turn_count, 500);
  EXPECT_LT(remote_turn_count, 1500);
}

TEST_F(TagQueueTest, LimitAndReservationOverrideTheWeightTag) {
  JobTags& limited = AddJob({.limit_bytes_per_s = kShareCostPerSecond});
  Serve(limited, 1);
  EXPECT_EQ(queue_.ChooseJob(now_).job, nullptr);
  now_ = queue_.GetRetryTime();
  EXPECT_EQ(queue_.ChooseJob(now_).job, &limited);

  JobTags& reserved = AddJob({.reservation_bytes_per_s = 100 * kShareCostPerSecond});
  Serve(reserved, 2);
  EXPECT_EQ(queue_.ChooseJob(now_).job, &reserved);
  EXPECT_EQ(queue_.ChooseJob(now_).reason, TurnReason::kReservation);
}

}  // namespace
}  // namespace fairfs
