#include "metadata/migration_table.h"

#include "metadata/operations.h"

namespace fairfs {
namespace {

bool IsEvicting(Transaction& transaction, SegmentId segment) {
  return std::ranges::count(LoadAttempts(transaction, segment), AttemptState::kEvicting,
                            &AttemptRecord::state) != 0;
}

JobId GetWriterJob(const Inode& inode) {
  return inode.writer_job != JobId{} ? inode.writer_job
                                     : MakeJobId(fmt::format("user.{}", inode.attributes.uid));
}

}  // namespace

MigrationTable::MigrationTable(SpeculativeState& state, Transport& transport, const ClusterState& cluster)
    : executor_(state.executor()), attempts_(state, transport, cluster) {
  lifetime_.SchedulePeriodically(executor_, kClaimTimeout, [this] {
    std::erase_if(claims_,
                  [&](const auto& entry) { return entry.second.expiry_time <= executor_.GetTime(); });
  });
}

bool MigrationTable::TakeClaim(const SegmentClaim& claim) {
  Claim& current = claims_[claim.segment];
  if (current.id != claim.id && executor_.GetTime() < current.expiry_time) return false;
  current = {claim.id, executor_.GetTime() + kClaimTimeout};
  return true;
}

Result<ClaimedSegment> MigrationTable::Execute(Operation& operation, const ClaimSegmentRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  Transaction& transaction = operation.transaction;
  const auto [file, index] = request.claim.segment;
  const Result<Inode> inode = LoadInode(transaction, file);
  if (!inode) return MakeError(ErrorCode::kNotFound, "file {} does not exist", file);
  const Result<CodeTableId> code_table = ChooseCodeTable(operation.cluster.map(), *inode);
  FAIRFS_RETURN_IF_ERROR(code_table);
  FAIRFS_RETURN_IF_ERROR(operation.WaitForTruncation(*inode));
  FAIRFS_RETURN_IF_ERROR(WaitForAudit(operation, *inode));
  std::optional<SegmentLayout> layout = LoadSegment(transaction, *inode, index);
  if (!layout) return MakeError(ErrorCode::kNotFound, "file {} has no segment {}", file, index);
  if ((inode->has_bases && IsEvicting(transaction, request.claim.segment)) || transaction.IsAborted() ||
      !TakeClaim(request.claim)) {
    return MakeError(ErrorCode::kWouldBlock, "segment {} of file {} is being migrated", index, file);
  }
  PrepareLayout(operation, *inode, *layout);
  return ClaimedSegment{
      .layout = std::move(*layout),
      .generation = inode->generation,
      .segment_size = inode->segment_size,
      .job = GetWriterJob(*inode),
      .code_table = *code_table,
      .exact_size = inode->IsSizeExact() ? std::optional(inode->attributes.size) : std::nullopt};
}

Result<RenewClaimReply> MigrationTable::Execute(Operation& operation, const RenewClaimRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  std::ignore = TakeClaim(request.claim);
  attempts_.RenewAttempt({request.claim.segment, request.attempt});
  return RenewClaimReply{IsEvicting(operation.transaction, request.claim.segment)};
}

Result<EmptyReply> MigrationTable::Execute(Operation& operation, const ReleaseClaimRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  Transaction& transaction = operation.transaction;
  const SegmentId segment = request.claim.segment;
  if (const auto claim = claims_.find(segment);
      claim != claims_.end() && claim->second.id == request.claim.id)
    claims_.erase(claim);
  if (MayEndAttempts(transaction, segment.file)) AbortAttempt(transaction, {segment, request.attempt});
  return EmptyReply();
}

}  // namespace fairfs
