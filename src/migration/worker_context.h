// The components that all migrations of one storage server share.
#pragma once

#include <deque>

#include "client/client_context.h"
#include "common/coroutine.h"
#include "common/transfer_window.h"
#include "migration/migration_options.h"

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

// What the migrations of one job share.
struct JobResources {
  RequestSource source;
  Semaphore memory;  // Keeps a job with a small share of the disks from holding all of the worker's.
};

class WorkerContext {
 public:
  WorkerContext(Executor& executor, Transport& transport, MigrationOptions options);

  Executor& executor() { return client_.executor; }
  const MigrationOptions& options() const { return options_; }
  ClientContext& client() { return client_; }
  const ClusterMap& map() const { return client_.map_cache.map(); }
  Semaphore& memory() { return memory_; }
  // A flow is a job for reads, and a job and a disk for uploads.
  TransferWindow& read_window() { return read_window_; }
  TransferWindow& upload_window() { return upload_window_; }

  // Starts to fetch the changes of the map from this server.
  void RefreshMap() { client_.map_cache.PollShard(options_.shard_address); }
  Deadline MakeDeadline() { return {executor().GetTime() + kClaimTimeout}; }
  std::shared_ptr<JobResources> GetJobResources(JobId job);
  uint64_t GetJobMemoryBytes() const { return options_.memory_bytes / 3 * 2; }

  // For a disk that has refused a chunk or has not answered. The cluster map may not show that.
  void AvoidDisk(DiskId disk);
  bool IsDiskUsable(DiskId disk);

  template <typename Request>
  void CallLeader(Request request, Callback<typename Request::Reply> done) {
    request.context = {.credentials = options_.credentials, .job = std::string(kMigrationJobName)};
    client_.metadata.Call(std::move(request), MakeDeadline(), std::move(done));
  }

  template <typename Request>
  auto AwaitLeader(const Request& request) {
    return AwaitCallback<typename Request::Reply>(
        [this, &request](auto done) { CallLeader(request, std::move(done)); });
  }

  auto Sleep(Duration duration) {
    return AwaitTask(
        [this, duration](Task resume) { executor().ScheduleAfter(duration, std::move(resume)); });
  }

  // Runs `work` on another thread if there is one, and `done` in a later task. `work` must own its data.
  template <typename T>
  void Compute(absl::AnyInvocable<Result<T>()> work, Callback<T> done) {
    const auto result = std::make_shared<std::optional<Result<T>>>();
    Offload([result, work = std::move(work)]() mutable { result->emplace(work()); },
            [result, done = std::move(done)]() mutable { done(std::move(**result)); });
  }

 private:
  // Is charged for the requests to the leader.
  static constexpr std::string_view kMigrationJobName = "system.migrate";

  void Offload(Task work, Task done);

  const MigrationOptions options_;
  ClientContext client_;
  Semaphore memory_;
  TransferWindow read_window_{client_.executor};
  TransferWindow upload_window_{client_.executor};
  std::map<JobId, std::weak_ptr<JobResources>> jobs_;
  std::map<DiskId, TimePoint> avoidance_end_times_;
};

}  // namespace fairfs
