// Threads that run blocking or timed tasks.
#pragma once

#include <memory>

#include "common/result.h"
#include "common/units.h"

namespace fairfs {

inline TimePoint GetMonotonicTime() { return std::chrono::steady_clock::now(); }

// Thread-safe. Threads are started on demand, and tasks start in order. If the process cannot start a first
// thread, the caller runs the task.
class ThreadPool {
 public:
  explicit ThreadPool(size_t max_thread_count);
  ~ThreadPool();

  void Post(Task task);
  void ScheduleAt(TimePoint time, Task task);
  // Waits for the running tasks. No other task runs afterwards.
  void Stop();

 private:
  struct State;

  // Counts a new task, and returns false if no thread can run it.
  bool ReserveThread();
  void RunTask(Task task);

  std::unique_ptr<State> state_;
};

}  // namespace fairfs
