#include "replication/lease_table.h"

#include <algorithm>

namespace fairfs {

void LeaseTable::RecordLease(GroupEpoch group, DiskId grantor, TimePoint send_time) {
  // std::max prevents a reordered reply from shortening the lease or restoring an earlier epoch.
  auto& lease = leases_[{group.group, grantor}];
  lease = std::max(lease, std::pair(group.epoch, send_time + kReplicaLeaseDuration));
}

bool LeaseTable::HasAllLeases(const GroupInfo& group, DiskId holder, TimePoint now) const {
  return std::ranges::all_of(group.members, [&](const GroupMember& member) {
    if (member.disk == holder) return true;
    const auto lease = leases_.find({group.id, member.disk});
    return lease != leases_.end() && lease->second.first == group.epoch && now < lease->second.second;
  });
}

void LeaseTable::RecordGrant(GroupId group, DiskId holder, TimePoint now) {
  grants_[{group, holder}] = now + kReplicaGrantDuration;
}

std::vector<LeaseTable::Grant> LeaseTable::ListGrantsToFormerMembers(const GroupInfo& group,
                                                                     TimePoint now) const {
  std::vector<Grant> grants;
  for (auto grant = grants_.lower_bound({group.id, DiskId{0}});
       grant != grants_.end() && grant->first.first == group.id; ++grant) {
    const DiskId holder = grant->first.second;
    if (now < grant->second && group.FindMember(holder) == nullptr) grants.push_back({holder, grant->second});
  }
  return grants;
}

}  // namespace fairfs
