// Bounds each job's O_DIRECT reads in flight, and so their buffers. The kernel's own bound on asynchronous
// requests is shared by all jobs of the mount.
#pragma once

#include <deque>
#include <map>

#include "client/client_core.h"

namespace fairfs {

class DirectReadLimiter {
 public:
  static constexpr size_t kMaxReadsPerJob = 1024;

  explicit DirectReadLimiter(Executor& executor) : executor_(executor) {}

  // Runs `start` once the job has room, or once `options` is cancelled. EndRead must follow.
  void BeginRead(JobId job, const CallOptions& options, Task start);
  void EndRead(JobId job);

 private:
  struct JobReads {
    size_t running_count = 0;
    std::deque<std::pair<CallOptions, Task>> waiting;
  };

  void ScheduleCancellationCheck();

  Executor& executor_;
  std::map<JobId, JobReads> jobs_;
  bool is_check_scheduled_ = false;
};

}  // namespace fairfs
