#include "metadata/session_table.h"

#include "metadata/append_state.h"
#include "metadata/cluster_state.h"
#include "metadata/expired_locks.h"
#include "metadata/lost_writers.h"
#include "metadata/operations.h"

namespace fairfs {
namespace {

constexpr size_t kMaxSessionCount = 2'000'000;
constexpr size_t kLoadPageSize = 8192;
constexpr size_t kReleasePageSize = 256;
constexpr size_t kReleasePagesPerStep = 32;
constexpr Duration kCheckInterval = 1s;
// Long enough to refuse delayed duplicates of a closed session's requests.
constexpr Duration kClosedSessionRetention = 2min;
// Each session adds this to the renewal interval, which limits the leader to 1,000 renewals of each kind a
// second.
constexpr Duration kIntervalPerSession = 1ms;

bool IsReleasing(SessionState state) {
  return state == SessionState::kExpiring || state == SessionState::kClosing;
}

}  // namespace

SessionTable::SessionTable(SpeculativeState& state, StorageContact& storage_contact,
                           const ClusterState& cluster)
    : state_(state),
      storage_contact_(storage_contact),
      cluster_(cluster),
      check_time_(state.executor().GetTime()),
      available_since_(check_time_),
      period_start_time_(check_time_) {
  LoadPage(MakePrefixRange(MakeKey(Table::kSession)));
}

void SessionTable::LoadPage(KeyRange range) {
  const auto rows = Transaction(state_).Scan<SessionRecord>(range, kLoadPageSize);
  check_time_ = available_since_ = period_start_time_ = state_.executor().GetTime();
  for (const auto& [key, record] : rows) {
    const ClientId client{GetKeyInteger(key, 0)};
    session_index_[client] =
        &sessions_
             .emplace_hint(sessions_.end(), client, Session{.record = record, .request_time = check_time_})
             ->second;
    if (IsReleasing(record.state)) releasing_clients_.push_back(client);
  }
  if (rows.size() == kLoadPageSize) {
    range.begin = rows.back().key + '\0';
    state_.executor().ScheduleAfter(1ms, lifetime_.Guard([this, range] { LoadPage(range); }));
    return;
  }
  is_loaded_ = true;
  // The previous leader may have counted those that have ended since.
  UpdateRenewalInterval(sessions_.size());
  lifetime_.SchedulePeriodically(state_.executor(), kCheckInterval, [this] { ExpireSessions(); });
  lifetime_.SchedulePeriodically(state_.executor(), 20ms, [this] { ContinueReleases(); });
}

SessionTable::Session* SessionTable::FindSession(ClientId client) const {
  const auto entry = session_index_.find(client);
  return entry == session_index_.end() ? nullptr : entry->second;
}

size_t SessionTable::CountActiveSessions() const {
  return std::ranges::count(sessions_, SessionState::kActive,
                            [](const auto& entry) { return entry.second.record.state; });
}

bool SessionTable::MayHaveActiveSessions() const { return !is_loaded_ || CountActiveSessions() != 0; }

uint32_t SessionTable::GetExpiryCount(ClientId client) const {
  const auto session = sessions_.find(client);
  return session == sessions_.end() ? 0 : session->second.record.expiry_count;
}

Result<void> SessionTable::Renew(const RequestContext& context, const Peer& peer, TimePoint now) {
  const ClientId client = context.id.client;
  if (!is_loaded_) return MakeError(ErrorCode::kUnavailable, "the new leader is reading the sessions");
  Session* session = FindSession(client);
  if (session == nullptr) return {};
  SessionRecord& record = session->record;
  if (!peer.IsTrusted() && peer.uid != record.peer_uid) {
    return MakeError(ErrorCode::kNotPermitted, "client id {} does not belong to uid {}", client, peer.uid);
  }
  // An answer would make the client rely on handles and locks that are about to be released.
  if (record.state == SessionState::kExpiring || record.is_evicted) {
    return MakeError(ErrorCode::kUnavailable, "the session of client {} is {}", client,
                     record.is_evicted ? "being evicted" : "expiring");
  }
  session->request_time = now;
  if (const uint64_t version = std::min(context.loss_map_version, cluster_.loss_map_version());
      version > record.loss_map_version) {
    record.loss_map_version = version;
    StoreRecord(client, record);
  }
  return {};
}

void SessionTable::SetDescription(ClientId client, const std::string& description) {
  const auto session = sessions_.find(client);
  if (session == sessions_.end() || description.empty() || !session->second.record.description.empty())
    return;
  session->second.record.description = description.substr(0, kMaxClientDescriptionLength);
  StoreRecord(client, session->second.record);
}

void SessionTable::StoreRecord(ClientId client, const SessionRecord& record) {
  Transaction transaction(state_);
  transaction.Put(MakeKey(Table::kSession, client), record);
  transaction.Submit();
}

absl::btree_set<uint64_t>& SessionTable::GetReplySequences(Transaction& transaction, ClientId client,
                                                           Session& session) {
  if (session.reply_sequences) return *session.reply_sequences;
  absl::btree_set<uint64_t>& sequences = session.reply_sequences.emplace();
  KeyRange range = MakePrefixRange(MakeKey(Table::kReply, client));
  range.begin = MakeKey(Table::kReply, client, session.record.completed_below);  // Skips the tombstones.
  for (const KeyValue& entry : transaction.ScanValues(std::move(range))) {
    sequences.insert(GetKeyInteger(entry.key, 1));
  }
  return sequences;
}

Result<std::optional<ReplyRecord>> SessionTable::FindReply(Transaction& transaction, const RequestId& id) {
  if (id.sequence == 0 || id.sequence < id.completed_below) {
    return MakeError(ErrorCode::kInvalidArgument, "request sequence {} is 0 or below completed_below {}",
                     id.sequence, id.completed_below);
  }
  Session* found = FindSession(id.client);
  if (found == nullptr) {
    if (sessions_.size() < kMaxSessionCount) return std::nullopt;
    return MakeError(ErrorCode::kUnavailable, "there are {} sessions", kMaxSessionCount);
  }
  Session& session = *found;
  const SessionRecord& record = session.record;
  if (record.state == SessionState::kExpiring) {
    return MakeError(ErrorCode::kUnavailable, "the session of client {} is expiring", id.client);
  }
  if (record.state == SessionState::kClosing || record.state == SessionState::kClosed ||
      id.sequence < record.completed_below) {
    return MakeError(ErrorCode::kInvalidArgument, "client {} has abandoned request {}", id.client,
                     id.sequence);
  }
  if (GetReplySequences(transaction, id.client, session).contains(id.sequence)) {
    return transaction.Get<ReplyRecord>(MakeKey(Table::kReply, id.client, id.sequence));
  }
  const uint64_t completed_below = std::max(id.completed_below, record.completed_below);
  if (id.sequence - completed_below > kMaxMetadataRequestWindow) {
    return MakeError(ErrorCode::kUnavailable, "request {} is more than {} ahead of incomplete request {}",
                     id.sequence, kMaxMetadataRequestWindow, completed_below);
  }
  return std::nullopt;
}

void SessionTable::EraseReplies(Transaction& transaction, ClientId client, Session& session,
                                uint64_t end_sequence) {
  absl::btree_set<uint64_t>& sequences = GetReplySequences(transaction, client, session);
  while (!sequences.empty() && *sequences.begin() < end_sequence) {
    transaction.Erase(MakeKey(Table::kReply, client, *sequences.begin()));
    sequences.erase(sequences.begin());
  }
}

void SessionTable::RecordReply(Transaction& transaction, const RequestId& id, const Peer& peer,
                               const ReplyRecord& reply) {
  const auto [entry, is_new] = session_index_.try_emplace(id.client);
  if (is_new) entry->second = &sessions_[id.client];
  Session& session = *entry->second;
  SessionRecord& record = session.record;
  if (is_new) {
    record.peer_uid = peer.uid;
    session.request_time = state_.executor().GetTime();
    session.reply_sequences.emplace();
  }
  if (is_new || record.state != SessionState::kActive || id.completed_below > record.completed_below) {
    EraseReplies(transaction, id.client, session, id.completed_below);
    record.state = SessionState::kActive;
    record.completed_below = std::max(record.completed_below, id.completed_below);
    transaction.Put(MakeKey(Table::kSession, id.client), record);
  }
  GetReplySequences(transaction, id.client, session).insert(id.sequence);
  transaction.Put(MakeKey(Table::kReply, id.client, id.sequence), reply);
}

bool SessionTable::AllowUnloggedHandles(Transaction& transaction, ClientId client) {
  Session* session = FindSession(client);
  if (session == nullptr || session->record.state != SessionState::kActive) return false;
  if (!std::exchange(session->record.has_unlogged_handles, true)) {
    StoreRecord(client, session->record);
    session->unlogged_handle_batch = state_.GetOpenBatch();
  }
  transaction.DependOnBatch(session->unlogged_handle_batch);
  return true;
}

bool SessionTable::HasUnloggedHandles(ClientId client) const {
  const Session* session = FindSession(client);
  return session != nullptr && session->record.has_unlogged_handles;
}

std::vector<ClientId> SessionTable::ListUnloggedHandleOwners() const {
  std::vector<ClientId> clients;
  for (const auto& [client, session] : sessions_) {
    if (session.record.has_unlogged_handles) clients.push_back(client);
  }
  return clients;
}

bool SessionTable::Close(ClientId client) {
  const auto entry = sessions_.find(client);
  if (entry == sessions_.end()) return false;
  SessionState& state = entry->second.record.state;
  if (state != SessionState::kClosed && !IsReleasing(std::exchange(state, SessionState::kClosing))) {
    ReleasePage(client);
  }
  return true;
}

uint32_t SessionTable::CountRows(Table table, ClientId client, size_t max_count) {
  return Transaction(state_).ScanValues(MakePrefixRange(MakeKey(table, client)), max_count).size();
}

bool SessionTable::MayRelyOnLostServers(ClientId client, const Session& session) {
  return session.record.loss_map_version < cluster_.loss_map_version() &&
         CountRows(Table::kLockHolder, client, /*max_count=*/1) != 0;
}

ClientState SessionTable::GetClientState(ClientId client, const Session& session) {
  const SessionRecord& record = session.record;
  if (record.state != SessionState::kActive || record.is_powered_off) return ClientState::kEvicting;
  if (storage_contact_.IsIsolated() || MayRelyOnLostServers(client, session)) return ClientState::kRetained;
  return record.is_evicted ? ClientState::kEvicting : ClientState::kActive;
}

ListClientsReply SessionTable::ListClients(ClientId first_id) {
  constexpr size_t kMaxVisitCount = 16384;
  ListClientsReply reply;
  size_t visit_count = 0;
  for (auto entry = sessions_.lower_bound(first_id); entry != sessions_.end(); ++entry) {
    const auto& [client, session] = *entry;
    if (reply.clients.size() == kMaxListedClientCount || visit_count++ == kMaxVisitCount) {
      reply.next_id = client;
      break;
    }
    if (session.record.state != SessionState::kActive && !session.record.is_evicted) continue;
    reply.clients.push_back({.id = client,
                             .state = GetClientState(client, session),
                             .uid = session.record.peer_uid,
                             .idle_time = state_.executor().GetTime() - session.request_time,
                             .handle_count = CountRows(Table::kHandle, client, kMaxListedFileCount),
                             .locked_file_count = CountRows(Table::kLockHolder, client, kMaxListedFileCount),
                             .description = session.record.description});
  }
  return reply;
}

Result<void> SessionTable::Evict(ClientId client, bool is_powered_off) {
  const auto entry = sessions_.find(client);
  if (entry == sessions_.end() ||
      (entry->second.record.state != SessionState::kActive && !entry->second.record.is_evicted)) {
    return MakeError(ErrorCode::kNotFound, "client {} has no session", client);
  }
  if (!is_powered_off && GetClientState(client, entry->second) == ClientState::kRetained) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "client {} may keep using its locks with storage servers that the leader does not hear; "
                     "switch its node off, and add --powered-off",
                     client);
  }
  SessionRecord& record = entry->second.record;
  record.is_evicted = true;
  record.is_powered_off |= is_powered_off;
  StoreRecord(client, record);
  return {};
}

void SessionTable::UpdateRenewalInterval(size_t session_count) {
  renewal_interval_ = std::clamp(kIntervalPerSession * static_cast<int64_t>(session_count),
                                 kKeepAliveInterval, kMaxKeepAliveInterval);
  if (check_time_ - period_start_time_ >= ComputeSessionTimeout(kMaxKeepAliveInterval)) {
    period_start_time_ = check_time_;
    longest_intervals_ = {0s, longest_intervals_[0]};
  }
  longest_intervals_[0] = std::max(longest_intervals_[0], renewal_interval_);
}

void SessionTable::ExpireSessions() {
  const TimePoint now = state_.executor().GetTime();
  if (now - std::exchange(check_time_, now) > 2 * kCheckInterval || !state_.IsConfirmed(0) ||
      storage_contact_.IsIsolated()) {
    available_since_ = now;
  }
  overdue_clients_.clear();
  size_t active_count = 0;
  Transaction transaction(state_);
  for (auto entry = sessions_.begin(); entry != sessions_.end();) {
    auto& [client, session] = *entry;
    const SessionState state = session.record.state;
    const Duration idle_time = now - std::max(session.request_time, available_since_);
    if ((state == SessionState::kExpired && idle_time > 2 * kMaxRetryAge) ||
        (state == SessionState::kClosed && now - session.request_time > kClosedSessionRetention)) {
      EraseReplies(transaction, client, session, UINT64_MAX);
      transaction.Erase(MakeKey(Table::kSession, client));
      session_index_.erase(client);
      entry = sessions_.erase(entry);
      continue;
    }
    if (IsOverdue(client, session)) overdue_clients_.push_back(client);
    if (state == SessionState::kActive) ++active_count;
    ++entry;
  }
  UpdateRenewalInterval(active_count);
  transaction.Submit();
}

bool SessionTable::IsOverdue(ClientId client, const Session& session) {
  const SessionRecord& record = session.record;
  // The timeout applies even to a node that is said to be off, so a running one is safe if it hears no
  // silent storage servers.
  const TimePoint start_time =
      record.is_powered_off ? session.request_time : std::max(session.request_time, available_since_);
  return record.state == SessionState::kActive &&
         check_time_ - start_time > ComputeSessionTimeout(std::ranges::max(longest_intervals_)) &&
         (record.is_powered_off || !MayRelyOnLostServers(client, session));
}

void SessionTable::ContinueReleases() {
  // A session stays usable until its turn, so a mass expiry does not block the clients that return.
  while (releasing_clients_.size() < kReleasePagesPerStep && !overdue_clients_.empty()) {
    const ClientId client = overdue_clients_.back();
    overdue_clients_.pop_back();
    Session& session = sessions_.at(client);
    if (!IsOverdue(client, session)) continue;
    session.record.state = SessionState::kExpiring;
    releasing_clients_.push_back(client);
  }
  size_t read_byte_count = 0;
  for (size_t count = 0; count < kReleasePagesPerStep && !releasing_clients_.empty() &&
                         read_byte_count <= Transaction::kLargeReadByteCount;
       ++count) {
    const ClientId client = releasing_clients_.front();
    releasing_clients_.pop_front();
    read_byte_count += ReleasePage(client);
  }
}

size_t SessionTable::ReleasePage(ClientId client) {
  Session& session = sessions_.at(client);
  SessionRecord& record = session.record;
  Transaction transaction(state_);
  const auto locked_files =
      transaction.Scan<FileId>(MakePrefixRange(MakeKey(Table::kLockHolder, client)), kReleasePageSize);
  for (const Row<FileId>& row : locked_files) {
    if (transaction.IsLarge()) break;
    ReleaseLocks(transaction, client, row.record,
                 /*is_expiry=*/record.state == SessionState::kExpiring && !record.is_evicted);
  }
  // The locks go first, because an AppendRecord is valid only while its file is open.
  const auto handles = locked_files.size() == kReleasePageSize
                           ? std::vector<Row<HandleRecord>>()
                           : transaction.Scan<HandleRecord>(MakePrefixRange(MakeKey(Table::kHandle, client)),
                                                            kReleasePageSize);
  for (const auto& [key, handle] : handles) {
    if (transaction.IsLarge()) break;
    Result<Inode> inode = LoadInode(transaction, handle.file);
    if (!inode) {
      state_.ReportDamage(inode.error());
      return 0;
    }
    if (handle.is_writable) {
      RecordLostWriter(transaction, *inode);
      ExpireAppend(*inode, client);
      // The writer has not reported when it last wrote, and no purge or backup may take the file for
      // unchanged.
      FileAttributes& attributes = inode->attributes;
      attributes.modification_time = attributes.change_time = transaction.time();
    }
    RecordExpiredHandle(transaction, client, *inode, GetKeyInteger(key, 1));
    ReleaseHandle(transaction, key, handle, *inode);
  }
  if (locked_files.size() == kReleasePageSize || handles.size() == kReleasePageSize ||
      transaction.IsLarge()) {
    releasing_clients_.push_back(client);
  } else if (record.state == SessionState::kClosing) {
    record.state = SessionState::kClosed;
    EraseReplies(transaction, client, session, UINT64_MAX);
  } else {
    record.state = SessionState::kExpired;
  }
  if (!IsReleasing(record.state)) record.is_evicted = record.is_powered_off = false;
  const bool had_unlogged_handles = std::exchange(record.has_unlogged_handles, false);
  if (!locked_files.empty() || !handles.empty() || had_unlogged_handles) ++record.expiry_count;
  transaction.Put(MakeKey(Table::kSession, client), record);
  transaction.Submit();
  return transaction.read_byte_count();
}

}  // namespace fairfs
