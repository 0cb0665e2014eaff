#include "metadata/space_demand.h"

#include <map>
#include <set>

#include "metadata/cluster_state.h"
#include "metadata/operations.h"
#include "protocol/space_messages.h"

namespace fairfs {
namespace {

// The disks on which new data of `inode` may be placed now.
std::vector<const DiskInfo*> ListAllowedDisks(const ClusterMap& map, const Inode& inode) {
  const std::array pools{GetWritePool(map, inode.pools), GetCapacityPool(map, inode.pools),
                         GetCapacityPool(map)};
  const std::vector<ServerId>& servers = inode.policy.servers;
  const bool allows_all_servers = servers.empty() || AreServersDrained(map, inode.policy);
  std::vector<const DiskInfo*> disks;
  for (const DiskInfo& disk : map.disks) {
    if (disk.IsPlaceable() && IsInPools(disk, pools) &&
        (allows_all_servers || std::ranges::count(servers, disk.server) != 0))
      disks.push_back(&disk);
  }
  return disks;
}

}  // namespace

void SpaceDemand::AddDisk(const ClusterState& cluster, const DiskInfo& disk) {
  const std::span<const PlacementDisk> statuses = cluster.disk_statuses();
  if (disk.is_up && disk.id.value < statuses.size() &&
      statuses[disk.id.value].free_bytes.value_or(UINT64_MAX) < byte_count)
    disks.push_back(disk.id);
}

void SpaceDemand::AddAllowedDisks(const ClusterState& cluster, const Inode& inode) {
  for (const DiskInfo* disk : ListAllowedDisks(cluster.map(), inode)) AddDisk(cluster, *disk);
}

std::optional<SpaceDemand> FindOutageDemand(const ClusterState& cluster, const Inode& inode,
                                            uint64_t position) {
  const ClusterMap& map = cluster.map();
  const std::span<const PlacementDisk> statuses = cluster.disk_statuses();
  const std::vector<const DiskInfo*> allowed_disks = ListAllowedDisks(map, inode);
  std::map<PoolId, std::set<std::string_view>> domains;
  std::map<PoolId, std::set<std::string_view>> domains_with_space;
  for (const DiskInfo* disk : allowed_disks) {
    domains[disk->pool].insert(disk->failure_domain);
    if (disk->id.value < statuses.size() && statuses[disk->id.value].IsFullOfData()) continue;
    domains_with_space[disk->pool].insert(disk->failure_domain);
    if (domains_with_space[disk->pool].size() >= 2) return std::nullopt;
  }
  SpaceDemand demand{inode.GetId(), position};
  for (const DiskInfo* disk : allowed_disks) {
    if (domains[disk->pool].size() >= 2) demand.AddDisk(cluster, *disk);
  }
  if (demand.disks.empty()) return std::nullopt;
  return demand;
}

Result<EmptyReply> Execute(Operation& operation, const ReclaimSpaceRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  const DiskInfo* disk = operation.cluster.map().FindDisk(request.disk);
  if (disk == nullptr) return MakeError(ErrorCode::kNotFound, "disk {} does not exist", request.disk);
  SpaceDemand demand{request.file, request.upload_id, request.byte_count};
  demand.AddDisk(operation.cluster, *disk);
  if (demand.disks.empty()) return EmptyReply();
  if (request.byte_count <= disk->capacity_bytes) operation.space_demand = std::move(demand);
  return MakeError(ErrorCode::kNoSpace, "disk {} has fewer than {} bytes free", disk->id, request.byte_count);
}

}  // namespace fairfs
