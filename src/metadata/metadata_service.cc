#include "metadata/metadata_service.h"

#include <spdlog/spdlog.h>

#include <functional>

#include "metadata/leader.h"

namespace fairfs {
namespace {

std::vector<Address> ListPeers(const MetadataOptions& options) {
  std::vector<Address> peers = options.addresses;
  std::erase(peers, options.addresses.at(options.index));
  return peers;
}

}  // namespace

MetadataService::MetadataService(Executor& executor, Transport& transport, ConsensusLog& log,
                                 KeyValueStore& store, MetadataOptions options)
    : executor_(executor),
      transport_(transport),
      store_(store),
      options_(std::move(options)),
      replica_(executor, transport, log, store, options_.addresses.at(options_.index), ListPeers(options_),
               *this),
      poller_(executor, transport, replica_, options_.addresses, options_.index),
      trimmer_(executor, log, replica_, poller_),
      reporter_(executor, log, replica_, trimmer_, store),
      snapshot_source_(executor, store),
      relay_(transport, options_.addresses[options_.index],
             std::bind_front(&MetadataService::HandleRequest, this)) {
  RegisterHandlers();
}

MetadataService::~MetadataService() = default;

Result<void> MetadataService::Start() {
  FAIRFS_RETURN_IF_ERROR(transport_.Listen(options_.addresses[options_.index],
                                           std::bind_front(&MetadataService::HandleRequest, this)));
  executor_.SchedulePeriodically(kIsolationCheckInterval, [this] {
    if (!disk_restore_stamps_.empty()) CompareWithDisks();
    ResignIfIsolated();
  });
  FAIRFS_RETURN_IF_ERROR(replica_.Start());
  poller_.Start();
  trimmer_.Start();
  return {};
}

void MetadataService::HandleRequest(const Peer& peer, Message message, Callback<Message> done) {
  if (message.type == GetClusterMapRequest::kType) return done(ServeClusterMap(message));
  if (!Leader::IsClientRequest(message.type))
    return dispatcher_.Dispatch(peer, std::move(message), std::move(done));
  if (!leader_) return done(MakeNotLeaderError());
  if (is_superseded_) {
    return done(
        MakeError(ErrorCode::kUnavailable,
                  "the metadata of server {} precedes a restore or an accepted loss that the disks have seen",
                  options_.addresses[options_.index]));
  }
  leader_->HandleClientRequest(peer, std::move(message), std::move(done));
}

// Any peer may ask. The dispatcher would encode the reply again for each of them.
Result<Message> MetadataService::ServeClusterMap(const Message& message) {
  const Result<GetClusterMapRequest> request = DecodeMessage<GetClusterMapRequest>(message.body);
  if (!request) return ForwardError(request);
  if (!IsLeader() || is_superseded_) return MakeNotLeaderError();
  // A client never returns to a lower version, but the restore may still be abandoned.
  if (leader_->IsAwaitingAttachment())
    return MakeError(ErrorCode::kUnavailable, "the restored cluster awaits `fairfs metadata attach`");
  return Message{message.type, leader_->map_updates().EncodeReply(*request)};
}

Result<HeartbeatReply> MetadataService::HandleHeartbeat(const HeartbeatRequest& request) {
  isolation_detector_.RecordHeartbeat(request.server, executor_.GetTime());
  reporter_.RecordHeartbeat(request);
  for (const DiskReport& report : request.disks) RecordDiskIdentity(report.file_system);
  if (!leader_ || is_superseded_) return MakeNotLeaderError();
  HeartbeatReply reply = leader_->HandleHeartbeat(request);
  // Without a lease there may be another leader, which the sender must look for.
  if (!IsLeader()) return MakeNotLeaderError();
  reply.metadata_addresses = options_.addresses;
  // While all metadata servers read the log, two witnesses remain after any one rollback.
  if (!poller_.AreAllWitnessing()) reply.log_mark = replica_.GetStatus().witnessed;
  return reply;
}

ReplicaStatus MetadataService::GetStatus() const {
  ReplicaStatus status = replica_.GetStatus();
  status.reporting_server_count = isolation_detector_.CountReportingServers(executor_.GetTime());
  if (leader_) status.report_time = leader_->GetReportTime();
  return status;
}

void MetadataService::RecordDiskIdentity(const FileSystemIdentity& identity) {
  if (identity.restore_stamp == 0) return;
  uint64_t& stamp = disk_restore_stamps_[identity.id];
  if (identity.restore_stamp <= stamp) return;
  stamp = identity.restore_stamp;
  CompareWithDisks();
}

void MetadataService::CompareWithDisks() {
  const Result<std::optional<std::string>> value = store_.Get(MakeKey(Table::kDisk, DiskId{0}));
  const Result<DiskInfo> disk =
      Decode<DiskInfo>(value.value_or(std::nullopt).value_or(""), UnknownFields::kSkip);
  const auto stamp = disk ? disk_restore_stamps_.find(disk->uuid) : disk_restore_stamps_.end();
  is_superseded_ = stamp != disk_restore_stamps_.end() && stamp->second > disk->restore_stamp;
  // Metadata from after a restore begins with a snapshot, so a store without disks may precede it too.
  if (is_superseded_) poller_.MarkSuperseded();
  reporter_.set_superseded(is_superseded_ || (!disk && replica_.GetStatus().state == ReplicaState::kNoLog));
}

void MetadataService::ResignIfIsolated() {
  const auto servers = leader_ ? poller_.GetServerStatuses() : std::vector<MetadataServerStatus>();
  if (!isolation_detector_.DetectIsolation(servers, leader_ ? leader_->CountStorageServers() : 0,
                                           executor_.GetTime()))
    return;
  spdlog::warn("metadata server {} resigns: only {} storage servers reach it",
               options_.addresses[options_.index], GetStatus().reporting_server_count);
  replica_.Resign();
}

tl::unexpected<Error> MetadataService::MakeNotLeaderError() const {
  return tl::unexpected(Error{ErrorCode::kNotLeader, replica_.GetLeaderHint()});
}

template <typename Request>
void MetadataService::RegisterQueuedHandler(void (Leader::*serve)(const Request&,
                                                                  Callback<typename Request::Reply>),
                                            size_t (*count_accesses)(const Request&)) {
  dispatcher_.Register<Request>(
      [=, this](const Peer&, Request request, Callback<typename Request::Reply> done) {
        if (!leader_) return done(MakeNotLeaderError());
        const size_t access_count = count_accesses(request);
        leader_->QueueServerRequest(access_count, [leader = &*leader_, serve, request = std::move(request),
                                                   done = std::move(done)](Result<void> turn) mutable {
          if (!turn) return done(ForwardError(turn));
          (leader->*serve)(request, std::move(done));
        });
      });
}

void MetadataService::RegisterHandlers() {
  relay_.RegisterHandlers(dispatcher_);
  reporter_.RegisterHandlers(dispatcher_);
  dispatcher_.Register<HeartbeatRequest>(
      [this](const Peer&, const HeartbeatRequest& request, Callback<HeartbeatReply> done) {
        done(HandleHeartbeat(request));
      });
  dispatcher_.Register<FetchMapRequest>(
      [this](const Peer&, const FetchMapRequest& request, Callback<FetchMapReply> done) {
        if (!IsLeader() || is_superseded_) return done(MakeNotLeaderError());
        done(leader_->FetchMap(request));
      });
  dispatcher_.Register<PollLeasesRequest>([this](const Peer& peer, const PollLeasesRequest& request,
                                                 Callback<PollLeasesReply> done) {
    if (!leader_) return done(MakeNotLeaderError());
    leader_->PollLeases(peer, request, [this, done = std::move(done)](Result<PollLeasesReply> reply) mutable {
      if (reply) reply->metadata_addresses = options_.addresses;
      done(std::move(reply));
    });
  });
  // From a leader that cannot connect to the storage servers.
  dispatcher_.Register<TruncateObjectsRequest>(
      [this](const Peer&, TruncateObjectsRequest request, Callback<TruncateObjectsReply> done) {
        constexpr Duration kRelayTimeout = 2s;
        const Result<std::optional<std::string>> value = store_.Get(MakeKey(Table::kDisk, request.disk));
        const Result<DiskInfo> disk =
            Decode<DiskInfo>(value.value_or(std::nullopt).value_or(""), UnknownFields::kSkip);
        if (!disk) return done(MakeError(ErrorCode::kUnavailable, "disk {} is not known", request.disk));
        request.is_relayed = false;
        SendRequest(transport_, disk->address, request, kRelayTimeout, std::move(done));
      });
  RegisterQueuedHandler<FindDeletedFilesRequest>(&Leader::FindDeletedFiles, [](const auto& request) {
    return request.files.size() + request.restored_objects.size();
  });
  RegisterQueuedHandler<DescribeObjectsRequest>(&Leader::DescribeObjects,
                                                [](const auto& request) { return request.objects.size(); });
  RegisterQueuedHandler<ListBasesRequest>(&Leader::ListBases, [](const auto&) { return kMaxBaseQueryCount; });
  RegisterQueuedHandler<GetBaseLivenessRequest>(&Leader::GetBaseLiveness,
                                                [](const auto& request) { return request.bases.size(); });
  dispatcher_.Register<GetMigrationLimitsRequest>(
      [this](const Peer&, const GetMigrationLimitsRequest& request, Callback<MigrationLimits> done) {
        done(leader_ ? leader_->migrations().DivideLimits(request) : MakeNotLeaderError());
      });
  dispatcher_.Register<GetReplicaStatusRequest>([this](const Peer&, const GetReplicaStatusRequest&,
                                                       Callback<ReplicaStatus> done) { done(GetStatus()); });
  dispatcher_.Register<WitnessLogRequest>(
      [this](const Peer&, const WitnessLogRequest& request, Callback<EmptyReply> done) {
        replica_.StoreWitnessedMark(request.mark, [done = std::move(done)](Result<void> stored) mutable {
          stored ? done(EmptyReply()) : done(ForwardError(stored));
        });
      });
  dispatcher_.Register<ExportStoreRequest>(
      [this](const Peer&, const ExportStoreRequest&, Callback<ExportStoreReply> done) {
        snapshot_source_.HandleExport(std::move(done));
      });
  dispatcher_.Register<ReadStoreFileRequest>(
      [this](const Peer&, const ReadStoreFileRequest& request, Callback<StoreFilePiece> done) {
        snapshot_source_.HandleFileRead(request, std::move(done));
      });
  dispatcher_.Register<ReadSnapshotRequest>(
      [this](const Peer&, const ReadSnapshotRequest& request, Callback<SnapshotPage> done) {
        snapshot_source_.HandleRead(request, std::move(done));
      });
}

void MetadataService::HandleElection() {
  if (!disk_restore_stamps_.empty()) CompareWithDisks();
  leader_ = std::make_unique<Leader>(executor_, transport_, store_, replica_, poller_, trimmer_, options_);
}

void MetadataService::HandleDeposition() { std::exchange(leader_, nullptr)->FailRequests(); }

void MetadataService::HandleFailure(const Error& error) {
  spdlog::error("metadata server {} has stopped: {}", options_.addresses[options_.index], error.message);
  if (options_.on_failure) options_.on_failure(error);
}

}  // namespace fairfs
