#include "metadata/maintenance.h"

#include <set>

namespace fairfs {

Result<ClusterMapUpdate> PlanMaintenance(const ClusterMap& map, const SetMaintenanceRequest& request,
                                         WallTime now) {
  if (request.duration < 0s || request.duration > kMaxMaintenanceDuration)
    return MakeError(ErrorCode::kInvalidArgument, "a maintenance may last at most {} days",
                     kMaxMaintenanceDuration / 24h);
  ClusterMapUpdate update;
  std::set<std::string_view> domains;
  for (const DiskId id : std::set(request.disks.begin(), request.disks.end())) {
    const DiskInfo* disk = map.FindDisk(id);
    if (disk == nullptr) return MakeError(ErrorCode::kNotFound, "disk {} does not exist", id);
    domains.insert(disk->failure_domain);
    update.disks.emplace_back(*disk).maintenance_end_time =
        request.duration == 0s ? std::nullopt : std::optional(now + request.duration);
  }
  for (const DiskInfo& disk : map.disks) {
    if (disk.maintenance_end_time) domains.insert(disk.failure_domain);
  }
  if (request.duration == 0s || domains.size() <= 1) return update;
  return MakeError(ErrorCode::kInvalidArgument,
                   "failure domains [{}] can hold both copies of some data, so end one maintenance first",
                   fmt::join(domains, ", "));
}

ClusterMapUpdate PlanMaintenanceExpiry(const ClusterMap& map, WallTime now) {
  ClusterMapUpdate update;
  for (const DiskInfo& disk : map.disks) {
    if (disk.maintenance_end_time && (*disk.maintenance_end_time <= now || disk.mode == DiskMode::kRemoved))
      update.disks.emplace_back(disk).maintenance_end_time.reset();
  }
  return update;
}

}  // namespace fairfs
