// Divides the space of one flash drive among the jobs that write to it.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <functional>

#include "common/executor.h"
#include "protocol/cluster_map.h"
#include "store/store.h"

namespace fairfs {

// True if `pool` is flash, and the map's last record shows space for two copies on hard disks.
bool CanSpill(const ClusterMap& map, PoolId pool);

// Once the drive is mostly full, a job may hold a multiple of the space that is still free, in proportion to
// its weight. Above that it *spills*: its new stripe units go to hard disks. So no job fills the drive, and
// one that holds little always finds space. See journal/pools.md.
//
// Stored data does not name its job, so this remembers what each job has written to each object. The job
// holds that much, or the object's data if that is less. If there are too many objects, the bytes of the job
// with the most become an estimate, which is reduced in proportion whenever other space is freed. This is
// soft state that decides only speed. Performs no I/O.
class FlashShares {
 public:
  // `on_spill` runs when a job begins to spill, which the leader must learn before it can move a segment.
  void SetCallbacks(std::function<double(JobId)> get_weight,
                    std::function<uint64_t(const ObjectId&)> get_data_bytes, std::function<void()> on_spill);
  // While false, nothing is recorded and no job spills.
  void SetEnabled(bool is_enabled);

  // Call for each write that the drive stores, as primary or not. Returns true if Update is due.
  bool RecordWrite(JobId job, const ObjectId& object, uint64_t byte_count, TimePoint now);
  // Must also be called periodically.
  void Update(const StoreUsage& usage, TimePoint now);

  bool is_enabled() const { return is_enabled_; }
  // Whether the job would spill with `free_fraction` of the free space. See WritePacer.
  bool IsNearShare(JobId job, const StoreUsage& usage, double free_fraction) const;
  bool IsSpilling(JobId job) const { return std::ranges::binary_search(spilling_jobs_, job); }
  const std::vector<JobId>& spilling_jobs() const { return spilling_jobs_; }
  // For a spilling job's write to an unwritten unit. Returns true until the leader has sealed the object,
  // which changes `generation`, or has had the time to do so. The drive then takes what was not moved.
  bool ShouldRefuse(JobId job, const ObjectId& object, uint64_t generation, TimePoint now);

 private:
  struct Refusal {
    uint64_t generation = 0;
    TimePoint first_time;
    TimePoint last_time;
  };

  struct ObjectWrites {
    uint64_t byte_count = 0;
    TimePoint last_time;
  };

  struct Job {
    double stored_bytes = 0;     // In `objects`, and `estimated_bytes`.
    double estimated_bytes = 0;  // In objects that have been dropped from `objects`.
    absl::btree_map<ObjectId, ObjectWrites> objects;
    TimePoint write_time;
    absl::btree_map<ObjectId, Refusal> refusals;
  };

  // Returns the bytes that `job` holds in Job::objects, and drops the objects that have been empty for a
  // while.
  double CountObjectBytes(Job& job, TimePoint now) const;
  void ReconcileBytes(double used_bytes, TimePoint now);
  bool ExceedsShare(JobId id, const Job& job, double free_bytes, const StoreUsage& usage) const;

  std::function<double(JobId)> get_weight_ = [](JobId) { return 1; };
  std::function<uint64_t(const ObjectId&)> get_data_bytes_ = [](const ObjectId&) { return 0; };
  std::function<void()> on_spill_ = [] {};
  bool is_enabled_ = false;
  absl::btree_map<JobId, Job> jobs_;
  double other_bytes_ = 0;   // Of forgotten jobs, of repairs, and from before a restart.
  double total_weight_ = 0;  // Of the active jobs.
  int64_t bytes_until_update_ = 0;
  TimePoint reconciliation_time_;     // When ReconcileBytes is next due.
  std::vector<JobId> spilling_jobs_;  // Sorted.
};

}  // namespace fairfs
