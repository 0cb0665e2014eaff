#include "bench/task_pool.h"

#include "common/parallel_tasks.h"

namespace fairfs {

TaskPool::TaskPool(size_t thread_count) {
  while (threads_.size() < thread_count) threads_.emplace_back([this] { RunTasks(); });
}

void TaskPool::ScheduleAt(TimePoint time, Task task) {
  const std::scoped_lock lock(mutex_);
  const auto entry = tasks_.emplace(time, std::move(task));
  if (entry == tasks_.begin() || threads_.size() > 1) condition_.notify_one();
}

void TaskPool::Stop() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopped_ = true;
  }
  condition_.notify_all();
  for (std::jthread& thread : threads_) {
    if (thread.joinable()) thread.join();
  }
}

void TaskPool::RunTasks() {
  std::unique_lock lock(mutex_);
  while (!is_stopped_) {
    if (tasks_.empty()) {
      condition_.wait(lock);
    } else if (const TimePoint time = tasks_.begin()->first; time > GetMonotonicTime()) {
      condition_.wait_until(lock, time);
    } else {
      Task task = std::move(tasks_.extract(tasks_.begin()).mapped());
      lock.unlock();
      task();
      lock.lock();
    }
  }
}

Result<void> RunInParallel(size_t count, size_t thread_count,
                           const std::function<Result<void>(size_t)>& function) {
  ParallelTasks tasks(thread_count);
  return tasks.Run([&] {
    for (size_t index = count; index-- > 0;) tasks.Add([&function, index] { return function(index); });
    return Result<void>();
  });
}

}  // namespace fairfs
