// Validates and logs the migrations that storage servers choose. Runs on the leader.
#pragma once

#include "metadata/attempt_driver.h"
#include "metadata/operation.h"

namespace fairfs {

class MigrationTable {
 public:
  MigrationTable(SpeculativeState& state, Transport& transport, const ClusterState& cluster);

  // These may change the claims, which is harmless if they are executed again.
  Result<ClaimedSegment> Execute(Operation& operation, const ClaimSegmentRequest& request);
  Result<RenewClaimReply> Execute(Operation& operation, const RenewClaimRequest& request);
  Result<EmptyReply> Execute(Operation& operation, const ReleaseClaimRequest& request);

  AttemptDriver& attempts() { return attempts_; }

 private:
  struct Claim {
    uint64_t id = 0;
    TimePoint expiry_time;
  };

  // Returns false if another worker has the segment.
  bool TakeClaim(const SegmentClaim& claim);

  Executor& executor_;
  AttemptDriver attempts_;
  std::map<SegmentId, Claim> claims_;
  Lifetime lifetime_;
};

// attempt_operations.cc
Result<BaseId> Execute(Operation& operation, const BeginAttemptRequest& request);
Result<EmptyReply> Execute(Operation& operation, const CommitAttemptRequest& request);
Result<MigratableSegments> Execute(Operation& operation, const ListMigratableSegmentsRequest& request);
// Returns kUnsupported if the cluster has no erasure code, or the file's policy keeps it in replica groups.
Result<CodeTableId> ChooseCodeTable(const ClusterMap& map, const Inode& inode);

}  // namespace fairfs
