#include "metadata/worker_pool.h"

namespace fairfs {

void WorkerPool::Submit(Task task) {
  if (thread_count_ == 1) return threads_.Post(std::move(task));
  if (deferred_tasks_.empty()) loop_.Post(lifetime_.Guard([this] { StartDeferredTasks(); }));
  deferred_tasks_.push_back(std::move(task));
}

// Waking a thread costs as much as several requests, so the loop wakes one, which wakes the others.
void WorkerPool::StartDeferredTasks() {
  threads_.Post([this, tasks = std::exchange(deferred_tasks_, {})]() mutable {
    for (size_t index = 1; index < tasks.size(); ++index) threads_.Post(std::move(tasks[index]));
    tasks.front()();
  });
}

}  // namespace fairfs
