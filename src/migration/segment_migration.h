// Takes one segment through the steps of journal/migration-protocol.md.
#pragma once

#include "migration/range_planner.h"
#include "migration/segment_reader.h"

namespace fairfs {

// Must outlive its operation, or be destroyed after the executor has stopped.
class SegmentMigration {
 public:
  // The I/O is charged to `job`, or to the file's last writer if that is zero.
  SegmentMigration(WorkerContext& context, SegmentId segment, Thoroughness thoroughness,
                   bool may_reclaim_trash = false, JobId job = {});

  // Succeeds once the chosen ranges are in bases and the groups have dropped them, or if the segment does not
  // exist. After a retryable error, another migration may succeed. `done` runs in a later task, and may
  // destroy this object.
  Coroutine Run(Callback<void> done);

  uint64_t encoded_bytes() const { return encoded_bytes_; }

 private:
  Coroutine MigrateRanges(Callback<void> done);
  Coroutine MigrateRange(RangeSnapshot snapshot, Callback<void> done);
  Coroutine WaitForEvictions(Callback<void> done);
  // Returns the bytes of the replicas and chunks that a base of `snapshot` would replace.
  uint64_t CountFreedBytes(const RangeSnapshot& snapshot) const;
  // The base of the result has no data if there is nothing to encode. Fails with kUnsupported if it would
  // grow by storing holes as zeros.
  Result<AttemptRecord> PlanAttempt(RangeSnapshot snapshot, const CodeSetTable& table);
  uint64_t ChooseStream(const BaseRecord& base) const;

  WorkerContext& context_;
  const SegmentClaim claim_;
  const Thoroughness thoroughness_;
  const bool may_reclaim_trash_;
  const JobId job_;
  ClaimedSegment segment_;
  std::optional<SegmentReader> reader_;
  BaseId attempt_;  // Zero unless one is being written.
  uint64_t encoded_bytes_ = 0;
};

}  // namespace fairfs
