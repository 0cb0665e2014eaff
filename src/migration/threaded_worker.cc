#include "migration/threaded_worker.h"

#include <unistd.h>

namespace fairfs {
namespace {

// Each encodes over 1 GB/s, so together they keep up with the worker's loop.
constexpr size_t kThreadCount = 3;

template <typename T>
Callback<T> ForwardToLoop(EventLoop& loop, Callback<T> done) {
  return [&loop, done = std::move(done)](Result<T> result) mutable {
    loop.PostFromAnyThread(
        [done = std::move(done), result = std::move(result)]() mutable { done(std::move(result)); });
  };
}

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
  loop_.PostFromAnyThread(
      [this, request, reply = ForwardToLoop<MigrateSegmentReply>(caller_loop, std::move(done))]() mutable {
        worker_->MigrateSegment(request, std::move(reply));
      });
}

void ThreadedWorker::ReadLiveBytes(EventLoop& caller_loop, const ReadLiveBytesRequest& request,
                                   ReplyCallback<ReadLiveBytesRequest> done) {
  auto reply = ForwardToLoop<WithPayload<ReadLiveBytesReply>>(caller_loop, std::move(done));
  loop_.PostFromAnyThread([this, request, reply = std::move(reply)]() mutable {
    worker_->ReadLiveBytes(request, std::move(reply));
  });
}

}  // namespace fairfs
