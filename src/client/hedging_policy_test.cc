#include "client/hedging_policy.h"

#include <gtest/gtest.h>

namespace fairfs {
namespace {

TEST(HedgingPolicyTest, ReadThatWasDeferredIsHedgedOnlyAfterThePromisedWait) {
  HedgingPolicy policy(/*min_delay=*/10ms, /*initial_delay=*/100ms);
  EXPECT_TRUE(policy.TryHedge(100ms, /*client_wait=*/1ms));
  EXPECT_FALSE(policy.TryHedge(1900ms, /*client_wait=*/150ms));
  EXPECT_TRUE(policy.TryHedge(2s, /*client_wait=*/150ms));
}

TEST(HedgingPolicyTest, ReadsThatUsuallyTakeASecondAreNotHedgedAfterOne) {
  HedgingPolicy policy(/*min_delay=*/10ms, /*initial_delay=*/100ms);
  while (policy.TryHedge(100ms, 0s)) {
  }
  EXPECT_TRUE(policy.TryHedge(1s, 0s));
  for (int index = 0; index < 50; ++index) policy.RecordLatency(1s);
  EXPECT_FALSE(policy.TryHedge(1500ms, 0s));
}

}  // namespace
}  // namespace fairfs
