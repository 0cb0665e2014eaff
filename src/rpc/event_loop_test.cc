#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <thread>

#include "common/file_descriptor.h"
#include "rpc/loop_test_support.h"

namespace fairfs {
namespace {

TEST(EventLoopTest, TimersFireInOrderAndNeverEarly) {
  const auto loop = EventLoop::Create();
  const TimePoint start_time = loop->GetTime();
  std::vector<int> fired;
  for (const int delay_ms : {9, 1, 5, 3}) {
    const TimePoint time = start_time + std::chrono::milliseconds(delay_ms);
    const TimerId timer = loop->ScheduleAt(time, [&, delay_ms, time] {
      EXPECT_GE(loop->GetTime(), time);
      fired.push_back(delay_ms);
    });
    if (delay_ms == 5) loop->CancelTimer(timer);
  }
  loop->ScheduleAt(TimePoint::max(), [] { ADD_FAILURE(); });
  ASSERT_TRUE(RunUntil(*loop, [&] { return fired.size() >= 3; }));
  EXPECT_THAT(fired, testing::ElementsAre(1, 3, 9));
}

TEST(EventLoopTest, EndlessTasksAndOverdueTimersStarveNothing) {
  const auto loop = EventLoop::Create();
  std::function<void()> repost = [&] { loop->Post(repost); };
  std::function<void()> reschedule = [&] { loop->ScheduleAt(TimePoint(), reschedule); };
  repost();
  reschedule();
  const FileDescriptor event(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  eventfd_t value = 0;
  loop->WatchDescriptor(event.get(), [&] { eventfd_read(event.get(), &value); });
  loop->ScheduleAfter(1ms, [&] { eventfd_write(event.get(), 7); });
  EXPECT_TRUE(RunUntil(*loop, [&] { return value == 7; }));
}

TEST(EventLoopTest, TasksFromAnotherThreadRunInOrder) {
  const auto loop = EventLoop::Create();
  std::jthread thread([&] { loop->Run(); });
  int count = 0;
  for (int index = 0; index < 10'000; ++index) {
    loop->PostFromAnyThread([&, index] { EXPECT_EQ(count++, index); });
  }
  loop->PostFromAnyThread([&] { loop->Stop(); });
  thread.join();
  EXPECT_EQ(count, 10'000);
}

TEST(EventLoopTest, StopBeforeRunIsNotLost) {
  const auto loop = EventLoop::Create();
  loop->ScheduleAfter(30s, [&] {
    ADD_FAILURE();
    loop->Stop();
  });
  loop->Stop();
  loop->Run();
}

}  // namespace
}  // namespace fairfs
