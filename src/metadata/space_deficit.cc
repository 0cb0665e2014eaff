#include "metadata/space_deficit.h"

#include "protocol/layout.h"
#include "protocol/pools.h"

namespace fairfs {

std::map<PoolId, uint64_t> ComputePoolDeficits(const ClusterMap& map, std::span<const DiskSpace> spaces) {
  struct Surplus {
    int64_t online_bytes = 0;
    int64_t offline_bytes = 0;
  };
  std::map<PoolId, Surplus> surpluses;
  for (const DiskInfo& disk : map.disks) {
    if (disk.mode != DiskMode::kActive) continue;
    const DiskSpace space = disk.id.value < spaces.size() ? spaces[disk.id.value] : DiskSpace();
    Surplus& surplus = surpluses[disk.pool];
    (space.is_online ? surplus.online_bytes : surplus.offline_bytes) +=
        static_cast<int64_t>(space.free_bytes.value_or(disk.capacity_bytes)) -
        static_cast<int64_t>(GetReserveBytes(disk));
  }
  const bool has_hard_disks = !IsFlashPool(map, GetCapacityPool(map));
  std::map<PoolId, uint64_t> deficits;
  for (const auto& [pool, surplus] : surpluses) {
    // Writes, repairs and whole groups move from full flash drives to the hard disks.
    if (has_hard_disks && IsFlashPool(map, pool)) continue;
    const int64_t byte_count = surplus.online_bytes + std::max<int64_t>(surplus.offline_bytes, 0);
    if (byte_count < 0) deficits[pool] = -byte_count;
  }
  return deficits;
}

std::vector<uint64_t> ComputeRepairBytes(const ClusterMap& map, const DiskMonitor& monitor) {
  std::vector<uint64_t> missing_bytes(map.disks.size());
  for (const GroupInfo& group : map.groups) {
    if (group.CountSyncedMembers() != 1) continue;
    const DiskInfo& source =
        map.disks[std::ranges::find(group.members, true, &GroupMember::is_synced)->disk.value];
    const uint64_t group_bytes = source.is_up ? monitor.GetStoredGroup(source, group.id).byte_count : 0;
    for (const GroupMember& member : group.members) {
      const DiskInfo& disk = map.disks[member.disk.value];
      if (member.is_synced || std::ranges::count(group.deferred_disks, disk.id) != 0 ||
          monitor.GetFreeBytes(disk) >= kMaxStripeUnit)
        continue;
      missing_bytes[disk.id.value] +=
          group_bytes - std::min(group_bytes, monitor.GetStoredGroup(disk, group.id).byte_count);
    }
  }
  for (const DiskInfo& disk : map.disks) {
    uint64_t& byte_count = missing_bytes[disk.id.value];
    // The trash's own data counts as missing too, so a repair gets its space in steps.
    uint64_t step_bytes = GetReserveBytes(disk);
    if (const DiskReport* report = monitor.FindReport(disk)) {
      for (const MemberRepair& repair : report->chunks.repairs) {
        if (repair.state != RepairState::kOutOfSpace || repair.missing_count == 0) continue;
        byte_count += repair.missing_bytes;
        step_bytes = std::max(step_bytes, repair.missing_bytes / repair.missing_count);
      }
    }
    byte_count = std::min(byte_count, step_bytes);
  }
  return missing_bytes;
}

}  // namespace fairfs
