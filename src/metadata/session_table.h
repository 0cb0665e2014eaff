// Client sessions: the replies that make mutations exactly-once, and the expiry of handles and locks.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <array>

#include "metadata/append_leases.h"
#include "metadata/storage_contact.h"
#include "metadata/transaction.h"
#include "protocol/client_messages.h"

namespace fairfs {

class ClusterState;

class SessionTable {
 public:
  SessionTable(SpeculativeState& state, StorageContact& storage_contact, const ClusterState& cluster);

  bool is_loaded() const { return is_loaded_; }
  size_t CountActiveSessions() const;
  // Also true until all sessions have been read.
  bool MayHaveActiveSessions() const;
  // The time between a client's keep-alives or lease polls. It grows with the number of sessions.
  Duration renewal_interval() const { return renewal_interval_; }
  uint32_t GetExpiryCount(ClientId client) const;
  AppendLeases& append_leases() { return append_leases_; }

  // Renews the client's session, if it has one. Returns kNotPermitted if it belongs to another user, and
  // kUnavailable until all sessions have been read. No request of a client may run without its success.
  Result<void> Renew(const RequestContext& context, const Peer& peer, TimePoint now);
  void SetDescription(ClientId client, const std::string& description);

  // Returns the outcome of an earlier execution of the mutation `id`, or an error if it must not run now.
  Result<std::optional<ReplyRecord>> FindReply(Transaction& transaction, const RequestId& id);
  // Records the outcome of a mutation for which FindReply found none. The caller submits `transaction`.
  void RecordReply(Transaction& transaction, const RequestId& id, const Peer& peer, const ReplyRecord& reply);

  // Returns false unless the session is active. Otherwise makes `transaction` depend on the record that lets
  // the session have unlogged handles.
  bool AllowUnloggedHandles(Transaction& transaction, ClientId client);
  bool HasUnloggedHandles(ClientId client) const;
  std::vector<ClientId> ListUnloggedHandleOwners() const;

  // Releases the session; a large one is finished in the background. Returns false if there is none.
  bool Close(ClientId client);

  ListClientsReply ListClients(ClientId first_id);
  Result<void> Evict(ClientId client, bool is_powered_off);

 private:
  struct Session {
    SessionRecord record;
    TimePoint request_time;
    std::optional<absl::btree_set<uint64_t>> reply_sequences;  // Read from the store at first use.
    uint64_t unlogged_handle_batch = 0;                        // Has set SessionRecord::has_unlogged_handles.
  };

  // Returns null if the client has no session.
  Session* FindSession(ClientId client) const;
  // Reading all at once could outlast the leader's lease.
  void LoadPage(KeyRange range);
  absl::btree_set<uint64_t>& GetReplySequences(Transaction& transaction, ClientId client, Session& session);
  void EraseReplies(Transaction& transaction, ClientId client, Session& session, uint64_t end_sequence);
  void StoreRecord(ClientId client, const SessionRecord& record);
  uint32_t CountRows(Table table, ClientId client, size_t max_count);
  // Whether the client has locks, and may take servers whose loss was accepted for the witnesses of an
  // outage.
  bool MayRelyOnLostServers(ClientId client, const Session& session);
  ClientState GetClientState(ClientId client, const Session& session);
  bool IsOverdue(ClientId client, const Session& session);
  void UpdateRenewalInterval(size_t session_count);
  void ExpireSessions();
  // Returns the number of bytes that it has read.
  size_t ReleasePage(ClientId client);
  void ContinueReleases();

  SpeculativeState& state_;
  StorageContact& storage_contact_;
  const ClusterState& cluster_;
  AppendLeases append_leases_{state_.executor()};
  std::map<ClientId, Session> sessions_;
  absl::flat_hash_map<ClientId, Session*> session_index_;  // Spares each request a walk of that tree.
  bool is_loaded_ = false;
  std::vector<ClientId> overdue_clients_;
  std::deque<ClientId> releasing_clients_;
  TimePoint check_time_;
  TimePoint available_since_;  // Clients have been able to reach this leader since then.
  Duration renewal_interval_{};
  // The longest `renewal_interval_` of this period and of the previous one, which clients may still use.
  std::array<Duration, 2> longest_intervals_{};
  TimePoint period_start_time_;
  Lifetime lifetime_;
};

}  // namespace fairfs
