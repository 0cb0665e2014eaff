#include "replication/flash_shares.h"

#include <algorithm>

#include "protocol/pools.h"
#include "scheduler/job_weights.h"

namespace fairfs {
namespace {

// All jobs together may hold this multiple of the free space, so they leave a sixth of the drive.
constexpr double kStoredBytesPerFreeByte = 5;
// With this fraction free, no job spills.
constexpr double kAmpleFreeFraction = 0.3;
// A job returns when the rules would let it stay with this fraction of the free space. Each return costs its
// segments two moves.
constexpr double kReturnFraction = 0.75;
constexpr uint64_t kUpdatesPerCapacity = 256;
constexpr Duration kReconciliationInterval = 200ms;
constexpr Duration kActiveTime = 10s;
constexpr Duration kRetentionTime = 10min;
// Clients report kNoSpace after about 3 s of refusals.
constexpr Duration kMaxRefusalTime = 1s;
constexpr size_t kMaxJobCount = 4096;
constexpr size_t kMaxObjectCount = 4096;       // Of all jobs. Each reconciliation looks them up.
constexpr Duration kEmptyObjectLifetime = 2s;  // A write is not visible in its object until it is durable.
constexpr size_t kMaxSpillingJobCount = 256;   // Each heartbeat lists them.
constexpr size_t kMaxRefusalCount = 4096;      // For each job.

}  // namespace

bool CanSpill(const ClusterMap& map, PoolId pool) {
  if (!IsFlashPool(map, pool)) return false;
  const PoolId capacity_pool = GetCapacityPool(map);
  if (IsFlashPool(map, capacity_pool)) return false;
  const std::string* first_domain = nullptr;
  return std::ranges::any_of(map.disks, [&](const DiskInfo& disk) {
    if (disk.pool != capacity_pool || !disk.IsPlaceable() || !disk.HasRecordedSpace()) return false;
    if (first_domain == nullptr) first_domain = &disk.failure_domain;
    return *first_domain != disk.failure_domain;
  });
}

void FlashShares::SetCallbacks(std::function<double(JobId)> get_weight,
                               std::function<uint64_t(const ObjectId&)> get_data_bytes,
                               std::function<void()> on_spill) {
  get_data_bytes_ = std::move(get_data_bytes);
  get_weight_ = std::move(get_weight);
  on_spill_ = std::move(on_spill);
}

void FlashShares::SetEnabled(bool is_enabled) {
  is_enabled_ = is_enabled;
  if (is_enabled) return;
  jobs_.clear();
  spilling_jobs_.clear();
}

bool FlashShares::RecordWrite(JobId job, const ObjectId& object, uint64_t byte_count, TimePoint now) {
  if (!is_enabled_ || IsSystemJob(job) || (jobs_.size() >= kMaxJobCount && !jobs_.contains(job)))
    return false;
  Job& entry = jobs_[job];
  entry.stored_bytes += static_cast<double>(byte_count);
  entry.write_time = now;
  ObjectWrites& writes = entry.objects[object];
  writes = {writes.byte_count + byte_count, now};
  bytes_until_update_ -= static_cast<int64_t>(byte_count);
  return bytes_until_update_ <= 0;
}

double FlashShares::CountObjectBytes(Job& job, TimePoint now) const {
  uint64_t byte_count = 0;
  absl::erase_if(job.objects, [&](const auto& entry) {
    const uint64_t data_bytes = get_data_bytes_(entry.first);
    byte_count += std::min(entry.second.byte_count, data_bytes);
    return data_bytes == 0 && now - entry.second.last_time > kEmptyObjectLifetime;
  });
  return static_cast<double>(byte_count);
}

void FlashShares::ReconcileBytes(double used_bytes, TimePoint now) {
  double unlisted_bytes = used_bytes;
  double estimated_bytes = 0;
  size_t object_count = 0;
  for (auto& [id, job] : jobs_) {
    job.stored_bytes = CountObjectBytes(job, now);
    unlisted_bytes = std::max(0.0, unlisted_bytes - job.stored_bytes);
    estimated_bytes += job.estimated_bytes;
    object_count += job.objects.size();
  }
  const double old_bytes = estimated_bytes + other_bytes_;
  const double factor = old_bytes > unlisted_bytes ? unlisted_bytes / old_bytes : 1;
  other_bytes_ = unlisted_bytes - factor * estimated_bytes;
  for (auto& [id, job] : jobs_) {
    job.estimated_bytes *= factor;
    job.stored_bytes += job.estimated_bytes;
  }
  while (object_count > kMaxObjectCount) {
    Job& job = std::ranges::max_element(jobs_, {}, [](const auto& entry) {
                 return entry.second.objects.size();
               })->second;
    object_count -= std::exchange(job.objects, {}).size();
    job.estimated_bytes = job.stored_bytes;
  }
}

bool FlashShares::ExceedsShare(JobId id, const Job& job, double free_bytes, const StoreUsage& usage) const {
  return free_bytes < kAmpleFreeFraction * static_cast<double>(usage.capacity_bytes) &&
         job.stored_bytes * total_weight_ > kStoredBytesPerFreeByte * free_bytes * get_weight_(id);
}

bool FlashShares::IsNearShare(JobId job, const StoreUsage& usage, double free_fraction) const {
  const auto entry = jobs_.find(job);
  return entry != jobs_.end() && !IsSpilling(job) &&
         ExceedsShare(job, entry->second, free_fraction * static_cast<double>(usage.free_bytes), usage);
}

void FlashShares::Update(const StoreUsage& usage, TimePoint now) {
  if (!is_enabled_) return;
  bytes_until_update_ = static_cast<int64_t>(usage.capacity_bytes / kUpdatesPerCapacity);
  // Writes in progress are not yet in `usage`, so reconciling at each call would disown them.
  if (now >= reconciliation_time_) {
    reconciliation_time_ = now + kReconciliationInterval;
    ReconcileBytes(static_cast<double>(usage.capacity_bytes - usage.free_bytes), now);
    const Duration retention_time = jobs_.size() >= kMaxJobCount ? kActiveTime : kRetentionTime;
    absl::erase_if(jobs_, [&](const auto& entry) {
      return now - entry.second.write_time > retention_time && !IsSpilling(entry.first);
    });
    for (auto& [id, job] : jobs_) {
      if (!IsSpilling(id)) job.refusals.clear();
      absl::erase_if(job.refusals,
                     [&](const auto& entry) { return now - entry.second.last_time > kActiveTime; });
    }
  }
  const auto is_active = [&](JobId id, const Job& job) {
    return IsSpilling(id) || now - job.write_time <= kActiveTime;
  };
  total_weight_ = 0;
  for (const auto& [id, job] : jobs_) total_weight_ += is_active(id, job) ? get_weight_(id) : 0;

  std::vector<JobId> spilling_jobs;
  bool has_new_job = false;
  for (const auto& [id, job] : jobs_) {
    if (!is_active(id, job) || spilling_jobs.size() >= kMaxSpillingJobCount) continue;
    const double free_bytes = static_cast<double>(usage.free_bytes) * (IsSpilling(id) ? kReturnFraction : 1);
    if (!ExceedsShare(id, job, free_bytes, usage)) continue;
    spilling_jobs.push_back(id);
    has_new_job |= !IsSpilling(id);
  }
  spilling_jobs_ = std::move(spilling_jobs);
  if (has_new_job) on_spill_();
}

bool FlashShares::ShouldRefuse(JobId job, const ObjectId& object, uint64_t generation, TimePoint now) {
  if (!IsSpilling(job)) return false;
  absl::btree_map<ObjectId, Refusal>& refusals = jobs_.at(job).refusals;
  if (refusals.size() >= kMaxRefusalCount && !refusals.contains(object)) return false;
  Refusal& refusal = refusals.try_emplace(object, Refusal{generation, now}).first->second;
  refusal.last_time = now;
  return generation == refusal.generation && now - refusal.first_time < kMaxRefusalTime;
}

}  // namespace fairfs
