#include "metadata/worker_pool.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

namespace fairfs {

struct WorkerPool::Threads : boost::asio::thread_pool {
  using thread_pool::thread_pool;
};

WorkerPool::WorkerPool(EventLoop& loop, size_t thread_count)
    : loop_(loop), thread_count_(thread_count), threads_(std::make_unique<Threads>(thread_count)) {}

WorkerPool::~WorkerPool() = default;

void WorkerPool::Submit(Task task) {
  if (thread_count_ == 1) return boost::asio::post(threads_->get_executor(), std::move(task));
  if (deferred_tasks_.empty()) loop_.Post(lifetime_.Guard([this] { StartDeferredTasks(); }));
  deferred_tasks_.push_back(std::move(task));
}

// Waking a thread costs as much as several requests, so the loop wakes one, which wakes the others.
void WorkerPool::StartDeferredTasks() {
  const auto executor = threads_->get_executor();
  boost::asio::post(executor, [executor, tasks = std::exchange(deferred_tasks_, {})]() mutable {
    for (size_t index = 1; index < tasks.size(); ++index)
      boost::asio::post(executor, std::move(tasks[index]));
    tasks.front()();
  });
}

}  // namespace fairfs
