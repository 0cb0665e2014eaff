#include "bench/task_pool.h"

#include <atomic>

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
  std::atomic<size_t> next_index = 0;
  std::once_flag first_failure;
  Result<void> outcome;
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(count, thread_count)) {
    threads.emplace_back([&] {
      for (size_t index = 0; (index = next_index++) < count;) {
        Result<void> result = function(index);
        if (result) continue;
        next_index = count;
        std::call_once(first_failure, [&] { outcome = std::move(result); });
      }
    });
  }
  threads.clear();
  return outcome;
}

}  // namespace fairfs
