// The metadata leader's view of the disks that hold chunks.
#pragma once

#include "erasure/pool_shares.h"
#include "replication/disk_monitor.h"

namespace fairfs {

// A silent disk keeps its members for this long, so a restart copies nothing.
inline constexpr Duration kMemberReplacementDelay = 1min;

// The members of all used tables on one disk.
struct MemberCounts {
  uint32_t member_count = 0;
  uint32_t incomplete_count = 0;
  uint32_t leaving_count = 0;  // The members that name it as a previous disk.
};

// Times are on the clock of the DiskMonitor.
class ChunkDisks {
 public:
  // The arguments must outlive this object.
  ChunkDisks(const ClusterMap& map, const DiskMonitor& monitor) : map_(map), monitor_(monitor) {}

  // Must precede the other calls after each change of the map.
  void Update();

  const DiskMonitor& monitor() const { return monitor_; }
  // Returns an empty report if the disk has sent none to this leader.
  const ChunkReport& GetReport(DiskId disk) const;
  // Returns zeros if the disk has not reported the member.
  StoredMember GetStoredMember(DiskId disk, MemberId id) const;
  // Estimates the size of a complete member from the reports of the whole set.
  uint64_t EstimateMemberBytes(const CodeSet& set, CodeSetId id) const;
  // The caller updates the counts when it changes a member.
  MemberCounts& GetCounts(DiskId disk) { return counts_[disk.value]; }

  // See ListMemberDisks and ListTablePools.
  std::span<const DiskId> GetMemberDisks(CodeTableId id) const { return tables_[id.value].member_disks; }
  std::span<const PoolId> GetTablePools(CodeTableId id) const { return tables_[id.value].pools; }
  // Returns the next few of the used sets that have two members in one failure domain, in rotation.
  std::vector<CodeSetId> TakeMisplacedSets();

  // A search that finds no disk for a member visits all of them, so it is not repeated at once.
  bool IsSearchDue() const { return monitor_.GetClock() >= search_time_; }
  void PostponeSearch() { search_time_ = monitor_.GetClock() + 2s; }

  // True if the disk has failed, has a successor in its slot, or has been down for `delay`.
  bool IsLost(const DiskInfo& disk, Duration delay = kMemberReplacementDelay) const;
  // Returns the disks that were down and have reported their chunks since the last call.
  std::vector<DiskId> TakeReturnedDisks();
  // Returns the active disks of `pool` that are not lost.
  std::vector<PoolDisk> ListPoolDisks(PoolId pool) const;

 private:
  struct TableDisks {
    std::vector<DiskId> member_disks;
    std::vector<PoolId> pools;
  };

  void CountMembers();
  void FindMisplacedSets();

  const ClusterMap& map_;
  const DiskMonitor& monitor_;
  std::map<DiskId, Duration> down_times_;
  std::set<DiskId> succeeded_disks_;
  std::map<DiskId, Duration> return_times_;
  std::vector<MemberCounts> counts_;
  std::vector<TableDisks> tables_;
  std::vector<CodeSetId> misplaced_sets_;
  size_t misplaced_set_cursor_ = 0;
  uint64_t counted_version_ = 0;
  std::vector<std::string> failure_domains_;  // Of each disk, as `misplaced_sets_` reflects them.
  Duration search_time_{};
};

}  // namespace fairfs
