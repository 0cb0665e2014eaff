#include "replication/background_rebalancer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "replication/rebalancer.h"

namespace fairfs {
namespace {

constexpr Duration kPlanInterval = 2s;
constexpr Duration kStartDelay = 1min;
// Differences between the used fractions of two disks.
constexpr double kStartTolerance = 0.1;
constexpr double kStopTolerance = 0.05;
constexpr double kMaxUtilization = 0.5;
constexpr double kNearlyFullFraction = 0.9;

}  // namespace

std::vector<GroupInfo> BackgroundRebalancer::PlanChanges(const ClusterMap& map, const DiskMonitor& monitor) {
  const Duration now = monitor.GetClock();
  if (now < next_plan_time_) return {};
  next_plan_time_ = now + kPlanInterval;
  const auto is_unreported = [&](const DiskInfo& disk) {
    return disk.is_up && monitor.FindReport(disk) == nullptr;
  };
  // One round ends before the next begins, so each disk has at most one move.
  if (std::ranges::any_of(map.disks, is_unreported) ||
      !std::ranges::all_of(map.groups, [&](const GroupInfo& group) { return IsMovable(map, group); })) {
    return {};
  }
  std::vector<uint64_t> group_bytes;
  group_bytes.reserve(map.groups.size());
  for (const GroupInfo& group : map.groups)
    group_bytes.push_back(
        monitor.GetStoredGroup(map.disks[group.members.front().disk.value], group.id).byte_count);
  std::vector<uint64_t> chunk_bytes;
  chunk_bytes.reserve(map.disks.size());
  for (const DiskInfo& disk : map.disks) {
    const DiskReport* report = monitor.FindReport(disk);
    chunk_bytes.push_back(report == nullptr ? 0 : report->chunks.CountStoredBytes());
  }
  const bool is_running = uneven_time_ && now - *uneven_time_ > kStartDelay;
  const std::vector<ChangeGroupRequest> moves = PlanMoves(
      map, group_bytes, is_running ? kStopTolerance : kStartTolerance, PinnedGroups::kStay, chunk_bytes);
  uneven_time_ = moves.empty() ? std::nullopt : std::optional(uneven_time_.value_or(now));
  if (!is_running) return {};

  const auto has_spare_time = [&](DiskId disk) {
    return monitor.FindReport(map.disks[disk.value])->load.utilization < kMaxUtilization;
  };
  std::vector<GroupInfo> groups;
  for (const ChangeGroupRequest& move : moves) {
    const DiskInfo& disk = map.disks[move.member.value];
    const bool is_nearly_full = monitor.GetFreeBytes(disk) < (1 - kNearlyFullFraction) * disk.capacity_bytes;
    GroupInfo group = map.groups[move.group.value];
    if (!is_nearly_full && !(has_spare_time(group.members.front().disk) && has_spare_time(*move.replacement)))
      continue;
    spdlog::info("moving group {} from disk {} to disk {}", move.group, move.member, *move.replacement);
    StartMove(group, move.member, map.disks[move.replacement->value]);
    groups.push_back(std::move(group));
  }
  std::ranges::sort(groups, {}, &GroupInfo::id);
  return groups;
}

}  // namespace fairfs
