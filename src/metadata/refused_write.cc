#include "metadata/refused_write.h"

#include "metadata/segment_mover.h"

namespace fairfs {
namespace {

// A disk with this much free refuses no write for long.
constexpr uint64_t kAmpleFreeBytes = 2 * kMaxStripeUnit;
// More than a copy must leave free; see RepairPlacement.
constexpr uint64_t kCapacityPerHeadroomByte = 20;

// Whether `group` is leaving a disk, or its primary has just refused an overwrite and so asked for that.
bool IsMoveRequested(const ClusterState& cluster, const GroupInfo& group) {
  const DiskReport* report =
      cluster.monitor().FindReport(cluster.map().disks[group.members.front().disk.value]);
  return std::ranges::any_of(group.members, &GroupMember::is_leaving) ||
         (report != nullptr && std::ranges::count(report->full_members, group.id, &FullMember::group) != 0);
}

// Whether `group` fits on other disks than `full_disks`, which are up or, with `includes_down_disks`, may
// return. See GroupMovePlanner.
bool MayMoveGroup(const ClusterState& cluster, const GroupInfo& group, std::span<const DiskId> full_disks,
                  bool includes_down_disks) {
  if (group.is_pinned && group.allowed_servers.empty()) return false;
  const ClusterMap& map = cluster.map();
  const DiskMonitor& monitor = cluster.monitor();
  const DiskInfo& primary = map.disks[group.members.front().disk.value];
  const uint64_t group_bytes = monitor.GetStoredGroup(primary, group.id).byte_count;
  const auto has_two_domains = [&](PoolId pool) {
    std::set<std::string_view> domains;
    for (const DiskInfo& disk : map.disks) {
      if (disk.pool != pool || disk.mode != DiskMode::kActive || !group.IsServerAllowed(disk.server))
        continue;
      if (!disk.is_up && !includes_down_disks) continue;
      if (group.FindMember(disk.id) != nullptr
              ? std::ranges::count(full_disks, disk.id) == 0
              : monitor.GetFreeBytes(disk) >= group_bytes + disk.capacity_bytes / kCapacityPerHeadroomByte)
        domains.insert(disk.failure_domain);
    }
    return domains.size() >= 2;
  };
  const PoolId capacity_pool = GetCapacityPool(map);
  return has_two_domains(group.pool) ||
         (IsFlashPool(map, group.pool) && !IsFlashPool(map, capacity_pool) && has_two_domains(capacity_pool));
}

}  // namespace

Result<void> ResolveRefusedWrite(Operation& operation, const Inode& inode, const SegmentLayout& layout,
                                 const MoveSegmentRequest& request) {
  ClusterState& cluster = operation.cluster;
  Result<void> result = operation.mover.MoveRefusedWrite(operation.job, inode, layout, request.offset);
  if (!result && result.error().code == ErrorCode::kUnavailable)
    operation.space_demand = FindOutageDemand(cluster, inode, request.offset);
  if (result ? !request.is_persistent || operation.mover.IsMoving(inode.GetId(), layout.index)
             : result.error().code != ErrorCode::kNoSpace)
    return result;
  const GroupInfo& group = cluster.map().groups[StripeMap(layout).GetGroup(request.offset).value];
  SpaceDemand demand{inode.GetId(), request.offset, result ? kAmpleFreeBytes : kFirstSegmentSize};
  for (const GroupMember& member : group.members)
    demand.AddDisk(cluster, cluster.map().disks[member.disk.value]);
  // The space is only promised to other writes, or the report is out of date.
  if (demand.disks.empty()) return {};
  if (MayMoveGroup(cluster, group, demand.disks, /*includes_down_disks=*/true)) {
    if (!MayMoveGroup(cluster, group, demand.disks, /*includes_down_disks=*/false))
      operation.space_demand = demand;
    if (IsMoveRequested(cluster, group))
      return MakeError(ErrorCode::kWouldBlock, "group {} must leave a full disk first", group.id);
    if (!request.is_persistent) return {};  // The refusal may be old, and the next one asks for the move.
  }
  const DiskId full_disk = demand.disks.front();
  if (!cluster.ComputeDesiredPlacement(operation.job, inode.policy, inode.pools, inode.GetId()))
    demand.AddAllowedDisks(cluster, inode);
  operation.space_demand = std::move(demand);
  if (!result) return result;
  return MakeError(ErrorCode::kNoSpace, "offset {} of file {} is stored on disk {}, which is full",
                   request.offset, inode.GetId(), full_disk);
}

}  // namespace fairfs
