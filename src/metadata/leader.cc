#include "metadata/leader.h"

#include <linux/capability.h>

#include "metadata/issued_numbers.h"

namespace fairfs {
namespace {

constexpr size_t kMaxRequestSize =
    kMaxExtendedAttributeSize + kMaxSupplementaryGroupCount * sizeof(uint32_t) + 32 * kKiB;
// The event loop serves heartbeats and commits between slices. A commit takes about five of its turns.
constexpr int kRequestsPerSlice = 192;
constexpr Duration kMaxSliceTime = 150us;
// Clients wait while the store is this far behind the log, or this many reads from it are in progress.
constexpr size_t kMaxPendingBytes = 32 * kMiB;
constexpr size_t kMaxPrefetchingRequestCount = 1024;
constexpr uint32_t kMaxPrefetchesPerRequest = 12;
constexpr size_t kMaxBlockedRequestCount = 65536;
constexpr Duration kMaxBlockedTime = 2s;
// Senders abandon their attempts after some seconds. If the leader executed those, a queue of that length
// would never shrink, and no reply would be in time.
constexpr Duration kMaxQueueTime = 1s;
constexpr size_t kMaxIdRangeCount = 340;  // Linux's limit for a user namespace.
constexpr size_t kMaxFindDeletedFileCount = 16384;

// Refuses a uid or gid that `peer` has not proved, and drops such supplementary groups: a process keeps
// those of its login after the user has left them.
Result<void> RestrictCredentials(const Peer& peer, const GroupVerifier& verifier,
                                 CallerCredentials& credentials) {
  if (credentials.groups.size() > kMaxSupplementaryGroupCount) {
    return MakeError(ErrorCode::kLimitExceeded, "group count {} exceeds {}", credentials.groups.size(),
                     kMaxSupplementaryGroupCount);
  }
  ProcessCapabilities& capabilities = credentials.capabilities;
  if (const size_t count = std::max(capabilities.mapped_uids.size(), capabilities.mapped_gids.size());
      count > kMaxIdRangeCount)
    return MakeError(ErrorCode::kLimitExceeded, "id range count {} exceeds {}", count, kMaxIdRangeCount);
  if (peer.IsTrusted()) return {};
  credentials.has_unknown_groups = false;
  // These grant nothing that the owner of an inode could not get with chmod.
  capabilities.mask &= 1U << CAP_DAC_OVERRIDE | 1U << CAP_DAC_READ_SEARCH;
  capabilities.mapped_uids = {{peer.uid, 1}};
  const auto is_foreign = [&](uint32_t gid) {
    return gid != peer.gid && !std::ranges::binary_search(peer.groups, gid);
  };
  if (credentials.uid != peer.uid || is_foreign(credentials.gid)) {
    return MakeError(ErrorCode::kNotPermitted, "uid {} cannot act as uid {}, gid {} without the cluster key",
                     peer.uid, credentials.uid, credentials.gid);
  }
  std::ranges::copy_if(credentials.groups, std::back_inserter(credentials.unverified_groups), is_foreign);
  std::erase_if(credentials.groups, is_foreign);
  credentials.omitted_groups = peer.groups;
  credentials.omitted_groups.push_back(peer.gid);
  // A group that the process claims denies even while the user database cannot confirm it.
  std::ranges::copy(credentials.unverified_groups, std::back_inserter(credentials.omitted_groups));
  verifier.ApplyRecentLookup(credentials);
  std::ranges::sort(credentials.groups);
  std::erase_if(credentials.omitted_groups, [&](uint32_t gid) {
    return gid == credentials.gid || std::ranges::binary_search(credentials.groups, gid);
  });
  return {};
}

// Whether `message` belongs to the use of a file that is already open.
bool IsForOpenFile(const Message& message, RequestScope scope) {
  if (message.type == OpenRequest::kType) {
    const Result<OpenRequest> open = DecodeMessage<OpenRequest>(message.body);
    return open && open->reopen_capability;
  }
  if (message.type == TruncateRequest::kType) {
    const Result<TruncateRequest> truncation = DecodeMessage<TruncateRequest>(message.body);
    return truncation && truncation->handle != 0;
  }
  return scope == RequestScope::kOpenFile;
}

// Converts a recorded outcome to a reply, unless its truncation is still in progress.
Result<std::string> ReleaseReply(Operation& operation, ReplyRecord record) {
  if (record.error) return tl::unexpected(std::move(*record.error));
  if (const std::optional<Truncation>& truncation = record.awaited_truncation) {
    const Result<Inode> inode = LoadInode(operation.transaction, truncation->file);
    if (inode && inode->generation == truncation->generation && !operation.WaitForTruncation(*inode)) {
      return MakeError(ErrorCode::kOutcomeUnknown, "the truncation of file {} is in progress",
                       truncation->file);
    }
  }
  return std::move(record.body);
}

// Makes `done` pass its reply on only once `barrier` has no pending notice.
void DelayReply(std::shared_ptr<NoticeBarrier> barrier, Callback<Message>& done) {
  if (!barrier || !barrier->IsPending()) return;
  done = [barrier = std::move(barrier), done = std::move(done)](Result<Message> reply) mutable {
    barrier->Wait([reply = std::move(reply), done = std::move(done)](Result<void> notified) mutable {
      notified ? done(std::move(reply)) : done(ForwardError(notified));
    });
  };
}

std::vector<Address> ListFollowerAddresses(const MetadataOptions& options) {
  std::vector<Address> addresses = options.addresses;
  std::erase(addresses, options.addresses.at(options.index));
  return addresses;
}

}  // namespace

Leader::Leader(Executor& executor, Transport& transport, KeyValueStore& store, LogReplica& replica,
               const ReplicaPoller& poller, const LogTrimmer& trimmer, const MetadataOptions& options)
    : executor_(executor),
      options_(options),
      state_(executor, replica, store, options.cache_bytes,
             [this](const WriteSet& writes) { HandleCommit(writes); }),
      cluster_(state_, options.is_placement_load_aware, options.has_planner_thread),
      jobs_(state_),
      sessions_(state_, storage_contact_, cluster_),
      reclaimer_(state_, transport, cluster_.committed_map(), ListFollowerAddresses(options),
                 [this](FileId file) { ResumeBlockedRequests(file); }),
      mover_(state_, transport, cluster_, [this](FileId file) { ResumeBlockedRequests(file); }),
      trash_reclaimer_(state_, transport, cluster_),
      poller_(poller),
      trimmer_(trimmer),
      auditor_(state_, transport, cluster_, trimmer, reclaimer_,
               [this](FileId file) { ResumeBlockedRequests(file); }),
      migrations_(state_, transport, cluster_, jobs_),
      expirer_(state_, transport, cluster_, options.expiry_interval),
      truncation_replayer_(state_, transport, cluster_),
      lost_writers_(state_, transport, cluster_, trimmer, leases_.fences()),
      disk_witness_(executor, transport, replica, poller, cluster_.committed_map()) {
  Transaction transaction(state_);
  CreateRootIfMissing(transaction);
  SkipIssuedIds(transaction, executor);
  transaction.Submit();
  leases_.buffer_grants().SetReleaseObserver(
      lifetime_.Guard([this](FileId file) { ResumeBlockedRequests(file); }));
  lifetime_.SchedulePeriodically(executor_, kMaxBlockedTime / 4, [this] { ExpireBlockedRequests(); });
}

HeartbeatReply Leader::HandleHeartbeat(const HeartbeatRequest& request) {
  storage_contact_.HandleHeartbeat(request, cluster_.ReadClock());
  cluster_.HandleHeartbeat(request);
  HeartbeatReply reply{.announcement = {map().version, jobs_.GetVersion(), map().GetIdentity()},
                       .suspensions = leases_.holders().GetSuspensions(request.suspension_version),
                       .leader_clock = cluster_.ReadClock()};
  reply.fenced_writers = leases_.fences().HandleHeartbeat(request, reply.leader_clock);
  return reply;
}

FetchMapReply Leader::FetchMap(const FetchMapRequest& request) {
  FetchMapReply reply{map_updates().GetPage(request.known_version, request.cursor)};
  if (jobs_.GetVersion() > request.job_table_version) reply.job_table = jobs_.GetTable();
  return reply;
}

void Leader::PollLeases(const Peer& peer, const PollLeasesRequest& request, Callback<PollLeasesReply> done) {
  // The expiry of a session ends its write leases without a notice, so the session must outlast the holder.
  if (const Result<void> renewed = sessions_.Renew(request.context, peer, executor_.GetTime()); !renewed)
    return done(ForwardError(renewed));
  leases_.holders().HandlePoll(peer, request, sessions_.renewal_interval(), std::move(done));
}

void Leader::FindDeletedFiles(const FindDeletedFilesRequest& request, Callback<FindDeletedFilesReply> done) {
  if (const size_t count = request.files.size() + request.restored_objects.size();
      count > kMaxFindDeletedFileCount) {
    return done(
        MakeError(ErrorCode::kLimitExceeded, "file count {} exceeds {}", count, kMaxFindDeletedFileCount));
  }
  if (request.file_system.id != 0 && request.file_system != cluster_.map().GetIdentity()) {
    return done(MakeError(ErrorCode::kInvalidArgument,
                          "file system {:x} with restore_stamp {} is not this one", request.file_system.id,
                          request.file_system.restore_stamp));
  }
  // Until then, the administrator may still restore a later backup.
  if (cluster_.is_awaiting_attachment()) return done(FindDeletedFilesReply());
  for (const ObjectId& object : request.restored_objects) reclaimer_.TruncateIfUnused(object);
  Transaction transaction(state_);
  const Counters counters = transaction.Get<Counters>(MakeKey(Table::kCounters)).value_or(Counters());
  FindDeletedFilesReply reply;
  for (const FileId file : request.files) {
    if (file > kRootDirectory && file.value >= counters.first_file_id && file.value < counters.next_file_id &&
        !transaction.Get<Inode>(MakeKey(Table::kInode, file))) {
      reply.files.push_back(file);
    }
  }
  if (transaction.IsAborted())
    return done(MakeError(ErrorCode::kUnavailable, "the metadata store is damaged"));
  state_.WaitUntilConfirmed(transaction.required_batch(), [reply = std::move(reply), done = std::move(done)](
                                                              Result<void> confirmed) mutable {
    if (!confirmed) return done(ForwardError(confirmed));
    done(std::move(reply));
  });
}

void Leader::HandleClientRequest(const Peer& peer, Message message, Callback<Message> done) {
  message.payload = Buffer();
  auto request = std::make_unique<ClientRequest>(ClientRequest{.peer = peer,
                                                               .message = std::move(message),
                                                               .arrival_time = executor_.GetTime(),
                                                               .done = std::move(done)});
  if (const Result<void> admitted = Admit(*request); !admitted) return request->done(ForwardError(admitted));
  queue_.PushBack(std::move(request));
  ScheduleExecution();
}

void Leader::QueueServerRequest(size_t access_count, Callback<void> task) {
  queue_.PushBack(std::make_unique<ClientRequest>(ClientRequest{
      .context = {.job = "(storage servers)"},
      .job = MakeJobId(""),  // No job has an empty name.
      .arrival_time = executor_.GetTime(),
      .done = [task = std::move(task)](
                  const Result<Message>& turn) mutable { task(turn ? Result<void>() : ForwardError(turn)); },
      .server_access_count = access_count}));
  ScheduleExecution();
}

Result<void> Leader::Admit(ClientRequest& request) {
  std::string_view body = request.message.body;
  if (body.size() > kMaxRequestSize) {
    return MakeError(ErrorCode::kLimitExceeded, "request size {} exceeds {}", body.size(), kMaxRequestSize);
  }
  RequestContext& context = request.context;
  if (!ConsumeEncoded(body, context)) {
    return MakeError(ErrorCode::kProtocolError, "the context of request type {} is malformed",
                     request.message.type);
  }
  request.credentials = {std::move(context.credentials)};
  FAIRFS_RETURN_IF_ERROR(RestrictCredentials(request.peer, group_verifier_, request.credentials));
  context.credentials = request.credentials;
  FAIRFS_RETURN_IF_ERROR(sessions_.Renew(context, request.peer, request.arrival_time));
  if (trimmer_.IsLogFull() && FindRoute(request.message.type)->is_mutation) {
    return MakeError(ErrorCode::kUnavailable,
                     "the metadata log is full until a majority of the metadata servers has stored it");
  }
  // A key holder that acts for another uid is a mount, and that user has chosen the job name.
  const uint32_t uid = context.credentials.uid;
  const bool is_administrator =
      request.peer.is_server && (uid == request.peer.uid || !options_.are_peers_authenticated);
  if (Result<void> resolved = jobs_.ResolveJob(context.job, uid, is_administrator); !resolved) {
    if (!IsForOpenFile(request.message, FindRoute(request.message.type)->scope)) return resolved;
    // The job has got another owner since the open, so the user's own job is charged.
    context.job.clear();
    FAIRFS_RETURN_IF_ERROR(jobs_.ResolveJob(context.job, uid, is_administrator));
  }
  jobs_.RecordRequest(context.job, request.arrival_time);
  job_activity_.RecordRequest(request.message.type, context);
  request.job = MakeJobId(context.job);
  return queue_.CheckCapacity(request.job, request.message.body.size());
}

void Leader::ScheduleExecution() {
  if (!queue_.HasReadyJob() || std::exchange(is_execution_scheduled_, true)) return;
  executor_.Post(lifetime_.Guard([this] { ExecuteRequests(); }));
}

void Leader::ExecuteRequests() {
  if (state_.GetPendingBytes() > kMaxPendingBytes) {
    executor_.ScheduleAfter(1ms, lifetime_.Guard([this] { ExecuteRequests(); }));
    return;
  }
  TimePoint now = executor_.GetTime();
  const TimePoint end_time = now + kMaxSliceTime;
  for (int count = 0; count < kRequestsPerSlice && now < end_time; ++count, now = executor_.GetTime()) {
    std::unique_ptr<ClientRequest> request =
        prefetching_requests_.size() < kMaxPrefetchingRequestCount ? queue_.Pop() : nullptr;
    if (!request) {
      is_execution_scheduled_ = false;
      return;
    }
    if (!std::exchange(request->has_left_queue, true) && now - request->arrival_time > kMaxQueueTime) {
      // After kUnavailable, the client would look for another leader and then send through a follower.
      request->done(MakeError(ErrorCode::kDeadlineExceeded,
                              "job {} has more metadata requests than its share", request->context.job));
      continue;
    }
    if (request->server_access_count) {
      queue_.Charge(request->job, *request->server_access_count, /*logged_bytes=*/0);
      request->done(Message());
      continue;
    }
    state_.SetDeferring(request->context.is_background);
    ExecuteRequest(std::move(request), now);
    state_.SetDeferring(false);
  }
  // Unlike Post, a timer lets the event loop poll its sockets first.
  executor_.ScheduleAfter(0s, lifetime_.Guard([this] { ExecuteRequests(); }));
}

void Leader::ExecuteRequest(std::unique_ptr<ClientRequest> request, TimePoint now) {
  const Route& route = *FindRoute(request->message.type);
  Transaction transaction(state_, /*may_block=*/request->prefetch_count >= kMaxPrefetchesPerRequest);
  Operation operation{transaction,
                      request->peer,
                      request->context,
                      request->job,
                      cluster_,
                      mover_,
                      auditor_,
                      shared_handles_,
                      options_.sign_capability,
                      request->credentials,
                      request->path_checkpoints,
                      jobs_,
                      options_.sign_grant};
  operation.clock_offset = report_clock_.GetOffset();
  operation.may_wait = now - request->arrival_time < kMaxBlockedTime;
  leases_.BeginRequest(route.scope, request->context.id);
  Result<std::string> body = route.is_mutation ? ExecuteMutation(operation, route, request->message)
                                               : route.execute(*this, operation, request->message.body);
  if (transaction.IsAborted()) {
    leases_.EndRequest();
    if (!transaction.missing_keys().empty())
      return PrefetchAndRetry(std::move(request), transaction.missing_keys());
    return request->done(MakeError(ErrorCode::kOutcomeUnknown, "the metadata store is damaged"));
  }
  if (!body && body.error().code == ErrorCode::kUnavailable)
    group_verifier_.StartLookup(operation.credentials());
  if (!body && !route.is_mutation) transaction.DiscardWrites();
  queue_.Charge(request->job, transaction.access_count(), transaction.Submit());
  const std::shared_ptr<NoticeBarrier> barrier = leases_.EndRequest();
  const uint64_t required_batch = std::max(request->required_batch, transaction.required_batch());

  if (!body && operation.has_unfinished_path) {
    request->required_batch = required_batch;
    DelayReply(barrier, request->done);
    return queue_.PushBack(std::move(request));
  }
  if (operation.blocking_file && operation.blocking_grant)
    leases_.buffer_grants().RevokeGrant(*operation.blocking_file, *operation.blocking_grant);
  if (operation.blocking_file && executor_.GetTime() - request->arrival_time < kMaxBlockedTime &&
      blocked_requests_.size() < kMaxBlockedRequestCount) {
    blocked_requests_.emplace(*operation.blocking_file, std::move(request));
    return;
  }
  Result<Message> reply =
      body ? Result<Message>(Message{request->message.type, std::move(*body)}) : ForwardError(body);
  DelayReply(barrier, request->done);
  // This leader does not know which changes the holders of an earlier one have missed.
  if (route.is_mutation || request->message.type == AcquireLeaseRequest::kType ||
      route.scope == RequestScope::kNamespace) {
    DelayReply(leases_.holders().previous_term_barrier(), request->done);
  }
  if (route.is_mutation && !operation.is_unlogged) disk_witness_.DelayReply(request->done);
  if (state_.IsConfirmed(required_batch)) return request->done(std::move(reply));
  state_.WaitUntilConfirmed(required_batch, [reply = std::move(reply), done = std::move(request->done)](
                                                Result<void> confirmed) mutable {
    if (!confirmed) return done(ForwardError(confirmed));
    done(std::move(reply));
  });
}

Result<std::string> Leader::ExecuteMutation(Operation& operation, const Route& route,
                                            const Message& message) {
  Transaction& transaction = operation.transaction;
  const RequestId& id = operation.context.id;
  Result<std::optional<ReplyRecord>> found = sessions_.FindReply(transaction, id);
  if (!found) return ForwardError(found);
  if (std::optional<ReplyRecord>& record = *found; record) {
    if (record->type == message.type) return ReleaseReply(operation, std::move(*record));
    return MakeError(ErrorCode::kInvalidArgument, "request sequence {} was used for type {} before",
                     id.sequence, record->type);
  }

  Result<std::string> body = route.execute(*this, operation, message.body);
  if (!body) transaction.DiscardWrites();
  if (transaction.IsAborted() ||
      (body ? operation.is_unlogged : body.error().code == ErrorCode::kUnavailable))
    return body;
  // Failures are recorded too, or a delayed duplicate could succeed after the client saw the failure.
  ReplyRecord record{.type = message.type, .awaited_truncation = operation.awaited_truncation};
  if (body) {
    record.body = std::move(*body);
  } else {
    record.error = std::move(body.error());
  }
  sessions_.RecordReply(transaction, id, operation.peer, record);
  transaction.AllowBlocking();  // The session table has changed, so the transaction must not abort.
  return ReleaseReply(operation, std::move(record));
}

void Leader::PrefetchAndRetry(std::unique_ptr<ClientRequest> request, const std::vector<std::string>& keys) {
  ++request->prefetch_count;
  request->missing_key_count = keys.size();
  prefetching_requests_.emplace_hint(prefetching_requests_.end(), ++last_prefetch_id_, std::move(request));
  for (const std::string& key : keys) {
    state_.Prefetch(key, [this, id = last_prefetch_id_] {
      const auto entry = prefetching_requests_.find(id);
      if (entry == prefetching_requests_.end() || --entry->second->missing_key_count != 0) return;
      queue_.PushFront(std::move(prefetching_requests_.extract(entry).mapped()));
      ScheduleExecution();
    });
  }
}

void Leader::ResumeBlockedRequests(FileId file) {
  const auto [first, last] = blocked_requests_.equal_range(file);
  for (auto entry = first; entry != last; ++entry) queue_.PushBack(std::move(entry->second));
  blocked_requests_.erase(first, last);
  ScheduleExecution();
}

// Executing a request again after kMaxBlockedTime produces its error.
void Leader::ExpireBlockedRequests() {
  for (auto& [file, request] : blocked_requests_) {
    if (executor_.GetTime() - request->arrival_time >= kMaxBlockedTime) queue_.PushBack(std::move(request));
  }
  std::erase_if(blocked_requests_, [](const auto& entry) { return entry.second == nullptr; });
  ScheduleExecution();
}

void Leader::HandleCommit(const WriteSet& writes) {
  cluster_.HandleCommit(writes);
  jobs_.HandleCommit(writes);
  shared_handles_.HandleCommit(writes);
  reclaimer_.HandleCommit(writes);
  lost_writers_.HandleCommit(writes);
  migrations_.HandleCommit(writes);
  trash_reclaimer_.HandleCommit(writes);
  queue_.SetJobTable(jobs_.GetTable());
  queue_.StartNextBatch();
  ScheduleExecution();
  storage_contact_.HandleCommit(writes);
}

void Leader::FailRequests() {
  for (auto& [id, request] : std::exchange(prefetching_requests_, {})) queue_.PushBack(std::move(request));
  for (auto& [file, request] : std::exchange(blocked_requests_, {})) queue_.PushBack(std::move(request));
  queue_.StartNextBatch();
  while (const std::unique_ptr<ClientRequest> request = queue_.Pop()) {
    request->done(MakeError(ErrorCode::kOutcomeUnknown, "the metadata leader changed during the request"));
  }
  state_.FailWaiters();
  leases_.FailRequests({ErrorCode::kOutcomeUnknown, "the metadata leader changed during the request"});
  disk_witness_.FailWaiters();
}

}  // namespace fairfs
