#include "storage_server/storage_shard.h"

#include "common/release.h"
#include "replication/attachment.h"
#include "replication/copy_source.h"
#include "replication/repair.h"
#include "security/handshake.h"
#include "storage_server/file_measurer.h"

namespace fairfs {
namespace {

constexpr Duration kCloseCheckInterval = 100ms;

MemberTarget GetMemberTarget(const MemberTarget& target) { return target; }
MemberTarget GetMemberTarget(const ObjectTarget& target) {
  return {target.disk, target.object.group, target.epoch};
}
MemberTarget GetMemberTarget(const ListObjectsRequest& request) {
  return {request.disk, request.first.group, request.epoch};
}
MemberTarget GetMemberTarget(const TruncateObjectsRequest& request) {
  return {request.disk, request.group, request.epoch};
}
MemberTarget GetMemberTarget(const ReplayTruncationsRequest& request) {
  return {request.disk, request.group, request.epoch};
}
MemberTarget GetMemberTarget(const EvictExtentsRequest& request) {
  return {request.disk, request.group, request.epoch};
}
MemberTarget GetMemberTarget(const ExpireEvictionsRequest& request) {
  return {request.disk, request.group, request.epoch};
}
MemberTarget GetMemberTarget(const ScrubRequest& request) {
  return {request.disk, request.object.group, request.epoch};
}

template <typename Request>
MemberTarget GetMemberTarget(const Request& request) {
  return GetMemberTarget(request.target);
}

AccessRequest GetAccessRequest(const WriteRequest& request) {
  return {request.target.object.file, FileAccess::kWrite, request.tag.job};
}
AccessRequest GetAccessRequest(const WriteCreditRequest& request) {
  return {request.target.object.file, FileAccess::kWrite, request.tag.job};
}
AccessRequest GetAccessRequest(const ReadRequest& request) {
  return {request.target.object.file, FileAccess::kRead, request.tag.job};
}
AccessRequest GetAccessRequest(const ReadExtentsRequest& request) {
  return {request.target.object.file, FileAccess::kRead, request.tag.job};
}
AccessRequest GetAccessRequest(const LocateExtentsRequest& request) {
  return {request.target.object.file, FileAccess::kRead, request.target.capability.job};
}
AccessRequest GetAccessRequest(const ListEvictionsRequest& request) {
  return {request.target.object.file, FileAccess::kRead, request.target.capability.job};
}
AccessRequest GetAccessRequest(const DataEndRequest& request) {
  return {request.target.object.file, FileAccess::kGetSize};
}

// Adapts a callback for a reply with a payload to one for a reply without.
template <typename Reply>
Callback<Reply> OmitPayload(Callback<WithPayload<Reply>> done) {
  return [done = std::move(done)](Result<Reply> reply) mutable {
    if (!reply) return done(ForwardError(reply));
    done(WithPayload<Reply>{std::move(*reply)});
  };
}

// A client repeats a deferred read on the same disk, so a disk that hangs must send it to the other member.
Result<void> CheckNotStalled(ServedDisk& disk, const GroupReplica& replica) {
  constexpr Duration kMaxReadStallTime = 1s;
  const Duration stall_time = disk.engine()->GetStallTime();
  if (stall_time <= kMaxReadStallTime || replica.context()->info.CountSyncedMembers() < 2) return {};
  return MakeError(ErrorCode::kUnavailable, "an operation of disk {} has been in progress for {:.1f} s",
                   replica.context()->disk.disk, ConvertToSeconds(stall_time));
}

// Metadata servers from before a restore, or of another file system, may still know this shard's address.
Result<void> CheckSenderIdentity(const ClusterMap& map, const FileSystemIdentity& sender) {
  const FileSystemIdentity own = map.GetIdentity();
  if (sender == own) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "the sender has file system {:x} with restore_stamp {}, and this shard {:x} with {}",
                   sender.id, sender.restore_stamp, own.id, own.restore_stamp);
}

// Returns whether the sender has asked this shard to forward `request`.
template <typename Request>
bool ClearRelayFlag(Request& request) {
  if constexpr (Request::kAccess == Access::kAnyPeer) return std::exchange(request.target.is_relayed, false);
  if constexpr (requires { request.is_relayed; }) return std::exchange(request.is_relayed, false);
  return false;
}

// Forwards a request whose capability has been checked.
template <typename Request>
void RelayToMember(Transport& transport, const ClusterMap& map, const Request& request, Buffer payload,
                   ReplyCallback<Request> done) {
  constexpr Duration kRelayTimeout = 30s;
  const DiskId id = GetMemberTarget(request).disk;
  const DiskInfo* disk = map.FindDisk(id);
  if (disk == nullptr)
    return done(MakeError(ErrorCode::kUnavailable, "disk {} is not in the cluster map", id));
  SendRequest(transport, disk->address, Lane::kData, request, std::move(payload), kRelayTimeout,
              ReturnCreditOfReply(transport, disk->address, std::move(done)));
}

}  // namespace

StorageShard::StorageShard(Executor& executor, Transport& transport, ShardOptions options,
                           const std::vector<ShardDisk>& disks)
    : executor_(executor),
      transport_(transport),
      options_(std::move(options)),
      leader_(transport, options_.metadata_addresses),
      heartbeats_(executor, transport, leader_, options_.map_source, *this),
      counters_(executor, transport, dispatcher_, map(), options_.disk.scheduler) {
  for (const ShardDisk& disk : disks) AddDisk(disk);
  RegisterClientHandlers();
  RegisterMemberHandlers();
  RegisterDiskHandlers();
  RegisterMigrationHandlers(
      executor_, dispatcher_, options_.capability_key, [this](DiskId id) { return FindDisk(id); },
      options_.migrate_segment, options_.read_live_bytes);
}

ServedDisk& StorageShard::AddDisk(ShardDisk disk) {
  empty_slots_.erase(disk.slot);
  // Each millisecond until the leader moves writes off a slow disk adds several to its queue.
  disks_.push_back(std::make_unique<ServedDisk>(
      executor_, transport_, leader_, map(), std::move(disk), options_.disk,
      [this] { heartbeats_.SendHeartbeat(); }, std::bind_front(&LinkScheduler::RecordRepairPayload, &link_)));
  counters_.AddQueue(disks_.back()->queue());
  return *disks_.back();
}

void StorageShard::SetOpenFailure(uint32_t slot, std::string message) {
  SlotStatistics& entry = empty_slots_[slot];
  entry.slot = slot;
  entry.failure = std::move(message);
}

void StorageShard::CloseDisk(uint32_t slot, Task done) {
  const auto disk = std::ranges::find(disks_, slot, &ServedDisk::slot);
  FAIRFS_CHECK(disk != disks_.end());
  (*disk)->GoOffline({ErrorCode::kIoError, "another partition of the drive has failed"});
  DestroyDisk(**disk, std::move(done));
}

Coroutine StorageShard::DestroyDisk(ServedDisk& disk, Task done) {
  // The first wait lets the retired replicas answer their requests with precise errors.
  do {
    co_await AwaitDelay(executor_, kCloseCheckInterval);
  } while (disk.HasBackgroundWork());
  if (std::optional<DiskReport> report = BuildDiskReport(disk))
    failure_reports_[disk.slot()] = std::move(*report);
  empty_slots_[disk.slot()] = BuildSlotStatistics(disk);
  admitter_.ForgetDisk(disk);
  chunks_.ForgetDisk(disk);
  counters_.RemoveQueue(disk.queue());
  const std::weak_ptr<void> operation_token = disk.GetOperationToken();
  std::erase_if(disks_, [&](const auto& entry) { return entry.get() == &disk; });
  // A late write would corrupt the store that is opened next.
  while (!operation_token.expired()) co_await AwaitDelay(executor_, kCloseCheckInterval);
  done();
}

Result<void> StorageShard::Start() {
  const Result<Address> address =
      transport_.Listen(options_.address, [this](const Peer& peer, Message message, Callback<Message> done) {
        dispatcher_.Dispatch(peer, std::move(message), abandoned_replies_.TrackReply(std::move(done)));
      });
  FAIRFS_RETURN_IF_ERROR(address);
  counters_.SetAddress(*address);
  heartbeats_.Start(
      {.server = options_.server, .failure_domain = options_.failure_domain, .address = *address});
  return {};
}

std::optional<DiskReport> StorageShard::BuildDiskReport(ServedDisk& disk) {
  std::optional<DiskReport> report = disk.BuildReport();
  if (!report) return std::nullopt;
  // A foreign disk is not reported, but metadata from before a restore must learn of it.
  if (!heartbeats_.has_map() || disk.CheckIdentity() ||
      (map().GetIdentity().restore_stamp != 0 && MayAdoptDisk(map(), report->file_system)) ||
      report->file_system.restore_stamp > map().GetIdentity().restore_stamp)
    return report;
  return std::nullopt;
}

std::vector<DiskReport> StorageShard::BuildDiskReports() {
  abandoned_replies_.SendErrors();
  std::vector<DiskReport> reports;
  const LinkLoad link_load = link_.GetLoad();
  for (const auto& disk : disks_) {
    disk->RetainTombstonesIfIsolated(heartbeats_.GetLeaderSilence().duration);
    std::optional<DiskReport> report = BuildDiskReport(*disk);
    if (!report) continue;
    report->load.link = link_load;
    failure_reports_.erase(disk->slot());
    reports.push_back(std::move(*report));
  }
  // Unlike silence, a reported failure starts the repair of chunks at once, also under a new leader.
  for (auto& [slot, report] : failure_reports_) {
    ++report.number;
    reports.push_back(report);
  }
  return reports;
}

void StorageShard::HandleMapChange() {
  for (const auto& disk : disks_) disk->HandleMapChange();
}

void StorageShard::HandleLogMark(LogMark mark) {
  for (const auto& disk : disks_) disk->StoreLogMark(mark);
}

void StorageShard::HandleReplacedMetadata() {
  for (const auto& disk : disks_)
    disk->GoOffline({ErrorCode::kEpochMismatch, "the metadata has been restored or replaced"});
  if (options_.on_replaced_metadata) options_.on_replaced_metadata(leader_.addresses());
}

Result<ServedDisk*> StorageShard::FindDisk(DiskId id) const {
  for (const auto& disk : disks_) {
    if (disk->replicas() != nullptr && disk->replicas()->context().disk == id) return disk.get();
  }
  return MakeError(ErrorCode::kUnavailable, "disk {} is not online at {}", id, options_.address);
}

template <typename Request, typename Handler>
void StorageShard::RegisterGroupHandler(Handler handler) {
  dispatcher_.RegisterWithPayload<Request>([this, handler](const Peer& peer, Request request, Buffer payload,
                                                           ReplyCallback<Request> done) {
    if constexpr (Request::kAccess == Access::kAnyPeer) {
      const Result<void> allowed = options_.capability_key.CheckAccess(
          peer, request.target.capability, GetAccessRequest(request), executor_.GetWallTime());
      if (!allowed) return done(ForwardError(allowed));
    }
    if constexpr (requires { request.tag.is_local; }) request.tag.is_local = peer.is_local;
    if (ClearRelayFlag(request))
      return RelayToMember(transport_, map(), request, std::move(payload), std::move(done));
    RouteToReplica(handler, /*may_refresh=*/true, std::move(request), std::move(payload), std::move(done));
  });
}

template <typename Request, typename Handler>
void StorageShard::RouteToReplica(Handler handler, bool may_refresh, Request request, Buffer payload,
                                  ReplyCallback<Request> done) {
  const MemberTarget target = GetMemberTarget(request);
  const GroupInfo* group = map().FindGroup(target.group);
  if (may_refresh && (group == nullptr || group->epoch < target.epoch) &&
      heartbeats_.map_fetcher().CanWaitForRefresh()) {
    return heartbeats_.map_fetcher().RunAfterRefresh([this, handler, request = std::move(request),
                                                      payload = std::move(payload),
                                                      done = std::move(done)]() mutable {
      RouteToReplica(handler, /*may_refresh=*/false, std::move(request), std::move(payload), std::move(done));
    });
  }
  const Result<ServedDisk*> disk = FindDisk(target.disk);
  if (!disk) return done(ForwardError(disk));
  if constexpr (Request::kAccess == Access::kAnyPeer) {
    // The client's layout may be one that the metadata has lost.
    if (request.target.generation < map().GetIdentity().restore_stamp) {
      return done(MakeError(ErrorCode::kStaleGeneration,
                            "generation {} of file {} precedes a restore of the metadata",
                            request.target.generation, request.target.object.file));
    }
  }
  if constexpr (requires { request.file_system; }) {
    if (const Result<void> checked = CheckSenderIdentity(map(), request.file_system); !checked)
      return done(ForwardError(checked));
  }
  if constexpr (std::is_same_v<Request, FenceRequest>) {
    if ((*disk)->replicas()->HasLeftGroup(target.group, target.epoch)) return done(WithPayload<EmptyReply>{});
  }
  if constexpr (std::is_same_v<Request, FetchRequest>) {
    if ((*disk)->replicas()->HasLeftGroup(target.group, target.epoch)) {
      ReadPieces((*disk)->replicas()->context(), std::move(request), std::move(done));
      return;
    }
  }
  if constexpr (std::is_same_v<Request, ListExtentsRequest>) {
    if ((*disk)->replicas()->HasLeftGroup(target.group, target.epoch))
      return ListExtentPage((*disk)->replicas()->context(), request, OmitPayload(std::move(done)));
  }
  if constexpr (std::is_same_v<Request, ListRequestsRequest>) {
    if ((*disk)->replicas()->HasLeftGroup(target.group, target.epoch))
      return done(WithPayload<ListRequestsReply>{{ListRequestPage((*disk)->engine()->GetStore(), request)}});
  }
  const Result<std::shared_ptr<GroupReplica>> replica =
      (*disk)->replicas()->FindReplica(target.group, target.epoch);
  if (!replica) return done(ForwardError(replica));
  handler(**disk, **replica, std::move(request), std::move(payload), std::move(done));
}

bool StorageShard::IsRecent(const WriteRequest& request) const {
  const Duration max_age = std::clamp<Duration>(request.max_age.value_or(kMaxWriteAge), 0s, kMaxWriteAge);
  const auto is_recent = [max_age](ClockReading send_time, ClockReading now) {
    return now.clock_id != 0 && send_time.clock_id == now.clock_id && send_time.time >= now.time - max_age;
  };
  return is_recent(request.send_time, ReadClock()) ||
         is_recent(request.leader_send_time, heartbeats_.GetLeaderClockUpperBound());
}

// The wait for the links precedes every check, so it is no different from a delay in the network.
void StorageShard::ReceiveWrite(ServedDisk& disk, GroupReplica& replica, WriteRequest request, Buffer payload,
                                ReplyCallback<WriteRequest> done) {
  link_.RecordPayload(disk, request.tag, payload.size());
  request.tag.credit_id = 0;
  if (const Result<void> verified = VerifyBlocks(request.offset, payload.view(), request.checksums);
      !verified)
    return done(ForwardError(verified));
  if (!link_.MustDelayCopy(replica, payload.size()))
    return AdmitWrite(disk, replica, std::move(request), std::move(payload), std::move(done));
  const WriteCreditRequest write{request.target, request.tag, static_cast<uint32_t>(payload.size())};
  link_.AcquireCopyCredit(
      disk, replica, write,
      [this, secondary = replica.context()->GetAddress(replica.context()->info.members.back().disk),
       request = std::move(request), payload = std::move(payload),
       done = std::move(done)](std::optional<uint64_t> credit_id) mutable {
        if (!credit_id) {
          WriteReply reply{.receipt = link_.BuildDeferral(/*retry_delay=*/{}), .server_time = ReadClock()};
          reply.receipt.link.needs_credit = true;
          return done(WithPayload<WriteReply>{reply});
        }
        request.tag.credit_id = *credit_id;
        RouteToReplica(
            [this](auto&&... arguments) { AdmitWrite(std::forward<decltype(arguments)>(arguments)...); },
            /*may_refresh=*/false, std::move(request), std::move(payload),
            [this, secondary, credit_id,
             done = std::move(done)](Result<WithPayload<WriteReply>> reply) mutable {
              if (!reply || !reply->body.receipt.is_admitted) ReturnCredit(transport_, secondary, *credit_id);
              done(std::move(reply));
            });
      });
}

void StorageShard::AdmitWrite(ServedDisk& disk, GroupReplica& replica, WriteRequest request, Buffer payload,
                              ReplyCallback<WriteRequest> done) {
  if (!IsRecent(request))
    return done(WithPayload<WriteReply>{{.receipt = {.is_admitted = false}, .server_time = ReadClock()}});
  if (heartbeats_.write_fence().IsFenced({request.id.client, request.target.object.file})) {
    return done(MakeError(ErrorCode::kUnavailable, "client {} has lost its right to write file {}",
                          request.id.client, request.target.object.file));
  }
  std::shared_ptr<void> append;
  if (request.max_age)
    append = pending_appends_.Add(request.target.object.file, request.offset + payload.size());
  done = [this, client = request.id.client, append = std::move(append),
          has_waited = request.tag.credit_id != 0, write = heartbeats_.write_fence().TrackWrite(),
          done = std::move(done)](Result<WithPayload<WriteReply>> reply) mutable {
    if (reply) {
      reply->body.stamp = heartbeats_.GetWriterStamp(client);
      reply->body.server_time = ReadClock();
      reply->body.receipt.link = link_.BuildNotice();
      reply->body.receipt.link.needs_credit |= has_waited;
    }
    done(std::move(reply));
  };
  // The writer must learn of a move at once, also if this disk admits nothing.
  if (replica.IsStale(request.target))
    return replica.Write(std::move(request), std::move(payload), OmitPayload(std::move(done)));
  DiskContext& context = replica.context()->disk;
  context.growth.RecordWrite(context.GetStore(), request, payload.size(), executor_.GetTime());
  admitter_.AdmitWrite(disk, replica, std::move(request), std::move(payload), std::move(done));
}

void StorageShard::RegisterClientHandlers() {
  RegisterGroupHandler<WriteRequest>(
      [this](auto&&... arguments) { ReceiveWrite(std::forward<decltype(arguments)>(arguments)...); });
  RegisterGroupHandler<WriteCreditRequest>(
      [this](ServedDisk& disk, GroupReplica& replica, const auto& request, const Buffer&, auto done) {
        link_.GrantWriteCredit(disk, replica, request, OmitPayload(std::move(done)));
      });
  RegisterGroupHandler<ReadRequest>(
      [this](ServedDisk& disk, GroupReplica& replica, const ReadRequest& request, const Buffer&, auto done) {
        // Otherwise the request could wait for admission at both replicas.
        if (request.may_divert && disk.queue().IsBottleneck(request.tag.job))
          return done(WithPayload<ReadReply>{{.receipt = {.is_bottleneck = true}, .is_redirected = true}});
        if (const LinkNotice notice = link_.BuildReadNotice(request.tag);
            request.max_reply_wait && notice.reply_wait > *request.max_reply_wait)
          return done(WithPayload<ReadReply>{{.receipt = {.link = notice}, .is_redirected = true}});
        if (replica.ShouldRedirect(request)) return done(WithPayload<ReadReply>{{.is_redirected = true}});
        if (const Result<void> checked = CheckNotStalled(disk, replica); !checked)
          return done(ForwardError(checked));
        admitter_.AdmitRead(disk, replica, request, std::move(done));
      });
  RegisterGroupHandler<ReadExtentsRequest>(
      [this](ServedDisk& disk, GroupReplica& replica, const auto& request, const Buffer&, auto done) {
        if (const Result<void> checked = CheckNotStalled(disk, replica); !checked)
          return done(ForwardError(checked));
        admitter_.AdmitRead(disk, replica, request, std::move(done));
      });
  RegisterGroupHandler<LocateExtentsRequest>(
      [](ServedDisk&, GroupReplica& replica, const auto& request, const Buffer&, auto done) {
        replica.LocateExtents(request, OmitPayload(std::move(done)));
      });
  RegisterGroupHandler<ListEvictionsRequest>(
      [](ServedDisk&, GroupReplica& replica, const auto& request, const Buffer&, auto done) {
        replica.ListEvictions(request.target, OmitPayload(std::move(done)));
      });
  RegisterGroupHandler<DataEndRequest>(
      [this](ServedDisk&, GroupReplica& replica, const auto& request, const Buffer&, auto done) {
        replica.GetDataEnd(request.target,
                           [this, file = request.target.object.file,
                            done = OmitPayload(std::move(done))](Result<DataEndReply> reply) mutable {
                             if (reply) reply->pending_append_end = pending_appends_.GetMaxEnd(file);
                             done(std::move(reply));
                           });
      });
  RegisterGroupHandler<TruncateObjectsRequest>(
      [](ServedDisk&, GroupReplica& replica, const auto& request, const Buffer&, auto done) {
        replica.Truncate(request, OmitPayload(std::move(done)));
      });
  RegisterGroupHandler<ReplayTruncationsRequest>(
      [](ServedDisk&, GroupReplica& replica, auto request, const Buffer&, auto done) {
        replica.ReplayTruncations(std::move(request), OmitPayload(std::move(done)));
      });
  RegisterGroupHandler<SealObjectRequest>(
      [](ServedDisk&, GroupReplica& replica, const auto& request, const Buffer&, auto done) {
        replica.Seal(request, OmitPayload(std::move(done)));
      });
  RegisterGroupHandler<SnapshotObjectRequest>(
      [](ServedDisk&, GroupReplica& replica, const auto& request, const Buffer&, auto done) {
        replica.SnapshotObject(request, OmitPayload(std::move(done)));
      });
  RegisterGroupHandler<EvictExtentsRequest>(
      [](ServedDisk&, GroupReplica& replica, const auto& request, const Buffer&, auto done) {
        replica.EvictExtents(request, OmitPayload(std::move(done)));
      });
  RegisterGroupHandler<ExpireEvictionsRequest>(
      [](ServedDisk&, GroupReplica& replica, auto request, const Buffer&, auto done) {
        replica.ExpireEvictions(std::move(request), OmitPayload(std::move(done)));
      });
  RegisterGroupHandler<ScrubRequest>(
      [](ServedDisk&, GroupReplica& replica, const auto& request, const Buffer&, auto done) {
        ScrubObject(replica.context(), request.object, request.offset, OmitPayload(std::move(done)));
      });
}

void StorageShard::RegisterMemberHandlers() {
  RegisterGroupHandler<ReplicateRequest>(
      [this](ServedDisk& disk, GroupReplica& replica, auto request, Buffer payload, auto done) {
        link_.RecordPayload(disk, request.tag, payload.size());
        if (const Result<void> verified = VerifyPayload(request.record.pieces, payload); !verified)
          return done(ForwardError(verified));
        replica.Replicate(std::move(request), std::move(payload),
                          [this, done = std::move(done)](const Result<EmptyReply>& stored) mutable {
                            if (!stored) return done(ForwardError(stored));
                            done(WithPayload<ReplicateReply>{{link_.BuildNotice()}});
                          });
      });
  RegisterGroupHandler<ReplicateEvictionRequest>(
      [](ServedDisk&, GroupReplica& replica, const auto& request, const Buffer&, auto done) {
        replica.StoreEviction(request.record, OmitPayload(std::move(done)));
      });
  RegisterGroupHandler<ReplicateExpiryRequest>(
      [](ServedDisk&, GroupReplica& replica, auto request, const Buffer&, auto done) {
        replica.StoreExpiry(std::move(request.record), OmitPayload(std::move(done)));
      });
  RegisterGroupHandler<ReserveSpaceRequest>(
      [](ServedDisk&, GroupReplica& replica, const auto& request, const Buffer&, auto done) {
        OmitPayload(std::move(done))(replica.context()->disk.ReserveSpace(request));
      });
  RegisterGroupHandler<FenceRequest>([](ServedDisk&, GroupReplica&, const auto&, const Buffer&, auto done) {
    done(WithPayload<EmptyReply>{});  // Only a fenced replica is routed to.
  });
  RegisterGroupHandler<MergeRequest>(
      [](ServedDisk&, GroupReplica& replica, const auto&, const Buffer&, auto done) {
        replica.MergeFromPrimary(OmitPayload(std::move(done)));
      });
  RegisterGroupHandler<FetchRequest>(
      [this](ServedDisk& disk, GroupReplica& replica, auto request, const Buffer&, auto done) {
        const auto pace_reply = [&, receiver = request.repaired_disk](ReplyCallback<FetchRequest> send) {
          if (!receiver) return send;
          return link_.PaceRepairReply(disk, *receiver, {kRepairJob}, std::move(send));
        };
        replica.Fetch(std::move(request), pace_reply, std::move(done));
      });
  RegisterGroupHandler<OfferCopyRequest>(
      [](ServedDisk&, GroupReplica& replica, const auto& request, const Buffer&, auto done) {
        RestoreLostPieces(replica.context(), request.source, OmitPayload(std::move(done)));
      });
  RegisterGroupHandler<ListObjectsRequest>(
      [](ServedDisk& disk, GroupReplica&, const auto& request, const Buffer&, auto done) {
        done(WithPayload<ListObjectsReply>{ListObjectPage(disk.engine()->GetStore(), request)});
      });
  RegisterGroupHandler<ListExtentsRequest>(
      [](ServedDisk& disk, GroupReplica&, const auto& request, const Buffer&, auto done) {
        ListExtentPage(disk.replicas()->context(), request, OmitPayload(std::move(done)));
      });
  RegisterGroupHandler<GetCommitProgressRequest>(
      [](ServedDisk&, GroupReplica& replica, const auto&, const Buffer&, auto done) {
        OmitPayload(std::move(done))(replica.GetCommitProgress());
      });
  RegisterGroupHandler<ListRequestsRequest>(
      [](ServedDisk&, GroupReplica& replica, const auto& request, const Buffer&, auto done) {
        done(WithPayload<ListRequestsReply>{replica.ListRequests(request)});
      });
}

SlotStatistics StorageShard::BuildSlotStatistics(ServedDisk& disk) const {
  std::string failure = disk.failure() ? disk.failure()->message : "";
  if (const Result<void> checked = disk.CheckIdentity(); !checked && heartbeats_.has_map())
    failure = checked.error().message;
  return {disk.slot(), disk.incarnation(), std::move(failure),
          disk.engine() != nullptr ? disk.engine()->GetDiskCounters().read_error_count : 0,
          disk.CountDamagedObjects()};
}

ShardStatistics StorageShard::BuildStatistics() const {
  ShardStatistics statistics{
      recorder_.ListTotals(), counters_.GetJobStatistics(), {}, GetRelease(), GetUserVerificationFailure()};
  for (const auto& disk : disks_) statistics.slots.push_back(BuildSlotStatistics(*disk));
  for (const auto& [slot, entry] : empty_slots_) statistics.slots.push_back(entry);
  return statistics;
}

void StorageShard::RegisterDiskHandlers() {
  dispatcher_.Register<GetClusterMapRequest>([this](const Peer&, GetClusterMapRequest request, auto done) {
    // See MetadataService::ServeClusterMap. All groups are attached at once.
    if (!map().groups.empty() && IsDetached(map().groups.front())) return done(ClusterMapUpdate());
    done(request.GetChanges(map()));
  });
  dispatcher_.Register<FetchMapRequest>([this](const Peer&, const FetchMapRequest& request, auto done) {
    heartbeats_.map_fetcher().ServeFetch(request, std::move(done));
  });
  dispatcher_.Register<GetLeaderSilenceRequest>([this](const Peer&, const auto&, auto done) {
    // The time since a restart says nothing about when an outage began.
    if (!heartbeats_.has_map())
      return done(MakeError(ErrorCode::kUnavailable, "no leader has answered since the start"));
    const LeaderSilence silence = heartbeats_.GetLeaderSilence();
    // The leader that attaches a restore does not wait for drained servers that it has never heard.
    if (!map().groups.empty() && IsDetached(map().groups.front()) &&
        silence.duration > 2 * kHeartbeatInterval)
      return done(MakeError(ErrorCode::kUnavailable, "no leader has answered since the attachment"));
    done(silence);
  });
  dispatcher_.Register<RelayLeaderSilenceRequest>(
      [this](const Peer&, const RelayLeaderSilenceRequest& request, Callback<LeaderSilence> done) {
        const DiskInfo* disk = map().FindDisk(request.disk);
        if (disk == nullptr)
          return done(MakeError(ErrorCode::kUnavailable, "disk {} is not in the cluster map", request.disk));
        SendRequest(transport_, disk->address, GetLeaderSilenceRequest(), 1s, std::move(done));
      });
  dispatcher_.Register<StoreLogMarkRequest>(
      [this](const Peer&, const StoreLogMarkRequest& request, Callback<EmptyReply> done) {
        const Result<ServedDisk*> disk = FindDisk(request.disk);
        if (!disk) return done(ForwardError(disk));
        if (const Result<void> checked = CheckSenderIdentity(map(), request.file_system); !checked)
          return done(ForwardError(checked));
        (*disk)->FlushLogMark(request.mark, std::move(done));
      });
  dispatcher_.Register<GetShardStatisticsRequest>(
      [this](const Peer&, auto, auto done) { done(BuildStatistics()); });
  dispatcher_.Register<MeasureLoadRequest>([this](const Peer&, const auto& request, auto done) {
    admitter_.load_meter().MeasureLoad(request, std::move(done));
  });
  dispatcher_.Register<AdmitCopyRequest>(
      [this](const Peer&, const AdmitCopyRequest& request, Callback<ServiceReceipt> done) {
        const Result<ServedDisk*> disk = FindDisk(request.disk);
        if (!disk) return done(ForwardError(disk));
        ServiceReceipt receipt =
            (*disk)->admission().AdmitCopy(request.tag, request.size).value_or(ServiceReceipt{});
        receipt.link = link_.BuildNotice();
        done(receipt);
      });
  dispatcher_.Register<CopyCreditRequest>(
      [this](const Peer&, const CopyCreditRequest& request, Callback<CreditReply> done) {
        const Result<ServedDisk*> disk = FindDisk(request.disk);
        if (!disk) return done(ForwardError(disk));
        link_.GrantCopyCredit(**disk, request, std::move(done));
      });
  dispatcher_.Register<LeaseRequest>(
      [this](const Peer&, const LeaseRequest& request, Callback<LeaseReply> done) {
        const Result<ServedDisk*> disk = FindDisk(request.disk);
        if (!disk) return done(ForwardError(disk));
        done((*disk)->replicas()->HandleLeaseRequest(request));
      });
  dispatcher_.Register<ListGrowingObjectsRequest>(
      [this](const Peer&, const ListGrowingObjectsRequest& request, Callback<ListGrowingObjectsReply> done) {
        const Result<ServedDisk*> disk = FindDisk(request.disk);
        if (!disk) return done(ForwardError(disk));
        const DiskContext& context = (*disk)->replicas()->context();
        done(ListGrowingObjectsReply{context.growth.ListObjects(context.GetStore(), executor_.GetTime())});
      });
  dispatcher_.Register<MeasureFilesRequest>(
      [this](const Peer&, MeasureFilesRequest request, Callback<MeasureFilesReply> done) {
        const Result<ServedDisk*> disk = FindDisk(request.disk);
        if (!disk) return done(ForwardError(disk));
        if (const Result<void> checked = CheckSenderIdentity(map(), request.file_system); !checked)
          return done(ForwardError(checked));
        DiskContext& context = (*disk)->replicas()->context();
        MeasureFiles(context.executor, context.GetStore(), std::move(request), std::move(done));
      });
  dispatcher_.Register<DeleteFilesRequest>(
      [this](const Peer&, DeleteFilesRequest request, Callback<EmptyReply> done) {
        const Result<ServedDisk*> disk = FindDisk(request.disk);
        if (!disk) return done(ForwardError(disk));
        if (const Result<void> checked = CheckSenderIdentity(map(), request.file_system); !checked)
          return done(ForwardError(checked));
        // As kUrgentJob, a series of deletions would shrink every other share and stop reads from preempting.
        (*disk)->engine()->SubmitWrite({.job = kCleanJob, .ordering_key = executor_.GetWallTime()},
                                       /*is_replica=*/false, DeleteFilesRecord{std::move(request.files)},
                                       Buffer(),
                                       [done = std::move(done)](Result<ServiceReceipt> receipt) mutable {
                                         done(receipt ? Result<EmptyReply>() : ForwardError(receipt));
                                       });
      });
}

}  // namespace fairfs
