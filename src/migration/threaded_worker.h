// Runs a migration worker in a storage server's process.
#pragma once

#include "common/thread_pool.h"
#include "migration/migration_worker.h"
#include "rpc/event_loop.h"

namespace fairfs {

// Its protocol runs on `loop`, and its copies, checksums and parity on threads of its own. It may be
// destroyed only after `loop` has stopped.
class ThreadedWorker {
 public:
  // Sets `options.credentials` and `options.offload`.
  ThreadedWorker(EventLoop& loop, const TransportOptions& transport_options, MigrationOptions options);

  // Thread-safe. `done` runs on `caller_loop`, which must exist while `loop` runs.
  void MigrateSegment(EventLoop& caller_loop, const MigrateSegmentRequest& request,
                      Callback<MigrateSegmentReply> done);
  // As MigrateSegment.
  void ReadLiveBytes(EventLoop& caller_loop, const ReadLiveBytesRequest& request,
                     ReplyCallback<ReadLiveBytesRequest> done);

 private:
  EventLoop& loop_;
  const std::unique_ptr<Transport> transport_;
  std::unique_ptr<MigrationWorker> worker_;
  ThreadPool threads_;
};

}  // namespace fairfs
