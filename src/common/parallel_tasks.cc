#include "common/parallel_tasks.h"

namespace fairfs {

Result<void> ParallelTasks::Run(Function first) {
  Add(std::move(first));
  std::unique_lock lock(mutex_);
  finished_.wait(lock, [this] { return unfinished_count_ == 0; });
  return result_;
}

void ParallelTasks::Add(Function task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    ++unfinished_count_;
  }
  threads_.Post([this] { RunNewestTask(); });
}

void ParallelTasks::RunNewestTask() {
  std::unique_lock lock(mutex_);
  Function task = std::move(tasks_.back());
  tasks_.pop_back();
  Result<void> result = result_;
  lock.unlock();
  if (result) result = task();
  task = nullptr;
  lock.lock();
  if (result_) result_ = result;
  if (--unfinished_count_ == 0) finished_.notify_all();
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
