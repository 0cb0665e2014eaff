#include "fuse/command_queue.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <thread>

namespace fairfs {
namespace {

class CommandQueueTest : public testing::Test {
 protected:
  void PushBlockedCommand(uint64_t key) {
    queue.Push(
        key,
        [this, released = released] {
          ++call_count;
          released.wait();
          return 0;
        },
        [this](int64_t) { ++completion_count; });
  }

  void WaitForCalls(size_t count) const {
    while (call_count < count) std::this_thread::sleep_for(1ms);
  }

  void FinishCommands() {
    release.set_value();
    while (queue.GetThreadCount() != 0) std::this_thread::sleep_for(1ms);
  }

  CommandQueue queue;
  std::promise<void> release;
  std::shared_future<void> released = release.get_future();
  std::atomic<size_t> call_count = 0;
  std::atomic<size_t> completion_count = 0;
};

TEST_F(CommandQueueTest, ThreadCountIsBoundedWhileAllCallsWait) {
  for (int count = 0; count < 1000; ++count) PushBlockedCommand(0);
  EXPECT_EQ(queue.GetThreadCount(), CommandQueue::kUsualThreadCount);
  for (int second = 1; second < 100; ++second) queue.AddThreadsIfStalled(TimePoint() + second * 1s);
  EXPECT_EQ(queue.GetThreadCount(), CommandQueue::kMaxThreadCount);
  FinishCommands();
  EXPECT_EQ(completion_count, 1000);
}

TEST_F(CommandQueueTest, WaitingCommandsWithOneKeyShareACall) {
  for (uint64_t key = 1; key <= CommandQueue::kUsualThreadCount; ++key) PushBlockedCommand(key);
  WaitForCalls(CommandQueue::kUsualThreadCount);
  for (int count = 0; count < 10; ++count) PushBlockedCommand(1);
  FinishCommands();
  EXPECT_EQ(call_count, CommandQueue::kUsualThreadCount + 1);
  EXPECT_EQ(completion_count, CommandQueue::kUsualThreadCount + 10);
}

TEST_F(CommandQueueTest, SuccessorOfARunningCallPassesTheOthers) {
  for (uint64_t key = 1; key <= 1000; ++key) PushBlockedCommand(key);
  WaitForCalls(CommandQueue::kUsualThreadCount);
  std::promise<void> has_run;
  queue.Push(
      1, [] { return 0; }, [&](int64_t) { has_run.set_value(); });
  queue.AddThreadsIfStalled(TimePoint() + 1s);
  has_run.get_future().wait();
  FinishCommands();
}

}  // namespace
}  // namespace fairfs
