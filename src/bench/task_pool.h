// Threads that run blocking or timed tasks.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "common/result.h"
#include "common/units.h"

namespace fairfs {

inline TimePoint GetMonotonicTime() { return std::chrono::steady_clock::now(); }

// Thread-safe.
class TaskPool {
 public:
  explicit TaskPool(size_t thread_count);
  ~TaskPool() { Stop(); }

  void Post(Task task) { ScheduleAt(GetMonotonicTime(), std::move(task)); }
  void ScheduleAt(TimePoint time, Task task);
  // Waits for the running tasks. No other task runs afterwards.
  void Stop();

 private:
  void RunTasks();

  std::mutex mutex_;
  std::condition_variable condition_;
  std::multimap<TimePoint, Task> tasks_;
  bool is_stopped_ = false;
  std::vector<std::jthread> threads_;
};

// Calls `function` for each index below `count`. Returns the first error, after which no more calls start.
Result<void> RunInParallel(size_t count, size_t thread_count,
                           const std::function<Result<void>(size_t)>& function);

}  // namespace fairfs
