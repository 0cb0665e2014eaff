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

TEST(ReplyTrackerTest, OtherUnknownThreadDoesNotEndTheWaitForALockedReply) {
  ManualExecutor executor;
  const auto replies = std::make_shared<ReplyTracker>(executor);
  replies->RecordReply(/*thread_id=*/0, [](Task) {});
  replies->RecordRequest(/*thread_id=*/0);
  EXPECT_FALSE(replies->ForgetAppliedReplies());
  replies->RecordReply(/*thread_id=*/0);
  EXPECT_FALSE(replies->ForgetAppliedReplies());
}

TEST(ReplyTrackerTest, LockedReplyOfAnUnknownThreadTimesOutOnlyIfTheLockHolderMayBeWaiting) {
  ManualExecutor executor;
  const auto replies = std::make_shared<ReplyTracker>(executor);
  bool may_delay_lock_holder = false;
  replies->RecordReply(/*thread_id=*/0, [](Task) {}, [&] { return may_delay_lock_holder; });
  executor.RunFor(1min);
  EXPECT_FALSE(replies->ForgetAppliedReplies());
  may_delay_lock_holder = true;
  EXPECT_TRUE(replies->ForgetAppliedReplies());
  may_delay_lock_holder = false;
  EXPECT_FALSE(replies->ForgetAppliedReplies());
}

}  // namespace
}  // namespace fairfs
