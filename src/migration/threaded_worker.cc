#include "migration/threaded_worker.h"

#include <unistd.h>

namespace fairfs {
namespace {

// Each encodes over 1 GB/s, so together they keep up with the worker's loop.
constexpr size_t kThreadCount = 3;

}  // namespace

ThreadedWorker::ThreadedWorker(EventLoop& loop, const TransportOptions& transport_options,
                               MigrationOptions options)
    : loop_(loop), transport_(loop.CreateTransport(transport_options)), threads_(kThreadCount) {
  options.credentials = {geteuid(), getegid()};
  options.offload = [this](Task work, Task done) {
    threads_.Post([this, work = std::move(work), done = std::move(done)]() mutable {
      std::exchange(work, nullptr)();
      loop_.PostFromAnyThread(std::move(done));
    });
  };
  worker_ = MigrationWorker::Create(loop_, *transport_, std::move(options));
}

void ThreadedWorker::MigrateSegment(EventLoop& caller_loop, const MigrateSegmentRequest& request,
                                    Callback<MigrateSegmentReply> done) {
  auto reply = [&caller_loop, done = std::move(done)](Result<MigrateSegmentReply> result) mutable {
    caller_loop.PostFromAnyThread([done = std::move(done), result]() mutable { done(std::move(result)); });
  };
  loop_.PostFromAnyThread([this, request, reply = std::move(reply)]() mutable {
    worker_->MigrateSegment(request, std::move(reply));
  });
}

}  // namespace fairfs
