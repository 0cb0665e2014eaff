#include "metadata/file_lease_table.h"

#include <absl/hash/hash.h>
#include <sys/stat.h>

#include "metadata/operations.h"
#include "metadata/paths.h"
#include "protocol/cluster_messages.h"
#include "protocol/timings.h"

namespace fairfs {
namespace {

constexpr size_t kMaxLeaseCount = 32'000'000;
constexpr Duration kWatchInterval = 500ms;
constexpr Duration kMinClockStep = 5s;
constexpr Duration kContentionPeriod = 500ms;
// By then no writer relies on a lease of the old leader, or on a storage server's word that there is no
// leader.
constexpr Duration kWriterGraceTime = kLeaseExpiryTime;

// A writer skips its notices once most storage servers have heard no leader for this long.
constexpr Duration kUnannouncedWriteDelay = kLeaseExpiryTime + kHeartbeatInterval;

// No holder caches the fields that an open for reading changes, or `append_floor`.
size_t ComputeInodeDigest(Inode inode) {
  inode.handle_count = 0;
  inode.has_shared_handle = false;
  inode.ClearAppendFloor();
  inode.unwritten_checksum.reset();  // Present only in the stored value.
  return absl::HashOf(Encode(inode));
}

// A writer that was lost or cut off may have made a write durable without sending its notice.
size_t ComputeContentsDigest(const Inode& inode) {
  return absl::HashOf(inode.generation, inode.attributes.size, inode.has_lost_writer,
                      inode.writer_loss_time.time_since_epoch().count(),
                      inode.attributes.modification_time.time_since_epoch().count());
}

constexpr bool IsCrowded(size_t writer_count, size_t holder_count) {
  return writer_count >= kMinCrowdSize || (writer_count != 0 && holder_count >= kMinCrowdSize);
}

constexpr LeaseKind GetLeaseKind(NoticeKind kind) { return static_cast<LeaseKind>(kind); }
static_assert(GetLeaseKind(NoticeKind::kRevokeInode) == LeaseKind::kInode &&
              GetLeaseKind(NoticeKind::kContentsChanged) == LeaseKind::kContents &&
              GetLeaseKind(NoticeKind::kRevokeWrite) == LeaseKind::kWrite);

}  // namespace

FileLeaseTable::FileLeaseTable(SpeculativeState& state, const ClusterMap& map,
                               StorageContact& storage_contact, bool has_previous_sessions)
    : executor_(state.executor()),
      storage_contact_(storage_contact),
      writer_grace_end_time_(executor_.GetTime() + (has_previous_sessions ? kWriterGraceTime : 0s)),
      disk_return_time_(executor_.GetTime()),
      holders_(state, *this),
      fences_(executor_, map, writers_) {
  state.SetMergeObserver(lifetime_.Guard([this](const WriteSet& writes) { HandleWrites(writes); }));
  state.SetReadObserver(lifetime_.Guard([this](std::string_view key) { HandleRead(key); }));
  lifetime_.SchedulePeriodically(executor_, kContentionPeriod, [this] {
    contended_files_[1] = std::exchange(contended_files_[0], {});
    const auto is_complete = [](const auto& entry) { return !entry.second->IsPending(); };
    absl::erase_if(mutation_barriers_, is_complete);
    absl::erase_if(revocation_barriers_, is_complete);
  });
  lifetime_.SchedulePeriodically(executor_, kWatchInterval, [this, &map] {
    const size_t up_disk_count = std::ranges::count_if(map.disks, &DiskInfo::is_up);
    if (std::exchange(up_disk_count_, up_disk_count) < up_disk_count) disk_return_time_ = executor_.GetTime();
    if (HasClockSteppedForward()) disk_return_time_ = executor_.GetTime();
    clock_origin_ = ReadClockOrigin(executor_);
    for (const FileId id : std::exchange(watched_files_, {})) {
      if (WatchWriters(id)) watched_files_.insert(id);
    }
  });
}

void FileLeaseTable::FailRequests(const Error& error) {
  holders_.FailRequests(error);
  writers_.FailRequests(error);
}

void FileLeaseTable::BeginRequest(RequestScope scope, const RequestId& id) {
  request_ = id;
  is_namespace_request_ = scope == RequestScope::kNamespace;
  const auto earlier = mutation_barriers_.find(std::pair(id.client, id.sequence));
  if (earlier != mutation_barriers_.end()) request_barrier_ = earlier->second;
}

std::shared_ptr<NoticeBarrier> FileLeaseTable::EndRequest() {
  retained_directory_ = {};
  const RequestId id = std::exchange(request_, std::nullopt).value_or(RequestId());
  if (request_barrier_ && id.sequence != 0) mutation_barriers_[{id.client, id.sequence}] = request_barrier_;
  return std::move(request_barrier_);
}

Result<OpenReply> FileLeaseTable::Execute(Operation& operation, const OpenRequest& request) {
  Result<OpenReply> reply = fairfs::Execute(operation, request);
  if (!reply || operation.transaction.IsAborted()) return reply;
  reply->directory = RetainDirectoryLease(operation, request.path.base, request.directory_grant);
  // A holder's cached data and exact size assume that nobody else writes.
  if (request.is_writable) NotifyOthers(FileId{reply->file.attributes.inode}, LeaseKind::kContents);
  buffer_grants_.GrantBuffering(
      operation, request,
      writers_.CountHandles(FileId{reply->file.attributes.inode}, operation.context.id.client), *reply);
  if (request.lease_epoch == 0) return reply;
  const Result<Inode> inode = LoadInode(operation.transaction, FileId{reply->file.attributes.inode});
  LeaseHolder* holder = FindHolder(operation, request.lease_epoch);
  if (!inode || holder == nullptr) return reply;
  // An open takes only the leases that conflict with none.
  LeaseGrant& grant = reply->lease;
  const FileId id = inode->GetId();
  grant.number = ++last_grant_number_;
  if (request.is_writable) {
    grant.has_write = !HasOtherHolder(id, LeaseKind::kContents);
    const Lease* previous = FindLease(*holder, id, LeaseKind::kWrite);
    AddLease(*holder, *inode, LeaseKind::kWrite,
             {.grant_number = grant.number,
              .is_revoked = !grant.has_write,
              .writer_count = 1 + (previous != nullptr ? previous->writer_count : 0)});
    grant.may_write = access_leases_.TryGrantWriting(*holder, id);
  }
  grant.has_contents =
      holder->is_caching && !HasOtherHolder(id, LeaseKind::kWrite) && !MayHaveUnknownWriter(*inode) &&
      !HasOtherWriter(id, holder->client, inode->writer_count - (request.is_writable ? 1 : 0),
                      inode->writer_loss_time);
  if (grant.has_contents) AddLease(*holder, *inode, LeaseKind::kContents, {grant.number});
  return reply;
}

Result<RemoveReply> FileLeaseTable::Execute(Operation& operation, const RemoveRequest& request) {
  Result<RemoveReply> reply = fairfs::Execute(operation, request);
  if (reply) reply->directory = RetainDirectoryLease(operation, request.path.base, request.directory_grant);
  return reply;
}

// A kernel checks the owner for fchmod and futimens without a request. The leader does not know which clients
// have the file open for reading, so it tells all. A mount that writes the file must also learn of a set-id
// bit, because it lets another user write without a leader if there is none.
Result<FileAttributes> FileLeaseTable::Execute(Operation& operation, const SetAttributesRequest& request) {
  Result<FileAttributes> reply = fairfs::Execute(operation, request);
  if (!reply) return reply;
  const bool may_change_owner = request.uid && operation.credentials().uid == 0;
  const bool sets_set_id_bit =
      request.mode && reply->type == FileType::kRegular && (reply->mode & (S_ISUID | S_ISGID)) != 0;
  if (!may_change_owner && !sets_set_id_bit) return reply;
  const FileId id{reply->inode};
  const ClientId client = operation.context.id.client;
  const Result<Inode> inode = LoadInode(operation.transaction, id);
  if (!inode || operation.transaction.IsAborted() ||
      (may_change_owner ? inode->handle_count : inode->writer_count) <= writers_.CountHandles(id, client))
    return reply;
  for (LeaseHolder* holder : holders_.ListCachingHolders()) {
    // Only a holder of the cluster key, or the new owner, may learn of this file.
    if (holder->client == client || (!holder->has_cluster_key && holder->record.peer_uid != reply->uid))
      continue;
    WaitForNotice(*holder,
                  holders_.SendNotice(*holder, {.file = id,
                                                .kind = NoticeKind::kOwnerChanged,
                                                .permissions = {{reply->mode, reply->uid, reply->gid}}}));
  }
  return reply;
}

Result<LeaseGrant> FileLeaseTable::Execute(Operation& operation, const AcquireLeaseRequest& request) {
  if (request.writable_handles.size() > kMaxAnnouncedHandleCount) {
    return MakeError(ErrorCode::kLimitExceeded, "writable handle count {} exceeds {}",
                     request.writable_handles.size(), kMaxAnnouncedHandleCount);
  }
  const Result<HandleRecord> handle = LoadHandle(operation, request.file, request.handle);
  if (!handle) return ForwardError(handle);
  const bool is_write = request.kind == LeaseKind::kWrite;
  if (is_write ? !handle->is_writable : request.kind != LeaseKind::kContents) {
    return MakeError(ErrorCode::kInvalidArgument, "handle {} cannot acquire a lease of kind {}",
                     request.handle, static_cast<int>(request.kind));
  }
  const Result<Inode> inode = LoadInode(operation.transaction, request.file);
  if (!inode) return ForwardError(inode);
  LeaseHolder* holder = FindHolder(operation, request.epoch);
  const ClientId client = operation.context.id.client;
  if (is_write) {
    for (const HandleId id : request.writable_handles) {
      if (writers_.IsKnown(client, id)) continue;
      const Result<HandleRecord> earlier = LoadHandle(operation, request.file, id);
      if (earlier && earlier->is_writable) writers_.AddEarlierHandle(request.file, client, id);
    }
    const bool has_readers = NotifyOthers(request.file, LeaseKind::kContents);
    if (holder == nullptr) return LeaseGrant();
    AddLease(*holder, *inode, request.kind,
             {.grant_number = ++last_grant_number_,
              .is_revoked = has_readers,
              .writer_count = writers_.CountHandles(request.file, client)});
    return LeaseGrant{.number = last_grant_number_,
                      .has_write = !has_readers,
                      .may_write = access_leases_.TryGrantWriting(*holder, request.file)};
  }
  FAIRFS_RETURN_IF_ERROR(operation.WaitForTruncation(*inode));
  if (holder == nullptr || MayHaveUnknownWriter(*inode)) return LeaseGrant{.is_refusal_transient = true};
  if (!holder->is_caching) return LeaseGrant();
  if (inode->writer_count > writers_.CountHandles(request.file, client)) {
    // After a stall, the next two heartbeats of the storage servers confirm the contact again.
    const TimePoint max_end_time = storage_contact_.GetContactTime() + kUnannouncedWriteDelay;
    const LeaseGrant refusal{.is_refusal_transient = executor_.GetTime() < max_end_time};
    if (storage_contact_.MayClientInferOutage()) return refusal;
    holder->sharing_time = executor_.GetTime();
    if (holder->lease_end_time > max_end_time) return refusal;
  }
  const auto file = files_.find(request.file);
  const size_t holder_count = file == files_.end() ? 0 : file->second[LeaseKind::kContents].size();
  if (request.is_optional && IsCrowded(inode->writer_count, holder_count + 1)) return LeaseGrant();
  const bool has_other_writers =
      NotifyOthers(request.file, LeaseKind::kWrite) ||
      HasOtherWriter(request.file, client, inode->writer_count, inode->writer_loss_time);
  if (has_other_writers) watched_files_.insert(request.file);
  AddLease(*holder, *inode, request.kind, {++last_grant_number_});
  return LeaseGrant{
      .number = last_grant_number_, .has_contents = true, .has_other_writers = has_other_writers};
}

Result<EmptyReply> FileLeaseTable::Execute(Operation& operation, const AcquireAccessRequest& request) {
  const Result<HandleRecord> handle = LoadHandle(operation, request.file, request.handle);
  if (!handle) return ForwardError(handle);
  if (request.rights.may_write && !handle->is_writable)
    return MakeError(ErrorCode::kInvalidArgument, "handle {} is not writable", request.handle);
  if (LeaseHolder* holder = FindHolder(operation, request.epoch))
    access_leases_.RequestRights(*holder, request.file, request.rights, request.number);
  return EmptyReply();
}

Result<DrainWritesReply> FileLeaseTable::Execute(Operation& operation, const DrainWritesRequest& request) {
  const Result<Inode> inode = LoadOpenInode(operation, request.file, request.capability);
  if (!inode) return ForwardError(inode);
  if (inode->writer_count == 0) return DrainWritesReply();
  if (!writers_.IsTicketValid(request.ticket))
    return DrainWritesReply{writers_.RequestRound(request.file, inode->writer_count)};
  request_barrier_ = writers_.FindBarrier(request.file, request.ticket);
  return DrainWritesReply();
}

Result<LookUpReply> FileLeaseTable::Execute(Operation& operation, const LookUpRequest& request) {
  if (request.name.find('/') != std::string::npos || request.name == "." || request.name == "..")
    return MakeError(ErrorCode::kInvalidArgument, "'{}' is not the name of a directory entry", request.name);
  // A busy directory always has uncommitted writes, and gets no lease anyway.
  operation.transaction.SetReadsCommittedState(IsContended(request.base));
  const PathReference reference{request.base, request.name};
  Result<ResolvedPath> path = ResolvePath(operation, reference, LastComponent::kNoFollow);
  // The old owner of a file must not follow a kOwnerChanged notice, which precedes its commit.
  if (operation.transaction.has_skipped_write() && path && path->inode && !path->inode->IsDirectory()) {
    operation.transaction.SetReadsCommittedState(false);
    path = ResolvePath(operation, reference, LastComponent::kNoFollow);
  }
  if (!path) return ForwardError(path);
  const std::optional<Inode>& inode = path->inode;
  if (inode) FAIRFS_RETURN_IF_ERROR(operation.WaitForTruncation(*inode));
  if (inode) FAIRFS_RETURN_IF_ERROR(WaitForAuditOfSetIdBits(operation, *inode));
  const bool has_entry = inode && !request.name.empty();
  const Inode& base = inode && !has_entry ? *inode : path->directory;
  LookUpReply reply{.base = base.GetAttributes()};
  // The notices of a skipped write have been sent already.
  LeaseHolder* holder =
      operation.transaction.has_skipped_write() ? nullptr : FindHolder(operation, request.epoch);
  GrantInodeLease(holder, base, reply.leases);
  if (has_entry) {
    reply.entry = inode->GetAttributes();
    GrantInodeLease(holder, *inode, reply.leases);
  }
  return reply;
}

Result<LeasedListReply> FileLeaseTable::Execute(Operation& operation, const LeasedListRequest& request) {
  // A trusted mount's kernel has checked the read permission when the directory was opened.
  // So has the owner's, who could restore that permission anyway.
  const Result<Inode> directory = LoadInode(operation.transaction, request.directory);
  const bool is_owner = directory && directory->attributes.uid == operation.credentials().uid;
  Result<ListReply> page = ListDirectory(
      operation,
      {.path = {request.directory}, .cookie = request.cookie, .max_entry_count = request.max_entry_count},
      /*needs_read_permission=*/!operation.peer.IsTrusted() && !is_owner);
  if (!page) return ForwardError(page);
  LeasedListReply reply{std::move(*page)};
  LeaseHolder* holder = FindHolder(operation, request.epoch);
  for (const DirectoryEntry& entry : reply.page.entries) {
    // A caller without search permission gets no attributes.
    if (holder == nullptr || entry.attributes.link_count == 0) break;
    const Result<Inode> inode = LoadInode(operation.transaction, FileId{entry.attributes.inode});
    // A mount uses the attributes of a listing only under a lease.
    if (inode && !HasUnauditedSetIdBits(*inode)) GrantInodeLease(holder, *inode, reply.leases);
  }
  return reply;
}

LeaseHolder* FileLeaseTable::FindHolder(Operation& operation, LeaseEpoch epoch) {
  if (operation.transaction.IsAborted()) return nullptr;
  return holders_.Find(operation.peer, operation.context.id.client, epoch);
}

FileLeaseTable::Lease* FileLeaseTable::FindLease(LeaseHolder& holder, FileId id, LeaseKind kind) {
  const auto file = files_.find(id);
  if (file == files_.end()) return nullptr;
  const auto lease = file->second[kind].find(&holder);
  return lease == file->second[kind].end() ? nullptr : &lease->second;
}

bool FileLeaseTable::HasOtherHolder(FileId id, LeaseKind kind) {
  const auto file = files_.find(id);
  return file != files_.end() && std::ranges::any_of(file->second[kind], [&](const auto& entry) {
           return !request_ || entry.first->client != request_->client;
         });
}

bool FileLeaseTable::MayHaveUnknownWriter(const Inode& inode) {
  if (executor_.GetTime() >= writer_grace_end_time_) return false;
  uint64_t known_count = 0;
  if (const auto file = files_.find(inode.GetId()); file != files_.end()) {
    for (const auto& [holder, lease] : file->second[LeaseKind::kWrite]) known_count += lease.writer_count;
  }
  return known_count < inode.writer_count;
}

bool FileLeaseTable::FenceSilentWriters(FileId id) {
  const auto file = files_.find(id);
  if (file == files_.end()) return false;
  uint64_t listed_count = 0;
  for (const auto& [holder, lease] : file->second[LeaseKind::kWrite])
    listed_count += writers_.CountHandles(id, holder->client);
  if (listed_count >= file->second.writer_count) return false;
  for (const ClientId client : writers_.ListClients(id)) {
    // A holder is listed already, or is about to list itself or to expire.
    if (!holders_.Contains(client) && fences_.Fence({client, id}))
      listed_count += writers_.CountHandles(id, client);
  }
  return listed_count < file->second.writer_count;
}

bool FileLeaseTable::HasClockSteppedForward() const {
  return ReadClockOrigin(executor_) - clock_origin_ >= kMinClockStep;
}

bool FileLeaseTable::MayHaveAbandonedWrites(FileTime writer_loss_time) const {
  // A paused storage server keeps the requests that it has received.
  return writer_loss_time != FileTime() &&
         (executor_.GetWallTime() - writer_loss_time < kAbandonedWriteLifetime ||
          executor_.GetTime() - disk_return_time_ < kAbandonedWriteLifetime || HasClockSteppedForward());
}

bool FileLeaseTable::HasOtherWriter(FileId id, ClientId client, uint32_t writer_count,
                                    FileTime writer_loss_time) const {
  return writer_count > writers_.CountHandles(id, client) || MayHaveAbandonedWrites(writer_loss_time);
}

bool FileLeaseTable::WatchWriters(FileId id) {
  const auto entry = files_.find(id);
  if (entry == files_.end()) return false;
  LeasedFile& file = entry->second;
  const auto has_other_writer = [&](const auto& lease) {
    return HasOtherWriter(id, lease.first->client, file.writer_count, file.writer_loss_time);
  };
  if (std::ranges::none_of(file[LeaseKind::kContents], has_other_writer))
    return !file[LeaseKind::kContents].empty() && file.writer_loss_time != FileTime();
  for (const auto& [holder, lease] : file[LeaseKind::kContents]) {
    if (file.writer_count <= writers_.CountHandles(id, holder->client)) continue;
    holder->sharing_time = executor_.GetTime();
    // GetLeaseLimit ends any other lease in time, and lets it outlast a stall.
    if (storage_contact_.IsIsolated() &&
        holder->lease_end_time > storage_contact_.GetContactTime() + kUnannouncedWriteDelay) {
      holders_.EndEpoch(*holder);
    }
  }
  if (MayHaveAbandonedWrites(file.writer_loss_time) || writers_.GetRoundAge(id) > kWatchInterval) {
    NotifyOthers(id, LeaseKind::kContents);
  } else {
    writers_.RequestRound(id, file.writer_count);
  }
  return true;
}

void FileLeaseTable::AddLease(LeaseHolder& holder, const Inode& inode, LeaseKind kind, const Lease& lease) {
  const auto [file, is_new] = files_.try_emplace(inode.GetId());
  // Existing digests stay, so that the writes of this request are still compared with them.
  if (is_new) {
    file->second.inode_digest = ComputeInodeDigest(inode);
    file->second.contents_digest = ComputeContentsDigest(inode);
    file->second.writer_count = inode.writer_count;
    file->second.writer_loss_time = inode.writer_loss_time;
  }
  if (inode.writer_loss_time != FileTime()) watched_files_.insert(inode.GetId());
  if (file->second[kind].insert_or_assign(&holder, lease).second) ++lease_count_;
  holder.files.insert(inode.GetId());
}

void FileLeaseTable::GrantInodeLease(LeaseHolder* holder, const Inode& inode, InodeLeases& leases) {
  const FileId id = inode.GetId();
  if (holder == nullptr || !holder->is_caching || inode.is_truncating || IsContended(id) ||
      holder->files.size() >= kMaxLeaseCountPerHolder || lease_count_ >= kMaxLeaseCount ||
      !holders_.MayLeaseInodes(*holder)) {
    return;
  }
  if (leases.files.empty()) leases.grant_number = ++last_grant_number_;
  AddLease(*holder, inode, LeaseKind::kInode, {leases.grant_number});
  leases.files.push_back(
      {id, inode.writer_count,
       inode.extended_attribute_count != 0 || !inode.access_acl.empty() || !inode.default_acl.empty()});
}

void FileLeaseTable::RemoveLease(LeaseHolder& holder, FileId id, LeaseKind kind) {
  const auto file = files_.find(id);
  if (file == files_.end()) return;
  lease_count_ -= file->second[kind].erase(&holder);
  access_leases_.RemoveRights(
      holder, id, {.may_cache_pages = kind == LeaseKind::kContents, .may_write = kind == LeaseKind::kWrite});
  const auto& leases = file->second.leases;
  if (std::ranges::none_of(leases, [&](const auto& map) { return map.contains(&holder); }))
    holder.files.erase(id);
  if (std::ranges::all_of(leases, [](const auto& map) { return map.empty(); })) files_.erase(file);
}

void FileLeaseTable::HandleAcknowledgement(LeaseHolder& holder, const LeaseNotice& notice, bool is_retained) {
  if (notice.kind == NoticeKind::kDrainWrites) return writers_.HandleAcknowledgement(holder, notice);
  if (notice.kind > NoticeKind::kRevokeWrite) return;  // It names no LeaseKind.
  const LeaseKind kind = GetLeaseKind(notice.kind);
  Lease* lease = FindLease(holder, notice.file, kind);
  if (lease == nullptr || lease->notice_sequence != notice.sequence) return;
  lease->notice_sequence = 0;
  lease->is_revoked = kind == LeaseKind::kWrite;
  if (kind == LeaseKind::kInode || (kind == LeaseKind::kContents && !is_retained))
    RemoveLease(holder, notice.file, kind);
}

void FileLeaseTable::HandleRelease(LeaseHolder& holder, const LeaseRelease& release) {
  if (release.kind > LeaseKind::kWrite) return;
  const Lease* lease = FindLease(holder, release.file, release.kind);
  if (lease != nullptr && lease->grant_number == release.grant_number)
    RemoveLease(holder, release.file, release.kind);
}

void FileLeaseTable::HandleRemoval(LeaseHolder& holder) {
  // A writer that infers an outage keeps using its kWrite lease, so no kContents lease may replace that.
  for (const auto& [sequence, pending] : holder.notices) {
    if (pending.notice.kind != NoticeKind::kRevokeWrite || !storage_contact_.MayClientInferOutage()) continue;
    for (const auto& barrier : pending.barriers)
      barrier->Fail(
          {ErrorCode::kUnavailable, "the leader reaches neither a writer nor most storage servers"});
  }
  access_leases_.RemoveHolder(holder);
  for (const FileId id : std::exchange(holder.files, {})) {
    for (const LeaseKind kind : {LeaseKind::kInode, LeaseKind::kContents, LeaseKind::kWrite})
      RemoveLease(holder, id, kind);
  }
}

// The holder may be cut off before it hears that its epoch has ended.
TimePoint FileLeaseTable::GetLeaseLimit(const LeaseHolder& holder) {
  if (holder.sharing_time < executor_.GetTime() - kFileLeaseDuration) return TimePoint::max();
  return storage_contact_.GetContactTime() + kUnannouncedWriteDelay * 10 / 11;
}

void FileLeaseTable::HandleWrites(const WriteSet& writes) {
  writers_.HandleWrites(writes);
  for (const auto& [key, value] : writes) {
    const Table table = GetTable(key);
    if (table == Table::kInode) {
      HandleInodeWrite(FileId{GetKeyInteger(key, 0)}, value);
      buffer_grants_.HandleInodeWrite(FileId{GetKeyInteger(key, 0)}, value);
    } else if (table == Table::kEntry || table == Table::kExtendedAttribute) {
      RevokeInodeLeases(FileId{GetKeyInteger(key, 0)});
    }
  }
  if (std::ranges::any_of(writes, [](const auto& write) { return GetTable(write.first) == Table::kEntry; }))
    JoinRevocationBarriers(writes);
}

void FileLeaseTable::JoinRevocationBarriers(const WriteSet& writes) {
  std::vector<FileId> ids;
  const auto joined = std::make_shared<NoticeBarrier>();
  for (const auto& [key, value] : writes) {
    if (GetTable(key) != Table::kInode) continue;
    const auto file = files_.find(ids.emplace_back(FileId{GetKeyInteger(key, 0)}));
    if (file == files_.end()) continue;
    for (const auto& [holder, lease] : file->second[LeaseKind::kInode]) {
      if (holder->notices.contains(lease.notice_sequence))
        LeaseHolders::AddBarrier(*holder, lease.notice_sequence, joined);
    }
  }
  if (!joined->IsPending()) return;
  for (const FileId id : ids) {
    std::shared_ptr<NoticeBarrier>& barrier = revocation_barriers_[id];
    if (!barrier) barrier = std::make_shared<NoticeBarrier>();
    barrier->AddNotice();
    joined->Wait([barrier](Result<void> revoked) {
      revoked ? barrier->CompleteNotice() : barrier->Fail(revoked.error());
    });
  }
}

void FileLeaseTable::HandleInodeWrite(FileId id, const std::optional<std::string>& value) {
  const auto entry = files_.find(id);
  if (entry == files_.end()) return;
  LeasedFile& file = entry->second;
  const Inode inode = value ? Decode<Inode>(*value, UnknownFields::kSkip).value() : Inode();
  const size_t inode_digest = ComputeInodeDigest(inode);
  const size_t contents_digest = ComputeContentsDigest(inode);
  if (std::exchange(file.inode_digest, inode_digest) != inode_digest) RevokeInodeLeases(id);
  const bool have_contents_changed = std::exchange(file.contents_digest, contents_digest) != contents_digest;
  if (have_contents_changed && inode.handle_count != 0) NotifyOthers(id, LeaseKind::kContents);
  if (std::exchange(file.writer_loss_time, inode.writer_loss_time) != inode.writer_loss_time)
    watched_files_.insert(id);

  if (std::exchange(file.writer_count, inode.writer_count) > inode.writer_count && request_ &&
      executor_.GetTime() < writer_grace_end_time_) {
    const auto closer = std::ranges::find(file[LeaseKind::kWrite], request_->client,
                                          [](const auto& lease) { return lease.first->client; });
    if (closer != file[LeaseKind::kWrite].end() && closer->second.writer_count != 0)
      --closer->second.writer_count;
  }
  // These leases need handles, so they end without waiting for the releases.
  std::vector<std::pair<LeaseHolder*, LeaseKind>> ended_leases;
  for (const LeaseKind kind : {LeaseKind::kContents, LeaseKind::kWrite}) {
    if ((kind == LeaseKind::kWrite ? inode.writer_count : inode.handle_count) != 0) continue;
    for (const auto& [holder, lease] : file[kind]) ended_leases.emplace_back(holder, kind);
  }
  for (const auto& [holder, kind] : ended_leases) RemoveLease(*holder, id, kind);
}

std::optional<FileAttributes> FileLeaseTable::RetainDirectoryLease(Operation& operation, FileId directory,
                                                                   const DirectoryGrant& grant) {
  LeaseHolder* holder = FindHolder(operation, grant.epoch);
  const Lease* lease = holder == nullptr ? nullptr : FindLease(*holder, directory, LeaseKind::kInode);
  if (lease == nullptr || lease->grant_number != grant.number || lease->notice_sequence != 0)
    return std::nullopt;
  const Result<Inode> inode = LoadInode(operation.transaction, directory);
  if (!inode) return std::nullopt;
  retained_directory_ = directory;
  return inode->GetAttributes();
}

void FileLeaseTable::RevokeInodeLeases(FileId id) {
  if (contended_files_[1].contains(id) || HasOtherHolder(id, LeaseKind::kInode))
    contended_files_[0].insert(id);
  const auto file = files_.find(id);
  if (file == files_.end()) return;
  for (auto& [holder, lease] : file->second[LeaseKind::kInode]) {
    if (id == retained_directory_ && request_ && holder->client == request_->client) continue;
    const bool is_new_notice = lease.notice_sequence == 0;
    Notify(*holder, id, LeaseKind::kInode, lease);
    if (!is_new_notice) continue;
    std::shared_ptr<NoticeBarrier>& barrier = revocation_barriers_[id];
    if (!barrier) barrier = std::make_shared<NoticeBarrier>();
    LeaseHolders::AddBarrier(*holder, lease.notice_sequence, barrier);
  }
}

void FileLeaseTable::HandleRead(std::string_view key) {
  if (revocation_barriers_.empty() || !request_ || !is_namespace_request_ || GetTable(key) != Table::kInode)
    return;
  const auto entry = revocation_barriers_.find(FileId{GetKeyInteger(key, 0)});
  if (entry == revocation_barriers_.end() || !entry->second->IsPending()) return;
  if (!request_barrier_) request_barrier_ = std::make_shared<NoticeBarrier>();
  request_barrier_->AddNotice();
  entry->second->Wait([barrier = request_barrier_](Result<void> revoked) {
    revoked ? barrier->CompleteNotice() : barrier->Fail(revoked.error());
  });
}

bool FileLeaseTable::NotifyOthers(FileId id, LeaseKind kind) {
  if (!HasOtherHolder(id, kind)) return false;
  if (kind == LeaseKind::kContents) watched_files_.insert(id);
  for (auto& [holder, lease] : files_.at(id)[kind]) {
    if (!lease.is_revoked && (!request_ || holder->client != request_->client))
      Notify(*holder, id, kind, lease);
  }
  return true;
}

void FileLeaseTable::Notify(LeaseHolder& holder, FileId id, LeaseKind kind, Lease& lease) {
  // A holder of kContents may have refreshed its cache for the pending notice before this change.
  if (lease.notice_sequence == 0 || kind == LeaseKind::kContents) {
    LeasedFile& file = files_.at(id);
    lease.notice_sequence = holders_.SendNotice(
        holder, {.file = id,
                 .kind = static_cast<NoticeKind>(kind),
                 .is_crowded = IsCrowded(file.writer_count, file[LeaseKind::kContents].size())});
  }
  // A write-back may need a new segment, and its holder acknowledges only after the write-back.
  if (request_ && request_->client == holder.client && request_->sequence == 0) return;
  WaitForNotice(holder, lease.notice_sequence);
}

void FileLeaseTable::WaitForNotice(LeaseHolder& holder, uint64_t sequence) {
  if (!request_) return;
  if (!request_barrier_) request_barrier_ = std::make_shared<NoticeBarrier>();
  LeaseHolders::AddBarrier(holder, sequence, request_barrier_);
}

}  // namespace fairfs
