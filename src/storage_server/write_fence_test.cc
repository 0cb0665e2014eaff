#include "storage_server/write_fence.h"

#include <gtest/gtest.h>

#include "fakes/manual_executor.h"

namespace fairfs {
namespace {

constexpr FencedWriter kWriter{ClientId{1}, FileId{2}};

ClockReading MakeReading(uint64_t clock_id, Duration time) { return {clock_id, TimePoint(time)}; }

TEST(WriteFenceTest, IsDrainedOnlyAfterTheEarlierWritesHaveEnded) {
  ManualExecutor executor;
  WriteFence fence(executor);
  std::shared_ptr<void> earlier_write = fence.TrackWrite();
  fence.Update({kWriter}, MakeReading(1, 1s));
  const std::shared_ptr<void> later_write = fence.TrackWrite();
  fence.Update({kWriter}, MakeReading(1, 2s));
  EXPECT_EQ(fence.GetDrainedClock().clock_id, 0);
  earlier_write.reset();
  EXPECT_EQ(fence.GetDrainedClock().time, TimePoint(1s));
}

TEST(WriteFenceTest, OvertakenReplyChangesNothing) {
  ManualExecutor executor;
  WriteFence fence(executor);
  fence.Update({kWriter}, MakeReading(1, 2s));
  fence.Update({}, MakeReading(1, 1s));
  EXPECT_TRUE(fence.IsFenced(kWriter));
  EXPECT_FALSE(fence.IsFenced({kWriter.client, FileId{3}}));
  fence.Update({}, MakeReading(1, 3s));
  EXPECT_FALSE(fence.IsFenced(kWriter));
}

TEST(WriteFenceTest, FenceOutlastsTheLeasesOfItsLeader) {
  ManualExecutor executor;
  WriteFence fence(executor);
  fence.Update({kWriter}, MakeReading(1, 2s));
  fence.Update({}, MakeReading(3, 1s));
  executor.RunFor(kFileLeaseDuration);
  EXPECT_TRUE(fence.IsFenced(kWriter));
  executor.RunFor(kLeaseExpiryTime);
  EXPECT_FALSE(fence.IsFenced(kWriter));
}

}  // namespace
}  // namespace fairfs
