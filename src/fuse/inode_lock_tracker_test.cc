#include "fuse/inode_lock_tracker.h"

#include <gtest/gtest.h>
#include <linux/fuse.h>

#include <array>
#include <set>

#include "fuse/request_gate.h"

namespace fairfs {
namespace {

constexpr uint64_t kDirectory = 1;
constexpr uint64_t kFile = 7;

class InodeLockTrackerTest : public testing::Test {
 protected:
  template <typename... Arguments>
  uint64_t SendRequest(fuse_opcode opcode, uint64_t node, uint32_t thread_id, const Arguments&... arguments) {
    tracker.RecordRequest(BuildFuseMessage(
        fuse_in_header{.opcode = opcode, .unique = ++last_unique, .nodeid = node, .pid = thread_id},
        arguments...));
    return last_unique;
  }

  void AnswerSetattr(uint32_t thread_id) {
    tracker.RecordReply(SendRequest(FUSE_SETATTR, kFile, thread_id, fuse_setattr_in{}), 0, "");
  }
  void StartWait() {
    tracker.WaitUntilApplied(kFile, [this] { ++applied_count; });
  }

  std::vector<std::pair<uint64_t, Task>> lock_waits;
  InodeLockTracker tracker{
      [this](uint64_t node, Task done) { lock_waits.emplace_back(node, std::move(done)); }};
  uint64_t last_unique = 0;
  int applied_count = 0;
};

TEST_F(InodeLockTrackerTest, WaitersShareOneWaitForTheLock) {
  AnswerSetattr(/*thread_id=*/10);
  StartWait();
  StartWait();
  ASSERT_EQ(lock_waits.size(), 1U);
  EXPECT_EQ(applied_count, 0);
  lock_waits[0].second();
  EXPECT_EQ(applied_count, 2);
}

TEST_F(InodeLockTrackerTest, NextRequestOfTheThreadEndsTheWaitUnlessItMayBeEarlier) {
  AnswerSetattr(/*thread_id=*/10);
  StartWait();
  SendRequest(FUSE_LOOKUP, kDirectory, /*thread_id=*/11);
  SendRequest(FUSE_RELEASE, kFile, /*thread_id=*/10);
  EXPECT_EQ(applied_count, 0);
  SendRequest(FUSE_LOOKUP, kDirectory, /*thread_id=*/10);
  EXPECT_EQ(applied_count, 1);
}

TEST_F(InodeLockTrackerTest, ThreadsOutsideThePidNamespaceProveNothing) {
  AnswerSetattr(/*thread_id=*/0);
  SendRequest(FUSE_LOOKUP, kDirectory, /*thread_id=*/0);
  EXPECT_TRUE(tracker.HasUnappliedReply(kFile));
}

TEST_F(InodeLockTrackerTest, WriteEndsTheWaitButWriteBackDoesNot) {
  AnswerSetattr(/*thread_id=*/10);
  StartWait();
  SendRequest(FUSE_WRITE, kFile, /*thread_id=*/11, fuse_write_in{.write_flags = FUSE_WRITE_CACHE});
  EXPECT_EQ(applied_count, 0);
  SendRequest(FUSE_WRITE, kFile, /*thread_id=*/11, fuse_write_in{});
  EXPECT_EQ(applied_count, 1);
}

TEST_F(InodeLockTrackerTest, EarlierWaitForTheLockDoesNotCoverALaterReply) {
  AnswerSetattr(/*thread_id=*/10);
  StartWait();
  AnswerSetattr(/*thread_id=*/11);
  lock_waits[0].second();
  EXPECT_TRUE(tracker.HasUnappliedReply(kFile));
}

TEST_F(InodeLockTrackerTest, CreationIsAppliedUnderTheDirectorysLockAndLinkUnderTheFiles) {
  tracker.RecordReply(SendRequest(FUSE_LINK, kDirectory + 1, /*thread_id=*/10, fuse_link_in{kFile}), 0, "");
  tracker.RecordReply(SendRequest(FUSE_CREATE, kDirectory, /*thread_id=*/11), 0,
                      BuildFuseMessage(fuse_entry_out{.nodeid = kFile}));
  StartWait();
  std::set<uint64_t> locks;
  for (size_t index = 0; index < lock_waits.size(); ++index) {
    EXPECT_EQ(applied_count, 0);
    locks.insert(lock_waits[index].first);
    std::exchange(lock_waits[index].second, nullptr)();
  }
  EXPECT_EQ(locks, (std::set{kDirectory, kFile}));
  EXPECT_EQ(applied_count, 1);
}

TEST_F(InodeLockTrackerTest, TruncationLastsFromTheRemovalOfCapabilitiesUntilTheLockIsFree) {
  tracker.RecordReply(
      SendRequest(FUSE_REMOVEXATTR, kFile, /*thread_id=*/10, std::to_array("security.capability")),
      -EOPNOTSUPP, "");
  EXPECT_TRUE(tracker.MayBeTruncating(kFile));
  const uint64_t unique =
      SendRequest(FUSE_SETATTR, kFile, /*thread_id=*/10, fuse_setattr_in{.valid = FATTR_SIZE});
  EXPECT_TRUE(tracker.MayBeTruncating(kFile));
  tracker.RecordReply(unique, -EPERM, "");
  StartWait();
  EXPECT_TRUE(tracker.MayBeTruncating(kFile));
  lock_waits.at(0).second();
  EXPECT_FALSE(tracker.MayBeTruncating(kFile));
}

TEST_F(InodeLockTrackerTest, FailuresChangeNothing) {
  tracker.RecordReply(SendRequest(FUSE_SETATTR, kFile, /*thread_id=*/10, fuse_setattr_in{}), -EPERM, "");
  std::function<void()> record_removal = tracker.BeginLinkRemoval(kFile, /*thread_id=*/10);
  EXPECT_TRUE(tracker.MayDecrementLinkCount(kFile));
  record_removal = nullptr;
  EXPECT_FALSE(tracker.MayDecrementLinkCount(kFile) || tracker.HasUnappliedReply(kFile));
}

}  // namespace
}  // namespace fairfs
