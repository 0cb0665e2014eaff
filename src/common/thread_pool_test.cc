#include "common/thread_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>

#include "common/parallel_tasks.h"

namespace fairfs {
namespace {

TEST(ThreadPoolTest, StartsAThreadForEachBlockedTask) {
  std::latch all_started(5);
  ThreadPool pool(4);
  for (int index = 0; index < 4; ++index) pool.Post([&] { all_started.arrive_and_wait(); });
  all_started.arrive_and_wait();
  EXPECT_TRUE(all_started.try_wait());
}

TEST(ThreadPoolTest, OneThreadRunsTasksInOrderAndTimersAtTheirTime) {
  std::vector<int> order;
  std::latch finished(1);
  TimePoint run_time;
  ThreadPool pool(1);
  for (int index = 0; index < 3; ++index) pool.Post([&, index] { order.push_back(index); });
  const TimePoint time = GetMonotonicTime() + 20ms;
  pool.ScheduleAt(time, [&] {
    run_time = GetMonotonicTime();
    finished.count_down();
  });
  finished.wait();
  pool.Stop();
  EXPECT_EQ(order, (std::vector{0, 1, 2}));
  EXPECT_GE(run_time, time);
}

TEST(ThreadPoolTest, NoTaskRunsAfterStop) {
  std::atomic<int> run_count = 0;
  {
    ThreadPool pool(2);
    pool.ScheduleAt(GetMonotonicTime() + 1h, [&] { ++run_count; });
    pool.Stop();
    pool.Post([&] { ++run_count; });
  }
  EXPECT_EQ(run_count, 0);
}

TEST(ParallelTasksTest, NoTaskStartsAfterAnError) {
  std::vector<size_t> indexes;
  const Result<void> result = RunInParallel(10, 1, [&](size_t index) -> Result<void> {
    indexes.push_back(index);
    if (index == 2) return MakeError(ErrorCode::kInvalidArgument, "index {}", index);
    return {};
  });
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().message, "index 2");
  EXPECT_EQ(indexes, (std::vector<size_t>{0, 1, 2}));
}

}  // namespace
}  // namespace fairfs
