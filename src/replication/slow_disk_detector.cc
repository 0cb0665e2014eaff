#include "replication/slow_disk_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

namespace fairfs {
namespace {

constexpr Duration kComparisonInterval = kHeartbeatInterval;
constexpr Duration kSlowConfirmationTime = 400ms;
constexpr Duration kRecoveryConfirmationTime = 5s;
constexpr size_t kMinPeerCount = 3;
// Multiples of the median cost.
constexpr double kSlowRatio = 2.5;
constexpr double kRecoveredRatio = 1.75;

using DiskClass = std::pair<PoolId, uint64_t>;  // With the capacity.

// In seconds, or zero if unknown: the transfer of 1 MiB, a seek, and the age of the oldest operation.
using Costs = std::array<double, 3>;
// A smaller excess over the median is noise: on flash, the learned costs are mostly CPU time.
constexpr Costs kMinExcess = {4e-3, 3e-3, 1};

Costs GetCosts(const DiskReport& report) {
  const double rate = report.load.streaming_bytes_per_s;
  return {rate > 0 ? kMiB / rate : 0, ConvertToSeconds(report.seek_time),
          ConvertToSeconds(std::max<Duration>(report.stall_time, 1ns))};
}

// An element is zero if too few disks know that cost.
Costs ComputeMedians(const std::vector<Costs>& disks) {
  Costs medians{};
  for (size_t kind = 0; kind < medians.size(); ++kind) {
    std::vector<double> values;
    for (const Costs& costs : disks) {
      if (costs[kind] > 0) values.push_back(costs[kind]);
    }
    if (values.size() < kMinPeerCount) continue;
    const auto middle = values.begin() + values.size() / 2;
    std::ranges::nth_element(values, middle);
    medians[kind] = *middle;
  }
  return medians;
}

bool ExceedsMedians(const Costs& costs, const Costs& medians, double ratio) {
  for (size_t kind = 0; kind < costs.size(); ++kind) {
    const double median = medians[kind];
    if (median > 0 && costs[kind] > std::max(median * ratio, median + kMinExcess[kind])) return true;
  }
  return false;
}

}  // namespace

void SlowDiskDetector::PlanChanges(const ClusterMap& map, ReportFinder find_report, TimePoint now,
                                   ClusterMapUpdate& update) {
  if (now - comparison_time_ < kComparisonInterval) return;
  comparison_time_ = now;
  std::vector<const DiskInfo*> disks;
  std::vector<Costs> costs;
  std::map<PoolId, std::vector<Costs>> costs_by_pool;
  std::map<DiskClass, std::vector<Costs>> costs_by_class;
  for (const DiskInfo& disk : map.disks) {
    const DiskReport* report = disk.is_up ? find_report(disk) : nullptr;
    if (report == nullptr) continue;
    disks.push_back(&disk);
    costs_by_pool[disk.pool].push_back(costs.emplace_back(GetCosts(*report)));
    costs_by_class[{disk.pool, disk.capacity_bytes}].push_back(costs.back());
  }
  std::map<PoolId, Costs> pool_medians;
  for (const auto& [pool, peers] : costs_by_pool) pool_medians[pool] = ComputeMedians(peers);
  std::map<DiskClass, Costs> medians;
  for (const auto& [disk_class, peers] : costs_by_class) {
    medians[disk_class] =
        peers.size() < kMinPeerCount ? pool_medians[disk_class.first] : ComputeMedians(peers);
  }

  const std::map<DiskId, TimePoint> earlier_times = std::exchange(disagreement_times_, {});
  for (size_t index = 0; index < disks.size(); ++index) {
    const DiskInfo& disk = *disks[index];
    const bool is_slow = ExceedsMedians(costs[index], medians[{disk.pool, disk.capacity_bytes}],
                                        disk.is_slow ? kRecoveredRatio : kSlowRatio);
    if (is_slow == disk.is_slow) continue;
    const auto earlier = earlier_times.find(disk.id);
    const TimePoint since = disagreement_times_[disk.id] =
        earlier == earlier_times.end() ? now : earlier->second;
    if (now - since < (is_slow ? kSlowConfirmationTime : kRecoveryConfirmationTime)) continue;
    spdlog::info("disk {} (server {}, slot {}) is {}", disk.id, disk.server, disk.slot,
                 is_slow ? "slow" : "no longer slow");
    auto changed = std::ranges::lower_bound(update.disks, disk.id, {}, &DiskInfo::id);
    if (changed == update.disks.end() || changed->id != disk.id) changed = update.disks.insert(changed, disk);
    changed->is_slow = is_slow;
    disagreement_times_.erase(disk.id);
  }
}

}  // namespace fairfs
