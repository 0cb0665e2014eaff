// All the group replicas of one disk.
#pragma once

#include <map>
#include <memory>

#include "replication/copy_offers.h"
#include "replication/group_replica.h"

namespace fairfs {

// Follows the cluster map, renews leases and observes the other members. Create it once the map has this
// incarnation of the disk.
class ReplicaSet {
 public:
  // `context.map` must already show `incarnation` for `context.disk`. `start_time` is when the disk was
  // opened.
  ReplicaSet(DiskContext context, uint64_t incarnation, TimePoint start_time);

  DiskContext& context() { return disk_; }

  // Starts and retires replicas. Call after each change to the map.
  void HandleMapChange();
  // Retires all replicas permanently.
  void Shutdown();

  // Returns kEpochMismatch unless this disk is a member of `group` in `epoch`, and kUnavailable while
  // the replica is fencing.
  Result<std::shared_ptr<GroupReplica>> FindReplica(GroupId group, Epoch epoch) const;

  // True if this disk knows of `epoch` and is not a member of `group` in it.
  bool HasLeftGroup(GroupId group, Epoch epoch) const;
  LeaseReply HandleLeaseRequest(const LeaseRequest& request);

  // Sets the fields of `report` that describe groups and peers.
  void FillReport(DiskReport& report) const;

 private:
  void ScheduleLeaseRenewal();
  void RenewLeases(bool is_periodic);
  void HandleLeaseReply(DiskId peer, TimePoint send_time, const LeaseReply& reply);
  void DropObsoleteGroups();

  DiskContext disk_;
  const uint64_t incarnation_;
  LeaseTable leases_;
  CopyOffers offers_{disk_};
  std::map<GroupId, std::shared_ptr<GroupReplica>> replicas_;
  // Counted in renewals, not in time, so that a pause of this process does not look like a silent peer.
  std::map<DiskId, uint32_t> unanswered_renewal_counts_;
  std::set<DiskId> refusing_peers_;
  std::set<GroupId> dropping_groups_;
  bool is_renewal_scheduled_ = false;
  bool is_shut_down_ = false;
};

}  // namespace fairfs
