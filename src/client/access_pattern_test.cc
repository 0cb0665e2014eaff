#include "client/access_pattern.h"

#include <gtest/gtest.h>

namespace fairfs {
namespace {

TEST(OffsetRateTest, PredictsTheAdvanceOfASteadyWriter) {
  OffsetRate rate;
  for (uint64_t count = 0; count < 900; ++count) {
    const uint64_t advance = rate.PredictAdvance(count * kMiB, TimePoint(1h + count * 1ms), 50ms);
    EXPECT_NEAR(advance, std::min<uint64_t>(count, 50) * kMiB, 1) << count;
  }
}

TEST(OffsetRateTest, StartsAgainAfterAPauseOrARewind) {
  OffsetRate rate;
  rate.PredictAdvance(kGiB, TimePoint(1h), 50ms);
  EXPECT_EQ(rate.PredictAdvance(0, TimePoint(1h + 1ms), 50ms), 0);
  EXPECT_EQ(rate.PredictAdvance(kGiB, TimePoint(2h), 50ms), 0);
}

}  // namespace
}  // namespace fairfs
