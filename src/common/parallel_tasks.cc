#include "common/parallel_tasks.h"

namespace fairfs {

Result<void> ParallelTasks::Run(Function first) {
  tasks_.push_back(std::move(first));
  RunTasks();
  for (std::thread& thread : std::exchange(threads_, {})) thread.join();
  tasks_.clear();
  return result_;
}

void ParallelTasks::Add(Function task) {
  const std::lock_guard lock(mutex_);
  tasks_.push_back(std::move(task));
  // The thread that called Run is not in `threads_`.
  if (threads_.size() + 1 < std::min<size_t>(running_count_ + tasks_.size(), max_thread_count_)) {
    threads_.emplace_back([this] { RunTasks(); });
  }
  changed_.notify_one();
}

void ParallelTasks::RunTasks() {
  std::unique_lock lock(mutex_);
  while (true) {
    const auto has_task = [this] { return result_ && !tasks_.empty(); };
    changed_.wait(lock, [&] { return has_task() || running_count_ == 0; });
    if (!has_task()) return changed_.notify_all();
    Function task = std::move(tasks_.back());
    tasks_.pop_back();
    ++running_count_;
    lock.unlock();
    const Result<void> result = std::exchange(task, nullptr)();
    lock.lock();
    --running_count_;
    if (result_) result_ = result;
  }
}

}  // namespace fairfs
