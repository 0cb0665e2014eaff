// The components that all migrations of one storage server share.
#pragma once

#include "client/client_context.h"
#include "common/coroutine.h"
#include "common/transfer_window.h"
#include "migration/migration_budget.h"
#include "migration/migration_options.h"

namespace fairfs {

// What the migrations of one job share.
struct JobResources {
  explicit JobResources(Executor& executor)
      : source{NoteTracker(ClientId{executor.GenerateRandom()}, executor.GetTime())}, pacer(executor) {}

  RequestSource source;
  MigrationPacer pacer;
  bool is_limit_known = false;
};

class WorkerContext {
 public:
  WorkerContext(Executor& executor, Transport& transport, MigrationOptions options);
  ~WorkerContext();

  Executor& executor() { return client_.executor; }
  const MigrationOptions& options() const { return options_; }
  ClientContext& client() { return client_; }
  const ClusterMap& map() const { return client_.map_cache.map(); }
  MigrationBudget& budget() { return budget_; }
  // A flow is a job for reads, and a job and a disk for uploads.
  TransferWindow& read_window() { return read_window_; }
  TransferWindow& upload_window() { return upload_window_; }

  // Starts to fetch the changes of the map from this server.
  void RefreshMap() { client_.map_cache.PollShard(options_.shard_address); }
  Deadline MakeDeadline() { return {executor().GetTime() + kClaimTimeout}; }
  std::shared_ptr<JobResources> GetJobResources(JobId job);
  // `done` runs once the pacer of `job` knows the job's limit, or the leader has failed to answer. The caller
  // must hold the job's resources.
  void WaitForLimit(JobId job, Callback<void> done);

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

  void RefreshLimits();
  void FetchLimits(std::vector<JobId> jobs, Callback<void> done);
  void Offload(Task work, Task done);

  const MigrationOptions options_;
  ClientContext client_;
  MigrationBudget budget_;
  TransferWindow read_window_{client_.executor};
  TransferWindow upload_window_{client_.executor};
  std::map<JobId, std::shared_ptr<JobResources>> jobs_;
  std::map<DiskId, TimePoint> avoidance_end_times_;
};

}  // namespace fairfs
