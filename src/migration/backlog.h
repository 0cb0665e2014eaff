// Finds the segments with data on this server's disks, and migrates those that are due.
#pragma once

#include "migration/migration_policy.h"
#include "migration/segment_migration.h"

namespace fairfs {

// Every server that is the primary of one of a segment's objects may choose it, and the leader's claim lets
// only one go ahead. All state here is soft: a scan of the disks rebuilds it.
class Backlog {
 public:
  explicit Backlog(WorkerContext& context);

 private:
  struct Candidate {
    uint64_t digest = 0;
    ObjectActivity activity;
    TimePoint change_time;  // When `digest` was first seen.
    TimePoint write_time;   // An estimate for its oldest data.
    TimePoint inspection_time = TimePoint::min();
    std::optional<ObjectState> state;
    TimePoint description_time;  // Of `state`.
    // The last migration of this `digest` has left it in place, so only a more thorough one can help.
    std::optional<Thoroughness> tried_thoroughness;
    std::optional<TimePoint> due_time;  // When this worker first passed it over.
    TimePoint retry_time = TimePoint::min();
    uint32_t failure_count = 0;
    uint32_t error_count = 0;  // Of the last migrations, which have failed in a row.
    std::string first_error;
    std::string error_message;
    bool is_incomplete = false;  // The last migration found nothing to encode, so a write ends the delay.
  };

  struct Disk {
    Pressure pressure = Pressure::kHardDisk;
    bool is_space_being_freed = false;
    std::map<ObjectId, Candidate> candidates;
    ObjectId next_object;  // Of the scan.
    TimePoint scan_start_time = TimePoint::min();
    TimePoint slow_scan_time = TimePoint::min();  // Of the next page, if there are many candidates.
    TimePoint next_poll_time = TimePoint::min();  // The maximum while a request is in flight.
  };

  struct Choice {
    DiskId disk;
    ObjectId object;
    Thoroughness thoroughness = Thoroughness::kAllData;
    ObjectState state;
  };

  void RunStep();
  void PollDisk(const DiskInfo& info, Disk& disk);
  size_t CountMigratingSegments(const Disk& disk) const;
  // Takes candidates from the jobs that have the most, if the table is nearly full. The scan finds them
  // again.
  void EvictCandidates(Disk& disk);
  void RecordObject(Disk& disk, const ObjectSummary& summary);
  // Returns the thoroughness with which `candidate` should migrate by what is known of it.
  std::optional<Thoroughness> FindDueThoroughness(const Disk& disk, const Candidate& candidate) const;
  bool IsWorthDescribing(const Disk& disk, const Candidate& candidate) const;
  void DescribeCandidates();
  void HandleStates(const std::vector<std::pair<DiskId, ObjectId>>& objects,
                    const std::vector<ObjectState>& states);
  bool HasRoomFor(const ObjectState& state) const;
  size_t CountLargeMigrations(JobId job) const;
  Coroutine Migrate(Choice choice);
  static void RecordError(Candidate& candidate, SegmentId segment, const Error& error);
  Candidate* FindCandidate(DiskId disk, const ObjectId& object);

  WorkerContext& context_;
  Executor& executor_;
  std::map<DiskId, Disk> disks_;
  std::map<SegmentId, ObjectState> running_segments_;
  TimePoint map_time_ = TimePoint::min();
  TimePoint report_time_;
  bool has_reported_backlog_ = false;
  bool is_describing_ = false;
};

}  // namespace fairfs
