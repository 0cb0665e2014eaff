// Evens out how full the disks are, by moving one copy of a group at a time.
#pragma once

#include <vector>

#include "protocol/admin_messages.h"

namespace fairfs {

enum class PinnedGroups : uint8_t { kMove, kStay };

// True if `group` has exactly two members, which are synced and running, and neither of which is leaving.
bool IsMovable(const ClusterMap& map, const GroupInfo& group);

// Starts the next epoch, in which `replacement` joins. `member` leaves once that is synced.
void StartMove(GroupInfo& group, DiskId member, const DiskInfo& replacement);

// Returns moves that each bring two disks of one pool closer together, with no disk in more than one. Disks
// whose used fractions differ by less than `tolerance` are left alone. `group_bytes` is indexed by group id.
// `chunk_bytes` is indexed by disk id, and counts toward the used fractions.
std::vector<ChangeGroupRequest> PlanMoves(const ClusterMap& map, const std::vector<uint64_t>& group_bytes,
                                          double tolerance, PinnedGroups pinned_groups = PinnedGroups::kMove,
                                          const std::vector<uint64_t>& chunk_bytes = {});

}  // namespace fairfs
