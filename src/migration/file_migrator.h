// The client's side of `fairfs migrate`: spreads the segments of files over the storage servers.
#pragma once

#include <atomic>
#include <deque>

#include "migration/worker_context.h"

namespace fairfs {

// Requests are granted in order.
class Semaphore {
 public:
  Semaphore(Executor& executor, uint64_t count) : executor_(executor), free_count_(count) {}

  // `done` runs in a later task.
  void Acquire(uint64_t count, Task done);
  void Release(uint64_t count);

 private:
  Executor& executor_;
  uint64_t free_count_;
  std::deque<std::pair<uint64_t, Task>> waiters_;
};

// Single-threaded. Must outlive its operations, or be destroyed after the executor has stopped.
class FileMigrator {
 public:
  // A segment fails after `timeout` of errors without progress.
  FileMigrator(Executor& executor, Transport& transport, ClientCore& client, RequestContext caller,
               Duration timeout = 5min);

  // Succeeds once the data that the file has now is in bases and has left its groups, or if the file has been
  // deleted. Several files may be in progress. `done` runs in a later task.
  Coroutine MigrateFile(FileId file, Callback<void> done);

  // Thread-safe.
  uint64_t GetEncodedBytes() const { return encoded_bytes_; }

 private:
  struct Server {
    Address address;
    size_t request_count = 0;
    TimePoint failure_time = TimePoint::min();
  };

  Coroutine MigrateSegment(MigrateSegmentRequest request, Callback<void> done);
  Coroutine RunCommand(Server& server, MigrateSegmentRequest request, TimePoint& progress_time,
                       Callback<void> done);
  Coroutine RefreshServers(Callback<void> done);
  // Returns null if no server is known.
  Server* ChooseServer();

  Executor& executor_;
  Transport& transport_;
  ClientCore& client_;
  const RequestContext caller_;
  const Duration timeout_;
  std::map<ServerId, Server> servers_;
  TimePoint refresh_time_ = TimePoint::min();  // Of the next one.
  Semaphore slots_;
  std::atomic<uint64_t> encoded_bytes_ = 0;
};

}  // namespace fairfs
