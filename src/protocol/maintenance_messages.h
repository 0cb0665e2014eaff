// Planned outages of storage servers.
#pragma once

#include "protocol/metadata_context.h"

namespace fairfs {

inline constexpr Duration kMaxMaintenanceDuration = 7 * 24h;

// Sets DiskInfo::maintenance_end_time. Fails with kInvalidArgument if two failure domains would be in
// maintenance.
struct SetMaintenanceRequest {
  FAIRFS_METADATA_REQUEST(880, EmptyReply, true, kOther);

  RequestContext context;
  std::vector<DiskId> disks;
  Duration duration{};  // Zero ends it.
};

}  // namespace fairfs
