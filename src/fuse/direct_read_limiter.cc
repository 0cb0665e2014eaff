#include "fuse/direct_read_limiter.h"

namespace fairfs {
namespace {

constexpr Duration kCancellationPollInterval = 500ms;

}  // namespace

void DirectReadLimiter::BeginRead(JobId job, const CallOptions& options, Task start) {
  JobReads& reads = jobs_[job];
  if (reads.running_count < kMaxReadsPerJob) {
    ++reads.running_count;
    return start();
  }
  reads.waiting.emplace_back(options, std::move(start));
  ScheduleCancellationCheck();
}

void DirectReadLimiter::EndRead(JobId job) {
  JobReads& reads = jobs_.at(job);
  if (reads.running_count <= kMaxReadsPerJob && !reads.waiting.empty()) {
    executor_.Post(std::move(reads.waiting.front().second));
    reads.waiting.pop_front();
  } else if (--reads.running_count == 0) {
    jobs_.erase(job);
  }
}

void DirectReadLimiter::ScheduleCancellationCheck() {
  if (std::exchange(is_check_scheduled_, true)) return;
  executor_.ScheduleAfter(kCancellationPollInterval, [this] {
    is_check_scheduled_ = false;
    for (auto& [job, reads] : jobs_) {
      for (auto& [options, start] : std::exchange(reads.waiting, {})) {
        if (options.cancellation && options.cancellation->IsCancelled()) {
          ++reads.running_count;
          executor_.Post(std::move(start));
        } else {
          reads.waiting.emplace_back(std::move(options), std::move(start));
          ScheduleCancellationCheck();
        }
      }
    }
  });
}

}  // namespace fairfs
