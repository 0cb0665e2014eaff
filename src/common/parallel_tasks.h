// Runs blocking tasks, which may add further tasks, on several threads.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "common/result.h"

namespace fairfs {

// Thread-safe. The most recently added task starts first, so a tree is walked depth first and few tasks wait.
class ParallelTasks {
 public:
  using Function = std::function<Result<void>()>;

  // Threads are started on demand.
  explicit ParallelTasks(uint32_t max_thread_count) : max_thread_count_(max_thread_count) {}

  // Runs `first` and every task that is added. After an error no task starts, and that error is returned.
  Result<void> Run(Function first);
  void Add(Function task);

 private:
  void RunTasks();

  const uint32_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Function> tasks_;
  std::vector<std::thread> threads_;
  size_t running_count_ = 0;
  Result<void> result_;
};

}  // namespace fairfs
