// Runs blocking tasks, which may add further tasks, on several threads.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <vector>

#include "common/thread_pool.h"

namespace fairfs {

// Thread-safe. The most recently added task starts first, so a tree is walked depth first and few tasks wait.
class ParallelTasks {
 public:
  using Function = std::function<Result<void>()>;

  explicit ParallelTasks(uint32_t max_thread_count) : threads_(max_thread_count) {}

  // Runs `first` and every task that is added. After an error no task starts, and that error is returned.
  Result<void> Run(Function first);
  void Add(Function task);

 private:
  void RunNewestTask();

  std::mutex mutex_;
  std::condition_variable finished_;
  std::vector<Function> tasks_;
  size_t unfinished_count_ = 0;
  Result<void> result_;
  ThreadPool threads_;
};

// Calls `function` for each index below `count`. Returns the first error, after which no more calls start.
Result<void> RunInParallel(size_t count, size_t thread_count,
                           const std::function<Result<void>(size_t)>& function);

}  // namespace fairfs
