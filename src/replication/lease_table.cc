#include "replication/lease_table.h"

#include <algorithm>

namespace fairfs {

void LeaseTable::RecordLease(GroupEpoch group, DiskId grantor, TimePoint send_time, TimePoint now) {
  const Lease lease{group.epoch, send_time + kReplicaLeaseDuration, now};
  Lease& current = leases_[{group.group, grantor}];
  // A reordered reply must not shorten the lease or restore an earlier epoch.
  if (std::tie(lease.epoch, lease.expiry_time) > std::tie(current.epoch, current.expiry_time))
    current = lease;
}

template <typename Predicate>
bool LeaseTable::DoAllLeasesMatch(const GroupInfo& group, DiskId holder, Predicate predicate) const {
  return std::ranges::all_of(group.members, [&](const GroupMember& member) {
    if (member.disk == holder) return true;
    const auto lease = leases_.find({group.id, member.disk});
    return lease != leases_.end() && lease->second.epoch == group.epoch && predicate(lease->second);
  });
}

bool LeaseTable::HasAllLeases(const GroupInfo& group, DiskId holder, TimePoint time) const {
  return DoAllLeasesMatch(group, holder, [&](const Lease& lease) { return time < lease.expiry_time; });
}

bool LeaseTable::AreLeasesArriving(const GroupInfo& group, DiskId holder, TimePoint now) const {
  return DoAllLeasesMatch(
      group, holder, [&](const Lease& lease) { return now < lease.receive_time + kReplicaLeaseDuration; });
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
