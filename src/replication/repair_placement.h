// Chooses the disks that receive new copies of groups.
#pragma once

#include "replication/disk_monitor.h"

namespace fairfs {

// Counts the space and the work of the copies in progress, and of those that it has chosen. Valid for one
// version of the map. Performs no I/O.
class RepairPlacement {
 public:
  RepairPlacement(std::span<const DiskInfo> disks, std::span<const GroupInfo> groups,
                  const DiskMonitor& monitor, PoolId capacity_pool);

  // Returns a disk in none of the failure domains of `kept`, even if none has the space if writes need
  // a second member. Prefers the group's allowed servers, then its pool, then `capacity_pool`.
  std::optional<DiskId> ChooseTarget(const GroupInfo& group, const std::vector<GroupMember>& kept);
  // As ChooseTarget, but returns only a disk of the group's pool and allowed servers that keeps its headroom.
  std::optional<DiskId> ChooseAllowedTarget(const GroupInfo& group, const std::vector<GroupMember>& kept);
  // Returns the failed member if it is back, or its successor if `target` is deferred.
  std::optional<DiskId> ChooseReturnedDisk(const GroupInfo& group, const std::vector<GroupMember>& kept,
                                           DiskId target);
  // Returns another disk if `target` is about to fill up and that one has the space.
  std::optional<DiskId> ChooseEmptierDisk(const GroupInfo& group, const std::vector<GroupMember>& kept,
                                          DiskId target);
  // Returns false, and counts nothing, if `disk` lacks the space for the part of the group that it lacks.
  bool ReserveCopy(const GroupInfo& group, DiskId disk);

  // Returns the size of the largest group that leaves some disk its headroom.
  uint64_t GetMaxCopyBytes() const;
  // True if `disk` lacks the space for the copies that it is making.
  bool IsOverfilled(DiskId disk) const { return states_[disk.value].spare_bytes < 0; }
  // True if a disk that had a full copy is down for a reason that a restart ends.
  bool MayMemberReturn(const GroupInfo& group) const;

 private:
  enum class Fit : uint8_t { kNone, kTight, kLeavesHeadroom };

  struct DiskState {
    int64_t spare_bytes = 0;  // Free once its copies are complete.
    int64_t work_bytes = 0;   // To be read or written for copies.
  };

  struct Candidate {
    DiskId disk;
    int64_t missing_bytes = 0;
    Fit fit = Fit::kNone;
    bool is_returned = false;   // It had a full copy, and has the space for the rest.
    bool is_successor = false;  // It is in the slot of a disk that had a full copy, and has little work.
  };

  std::optional<DiskId> FindSource(const GroupInfo& group) const;
  int64_t GetGroupBytes(const GroupInfo& group) const;
  int64_t GetMissingBytes(const GroupInfo& group, DiskId disk) const;
  // Returns the candidates that are in the slots of the group's former copies.
  std::vector<DiskId> ListSuccessors(const GroupInfo& group) const;
  // Examines all of `candidates`, and then `others` until enough are suitable. Those start at a position that
  // differs among groups.
  std::optional<Candidate> FindBestCandidate(const GroupInfo& group, const std::vector<GroupMember>& kept,
                                             std::span<const DiskId> candidates,
                                             std::span<const DiskId> others = {}) const;
  std::optional<Candidate> SearchCluster(const GroupInfo& group, const std::vector<GroupMember>& kept) const;
  void AddCopy(DiskId disk, int64_t missing_bytes, int64_t sign = 1);

  const std::span<const DiskInfo> disks_;
  const DiskMonitor& monitor_;
  const PoolId capacity_pool_;
  std::vector<DiskState> states_;
  std::vector<DiskId> candidates_;  // The disks that can join a group, sorted.
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, DiskId> candidates_by_slot_;  // By server and slot.
};

}  // namespace fairfs
