// Runs blocking work on other threads and delivers the results to an event loop.
#pragma once

#include <vector>

#include "common/lifetime.h"
#include "common/thread_pool.h"
#include "rpc/event_loop.h"

namespace fairfs {

// Used only from the loop's thread. With one thread, work runs and completes in order. The destructor waits
// for running work and drops the rest.
class WorkerPool {
 public:
  WorkerPool(EventLoop& loop, size_t thread_count)
      : loop_(loop), thread_count_(thread_count), threads_(thread_count) {}

  template <typename T>
  void Run(absl::AnyInvocable<Result<T>()> work, Callback<T> done) {
    Submit([this, work = std::move(work), done = std::move(done)]() mutable {
      loop_.PostFromAnyThread(
          [result = work(), done = std::move(done)]() mutable { done(std::move(result)); });
    });
  }

 private:
  void Submit(Task task);
  void StartDeferredTasks();

  EventLoop& loop_;
  const size_t thread_count_;
  ThreadPool threads_;
  std::vector<Task> deferred_tasks_;
  Lifetime lifetime_;
};

}  // namespace fairfs
