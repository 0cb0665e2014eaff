// The leader's cluster map: membership changes, replica groups and the placement of segments.
#pragma once

#include <set>

#include "metadata/group_selector.h"
#include "metadata/maintenance.h"
#include "metadata/map_update_cache.h"
#include "metadata/pool_placer.h"
#include "metadata/transaction.h"
#include "replication/code_set_controller.h"
#include "replication/membership_controller.h"
#include "scheduler/move_planner.h"

namespace fairfs {

// Changes of the map are submitted at once in transactions of their own, so they precede in the log whatever
// refers to them.
class ClusterState {
 public:
  ClusterState(SpeculativeState& state, bool is_placement_load_aware, bool has_planner_thread);

  // The only version of the map that may leave this process.
  const ClusterMap& committed_map() const { return committed_map_; }
  MapUpdateCache& committed_updates() { return committed_updates_; }
  void HandleCommit(const WriteSet& writes);

  void HandleHeartbeat(const HeartbeatRequest& heartbeat);
  Result<void> SetDiskMode(DiskId id, DiskMode mode);
  Result<void> SetMaintenance(const SetMaintenanceRequest& request);
  Result<void> ChangeGroup(const ChangeGroupRequest& request);
  Result<void> AttachGroups(const AttachGroupsRequest& request);
  // Starts an epoch with a new GroupInfo::expiry_version, unless a member is down or is being replaced.
  void RaiseExpiryFloors(const std::set<GroupId>& ids);
  // Does nothing if the group has had another loss since `lost_version`.
  void FinishTruncationReplay(GroupId id, uint64_t lost_version);
  void AdoptDisk(uint64_t uuid) { controller_.AdoptDisk(uuid); }
  bool is_awaiting_attachment() const { return is_awaiting_attachment_; }
  // See Counters. Meanwhile no table is created or changed, and no disk that is up is removed.
  bool are_code_tables_detached() const { return are_code_tables_detached_; }
  // `changes` are from PlanTableAdoption.
  void AttachCodeTables(ClusterMapUpdate changes);

  Result<void> SetPoolCode(const SetPoolCodeRequest& request);
  Result<void> AcceptChunkLoss(const std::vector<DiskId>& lost_disks);
  // Must precede the logging of an attempt or a base that uses the table. See CodeSetTable::is_used.
  void MarkCodeTableUsed(CodeTableId id);
  // `changes` are from replication/chunk_adoption.h.
  void AdoptChunks(ClusterMapUpdate changes) { SubmitChanges(std::move(changes)); }
  StripeHealth GetStripeHealth() const { return code_sets_.GetHealth(); }
  // See RequestContext.
  uint64_t loss_map_version() const { return loss_map_version_; }
  ClockReading ReadClock() const { return {clock_id_, state_.executor().GetTime()}; }

  Result<void> ValidatePolicy(const LayoutPolicy& policy) const;
  SegmentSize GetSegmentSize(const LayoutPolicy& policy, const PoolPolicy& pools);
  // Creates the groups that the layout needs.
  Result<SegmentLayout> AllocateLayout(JobId job, const Inode& inode, uint32_t index, uint64_t write_size);

  // For SegmentMover.
  const ClusterMap& map() const { return map_; }
  const DiskMonitor& monitor() const { return controller_.monitor(); }
  std::span<const PlacementDisk> disk_statuses() const { return disk_statuses_; }
  uint64_t link_plan_version() const { return placer_.link_plan_version(); }
  // Tells the load planner that the writes of `job` can be placed under `policy`.
  void RecordWriter(JobId job, const LayoutPolicy& policy);
  // Returns `job` if it needs placements of its own, and otherwise the id under which jobs share theirs.
  JobId GetPlacementJob(JobId job) const { return placer_.IsSpilling(job) ? job : JobId(); }
  // Ignores the stripe count of `policy`.
  Result<DesiredPlacement> ComputeDesiredPlacement(JobId job, const LayoutPolicy& policy,
                                                   const PoolPolicy& pools, FileId file);
  // Finds or creates a group for each of `pairs`, which get `byte_count` bytes together.
  Result<std::vector<StripeTarget>> SelectGroups(const std::vector<WeightedPair>& pairs,
                                                 const LayoutPolicy& policy, uint64_t byte_count);

  FileSystemUsage GetUsage() const;       // Without the file count.
  uint64_t CountReplicatedBytes() const;  // One copy of each group, as of the last reports.
  std::vector<DiskHealth> GetDiskHealth() const;
  size_t CountStorageServers() const;  // Those with a disk that is not removed.

 private:
  struct DiskContact {
    uint64_t incarnation = 0;
    TimePoint time;
    uint64_t job_table_version = 0;
  };

  void RunController();
  void SubmitChanges(ClusterMapUpdate changes);
  void IndexMap();
  Result<std::vector<StripeTarget>> ChooseTargets(JobId job, const LayoutPolicy& policy,
                                                  const PoolPolicy& pools, uint32_t index, uint64_t seed,
                                                  uint64_t byte_count);
  Result<std::vector<StripeTarget>> ChooseFirstTarget(JobId job, const Inode& inode);
  // For the segments up to the last short one, which draw from a PlacementTable.
  Result<std::vector<StripeTarget>> DrawTargets(JobId job, const Inode& inode, uint32_t index);

  SpeculativeState& state_;
  ClusterMap map_;  // Includes uncommitted changes.
  Epoch first_epoch_;
  ClusterMap committed_map_;
  MapUpdateCache committed_updates_{committed_map_};
  MembershipController controller_;
  CodeSetController code_sets_;
  bool uses_default_codes_ = false;
  bool are_code_tables_detached_ = false;
  absl::flat_hash_map<uint64_t, DiskContact> contacts_;  // By uuid.
  std::vector<PlacementDisk> disk_statuses_;             // Indexed by disk id.
  PoolPlacer placer_;

  // Derived from `map_`.
  GroupSelector group_selector_;
  bool is_awaiting_attachment_ = true;
  std::map<PoolPolicy, SegmentSize> segment_sizes_;  // Of files without constraints; filled on demand.
  // Placement takes time in proportion to the disks, so on a cluster without short segments, a burst of new
  // files shares one wide placement until the controller runs again.
  size_t recent_file_count_ = 0;
  std::map<std::pair<PoolPolicy, JobId>, StripeMap> burst_placements_;  // See GetPlacementJob.
  uint64_t loss_map_version_ = 0;
  const uint64_t clock_id_ = state_.executor().GenerateRandom() | 1;
  Lifetime lifetime_;
};

}  // namespace fairfs
