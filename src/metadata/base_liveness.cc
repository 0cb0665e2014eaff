#include "metadata/base_liveness.h"

#include "metadata/bases.h"
#include "metadata/operations.h"

namespace fairfs {

void ServeBaseLiveness(SpeculativeState& state, const ClusterState& cluster,
                       const GetBaseLivenessRequest& request, Callback<GetBaseLivenessReply> done) {
  if (request.bases.size() > kMaxBaseQueryCount) {
    return done(MakeError(ErrorCode::kLimitExceeded, "base count {} exceeds {}", request.bases.size(),
                          kMaxBaseQueryCount));
  }
  if (request.file_system != cluster.map().GetIdentity()) {
    return done(MakeError(ErrorCode::kUnavailable, "file system {:x} with restore_stamp {} is not this one",
                          request.file_system.id, request.file_system.restore_stamp));
  }
  // A disk would compare its chunks with the members of the backup.
  if (cluster.are_code_tables_detached())
    return done(
        MakeError(ErrorCode::kUnavailable, "the disks' chunks have not been listed since the restore"));
  Transaction transaction(state);
  const bool is_auditing = cluster.is_awaiting_attachment() || LoadCounters(transaction).needs_audit;
  const BaseId last_id = GetLastBaseId(transaction);
  GetBaseLivenessReply reply;
  for (const BaseId base : request.bases) {
    const BaseState base_state = GetBaseState(transaction, base);
    if (base_state == BaseState::kCommitted) {
      reply.states.push_back(BaseLiveness::kCommitted);
    } else if (is_auditing) {
      reply.states.push_back(BaseLiveness::kUnaudited);
    } else {
      // The log has decided nothing about an id that it has not issued.
      const bool is_undecided = base_state == BaseState::kWriting || base > last_id;
      reply.states.push_back(is_undecided ? BaseLiveness::kWriting : BaseLiveness::kDeleted);
    }
  }
  if (transaction.IsAborted())
    return done(MakeError(ErrorCode::kUnavailable, "the metadata store is damaged"));
  state.WaitUntilConfirmed(transaction.required_batch(), [reply = std::move(reply), done = std::move(done)](
                                                             Result<void> confirmed) mutable {
    if (!confirmed) return done(ForwardError(confirmed));
    done(std::move(reply));
  });
}

Result<InspectFileReply> Execute(Operation& operation, const InspectFileRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  const Result<Inode> inode = LoadInode(operation.transaction, request.file);
  FAIRFS_RETURN_IF_ERROR(inode);
  InspectFileReply reply{
      .segment_size = inode->segment_size,
      .exact_size = inode->IsSizeExact() ? std::optional(inode->attributes.size) : std::nullopt,
      .has_lost_ranges = !inode->lost_ranges.empty(),
      .layouts = LoadSegments(operation.transaction, *inode, request.first_index, uint64_t{1} << 32,
                              kMaxSegmentsPerRequest, ScanOrder::kAscending)};
  reply.is_last_page = reply.layouts.empty() || !inode->has_later_segments;
  return reply;
}

}  // namespace fairfs
