#include "common/thread_pool.h"

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <mutex>
#include <thread>
#include <vector>

namespace fairfs {

struct ThreadPool::State {
  explicit State(size_t max_thread_count) : max_thread_count(max_thread_count) {}

  boost::asio::io_context context;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work{context.get_executor()};
  std::atomic<size_t> unfinished_count = 0;
  std::mutex mutex;  // Guards the following.
  size_t max_thread_count;
  std::vector<std::jthread> threads;
};

ThreadPool::ThreadPool(size_t max_thread_count) : state_(std::make_unique<State>(max_thread_count)) {}

ThreadPool::~ThreadPool() { Stop(); }

void ThreadPool::Post(Task task) {
  if (!ReserveThread()) return RunTask(std::move(task));
  boost::asio::post(state_->context, [this, task = std::move(task)]() mutable { RunTask(std::move(task)); });
}

void ThreadPool::ScheduleAt(TimePoint time, Task task) {
  if (!ReserveThread()) {
    std::this_thread::sleep_until(time);
    return RunTask(std::move(task));
  }
  const auto timer = std::make_shared<boost::asio::steady_timer>(state_->context, time);
  timer->async_wait(
      [this, timer, task = std::move(task)](boost::system::error_code) mutable { RunTask(std::move(task)); });
}

void ThreadPool::Stop() {
  std::vector<std::jthread> threads;  // Joined after the mutex is released, because their tasks may post.
  const std::scoped_lock lock(state_->mutex);
  state_->max_thread_count = 0;
  state_->context.stop();
  threads.swap(state_->threads);
}

bool ThreadPool::ReserveThread() {
  const size_t unfinished_count = ++state_->unfinished_count;
  const std::scoped_lock lock(state_->mutex);
  if (state_->threads.size() >= std::min(unfinished_count, state_->max_thread_count)) return true;
  try {
    state_->threads.emplace_back([this] { state_->context.run(); });
  } catch (const std::system_error&) {
    return !state_->threads.empty();
  }
  return true;
}

void ThreadPool::RunTask(Task task) {
  std::exchange(task, nullptr)();
  --state_->unfinished_count;
}

}  // namespace fairfs
