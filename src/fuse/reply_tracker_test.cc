#include "fuse/reply_tracker.h"

#include <gtest/gtest.h>

#include "fakes/manual_executor.h"

namespace fairfs {
namespace {

TEST(ReplyTrackerTest, LockedReplyOfAnUnknownThreadIsAppliedOnceItsLockIsFree) {
  ManualExecutor executor;
  const auto replies = std::make_shared<ReplyTracker>(executor);
  std::vector<Task> lock_waits;
  replies->RecordReply(/*thread_id=*/0, [&](Task done) { lock_waits.push_back(std::move(done)); });
  bool is_applied = false;
  replies->WaitUntilApplied([&] { is_applied = true; });
  executor.RunFor(1s);
  EXPECT_FALSE(is_applied);
  ASSERT_EQ(lock_waits.size(), 1U);
  lock_waits.front()();
  executor.RunFor(10ms);
  EXPECT_TRUE(is_applied);
}

}  // namespace
}  // namespace fairfs
