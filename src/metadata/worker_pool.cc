#include "metadata/worker_pool.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

namespace fairfs {

struct WorkerPool::Threads : boost::asio::thread_pool {
  using thread_pool::thread_pool;
};

WorkerPool::WorkerPool(EventLoop& loop, size_t thread_count)
    : loop_(loop), threads_(std::make_unique<Threads>(thread_count)) {}

WorkerPool::~WorkerPool() = default;

void WorkerPool::Submit(Task task) { boost::asio::post(threads_->get_executor(), std::move(task)); }

}  // namespace fairfs
