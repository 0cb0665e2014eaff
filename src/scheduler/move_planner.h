// Decides whether the unwritten part of a segment should move, and where to. Pure functions.
#pragma once

#include "scheduler/placement.h"

namespace fairfs {

// Where a new segment of full width would go now.
class DesiredPlacement {
 public:
  // `pairs` is a result of PairAllowedDisks.
  explicit DesiredPlacement(std::vector<WeightedPair> pairs);

  const std::vector<WeightedPair>& pairs() const { return pairs_; }
  double GetShare(const WeightedPair& pair) const { return pair.weight / total_weight_; }
  // The fraction of the segment's units of which `disk` stores a copy.
  double GetShare(DiskId disk) const {
    return disk.value < disk_shares_.size() ? disk_shares_[disk.value] : 0;
  }
  // Relative to the mean of the disks with a positive share.
  double GetRelativeShare(DiskId disk) const { return GetShare(disk) * disk_count_ / 2; }

 private:
  std::vector<WeightedPair> pairs_;
  double total_weight_ = 0;
  std::vector<double> disk_shares_;
  double disk_count_ = 0;
};

struct MoveProblem {
  const ClusterMap& map;
  std::span<const PlacementDisk> statuses;  // As in PlaceSegment.
  const DesiredPlacement& desired;
  GroupShares group_shares;  // From ComputeGroupShares.
  JobId job;
  bool is_narrow = false;  // The segment is meant to use only some of the desired pairs.
  uint64_t seed = 0;       // Differs among segments.
};

struct MovePlan {
  std::vector<GroupId> sealed_groups;  // Sorted.
  std::vector<WeightedPair> pairs;     // They get the unwritten units of those.
  bool has_full_disk = false;          // For the job, among the members of `sealed_groups`.
  bool is_for_link = false;            // One of those is on a server whose link or CPU is congested.
  bool is_for_severe_link = false;     // Such a disk has several times its desired share.
};

bool HasWrites(const PlacementDisk& status);
// True if a segment that gives all disks the same share would overload `disk`.
bool HasLowShare(const DesiredPlacement& desired, DiskId disk);

struct Overload {
  DiskId disk;
  // How long it must last before a move, because a weak sign may be noise in the load reports.
  Duration min_age{};
  bool is_disk_unusable = false;  // It is full, draining or slow, or flash that the job must leave.
  bool is_link_congested = false;
  double share_ratio = 0;  // The disk's share of the segment, divided by its desired share.
};

// A segment overloads a disk that is full for the job, draining, slow or in no desired pool, and one on which
// the job's writes queue, or whose server is congested, and which has clearly more than its desired share.
// The result is in order of disk.
std::vector<Overload> FindOverloads(const MoveProblem& problem);
// Seals only groups near the overloaded disks. Returns std::nullopt if no move is needed or possible.
std::optional<MovePlan> PlanMove(const MoveProblem& problem);

}  // namespace fairfs
