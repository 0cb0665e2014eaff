#include "scheduler/service_estimator.h"

#include <gtest/gtest.h>

namespace fairfs {
namespace {

constexpr double kUnbounded = 1e18;

TEST(NoteLedgerTest, CountsDuplicatedAndReorderedNotesOnce) {
  NoteLedger ledger;
  EXPECT_EQ(ledger.ConsumeNote({{1}, 100, 100ms}, Duration::max()), 100);
  EXPECT_EQ(ledger.ConsumeNote({{1}, 300, 200ms}, Duration::max()), 200);
  EXPECT_EQ(ledger.ConsumeNote({{1}, 300, 200ms}, Duration::max()), 0);
  EXPECT_EQ(ledger.ConsumeNote({{1}, 200, 150ms}, Duration::max()), 0);
  // A disk that meets a client late counts half a second of its history.
  EXPECT_EQ(ledger.ConsumeNote({{2}, 60000, 60s}, Duration::max()), 500);
}

TEST(NoteLedgerTest, SkipsTheTimeThatTheCountersCover) {
  NoteLedger ledger;
  ledger.ConsumeNote({{1}, 100, 1s}, 50ms);
  EXPECT_DOUBLE_EQ(ledger.ConsumeNote({{1}, 1100, 2s}, 50ms), 50);
}

TEST(ServiceEstimatorTest, EstimateIsTheLargerOfPredictionAndNotes) {
  ServiceEstimator estimator;
  estimator.Restart(/*disk_count=*/4);
  estimator.RecordLocalService(100, kUnbounded);
  EXPECT_EQ(estimator.GetEstimatedCost(), 400);
  EXPECT_FALSE(estimator.RecordNote({{1}, 300, 10ms}, 50ms, kUnbounded));
  EXPECT_TRUE(estimator.RecordNote({{2}, 300, 10ms}, 50ms, kUnbounded));
  EXPECT_EQ(estimator.GetEstimatedCost(), 600);
}

TEST(ServiceEstimatorTest, CountersReplaceTheEstimateWhateverTheNotesSaid) {
  for (const uint64_t noted_cost : {uint64_t{0}, uint64_t{300}, UINT64_MAX}) {
    ServiceEstimator estimator;
    estimator.RecordLocalService(100, kUnbounded);
    estimator.RecordNote({{1}, noted_cost, 10ms}, 50ms, /*max_round_cost=*/5000);
    EXPECT_GE(estimator.GetEstimatedCost(), 100);
    EXPECT_LE(estimator.GetEstimatedCost(), 5000);
    EXPECT_EQ(estimator.CloseRound(), 0);
    EXPECT_EQ(estimator.ApplyCounters(700, 7), 700);
    EXPECT_EQ(estimator.GetEstimatedCost(), 0);
    EXPECT_EQ(estimator.CloseRound(), 0);
  }
}

TEST(ServiceEstimatorTest, WithoutCountersTheNotesStandButCoverAtLeastTheLocalService) {
  for (const auto& [noted_cost, expected_cost] : {std::pair(0U, 100), std::pair(300U, 300)}) {
    ServiceEstimator estimator;
    estimator.RecordLocalService(100, kUnbounded);
    estimator.RecordNote({{1}, noted_cost, 10ms}, Duration::max(), kUnbounded);
    estimator.CloseRound();
    EXPECT_EQ(estimator.CloseRound(), expected_cost);
  }
}

TEST(ServiceEstimatorTest, LearnsTheMultiplier) {
  ServiceEstimator estimator;
  for (int round = 0; round < 50; ++round) {
    estimator.RecordLocalService(10 * kMiB, kUnbounded);
    estimator.CloseRound();
    estimator.ApplyCounters(30 * kMiB, 8);
  }
  EXPECT_NEAR(estimator.GetMultiplier(), 3, 0.05);
}

}  // namespace
}  // namespace fairfs
