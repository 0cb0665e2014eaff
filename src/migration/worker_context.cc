#include "migration/worker_context.h"

namespace fairfs {
namespace {

constexpr Duration kAvoidanceTime = 5s;

}  // namespace

void Semaphore::Acquire(uint64_t count, Task done) {
  waiters_.emplace_back(count, std::move(done));
  Release(0);
}

void Semaphore::Release(uint64_t count) {
  free_count_ += count;
  for (; !waiters_.empty() && waiters_.front().first <= free_count_; waiters_.pop_front()) {
    free_count_ -= waiters_.front().first;
    executor_.Post(std::move(waiters_.front().second));
  }
}

WorkerContext::WorkerContext(Executor& executor, Transport& transport, MigrationOptions options)
    : options_(std::move(options)),
      client_(executor, transport, {.metadata_addresses = options_.metadata_addresses}),
      memory_(executor, options_.memory_bytes) {
  client_.map_cache.SelectWholeMap();
}

std::shared_ptr<JobResources> WorkerContext::GetJobResources(JobId job) {
  std::erase_if(jobs_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<JobResources> resources = jobs_[job].lock();
  if (resources) return resources;
  resources = std::make_shared<JobResources>(
      JobResources{{NoteTracker(ClientId{executor().GenerateRandom()}, executor().GetTime())},
                   Semaphore(executor(), GetJobMemoryBytes())});
  jobs_[job] = resources;
  return resources;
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
