// Evens out how full the disks are, by moving one copy of a group at a time.
#pragma once

#include <vector>

#include "protocol/admin_messages.h"

namespace fairfs {

// Returns moves that each bring two disks closer together, with no disk in more than one. Disks whose used
// fractions differ by less than `tolerance` are left alone. `group_bytes` is indexed by group id.
std::vector<ChangeGroupRequest> PlanMoves(const ClusterMap& map, const std::vector<uint64_t>& group_bytes,
                                          double tolerance);

}  // namespace fairfs
