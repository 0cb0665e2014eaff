// Starts and ends the maintenance of disks. See DiskInfo::maintenance_end_time.
#pragma once

#include "protocol/cluster_map.h"
#include "protocol/maintenance_messages.h"

namespace fairfs {

Result<ClusterMapUpdate> PlanMaintenance(const ClusterMap& map, const SetMaintenanceRequest& request,
                                         WallTime now);
ClusterMapUpdate PlanMaintenanceExpiry(const ClusterMap& map, WallTime now);

}  // namespace fairfs
