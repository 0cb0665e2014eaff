#include "client/hedging_policy.h"

#include <gtest/gtest.h>

#include <deque>

namespace fairfs {
namespace {

class HedgingPolicyTest : public testing::Test {
 protected:
  void CompleteReads(int count, Duration server_time, Duration transit_time) {
    for (int index = 0; index < count; ++index) {
      const HedgingPolicy::StartedRead read = policy_.StartRead(kMiB, now_);
      now_ += server_time + transit_time;
      policy_.FinishRead(read, server_time, now_);
    }
  }

  // Keeps 16 reads in flight on a link that delivers one each 200 ms.
  void FillLink() {
    for (int index = 0; index < 64; ++index) {
      while (reads_.size() < 16) reads_.push_back(policy_.StartRead(kMiB, now_));
      now_ += 200ms;
      policy_.FinishRead(reads_.front(), 10ms, now_);
      reads_.pop_front();
    }
  }

  int CountHedges(const HedgingPolicy::LateRead& read) {
    int count = 0;
    while (count < 10000 && policy_.TryHedge(read, now_)) ++count;
    return count;
  }

  HedgingPolicy policy_{/*min_delay=*/10ms, /*initial_delay=*/100ms};
  TimePoint now_ = TimePoint() + 1h;
  std::deque<HedgingPolicy::StartedRead> reads_;
};

TEST_F(HedgingPolicyTest, ReadThatWasDeferredIsHedgedOnlyAfterThePromisedWait) {
  EXPECT_TRUE(policy_.TryHedge({100ms, /*client_wait=*/1ms}, now_));
  EXPECT_FALSE(policy_.TryHedge({1900ms, /*client_wait=*/150ms}, now_));
  EXPECT_TRUE(policy_.TryHedge({2s, /*client_wait=*/150ms}, now_));
}

TEST_F(HedgingPolicyTest, ReadsThatUsuallyTakeASecondAreNotHedgedAfterOne) {
  CountHedges({100ms});
  EXPECT_TRUE(policy_.TryHedge({1s}, now_));
  CompleteReads(50, /*server_time=*/1s, /*transit_time=*/0s);
  EXPECT_FALSE(policy_.TryHedge({1500ms}, now_));
}

TEST_F(HedgingPolicyTest, EveryHedgeHasABudgetAndADecodeCountsEachSource) {
  EXPECT_EQ(CountHedges({.silence = 100ms, .extra_read_count = 8}), 4);
  EXPECT_EQ(CountHedges({.silence = 1min, .extra_read_count = 8}), 4);
  EXPECT_EQ(CountHedges({.silence = 1min, .client_wait = 1s}), 0);
  EXPECT_EQ(CountHedges({.silence = 1min, .is_disk_suspect = true}), 0);
  now_ += HedgingPolicy::kMaxDelay;
  EXPECT_EQ(CountHedges({.silence = 1min, .extra_read_count = 8}), 1);
}

TEST_F(HedgingPolicyTest, OnlyRepliesThroughAnIdleNetworkPayForHedgesAroundAFailedDisk) {
  const HedgingPolicy::LateRead read{.silence = 1min, .extra_read_count = 8, .is_disk_suspect = true};
  CountHedges(read);
  CompleteReads(8, /*server_time=*/0s, /*transit_time=*/200ms);
  EXPECT_EQ(CountHedges(read), 0);
  CompleteReads(16, /*server_time=*/10ms, /*transit_time=*/1ms);
  EXPECT_EQ(CountHedges(read), 2);
}

TEST_F(HedgingPolicyTest, NothingIsHedgedWhileTheLinkIsFull) {
  FillLink();
  EXPECT_FALSE(policy_.TryHedge({5s}, now_));
  EXPECT_FALSE(policy_.TryHedge({.silence = 5s, .is_disk_suspect = true}, now_));
  EXPECT_TRUE(policy_.TryHedge({15s}, now_));
}

TEST_F(HedgingPolicyTest, LastReadIsHedgedOnceTheLinkIsIdle) {
  FillLink();
  for (; reads_.size() > 1; reads_.pop_back()) policy_.FinishRead(reads_.back(), 10ms, now_ += 200ms);
  EXPECT_FALSE(policy_.TryHedge({3s}, now_));
  EXPECT_TRUE(policy_.TryHedge({5s}, now_ + 2s));
}

}  // namespace
}  // namespace fairfs
