// Validates and logs the migrations that storage servers choose. Runs on the leader.
#pragma once

#include "metadata/attempt_driver.h"
#include "metadata/base_rewriter.h"
#include "metadata/job_registry.h"
#include "metadata/operation.h"
#include "metadata/segment_share_cache.h"
#include "protocol/backlog_messages.h"
#include "protocol/live_read_messages.h"

namespace fairfs {

class MigrationTable {
 public:
  MigrationTable(SpeculativeState& state, Transport& transport, const ClusterState& cluster,
                 const JobRegistry& jobs);

  // These may change the claims, which is harmless if they are executed again.
  Result<ClaimedSegment> Execute(Operation& operation, const ClaimSegmentRequest& request);
  Result<RenewClaimReply> Execute(Operation& operation, const RenewClaimRequest& request);
  Result<EmptyReply> Execute(Operation& operation, const ReleaseClaimRequest& request);
  static Result<ClaimedSegment> Execute(Operation& operation, const DescribeSegmentRequest& request);

  Result<DescribeObjectsReply> DescribeObjects(const DescribeObjectsRequest& request);
  Result<MigrationLimits> DivideLimits(const GetMigrationLimitsRequest& request);
  MigrationStatus GetStatus() const;
  std::vector<MigrationFailure> ListFailures() const;

  void HandleCommit(const WriteSet& writes);

 private:
  struct Claim {
    uint64_t id = 0;
    TimePoint expiry_time;
  };

  struct BacklogReport {
    TimePoint time;
    Duration age{};
    std::string failure;
  };

  JobId GetChargedJob(const Inode& inode) const;
  bool IsClaimed(SegmentId segment) const;
  ObjectState DescribeObject(Transaction& transaction, const ObjectId& object);
  // Returns false if another worker has the segment.
  bool TakeClaim(const SegmentClaim& claim);

  SpeculativeState& state_;
  Executor& executor_;
  const ClusterState& cluster_;
  const JobRegistry& jobs_;
  AttemptDriver attempts_;
  BaseRewriter rewriter_;
  std::map<SegmentId, Claim> claims_;
  std::map<ServerId, BacklogReport> backlog_reports_;
  SegmentShareCache segment_shares_;
  // For each job with a limit, when each server last said that it migrates for it.
  std::map<JobId, std::map<ServerId, TimePoint>> worker_times_;
  Lifetime lifetime_;
};

// attempt_operations.cc
Result<BaseRecord> Execute(Operation& operation, const BeginAttemptRequest& request);
Result<EmptyReply> Execute(Operation& operation, const CommitAttemptRequest& request);
Result<MigratableSegments> Execute(Operation& operation, const ListMigratableSegmentsRequest& request);
// True if the disk needs its remaining space for writes.
bool IsDiskCrowded(const ClusterState& cluster, DiskId disk);
// Returns kUnsupported if the cluster has no erasure code, or the file's policy keeps it in replica groups.
Result<CodeTableId> ChooseCodeTable(const ClusterMap& map, const Inode& inode);

}  // namespace fairfs
