// Chooses the disks of a segment. Pure functions; docs/fairness.md describes the algorithm.
#pragma once

#include <algorithm>
#include <span>

#include "common/result.h"
#include "protocol/cluster_map.h"
#include "protocol/layout.h"
#include "protocol/pools.h"
#include "protocol/scheduling_messages.h"

namespace fairfs {

// What LinkPlanner has decided for the disks of one server.
struct LinkPlan {
  float factor = 1;            // Of their weights; at most 1.
  float congested_wait_s = 0;  // LinkLoad::wait_s if writers gather at the server, and otherwise 0.

  bool IsCongested() const { return congested_wait_s > 0 && factor < 1; }
};

// From a disk's latest DiskReport.
struct PlacementDisk {
  std::optional<uint64_t> free_bytes;  // Absent until the first report; the disk then counts as empty.
  DiskLoad load;
  bool is_report_overdue = false;  // The disk may have failed, but is not yet marked as down.
  uint64_t remainder_bytes = 0;
  std::vector<JobId> spilling_jobs;  // They have used up their part of this flash drive.
  LinkPlan link;

  bool IsFull() const { return free_bytes && *free_bytes < kFirstSegmentSize + remainder_bytes; }
  bool IsFullFor(JobId job) const { return IsFull() || std::ranges::count(spilling_jobs, job) != 0; }
  // True if the disk stays full even if writers abandon their partly written stripe units.
  bool IsFullOfData() const { return free_bytes && *free_bytes < kFirstSegmentSize; }
};

struct PlacementRequest {
  LayoutPolicy policy;
  uint64_t segment_index = 0;
  // The same for all segments of a file, such as its id. Consecutive values spread files evenly.
  uint64_t file_seed = 0;
  std::span<const double> disk_preferences;  // From LoadPlanner, by disk id. If empty, load is ignored.
  JobId job;                                 // Disks on which its writes have stalled get less.
  // The result must stay right for long, so a stall counts only on a disk whose weight is low anyway.
  bool is_for_move = false;
  std::vector<PoolId> pools;    // The disks must be in these. If empty, all are allowed.
  bool ignores_shares = false;  // The job may use the flash drives from which it spills.
};

// An empty list stands for all pools.
inline bool IsInPools(const DiskInfo& disk, std::span<const PoolId> pools) {
  return pools.empty() || std::ranges::find(pools, disk.pool) != pools.end();
}

// The caller finds or creates a group with these two members.
struct WeightedPair {
  DiskId primary;
  DiskId secondary;
  uint16_t weight = 1;
};

// Returns distinct pairs of placeable disks in different failure domains; exactly one for segment 0. Two
// disks always have the same primary. `statuses` is indexed by disk id and may be shorter than `map.disks`.
// Fails with kNoSpace if no such pair has free space, kInvalidArgument if `policy.servers` can never hold two
// copies, and otherwise with kUnavailable.
Result<std::vector<WeightedPair>> PlaceSegment(const ClusterMap& map, std::span<const PlacementDisk> statuses,
                                               const PlacementRequest& request);

// Returns true if drains have left the servers of `policy` without a second failure domain. It then allows
// all.
bool AreServersDrained(const ClusterMap& map, const LayoutPolicy& policy);

// The first step of PlaceSegment, which then samples GetMaxPairCount pairs if there are more.
Result<std::vector<WeightedPair>> PairAllowedDisks(const ClusterMap& map,
                                                   std::span<const PlacementDisk> statuses,
                                                   const PlacementRequest& request);
size_t GetMaxPairCount(const LayoutPolicy& policy, uint64_t segment_index);

// Returns `count` distinct pairs of weight 1, each drawn with a probability in proportion to its weight.
std::vector<WeightedPair> SamplePairs(const std::vector<WeightedPair>& pairs, size_t count, uint64_t seed);

// Returns the segment size of a new file. A full segment has about 16 to 64 MiB for each pair. From 130 disks
// on, a file without constraints begins with short segments, and has as little as 2 MiB for each pair if its
// write pool is small and of flash.
SegmentSize ChooseSegmentSize(const ClusterMap& map, const LayoutPolicy& policy,
                              const PoolPolicy& pools = {});
// Returns the number of pairs for a short segment of `length` bytes, in a file with `writer_count` writers.
size_t ChooseShortSegmentWidth(uint64_t length, uint32_t writer_count);

}  // namespace fairfs
