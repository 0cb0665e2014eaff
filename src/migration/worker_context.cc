#include "migration/worker_context.h"

#include "protocol/backlog_messages.h"

namespace fairfs {
namespace {

constexpr Duration kAvoidanceTime = 5s;

}  // namespace

WorkerContext::WorkerContext(Executor& executor, Transport& transport, MigrationOptions options)
    : options_(std::move(options)),
      client_(executor, transport, {.metadata_addresses = options_.metadata_addresses}),
      budget_(executor, options_.memory_bytes) {
  executor.SchedulePeriodically(kLimitRefreshInterval, [this] { RefreshLimits(); });
  client_.map_cache.SelectWholeMap();
}

// A migration that waits in a pacer holds that pacer's JobResources.
WorkerContext::~WorkerContext() {
  for (const auto& [job, resources] : jobs_) resources->pacer.DiscardWaiters();
}

std::shared_ptr<JobResources> WorkerContext::GetJobResources(JobId job) {
  std::shared_ptr<JobResources>& resources = jobs_[job];
  if (!resources) resources = std::make_shared<JobResources>(executor());
  return resources;
}

void WorkerContext::WaitForLimit(JobId job, Callback<void> done) {
  jobs_.at(job)->is_limit_known ? done({}) : FetchLimits({job}, std::move(done));
}

void WorkerContext::RefreshLimits() {
  // A pacer must outlast the gap between two migrations, or each would start at once.
  std::erase_if(jobs_, [](const auto& entry) {
    return entry.second.use_count() == 1 && !entry.second->pacer.IsDelaying();
  });
  std::vector<JobId> jobs;
  for (const auto& [job, resources] : jobs_) {
    if (resources.use_count() != 1 && jobs.size() < kMaxMigratingJobCount) jobs.push_back(job);
  }
  if (!jobs.empty()) FetchLimits(std::move(jobs), [](const Result<void>&) {});
}

void WorkerContext::FetchLimits(std::vector<JobId> jobs, Callback<void> done) {
  const GetMigrationLimitsRequest request{options_.server, jobs};
  client_.metadata.SendOnce(
      request, kLimitRefreshInterval,
      [this, jobs = std::move(jobs), done = std::move(done)](const Result<MigrationLimits>& reply) mutable {
        for (size_t index = 0; reply && index < std::min(jobs.size(), reply->bytes_per_s.size()); ++index) {
          const auto entry = jobs_.find(jobs[index]);
          if (entry == jobs_.end()) continue;
          entry->second->is_limit_known = true;
          entry->second->pacer.SetLimit(static_cast<double>(reply->bytes_per_s[index]));
        }
        done({});
      });
}

void WorkerContext::AvoidDisk(DiskId disk) {
  avoidance_end_times_[disk] = executor().GetTime() + kAvoidanceTime;
}

bool WorkerContext::IsDiskUsable(DiskId disk) {
  const DiskInfo* info = map().FindDisk(disk);
  const auto avoidance = avoidance_end_times_.find(disk);
  return info != nullptr && info->IsPlaceable() &&
         (avoidance == avoidance_end_times_.end() || avoidance->second <= executor().GetTime());
}

void WorkerContext::Offload(Task work, Task done) {
  if (options_.offload) return options_.offload(std::move(work), std::move(done));
  work();
  executor().Post(std::move(done));
}

}  // namespace fairfs
