// The read leases that one disk holds and has granted.
#pragma once

#include <map>
#include <vector>

#include "protocol/cluster_messages.h"
#include "protocol/timings.h"

namespace fairfs {

// A member serves reads only while it holds a lease from every other member. Any future primary is one of
// those, or is backfilled by one, and waits for its grants before it commits a write. Performs no I/O.
class LeaseTable {
 public:
  struct Grant {
    DiskId holder;
    TimePoint expiry_time;
  };

  // `start_time` is when this incarnation began; its predecessor's grants are unknown.
  explicit LeaseTable(TimePoint start_time) : inherited_expiry_time_(start_time + kReplicaGrantDuration) {}

  // `send_time` is when the lease was requested, so the lease expires before the grant does.
  void RecordLease(GroupEpoch group, DiskId grantor, TimePoint send_time, TimePoint now);
  // True if no later epoch has committed a write before `time`, which may be in the past.
  bool HasAllLeases(const GroupInfo& group, DiskId holder, TimePoint time) const;
  // True if every other member still grants leases, even if they expire before their successors arrive.
  bool AreLeasesArriving(const GroupInfo& group, DiskId holder, TimePoint now) const;

  void RecordGrant(GroupId group, DiskId holder, TimePoint now);
  // Call once `holder` is known to have left the epoch in which it was granted a lease.
  void RevokeGrant(GroupId group, DiskId holder) { grants_.erase({group, holder}); }
  // Returns the unexpired grants to disks that are not members of `group`.
  std::vector<Grant> ListGrantsToFormerMembers(const GroupInfo& group, TimePoint now) const;
  TimePoint GetInheritedExpiryTime() const { return inherited_expiry_time_; }

 private:
  using Key = std::pair<GroupId, DiskId>;

  struct Lease {
    Epoch epoch;
    TimePoint expiry_time;
    TimePoint receive_time;
  };

  template <typename Predicate>
  bool DoAllLeasesMatch(const GroupInfo& group, DiskId holder, Predicate predicate) const;

  const TimePoint inherited_expiry_time_;
  std::map<Key, Lease> leases_;
  std::map<Key, TimePoint> grants_;
};

}  // namespace fairfs
