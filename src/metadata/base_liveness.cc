#include "metadata/base_liveness.h"

#include "metadata/bases.h"
#include "metadata/operations.h"

namespace fairfs {
namespace {

Result<void> CheckFileSystem(const ClusterState& cluster, const FileSystemIdentity& identity) {
  if (identity != cluster.map().GetIdentity()) {
    return MakeError(ErrorCode::kUnavailable, "file system {:x} with restore_stamp {} is not this one",
                     identity.id, identity.restore_stamp);
  }
  // A disk would compare its chunks with the members of the backup.
  if (cluster.are_code_tables_detached())
    return MakeError(ErrorCode::kUnavailable, "the disks' chunks have not been listed since the restore");
  return {};
}

template <typename Reply>
void ReplyOnceConfirmed(SpeculativeState& state, const Transaction& transaction, Reply reply,
                        Callback<Reply> done) {
  if (transaction.IsAborted())
    return done(MakeError(ErrorCode::kUnavailable, "the metadata store is damaged"));
  state.WaitUntilConfirmed(transaction.required_batch(), [reply = std::move(reply), done = std::move(done)](
                                                             Result<void> confirmed) mutable {
    if (!confirmed) return done(ForwardError(confirmed));
    done(std::move(reply));
  });
}

// Returns nothing unless the base is committed and has a chunk in `set`. A restore's audit may yet replace
// the bases of a file.
std::optional<ChunkDescription> DescribeBase(Transaction& transaction, BaseId id,
                                             const BaseLocation& location, std::optional<CodeSetId> set) {
  const Result<Inode> inode = LoadInode(transaction, location.file);
  if (!inode || inode->NeedsAudit()) return std::nullopt;
  const std::optional<SegmentLayout> layout = LoadSegment(transaction, *inode, location.segment);
  if (!layout) return std::nullopt;
  const auto base = std::ranges::find(layout->bases.bases, id, &BaseRecord::id);
  if (base == layout->bases.bases.end()) return std::nullopt;
  for (const ChunkSize& chunk : BaseMap(*base).ListChunks()) {
    if (chunk.id.set == set.value_or(chunk.id.set))
      return ChunkDescription{chunk.id,          location.file,     location.segment,
                              inode->generation, inode->writer_job, *base};
  }
  return std::nullopt;
}

}  // namespace

void ServeBaseLiveness(SpeculativeState& state, const ClusterState& cluster,
                       const GetBaseLivenessRequest& request, Callback<GetBaseLivenessReply> done) {
  if (request.bases.size() > kMaxBaseQueryCount) {
    return done(MakeError(ErrorCode::kLimitExceeded, "base count {} exceeds {}", request.bases.size(),
                          kMaxBaseQueryCount));
  }
  if (const Result<void> checked = CheckFileSystem(cluster, request.file_system); !checked)
    return done(ForwardError(checked));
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
  ReplyOnceConfirmed(state, transaction, std::move(reply), std::move(done));
}

void ServeBaseListing(SpeculativeState& state, const ClusterState& cluster, const ListBasesRequest& request,
                      Callback<ListBasesReply> done) {
  if (const Result<void> checked = CheckFileSystem(cluster, request.file_system); !checked)
    return done(ForwardError(checked));
  Transaction transaction(state);
  KeyRange range = MakePrefixRange(MakeKey(Table::kBase));
  range.begin = MakeKey(Table::kBase, request.first_base);
  ListBasesReply reply;
  size_t visited_count = 0;
  for (const Row<BaseLocation>& row :
       transaction.Scan<BaseLocation>(std::move(range), kMaxBaseQueryCount + 1)) {
    const BaseId id{GetKeyInteger(row.key, 0)};
    if (visited_count++ == kMaxBaseQueryCount || (visited_count > 1 && transaction.IsLarge())) {
      reply.next_base = id;
      break;
    }
    if (std::optional<ChunkDescription> description = DescribeBase(transaction, id, row.record, request.set))
      reply.bases.push_back(std::move(*description));
  }
  ReplyOnceConfirmed(state, transaction, std::move(reply), std::move(done));
}

Result<InspectFileReply> Execute(Operation& operation, const InspectFileRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  const Result<Inode> inode = LoadInode(operation.transaction, request.file);
  FAIRFS_RETURN_IF_ERROR(inode);
  InspectFileReply reply{
      .segment_size = inode->segment_size,
      .exact_size = inode->IsSizeExact() ? std::optional(inode->attributes.size) : std::nullopt,
      .min_size = inode->attributes.size,
      .lost_ranges = inode->lost_ranges,
      .layouts = LoadSegments(operation.transaction, *inode, request.first_index, uint64_t{1} << 32,
                              kMaxSegmentsPerRequest, ScanOrder::kAscending)};
  reply.is_last_page = reply.layouts.empty() || !inode->has_later_segments;
  return reply;
}

}  // namespace fairfs
