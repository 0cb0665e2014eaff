#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <thread>

#include "common/file_descriptor.h"
#include "rpc/loop_test_support.h"
#include "rpc/reactor.h"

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
  std::function<void()> repost_at_turn_end = [&] {
    static_cast<Reactor&>(*loop).PostAtTurnEnd(repost_at_turn_end);
  };
  repost();
  reschedule();
  repost_at_turn_end();
  const FileDescriptor event(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  eventfd_t value = 0;
  loop->WatchDescriptor(event.get(), [&] { eventfd_read(event.get(), &value); });
  loop->ScheduleAfter(1ms, [&] { eventfd_write(event.get(), 7); });
  EXPECT_TRUE(RunUntil(*loop, [&] { return value == 7; }));
}

TEST(EventLoopTest, SendCausedByATurnEndTaskPrecedesTheNextEvents) {
  const auto loop = EventLoop::Create();
  auto& reactor = static_cast<Reactor&>(*loop);
  const FileDescriptor event(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  std::vector<std::string> steps;
  loop->WatchDescriptor(event.get(), [&] {
    eventfd_t value = 0;
    eventfd_read(event.get(), &value);
    steps.emplace_back("receive");
  });
  reactor.PostAtTurnEnd([&] {
    eventfd_write(event.get(), 1);
    reactor.PostAtTurnEnd([&] { steps.emplace_back("send"); });
  });
  ASSERT_TRUE(RunUntil(*loop, [&] { return steps.size() == 2; }));
  EXPECT_THAT(steps, testing::ElementsAre("send", "receive"));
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
