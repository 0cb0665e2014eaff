// Requests about the handles, size and segments of regular files.
#include <unistd.h>

#include <algorithm>

#include "common/parse.h"
#include "metadata/append_state.h"
#include "metadata/bases.h"
#include "metadata/buffer_grants.h"
#include "metadata/cluster_state.h"
#include "metadata/dead_bytes.h"
#include "metadata/job_registry.h"
#include "metadata/lost_writers.h"
#include "metadata/operations.h"
#include "metadata/paths.h"
#include "metadata/refused_write.h"
#include "metadata/restore_auditor.h"
#include "metadata/segment_mover.h"
#include "metadata/shared_handle_table.h"
#include "protocol/migration.h"
#include "protocol/retirement.h"
#include "replication/group_recovery.h"

namespace fairfs {
namespace {

constexpr uint32_t kOpenReplySegmentCount = 3;
constexpr uint32_t kMaxWritersForOpenLayouts = 16;

std::optional<std::vector<BaseGrant>> BuildBaseGrants(Operation& operation, const Inode& inode,
                                                      const HandleRecord& handle,
                                                      std::span<const SegmentLayout> layouts) {
  if (operation.peer.IsTrusted()) return std::nullopt;
  if (!handle.is_readable || !operation.sign_grant) return std::vector<BaseGrant>();
  const uint32_t uid = operation.credentials().uid;
  std::vector<BaseGrant> grants = ListBaseGrants(operation.transaction, inode, uid, layouts);
  for (BaseGrant& grant : grants) operation.sign_grant(inode.GetId(), uid, grant);
  return grants;
}

// The capability grants what `handle` does.
FileView BuildView(Operation& operation, const Inode& inode, const HandleRecord& handle,
                   std::vector<SegmentLayout> segments) {
  for (SegmentLayout& layout : segments) PrepareLayout(operation, inode, layout);
  std::optional<std::vector<BaseGrant>> base_grants = BuildBaseGrants(operation, inode, handle, segments);
  return FileView{
      .attributes = inode.GetAttributes(),
      .generation = inode.generation,
      .segment_size = inode.segment_size,
      .segments = std::move(segments),
      .capability = BuildCapability(operation, {inode.GetId(), handle.is_readable, handle.is_writable}),
      .lost_generations = inode.lost_generations,
      .zero_truncation_count = inode.zero_truncation_count,
      .lost_ranges = inode.lost_ranges,
      .append_floor = inode.append_floor,
      .has_tentative_append = inode.HasTentativeAppend(),
      .base_grants = std::move(base_grants)};
}

// Whether a leader has issued `capability` to the caller for a handle of `file`, and it has not expired.
bool IsHandleCapability(Operation& operation, FileId file, const Capability& capability) {
  if (capability.file != file || (!capability.is_readable && !capability.is_writable)) return false;
  if (operation.peer.IsTrusted()) return true;  // It could sign its own.
  Capability expected = capability;
  expected.signature = {};
  if (operation.sign_capability) operation.sign_capability(expected);
  uint8_t difference = 0;  // The comparison takes constant time.
  for (size_t index = 0; index < expected.signature.size(); ++index)
    difference |= expected.signature[index] ^ capability.signature[index];
  return difference == 0 && expected.signature != Capability().signature &&
         capability.uid == operation.credentials().uid &&
         operation.transaction.time() < capability.expiry_time;
}

// Whether `request` asks for no more than the rights of a lost handle.
bool IsAuthorizedReopen(Operation& operation, const OpenRequest& request) {
  const std::optional<Capability>& capability = request.reopen_capability;
  return capability && request.path.path.empty() && !request.create && !request.truncate &&
         request.is_readable == capability->is_readable && request.is_writable == capability->is_writable &&
         IsHandleCapability(operation, request.path.base, *capability);
}

Result<void> CheckRegular(const Inode& inode, std::string_view path) {
  if (inode.attributes.type == FileType::kRegular) return {};
  if (inode.IsDirectory()) return MakeError(ErrorCode::kIsDirectory, "'{}' is a directory", path);
  return MakeError(ErrorCode::kInvalidArgument, "'{}' is not a regular file", path);
}

Result<void> CheckExpectedFile(const Inode& inode, std::optional<FileId> expected_file,
                               std::string_view path) {
  if (!expected_file || inode.GetId() == *expected_file) return {};
  return MakeError(ErrorCode::kAlreadyExists, "'{}' is file {}, and not {}", path, inode.GetId(),
                   *expected_file);
}

Result<void> CheckWritable(const HandleRecord& handle, HandleId id) {
  if (handle.is_writable) return {};
  return MakeError(ErrorCode::kPermissionDenied, "handle {} is not open for writing", id);
}

Result<void> CheckSegmentCount(uint32_t count) {
  if (count <= kMaxSegmentsPerRequest) return {};
  return MakeError(ErrorCode::kInvalidArgument, "count {} exceeds {} segments", count,
                   kMaxSegmentsPerRequest);
}

Result<void> RaiseCharge(Transaction& transaction, Inode& inode, uint64_t charged_bytes) {
  if (charged_bytes <= inode.charged_bytes) return {};
  FAIRFS_RETURN_IF_ERROR(CheckQuota(transaction, inode, charged_bytes - inode.charged_bytes));
  SetChargedBytes(transaction, inode, charged_bytes);
  return {};
}

void MarkModified(Operation& operation, Inode& inode, FileTime time) {
  inode.attributes.modification_time = time;
  inode.report_floor = time + operation.clock_offset;
  inode.attributes.change_time = operation.transaction.time();
  if (operation.credentials().uid != 0) ClearSetIdBits(operation.credentials(), inode);
}

// `write_time` is from the LeaderClock of `handle`.
void ApplyWriteTime(Operation& operation, Inode& inode, const HandleRecord& handle, FileTime write_time) {
  const FileTime now = operation.transaction.time() + operation.clock_offset;
  const FileTime time =
      std::min(std::max(write_time, FileTime()), now - handle.clock_offset) + handle.clock_offset;
  // A floor in the future is from a leader whose clock this one could not continue, so it orders nothing.
  if (time > inode.report_floor || write_time > now - handle.clock_offset || inode.report_floor > now)
    MarkModified(operation, inode, time - operation.clock_offset);
}

// The leader does not see writes, so it must know who could change a set-id program.
void RecordWriterUid(Operation& operation, Inode& inode, bool may_write_unprepared) {
  const Credentials& credentials = operation.credentials();
  if (inode.writer_count == 0) inode.writer_uid.reset();
  if (credentials.uid == 0) return;
  AddWriterUid(inode, credentials.uid);
  // Only a holder of the cluster key is trusted to send a RecordAccessRequest before it writes, and only for
  // the bits that the file had at its first open.
  if ((!operation.peer.IsTrusted() || may_write_unprepared) &&
      (credentials.uid != inode.attributes.uid || !MaySetGroupId(credentials, inode.attributes.gid)))
    ClearSetIdBits(credentials, inode);
}

// Until then the restore may be abandoned, and a client that had seen its generations could not return.
Result<void> CheckAttached(const Operation& operation) {
  if (!operation.cluster.is_awaiting_attachment()) return {};
  return MakeError(ErrorCode::kUnavailable, "the restored cluster awaits `fairfs metadata attach`");
}

// Performs step 1 of a truncation (docs/architecture.md). The caller stores `inode`.
void StartTruncation(Operation& operation, Inode& inode, uint64_t size, std::optional<uint64_t> old_size) {
  inode.generation = inode.GetNextGeneration();
  inode.is_truncating = true;
  // It is fenced, and a handle writes in the new generation only once a leader has confirmed it there.
  inode.has_lost_writer = false;
  ClipAppends(operation.transaction, inode, size);
  operation.transaction.Put(
      MakeKey(Table::kTruncation, inode.GetId()),
      TruncationRecord{
          .size = size, .generation = inode.generation, .job = operation.job, .old_size = old_size});
  operation.awaited_truncation = Truncation{inode.GetId(), inode.generation};
}

// Starts a truncation, unless no data can lie past `size`.
Result<void> SetSize(Operation& operation, Inode& inode, uint64_t size, uint64_t known_size = 0) {
  Transaction& transaction = operation.transaction;
  if (size != 0) FAIRFS_RETURN_IF_ERROR(WaitForAudit(operation, inode));
  const bool is_idle = inode.IsSizeExact() && inode.handle_count == 0 && inode.lost_generations.empty();
  if (inode.NeedsAudit()) {
    // A restored truncation cannot be shared, because it keeps the data that was written after the backup.
    FAIRFS_RETURN_IF_ERROR(operation.WaitForTruncation(inode));
    inode.needs_audit = false;
  }
  inode.ClearBackupFields();
  inode.ClipLostRanges(size);
  if (inode.append_floor) inode.append_floor = std::min(*inode.append_floor, size);
  inode.is_unwritten = size == 0 || (inode.is_unwritten && !inode.has_lost_writer);
  const bool is_growing = size > std::max(inode.attributes.size, inode.IsSizeExact() ? 0 : known_size);
  if (inode.is_truncating) {
    // Nothing can extend the file during a truncation, so requests for the same size share one.
    if (inode.attributes.size != size) return operation.WaitForTruncation(inode);
    operation.awaited_truncation = Truncation{inode.GetId(), inode.generation};
  } else if (!inode.IsSizeExact() || size < inode.attributes.size || inode.HasTentativeAppend()) {
    StartTruncation(operation, inode, size, is_idle ? std::optional(inode.attributes.size) : std::nullopt);
  }
  if (is_growing) FAIRFS_RETURN_IF_ERROR(RaiseCharge(transaction, inode, size));
  SetChargedBytes(transaction, inode, size);
  inode.attributes.size = size;
  if (size == 0) ++inode.zero_truncation_count;
  MarkModified(operation, inode, transaction.time());
  return {};
}

// The caller stores `inode`.
Result<SegmentLayout> AllocateSegment(Operation& operation, Inode& inode, uint32_t index,
                                      uint64_t write_size) {
  Transaction& transaction = operation.transaction;
  if (index > GetSegmentIndex(GetMaxSize(inode) - 1, inode.segment_size)) {
    return MakeError(ErrorCode::kFileTooLarge, "segment {} lies past the maximum size of {} bytes", index,
                     GetMaxSize(inode));
  }
  // The leader does not see writes, so a file that is being written is charged up to its last segment.
  const uint64_t charged_bytes =
      std::max(inode.charged_bytes, GetSegmentRange(index, inode.segment_size).begin);
  if (charged_bytes >= inode.attributes.size) {
    FAIRFS_RETURN_IF_ERROR(CheckQuota(transaction, inode, charged_bytes - inode.charged_bytes + 1));
  }
  if (transaction.IsAborted()) return MakeError(ErrorCode::kUnavailable, "the transaction was aborted");
  Result<SegmentLayout> layout = operation.cluster.AllocateLayout(operation.job, inode, index, write_size);
  if (!layout && layout.error().code == ErrorCode::kNoSpace) {
    operation.space_demand = {inode.GetId(), GetSegmentRange(index, inode.segment_size).begin};
    operation.space_demand->AddAllowedDisks(operation.cluster, inode);
  } else if (!layout && layout.error().code == ErrorCode::kUnavailable) {
    operation.space_demand =
        FindOutageDemand(operation.cluster, inode, GetSegmentRange(index, inode.segment_size).begin);
  }
  if (!layout) return layout;
  // Its objects may have eviction records from before a truncation.
  if (inode.MayHaveEvictions()) layout->bases.floor = GetLastBaseId(transaction);
  SetChargedBytes(transaction, inode, charged_bytes);
  StoreSegment(transaction, inode, *layout);
  return layout;
}

// Returns whether it has changed `layout`. A group that may be lost stays closed, so that readers still get
// its stripe units from the base.
bool ReopenForWrite(const ClusterMap& map, SegmentLayout& layout, uint64_t offset) {
  if (FindBase(layout.bases, offset) == nullptr) return false;
  std::vector<GroupId> closed_groups = ListLayoutGroups(layout);
  std::erase_if(closed_groups, [&](GroupId group) { return !IsWaiting(map.disks, map.groups[group.value]); });
  const GroupId group = StripeMap(layout).GetGroup(offset);
  return ReopenBase(layout.bases, group, offset, map.version, std::move(closed_groups));
}

// Release 0.1.0 stored invalid values, which are ignored.
std::optional<uint64_t> LoadWriteBehindBytes(Transaction& transaction, const Inode& inode) {
  const std::optional<std::string> setting = LoadWriteBehindSetting(transaction, inode);
  if (!setting) return std::nullopt;
  const Result<uint64_t> byte_count = ParseSize(*setting);
  return byte_count ? std::optional(*byte_count) : std::nullopt;
}

Result<Inode> CreateFile(Operation& operation, ResolvedPath& path, const OpenRequest& request) {
  if (!request.create) return MakeError(ErrorCode::kNotFound, "'{}' does not exist", request.path.path);
  if (path.has_trailing_slash) {
    return MakeError(ErrorCode::kIsDirectory, "'{}' ends in a slash", request.path.path);
  }
  if (request.policy) FAIRFS_RETURN_IF_ERROR(operation.cluster.ValidatePolicy(*request.policy));
  Result<Inode> inode = CreateChild(operation, path, {.attributes = {.mode = request.mode}}, request.umask);
  if (inode) inode->is_unwritten = true;
  if (inode && request.policy) {
    inode->policy = *request.policy;
    inode->segment_size = operation.cluster.GetSegmentSize(inode->policy, inode->pools);
  }
  return inode;
}

Result<void> CheckCannotBeExecuting(const Inode& inode) {
  if ((inode.attributes.mode & 0111) == 0 || inode.handle_count == inode.writer_count) return {};
  return MakeError(ErrorCode::kWouldBlock, "a mount may be executing file {}", inode.GetId());
}

Result<Inode> OpenExistingFile(Operation& operation, Inode&& inode, const OpenRequest& request,
                               bool is_authorized) {
  if (request.create && request.exclusive) {
    return MakeError(ErrorCode::kAlreadyExists, "'{}' already exists", request.path.path);
  }
  if (inode.attributes.type == FileType::kSymlink) {
    return MakeError(ErrorCode::kSymlinkLoop, "'{}' is a symlink", request.path.path);
  }
  FAIRFS_RETURN_IF_ERROR(CheckRegular(inode, request.path.path));
  FAIRFS_RETURN_IF_ERROR(CheckExpectedFile(inode, request.expected_file, request.path.path));
  // Only a trusted mount keeps the user from reading the bytes of a file that the user may just execute.
  const uint32_t execute_mask = operation.peer.IsTrusted() ? X_OK : X_OK | R_OK;
  const uint32_t read_mask = request.is_for_execution ? execute_mask : R_OK;
  const uint32_t mask = (request.is_readable || !request.is_writable ? read_mask : 0) |
                        (request.is_writable || request.truncate ? W_OK : 0);
  if (!is_authorized) FAIRFS_RETURN_IF_ERROR(CheckAccess(operation.credentials(), inode, mask));
  // For a create, the kernel has checked only the directory.
  if (!is_authorized && request.create && operation.credentials().has_unknown_groups) {
    CallerCredentials known = operation.credentials();
    known.has_unknown_groups = false;
    FAIRFS_RETURN_IF_ERROR(CheckAccess(known, inode, mask));
  }
  if (request.checks_execution) FAIRFS_RETURN_IF_ERROR(CheckCannotBeExecuting(inode));
  if (request.is_writable || request.truncate)
    FAIRFS_RETURN_IF_ERROR(WaitForBufferedWrites(operation, inode));
  FAIRFS_RETURN_IF_ERROR(request.truncate ? SetSize(operation, inode, 0)
                                          : operation.WaitForTruncation(inode));
  FAIRFS_RETURN_IF_ERROR(WaitForAudit(operation, inode));
  return std::move(inode);
}

bool IsPlainRead(const OpenRequest& request) {
  return request.is_readable && !request.is_writable && !request.create && !request.truncate &&
         !request.reopen_capability;
}

// Logs the handle that `request` opens, and `inode`.
void StoreHandle(Operation& operation, const OpenRequest& request, Inode& inode, HandleRecord handle) {
  Transaction& transaction = operation.transaction;
  if (request.is_writable) {
    // After a failure, the first write asks for the segment again and gets the error.
    if (!inode.first_segment) std::ignore = AllocateSegment(operation, inode, 0, 0);
    RecordWriterUid(operation, inode, request.reopen_capability && !request.will_prepare_write);
    ++inode.writer_count;
    inode.writer_job = operation.job;
    inode.successor_job = operation.jobs.ChooseSuccessor(operation.job, operation.context.credentials.uid);
  }
  ++inode.handle_count;
  StoreInode(transaction, inode);
  const RequestId& id = operation.context.id;
  handle.clock_offset = operation.clock_offset;
  handle.is_indexed = !operation.peer.IsTrusted() && id.sequence > kMaxUnindexedHandle;
  if (handle.is_indexed)
    transaction.Put(MakeKey(Table::kFileHandle, id.client, handle.file, id.sequence), id.sequence);
  transaction.Put(MakeKey(Table::kHandle, id.client, id.sequence), handle);
}

// The short segments count only as far as the file's size reaches.
uint32_t CountOpenReplySegments(const Inode& inode) {
  return std::clamp<uint64_t>(GetSegmentIndex(inode.attributes.size, inode.segment_size) + 1,
                              kOpenReplySegmentCount,
                              kOpenReplySegmentCount + inode.segment_size.CountShortSegments());
}

}  // namespace

void PrepareLayout(Operation& operation, const Inode& inode, SegmentLayout& layout) {
  operation.mover.HideUnfinishedMove(inode.GetId(), layout);
  layout.map_version = operation.cluster.committed_map().version;
}

Capability BuildCapability(Operation& operation, const HandleRecord& handle) {
  Capability capability{.file = handle.file,
                        .job = operation.job,
                        .uid = operation.credentials().uid,
                        .is_readable = handle.is_readable,
                        .is_writable = handle.is_writable,
                        .expiry_time = operation.transaction.time() + kCapabilityLifetime};
  if (operation.sign_capability) operation.sign_capability(capability);
  return capability;
}

Result<void> WaitForAudit(Operation& operation, const Inode& inode) {
  if (!inode.NeedsAudit()) return {};
  FAIRFS_RETURN_IF_ERROR(operation.WaitForTruncation(inode));
  operation.auditor.StartAudit(inode.GetId());
  operation.blocking_file = inode.GetId();
  return MakeError(ErrorCode::kUnavailable, "the restored file {} has not been compared with its disks yet",
                   inode.GetId());
}

Result<HandleRecord> LoadHandle(Operation& operation, FileId file, HandleId handle) {
  const std::optional<HandleRecord> record =
      operation.transaction.Get<HandleRecord>(MakeKey(Table::kHandle, operation.context.id.client, handle));
  if (record && record->file == file) return *record;
  return MakeError(ErrorCode::kStaleHandle, "handle {} of file {} is closed or its session has expired",
                   handle, file);
}

Result<Inode> LoadOpenInode(Operation& operation, FileId file, const std::optional<Capability>& capability) {
  if (capability && IsHandleCapability(operation, file, *capability))
    return LoadVisibleInode(operation.transaction, file);
  return LoadReachableInode(operation, file);
}

Result<OpenReply> Execute(Operation& operation, const OpenRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckLockHandle(operation));
  FAIRFS_RETURN_IF_ERROR(CheckAttached(operation));
  bool is_created = false;
  Result<Inode> inode;
  if (IsAuthorizedReopen(operation, request)) {
    inode = LoadVisibleInode(operation.transaction, request.path.base);
    if (inode) inode = OpenExistingFile(operation, std::move(*inode), request, /*is_authorized=*/true);
  } else {
    const bool follow_symlink = request.follow_symlink && !(request.create && request.exclusive);
    Result<ResolvedPath> path = ResolvePath(operation, request.path, SelectLastComponent(follow_symlink));
    if (!path) return ForwardError(path);
    std::optional<Inode>& existing = path->inode;
    is_created = !existing;
    inode = existing ? OpenExistingFile(operation, std::move(*existing), request, /*is_authorized=*/false)
                     : CreateFile(operation, *path, request);
  }
  if (!inode) return ForwardError(inode);

  Transaction& transaction = operation.transaction;
  const RequestId& id = operation.context.id;
  const HandleRecord handle{inode->GetId(), request.is_readable, request.is_writable};
  SharedHandleTable& shared_handles = operation.shared_handles;
  const bool is_shared = IsPlainRead(request) && shared_handles.ShareHandle(transaction, id.client, *inode);
  operation.is_unlogged = is_shared && request.accepts_unlogged_handle &&
                          shared_handles.sessions().AllowUnloggedHandles(transaction, id.client);
  if (!operation.is_unlogged) StoreHandle(operation, request, *inode, handle);

  // The reply describes the state after the truncation.
  const bool has_truncation = std::exchange(inode->is_truncating, false) || request.truncate;
  std::vector<SegmentLayout> segments;
  const uint32_t count = has_truncation ? 1 : CountOpenReplySegments(*inode);
  // The truncation has yet to remove the bases.
  if (!has_truncation || !inode->MayHaveEvictions())
    segments = LoadSegments(transaction, *inode, 0, count, count, ScanOrder::kAscending);
  // Moves make a layout large, and a client fetches it once for all of its ranks.
  if (inode->writer_count > kMaxWritersForOpenLayouts)
    std::erase_if(segments,
                  [](const SegmentLayout& layout) { return layout.index != 0 && !layout.moves.empty(); });
  return OpenReply{
      .handle = id.sequence,
      .is_created = is_created,
      .file = BuildView(operation, *inode, handle, std::move(segments)),
      .write_behind_bytes = request.is_writable ? LoadWriteBehindBytes(transaction, *inode) : std::nullopt,
      .leader_time = std::max(transaction.time(), inode->report_floor - operation.clock_offset + 1ns),
      .is_over_quota = request.is_writable && !CheckQuota(transaction, *inode, 1),
      .has_restored_locks = RestoreExpiredLocks(operation, inode->GetId(), request),
      .leader_clock = operation.cluster.ReadClock(),
      .report_time = transaction.time() + operation.clock_offset,
      .loss_map_version = operation.cluster.loss_map_version(),
      .has_shared_handle = is_shared,
      .is_unlogged = operation.is_unlogged};
}

Result<EmptyReply> Execute(Operation& operation, const CloseRequest& request) {
  Transaction& transaction = operation.transaction;
  const std::optional<HandleRecord> handle =
      transaction.Get<HandleRecord>(MakeKey(Table::kHandle, operation.context.id.client, request.handle));
  // A delayed attempt of the abandoned open could still execute, and nobody would close its handle.
  if (!handle && request.file == FileId{} && request.handle >= operation.context.id.completed_below)
    return MakeError(ErrorCode::kUnavailable, "request {} is not yet below completed_below", request.handle);
  const WriteReport& report = request.report;
  if (!handle || (request.file != FileId{} && request.file != handle->file)) {
    if (report.data_end == 0 && !report.modification_time && !report.has_unknown_outcome) return EmptyReply();
    return ForwardError(LoadHandle(operation, request.file, request.handle));
  }
  Result<Inode> inode = LoadInode(transaction, handle->file);
  if (!inode) return ForwardError(inode);
  if (handle->is_writable) {
    if (report.generation == inode->generation && !inode->is_truncating) {
      inode->attributes.size =
          std::max(inode->attributes.size, std::min(report.data_end, GetMaxSize(*inode)));
      SetChargedBytes(transaction, *inode, std::max(inode->charged_bytes, inode->attributes.size));
    }
    if (report.modification_time) ApplyWriteTime(operation, *inode, *handle, *report.modification_time);
    inode->is_unwritten &= report.data_end == 0 && !report.has_unknown_outcome;
    if (report.has_unknown_outcome) RecordLostWriter(transaction, *inode);
  }
  if (request.keep_open) {
    StoreInode(transaction, *inode);
  } else {
    ReleaseHandle(transaction, MakeKey(Table::kHandle, operation.context.id.client, request.handle), *handle,
                  *inode);
  }
  return EmptyReply();
}

Result<TruncateReply> Execute(Operation& operation, const TruncateRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckLockHandle(operation));
  FAIRFS_RETURN_IF_ERROR(CheckAttached(operation));
  bool has_writable_handle = false;
  if (request.handle != 0 && request.path.path.empty()) {
    const Result<HandleRecord> handle = LoadHandle(operation, request.path.base, request.handle);
    if (!handle) return ForwardError(handle);
    has_writable_handle = handle->is_writable;
  }
  Result<Inode> inode = has_writable_handle ? LoadInode(operation.transaction, request.path.base)
                                            : ResolveInode(operation, request.path, /*follow_symlink=*/true);
  if (!inode) return ForwardError(inode);
  FAIRFS_RETURN_IF_ERROR(CheckRegular(*inode, request.path.path));
  FAIRFS_RETURN_IF_ERROR(CheckExpectedFile(*inode, request.expected_file, request.path.path));
  if (!has_writable_handle) FAIRFS_RETURN_IF_ERROR(CheckAccess(operation.credentials(), *inode, W_OK));
  if (request.checks_execution) FAIRFS_RETURN_IF_ERROR(CheckCannotBeExecuting(*inode));
  if (request.size > GetMaxSize(*inode)) {
    return MakeError(ErrorCode::kFileTooLarge, "size {} exceeds {}", request.size, GetMaxSize(*inode));
  }
  FAIRFS_RETURN_IF_ERROR(WaitForBufferedWrites(operation, *inode));
  if (request.grow_only) {
    FAIRFS_RETURN_IF_ERROR(WaitForAudit(operation, *inode));
    FAIRFS_RETURN_IF_ERROR(operation.WaitForTruncation(*inode));
    if (request.size > inode->attributes.size) {
      // The new size could lie inside an unfinished append.
      if (inode->append_floor &&
          !HoldsAppendLock(operation.transaction, inode->GetId(), operation.context.id.client))
        return MakeError(ErrorCode::kWouldBlock, "file {} has an unfinished append", inode->GetId());
      FAIRFS_RETURN_IF_ERROR(RaiseCharge(operation.transaction, *inode, request.size));
      inode->attributes.size = request.size;
      CoverTentativeAppends(operation.transaction, *inode);
      MarkModified(operation, *inode, operation.transaction.time());
    }
  } else {
    FAIRFS_RETURN_IF_ERROR(SetSize(operation, *inode, request.size, request.known_size.value_or(0)));
  }
  StoreInode(operation.transaction, *inode);
  inode->is_truncating = false;  // The reply describes the state after the truncation.
  return TruncateReply{inode->GetAttributes(), inode->generation};
}

Result<FileView> Execute(Operation& operation, const GetSegmentsRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckSegmentCount(request.count));
  const Result<HandleRecord> handle = LoadHandle(operation, request.file, request.handle);
  if (!handle) return ForwardError(handle);
  if (request.allocate) FAIRFS_RETURN_IF_ERROR(CheckWritable(*handle, request.handle));
  Result<Inode> inode = LoadInode(operation.transaction, request.file);
  if (!inode) return ForwardError(inode);
  FAIRFS_RETURN_IF_ERROR(operation.WaitForTruncation(*inode));

  // Otherwise every client that meets a seal would fetch the old layout again and again, which delays the
  // move.
  if (request.allocate && operation.mover.IsMovingForLink(request.file, request.first_index)) {
    operation.blocking_file = request.file;
    return MakeError(ErrorCode::kUnavailable, "segment {} of file {} is being moved", request.first_index,
                     request.file);
  }
  const uint64_t end_index = std::min<uint64_t>(uint64_t{request.first_index} + request.count, 1ULL << 32);
  std::vector<SegmentLayout> segments = LoadSegments(operation.transaction, *inode, request.first_index,
                                                     end_index, request.count, ScanOrder::kAscending);
  const size_t old_count = segments.size();
  for (uint64_t index = request.first_index; request.allocate && index < end_index; ++index) {
    const size_t position = index - request.first_index;
    if (position < segments.size() && segments[position].index == index) continue;
    Result<SegmentLayout> layout = AllocateSegment(operation, *inode, index, request.write_size);
    if (!layout && position == 0) return ForwardError(layout);
    if (!layout) break;
    segments.insert(segments.begin() + static_cast<ptrdiff_t>(position), std::move(*layout));
  }
  const bool is_reopened = request.allocate && request.write_offset && !segments.empty() &&
                           ReopenForWrite(operation.cluster.map(), segments.front(), *request.write_offset);
  if (is_reopened) {
    StoreSegment(operation.transaction, *inode, segments.front());
    LogRewrite(operation.transaction, request.file, segments.front().index);  // The write may fail.
  }
  if (segments.size() != old_count) StoreInode(operation.transaction, *inode);
  return BuildView(operation, *inode, *handle, std::move(segments));
}

Result<FileView> Execute(Operation& operation, const MoveSegmentRequest& request) {
  const Result<HandleRecord> handle = LoadHandle(operation, request.file, request.handle);
  if (!handle) return ForwardError(handle);
  FAIRFS_RETURN_IF_ERROR(CheckWritable(*handle, request.handle));
  const Result<Inode> inode = LoadInode(operation.transaction, request.file);
  if (!inode) return ForwardError(inode);
  FAIRFS_RETURN_IF_ERROR(operation.WaitForTruncation(*inode));
  if (request.offset >= GetMaxSize(*inode)) {
    return MakeError(ErrorCode::kFileTooLarge, "offset {} exceeds {}", request.offset, GetMaxSize(*inode));
  }
  const uint64_t index = GetSegmentIndex(request.offset, inode->segment_size);
  std::vector<SegmentLayout> segments =
      LoadSegments(operation.transaction, *inode, index, index + 1, 1, ScanOrder::kAscending);
  if (operation.transaction.IsAborted())
    return MakeError(ErrorCode::kUnavailable, "the transaction was aborted");
  if (!segments.empty() && !operation.mover.IsMoving(request.file, index) &&
      std::max(inode->generation, segments.front().generation) <= request.generation) {
    FAIRFS_RETURN_IF_ERROR(ResolveRefusedWrite(operation, *inode, segments.front(), request));
  }
  if (operation.mover.IsMoving(request.file, index)) {
    operation.blocking_file = request.file;
    return MakeError(ErrorCode::kUnavailable, "segment {} of file {} is being moved", index, request.file);
  }
  return BuildView(operation, *inode, *handle, std::move(segments));
}

Result<FileView> Execute(Operation& operation, const GetLastSegmentsRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAttached(operation));
  FAIRFS_RETURN_IF_ERROR(CheckSegmentCount(request.count));
  const Result<Inode> inode = LoadOpenInode(operation, request.file, request.capability);
  if (!inode) return ForwardError(inode);
  FAIRFS_RETURN_IF_ERROR(CheckRegular(*inode, fmt::format("inode {}", request.file)));
  FAIRFS_RETURN_IF_ERROR(operation.WaitForTruncation(*inode));
  const uint64_t first_index = GetSegmentIndex(inode->attributes.size, inode->segment_size);
  return BuildView(operation, *inode, HandleRecord(),
                   LoadSegments(operation.transaction, *inode, first_index, request.end_index, request.count,
                                ScanOrder::kDescending));
}

}  // namespace fairfs
