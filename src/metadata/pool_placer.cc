#include "metadata/pool_placer.h"

#include <algorithm>

namespace fairfs {
namespace {

// With fewer, a wide job would be slower on the last drives than on hard disks, and soon move again.
constexpr size_t kMaxDrivesPerUsableDrive = 4;
constexpr Duration kMaxTableIdleTime = 1h;

bool HasTwoPlaceableDomains(const ClusterMap& map, const std::vector<PoolId>& pools) {
  const DiskInfo* first_disk = nullptr;
  for (const DiskInfo& disk : map.disks) {
    if (!disk.IsPlaceable() || std::ranges::count(pools, disk.pool) == 0) continue;
    if (first_disk == nullptr) first_disk = &disk;
    if (disk.failure_domain != first_disk->failure_domain) return true;
  }
  return false;
}

}  // namespace

LoadPlanner& PoolPlacer::GetPlanner(PoolId pool) {
  while (planners_.size() <= pool.value)
    planners_.emplace_back(has_planner_thread_, PoolId{static_cast<uint16_t>(planners_.size())});
  return planners_[pool.value];
}

void PoolPlacer::HandleDiskChange() {
  used_pools_ = ListUsedPools(map_);
  for (auto& [key, table] : tables_) table.Expire();
}

void PoolPlacer::HandleStatusChange(TimePoint now) {
  std::erase_if(tables_, [&](const auto& entry) {
    const JobId job = entry.first.second;
    return job == JobId() ? now - entry.second.draw_time() > kMaxTableIdleTime : !IsSpilling(job);
  });
  spilling_jobs_.clear();
  for (const PlacementDisk& status : statuses_)
    spilling_jobs_.insert(status.spilling_jobs.begin(), status.spilling_jobs.end());
  if (!is_load_aware_) return;
  for (const PoolId pool : used_pools_) {
    if (!link_planners_.try_emplace(pool, pool).first->second.UpdatePlan(map_, statuses_, now)) continue;
    ++link_plan_version_;
    for (auto& [key, table] : tables_) table.Expire();
  }
  // An allocation does not wait for a planner's thread, so the first one after a pause needs a recent plan.
  if (!has_planner_thread_) return;
  for (const PoolId pool : used_pools_) GetPlanner(pool).GetPreferences(map_, statuses_, now);
}

void PoolPlacer::RecordWriter(JobId job, const LayoutPolicy& policy, TimePoint now) {
  // A plan ignores a writer without load in its pool.
  for (const PoolId pool : used_pools_) GetPlanner(pool).RecordAllocation(job, policy, now);
}

bool PoolPlacer::IsSpilling(JobId job) const { return spilling_jobs_.contains(job); }

bool PoolPlacer::HasEnoughDrives(PoolId pool, JobId job) const {
  size_t active_count = 0;
  size_t usable_count = 0;
  for (const DiskInfo& disk : map_.disks) {
    if (disk.pool != pool || disk.mode != DiskMode::kActive) continue;
    ++active_count;
    usable_count +=
        disk.is_up && (disk.id.value >= statuses_.size() || !statuses_[disk.id.value].IsFullFor(job));
  }
  return usable_count * kMaxDrivesPerUsableDrive >= active_count;
}

Result<std::vector<WeightedPair>> PoolPlacer::PlaceInPools(PlaceFunction& place, PlacementRequest request,
                                                           const PoolPolicy& pools, TimePoint now) {
  // The default comes last, because a policy may name pools that have been drained since.
  std::vector<PoolId> candidates;
  for (const PoolId pool : {GetWritePool(map_, pools), GetCapacityPool(map_, pools), GetCapacityPool(map_)}) {
    if (std::ranges::count(candidates, pool) == 0) candidates.push_back(pool);
  }
  // Disks that are down keep their pool the default, as a dead one does after the others have left it.
  for (const PoolId pool : used_pools_) {
    if (std::ranges::count(candidates, pool) == 0 &&
        IsFlashPool(map_, pool) == IsFlashPool(map_, candidates.back()) &&
        !HasTwoPlaceableDomains(map_, candidates))
      candidates.push_back(pool);
  }
  for (const PoolId pool : candidates) {
    if (pool != candidates.back() && IsFlashPool(map_, pool) && !HasEnoughDrives(pool, request.job)) continue;
    request.pools = {pool};
    request.ignores_shares = candidates.size() == 1;
    if (is_load_aware_) request.disk_preferences = GetPlanner(pool).GetPreferences(map_, statuses_, now);
    Result<std::vector<WeightedPair>> pairs = place(map_, statuses_, request);
    if (pairs || candidates.size() == 1) return pairs;
  }
  request.pools = std::move(candidates);
  request.ignores_shares = true;
  request.disk_preferences = {};
  return place(map_, statuses_, request);
}

Result<std::vector<WeightedPair>> PoolPlacer::DrawPairs(JobId job, const PoolPolicy& pools, size_t count,
                                                        uint64_t byte_count, uint64_t seed, TimePoint now) {
  const JobId table_job = IsSpilling(job) ? job : JobId();
  PlacementTable& table = tables_.try_emplace({pools, table_job}, seed).first->second;
  // The reports may have changed since the table was filled.
  const auto is_usable = [&](DiskId disk) {
    return disk.value >= statuses_.size() ||
           (!statuses_[disk.value].IsFull() && !statuses_[disk.value].is_report_overdue);
  };
  if (!table.IsExpired(now)) {
    std::vector<WeightedPair> pairs = table.DrawPairs(count, byte_count, now, is_usable);
    if (!pairs.empty()) return pairs;
  }
  Result<std::vector<WeightedPair>> pairs = PlaceInPools(
      PlaceSegment, {.segment_index = 1, .file_seed = table.SelectMatching(), .job = table_job}, pools, now);
  if (!pairs) {
    table.Expire();
    return pairs;
  }
  table.SetPairs(map_, std::move(*pairs), now);
  return table.DrawPairs(count, byte_count, now, [](DiskId) { return true; });
}

}  // namespace fairfs
