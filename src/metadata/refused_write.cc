#include "metadata/refused_write.h"

#include "metadata/segment_mover.h"

namespace fairfs {
namespace {

// A disk with this much free refuses no write for long.
constexpr uint64_t kAmpleFreeBytes = 2 * kMaxStripeUnit;
// More than a copy must leave free; see RepairPlacement.
constexpr uint64_t kCapacityPerHeadroomByte = 20;

// Whether `full_disks` are flash drives, and `group` fits on hard disks that are up or may return.
bool MayDemoteGroup(const ClusterState& cluster, const GroupInfo& group, std::span<const DiskId> full_disks) {
  const ClusterMap& map = cluster.map();
  const PoolId pool = GetCapacityPool(map);
  const auto is_flash = [&](DiskId disk) { return IsFlashPool(map, map.disks[disk.value].pool); };
  if (IsFlashPool(map, pool) || !std::ranges::all_of(full_disks, is_flash)) return false;
  const uint64_t group_bytes =
      cluster.monitor().GetStoredGroup(map.disks[group.members.front().disk.value], group.id).byte_count;
  std::set<std::string_view> domains;
  for (const DiskInfo& disk : map.disks) {
    if (disk.pool == pool && disk.mode == DiskMode::kActive && group.IsServerAllowed(disk.server) &&
        cluster.monitor().GetFreeBytes(disk) >= group_bytes + disk.capacity_bytes / kCapacityPerHeadroomByte)
      domains.insert(disk.failure_domain);
  }
  return domains.size() >= 2;
}

}  // namespace

Result<void> ResolveRefusedWrite(Operation& operation, const Inode& inode, const SegmentLayout& layout,
                                 const MoveSegmentRequest& request) {
  ClusterState& cluster = operation.cluster;
  Result<void> result = operation.mover.MoveRefusedWrite(operation.job, inode, layout, request.offset);
  if (result ? !request.is_persistent || operation.mover.IsMoving(inode.GetId(), layout.index)
             : result.error().code != ErrorCode::kNoSpace)
    return result;
  const GroupInfo& group = cluster.map().groups[StripeMap(layout).GetGroup(request.offset).value];
  SpaceDemand demand{inode.GetId(), request.offset, result ? kAmpleFreeBytes : kFirstSegmentSize};
  for (const GroupMember& member : group.members)
    demand.AddDisk(cluster, cluster.map().disks[member.disk.value]);
  // The space is only promised to other writes, or the report is out of date.
  if (demand.disks.empty()) return {};
  if (MayDemoteGroup(cluster, group, demand.disks))
    return MakeError(ErrorCode::kUnavailable, "group {} must leave its full flash drive first", group.id);
  const DiskId full_disk = demand.disks.front();
  if (!cluster.ComputeDesiredPlacement(operation.job, inode.policy, inode.pools, inode.GetId()))
    demand.AddAllowedDisks(cluster, inode);
  operation.space_demand = std::move(demand);
  if (!result) return result;
  return MakeError(ErrorCode::kNoSpace, "offset {} of file {} is stored on disk {}, which is full",
                   request.offset, inode.GetId(), full_disk);
}

}  // namespace fairfs
