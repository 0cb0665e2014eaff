#include "replication/demotion.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/pools.h"
#include "replication/rebalancer.h"

namespace fairfs {
namespace {

constexpr double kMinFreeFraction = 0.08;  // Half of what FlashShares leaves.

}  // namespace

std::optional<GroupInfo> PlanDemotion(const ClusterMap& map, std::span<const DiskInfo> disks,
                                      RepairPlacement& placement, const GroupInfo& group,
                                      GroupInfo effective) {
  GroupInfo next = group;
  next.pool = effective.pool = GetCapacityPool(map);
  if (!IsFlashPool(map, group.pool) || IsFlashPool(map, next.pool)) return std::nullopt;
  const auto must_leave = [&](const GroupMember& member) {
    return disks[member.disk.value].pool != next.pool;
  };
  std::vector<GroupMember> kept = group.members;
  std::erase_if(kept, must_leave);
  for (const GroupMember& member : group.members) {
    if (!must_leave(member)) continue;
    const std::optional<DiskId> target = placement.ChooseAllowedTarget(effective, kept);
    if (!target) return std::nullopt;
    StartMove(next, member.disk, disks[target->value]);
    kept.push_back(next.members.back());
  }
  next.epoch.value = group.epoch.value + 1;
  spdlog::info("group {} moves to pool {}", group.id, GetPoolName(map, next.pool));
  return next;
}

bool NeedsDemotion(const ClusterMap& map, const DiskMonitor& monitor, const DiskInfo& disk) {
  if (!disk.IsPlaceable() || !IsFlashPool(map, disk.pool)) return false;
  const DiskReport* report = monitor.FindReport(disk);
  if (report == nullptr || report->free_bytes >= kMinFreeFraction * disk.capacity_bytes) return false;
  return std::ranges::none_of(report->stored_groups, [&](const StoredGroup& stored) {
    const GroupInfo* group = map.FindGroup(stored.group);
    if (group == nullptr || stored.byte_count == 0) return false;
    const GroupMember* member = group->FindMember(disk.id);
    return member == nullptr || member->is_leaving;
  });
}

}  // namespace fairfs
