// Remembers, outside etcd, how far the log has come, so that a rollback of etcd can be detected.
#pragma once

#include <memory>
#include <mutex>

#include "common/file_descriptor.h"
#include "metadata/worker_pool.h"
#include "protocol/consensus_messages.h"

namespace fairfs {

// A recorded mark survives a crash of the process at once, and a power loss after about 250 ms.
class LogWitness {
 public:
  // A missing or damaged file yields no mark.
  static Result<std::unique_ptr<LogWitness>> Open(EventLoop& loop, const std::string& path);
  LogWitness(EventLoop& loop, FileDescriptor file, LogMark mark);

  // Ignores an earlier position of the same log. May run on any thread.
  void RecordMark(LogMark mark);
  LogMark GetMark() const;
  // Makes the recorded mark survive a power loss.
  void Flush(Callback<void> done);

 private:
  void FlushIfChanged();

  const FileDescriptor file_;
  mutable std::mutex mutex_;
  LogMark mark_;  // Guarded by mutex_.
  LogMark flushed_mark_;
  bool is_flushing_ = false;
  WorkerPool flusher_;
  Lifetime lifetime_;
};

}  // namespace fairfs
