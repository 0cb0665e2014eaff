// Decides which disks are up and which disks form each group. Runs on the metadata leader.
#pragma once

#include "protocol/cluster_messages.h"
#include "replication/background_rebalancer.h"
#include "replication/disk_monitor.h"
#include "replication/group_repair.h"
#include "replication/slow_disk_detector.h"

namespace fairfs {

// Holds only soft state: a new leader constructs a new controller. Performs no I/O.
class MembershipController {
 public:
  explicit MembershipController(TimePoint start_time)
      : monitor_(start_time), sequence_record_time_(start_time) {}

  void HandleHeartbeat(const ClusterMap& map, const HeartbeatRequest& heartbeat, TimePoint now);

  // Returns the changes that `map` needs; usually none. The caller invokes this every 50 ms and applies
  // the result with ClusterMap::CommitChanges before any other change to `map`. It must not publish a
  // version of the map before that version is durable.
  ClusterMapUpdate PlanChanges(const ClusterMap& map, TimePoint now);

  // Returns the next epoch of a waiting group, which merges the copies that are online. Without any, the
  // group is empty. Fails with kAlreadyExists if the group does not wait, or also for a disk that is not in
  // `lost_disks`.
  Result<GroupInfo> AcceptLoss(const ClusterMap& map, const GroupInfo& group,
                               const std::vector<DiskId>& lost_disks) const;

  void AdoptDisk(uint64_t uuid) { monitor_.AdoptDisk(uuid); }
  // See MapDraft::may_remove_disks.
  void SetDiskRemovalAllowed(bool is_allowed) { may_remove_disks_ = is_allowed; }

  const DiskMonitor& monitor() const { return monitor_; }
  // Returns the latest report of the disk's registered incarnation, or nullptr.
  const DiskReport* FindReport(const DiskInfo& disk) const { return monitor_.FindReport(disk); }
  uint64_t GetFreeBytes(const DiskInfo& disk) const { return monitor_.GetFreeBytes(disk); }
  bool HasRecentReport(const DiskInfo& disk) const { return monitor_.IsConfirmedAfter(disk, {}); }

 private:
  std::vector<GroupInfo> PlanGroupChanges(MapDraft& draft, bool checks_flash);

  DiskMonitor monitor_;
  SlowDiskDetector slow_disks_;
  TimePoint sequence_record_time_;
  TimePoint flash_check_time_;
  absl::flat_hash_map<GroupId, RepairTimes> repair_times_;
  // Where the next step continues among the groups with a failed member, and among the other unsettled ones.
  GroupId next_failed_group_;
  GroupId next_copying_group_;
  uint64_t settled_version_ = 0;  // Every group was settled in this version of the map.
  BackgroundRebalancer rebalancer_;
  bool may_remove_disks_ = true;
};

}  // namespace fairfs
