#include "rpc/poll_budget.h"

#include <gtest/gtest.h>

namespace fairfs {
namespace {

// Returns the fraction of 10 s that a loop spends in yields of `yield_time`, with `work_time` between them.
double MeasureYieldFraction(Duration yield_time, Duration work_time, Duration wait_time = 0s) {
  PollBudget budget;
  Duration lost_time{};
  for (TimePoint now(1h); now < TimePoint(1h + 10s); now += work_time) {
    budget.RecordWait(wait_time);
    if (!budget.AllowsPolling(now)) continue;
    now += yield_time;
    lost_time += yield_time;
    budget.RecordYield(yield_time, now);
  }
  return ConvertToSeconds(lost_time) / 10;
}

TEST(PollBudgetTest, CpuBoundNeighbourCostsASmallPartOfTheTime) {
  EXPECT_LT(MeasureYieldFraction(3ms, 100us), 0.07);
}

TEST(PollBudgetTest, ShortYieldsNeverPausePolling) {
  EXPECT_NEAR(MeasureYieldFraction(100us, 100us), 0.5, 0.01);
}

TEST(PollBudgetTest, SharedCorePausesPollingOnlyForLongWaits) {
  EXPECT_LT(MeasureYieldFraction(100us, 100us, /*wait_time=*/500us), 0.04);
  EXPECT_NEAR(MeasureYieldFraction(100us, 100us, /*wait_time=*/50us), 0.5, 0.01);
}

TEST(PollBudgetTest, IdleCoreAllowsPollingForLongWaits) {
  EXPECT_NEAR(MeasureYieldFraction(2us, 2us, /*wait_time=*/5ms), 0.5, 0.01);
  EXPECT_NEAR(MeasureYieldFraction(100us, 9900us, /*wait_time=*/5ms), 0.01, 0.001);
}

TEST(PollBudgetTest, OneLongYieldDoesNotPausePolling) {
  PollBudget budget;
  budget.RecordYield(1s, TimePoint(1h));
  EXPECT_TRUE(budget.AllowsPolling(TimePoint(1h)));
}

}  // namespace
}  // namespace fairfs
