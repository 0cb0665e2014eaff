// Sends requests to the metadata leader, and retries them until their deadlines.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>
#include <vector>

#include "client/call_window.h"
#include "client/deadline.h"
#include "client/node_id.h"
#include "client/saved_session.h"
#include "client/sequence_window.h"
#include "client/user_locks.h"
#include "protocol/leader_client.h"
#include "protocol/metadata_context.h"
#include "protocol/metadata_messages.h"

namespace fairfs {

// Whether `request` changes a file or a name, and so may rely on its user's locks.
template <typename Request>
bool ChangesFiles(const Request& request) {
  if constexpr (std::is_same_v<Request, OpenRequest>) return request.create || request.truncate;
  return std::is_same_v<Request, MakeNodeRequest> || std::is_same_v<Request, RemoveRequest> ||
         std::is_same_v<Request, RenameRequest> || std::is_same_v<Request, LinkRequest> ||
         std::is_same_v<Request, TruncateRequest> || std::is_same_v<Request, SetAttributesRequest> ||
         std::is_same_v<Request, SetExtendedAttributeRequest>;
}

// Whether `request` does no harm if it executes again after the session has expired. Giving it up would leave
// a handle open for as long as the session lasts.
template <typename Request>
bool IsIdempotent(const Request& request) {
  if constexpr (std::is_same_v<Request, OpenRequest>) return request.reopen_capability.has_value();
  return std::is_same_v<Request, CloseRequest>;
}

template <typename Request>
CallClass ClassifyCall(const Request& request) {
  if constexpr (std::is_same_v<Request, KeepAliveRequest>) return CallClass::kExempt;
  if constexpr (std::is_same_v<Request, CloseSessionRequest>) return CallClass::kFinal;
  bool is_recovery = false;
  if constexpr (std::is_same_v<Request, OpenRequest>) is_recovery = request.reopen_capability.has_value();
  if constexpr (std::is_same_v<Request, GetSegmentsRequest>) is_recovery = request.count == 0;
  if constexpr (std::is_same_v<Request, AcquireLeaseRequest>) is_recovery = request.kind == LeaseKind::kWrite;
  return is_recovery ? CallClass::kRecovery : CallClass::kOrdinary;
}

class MetadataClient {
 public:
  MetadataClient(Executor& executor, Transport& transport, std::vector<Address> addresses,
                 Duration default_timeout, const std::optional<SavedSession>& saved = std::nullopt,
                 std::shared_ptr<SharedLockTable> shared_locks = nullptr);

  ClientId client_id() const { return client_id_; }
  bool HasSession() const { return sequences_.next_sequence() > 1; }
  bool HasPendingMutation() const { return sequences_.completed_below() != sequences_.next_sequence(); }
  uint64_t GetCallCount() const { return last_call_id_; }
  // The `id.sequence` that the next mutation gets.
  uint64_t GetNextSequence() const { return sequences_.next_sequence(); }
  // Credentials that the leader has accepted, for requests that belong to no caller.
  const Credentials& last_credentials() const { return last_credentials_; }
  // When a leader last answered a request.
  TimePoint reply_time() const { return reply_time_; }
  // See RequestContext::loss_map_version.
  uint64_t loss_map_version() const { return loss_map_version_; }
  void RecordLossMapVersion(uint64_t version) { loss_map_version_ = std::max(loss_map_version_, version); }
  Deadline MakeDeadline(const CallOptions& options) const;
  // The result lasts as long as this object.
  UserLocks& GetUserLocks(uint32_t uid) {
    return user_locks_.try_emplace(uid, executor_, client_id_, shared_locks_).first->second;
  }

  // Sets `request.context.id`. A mutation takes effect at most once, however often it is sent.
  template <typename Request>
  void Call(Request request, Deadline deadline, Callback<typename Request::Reply> done) {
    auto call = std::make_unique<TypedCall<Request>>();
    call->deadline = std::move(deadline);
    call->sequence = Request::kIsMutation ? sequences_.Allocate() : 0;
    call->is_idempotent = IsIdempotent(request);
    call->call_class = ClassifyCall(request);
    if (ChangesFiles(request)) {
      call->user_locks = &GetUserLocks(request.context.credentials.uid);
      call->lock_loss_count = call->user_locks->loss_count();
    }
    call->request = std::move(request);
    call->request.context.id = {client_id_, call->sequence};
    call->request.context.node_id = GetNodeId();
    call->done = std::move(done);
    StartCall(std::move(call));
  }

  // Makes one attempt, ahead of the calls that wait for the window.
  template <typename Request>
  void SendOnce(const Request& request, Duration timeout, Callback<typename Request::Reply> done) {
    leader_.Send(request, timeout,
                 [this, done = std::move(done)](Result<typename Request::Reply> reply) mutable {
                   RecordOutcome(reply ? nullptr : &reply.error());
                   done(std::move(reply));
                 });
  }

 private:
  struct PendingCall {
    virtual ~PendingCall() = default;
    virtual void Send(MetadataClient& client, uint64_t call_id, Duration timeout) = 0;
    virtual void Fail(Error error) = 0;
    virtual RequestContext& GetContext() = 0;
    // After kMaxRetryAge, the leader may forget the reply and execute the request again.
    bool HasExpired(TimePoint now) const {
      return deadline.HasPassed(now) ||
             (may_have_taken_effect && !is_idempotent && now - start_time >= kMaxRetryAge);
    }

    Deadline deadline;
    uint64_t sequence = 0;            // Zero unless the request is a mutation.
    UserLocks* user_locks = nullptr;  // Null unless the request relies on them.
    uint64_t lock_loss_count = 0;
    TimePoint start_time;       // Of the first attempt that may have taken effect.
    TimePoint send_time;        // Of the last attempt.
    LeaderClient::Route route;  // Of the last attempt.
    CallClass call_class = CallClass::kOrdinary;
    bool is_idempotent = false;
    bool has_long_timeout = false;  // The last attempt lasts for as long as the leader answers probes.
    uint32_t failure_count = 0;
    bool is_in_flight = false;
    bool may_have_taken_effect = false;
    std::string last_failure = "no reply";
  };

  template <typename Request>
  struct TypedCall final : PendingCall {
    void Send(MetadataClient& client, uint64_t call_id, Duration timeout) override {
      // Current in each attempt, or a request outside kMaxMetadataRequestWindow might never be admitted.
      request.context.id.completed_below = client.sequences_.completed_below();
      request.context.loss_map_version = client.loss_map_version_;
      if constexpr (std::is_same_v<Request, OpenRequest>)
        request.accepts_unlogged_handle &= !may_have_taken_effect;
      auto handle_reply = [&client, call_id, attempt = failure_count,
                           position = client.window_.GetPosition()](Result<typename Request::Reply> reply) {
        client.RecordOutcome(reply ? nullptr : &reply.error());
        if (reply) client.window_.RecordReplySize(Request::kType, client.leader_.last_reply_size());
        client.window_.Acknowledge(position);
        client.SendQueuedAttempts();
        if (!client.IsCurrentAttempt(call_id, attempt)) return;
        if (!reply) return client.HandleFailure(call_id, std::move(reply.error()));
        if (const auto call = client.RemoveCall(call_id)) {
          auto& typed_call = static_cast<TypedCall&>(*call);
          client.last_credentials_ = std::move(typed_call.request.context.credentials);
          typed_call.done(std::move(reply));
        }
      };
      client.window_.RecordSend(Request::kType,
                                client.leader_.Send(request, timeout, std::move(handle_reply)));
    }
    void Fail(Error error) override {
      // The leader sends only codes that every client of this wire format knows.
      if (error.code == ErrorCode::kLimitExceeded) {
        if (std::is_same_v<Request, LinkRequest>) error.code = ErrorCode::kTooManyLinks;
        if (std::is_same_v<Request, SetLockRequest>) error.code = ErrorCode::kTooManyLocks;
      }
      done(tl::unexpected(std::move(error)));
    }
    RequestContext& GetContext() override { return request.context; }

    Request request;
    Callback<typename Request::Reply> done;
  };

  void StartCall(std::unique_ptr<PendingCall> call);
  void QueueAttempt(uint64_t call_id);
  void SendQueuedAttempts();
  void SendAttempt(uint64_t call_id);
  bool IsCurrentAttempt(uint64_t call_id, uint32_t failure_count) const;
  // `error` is null after a reply.
  void RecordOutcome(const Error* error);
  void HandleFailure(uint64_t call_id, Error error);
  // Tells a busy leader from a silent one, and repeats the earlier attempts if it is silent. Also measures
  // the link for the window.
  void ProbeLeader();
  void RepeatAttempts(TimePoint max_send_time, const Error& cause);
  // Returns null if the call has already completed.
  std::unique_ptr<PendingCall> RemoveCall(uint64_t call_id);
  void ScheduleDeadlineCheck();
  void CheckDeadlines();

  Executor& executor_;
  LeaderClient leader_;
  const Duration default_timeout_;
  const ClientId client_id_;
  const std::shared_ptr<SharedLockTable> shared_locks_;
  Credentials last_credentials_;
  TimePoint reply_time_ = TimePoint::min();
  uint64_t loss_map_version_ = 0;
  std::map<uint32_t, UserLocks> user_locks_;  // By uid.
  SequenceWindow sequences_;
  CallWindow window_;
  uint64_t last_call_id_ = 0;
  absl::btree_map<uint64_t, std::unique_ptr<PendingCall>> calls_;
  bool is_check_scheduled_ = false;
  bool is_leader_answering_ = false;
  bool is_probing_ = false;
  TimePoint probe_time_;  // When the last probe ended.
};

}  // namespace fairfs
