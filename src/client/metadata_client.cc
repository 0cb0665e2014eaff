#include "client/metadata_client.h"

#include "common/backoff.h"
#include "protocol/cluster_messages.h"

namespace fairfs {
namespace {

// A leader that answers nothing for this long is left. A busy one does not get a request again, which would
// add to its load.
constexpr Duration kSilenceTimeout = 1500ms;
constexpr Duration kProbeTimeout = 1s;

}  // namespace

MetadataClient::MetadataClient(Executor& executor, Transport& transport, std::vector<Address> addresses,
                               Duration default_timeout, const std::optional<SavedSession>& saved,
                               std::shared_ptr<SharedLockTable> shared_locks)
    : executor_(executor),
      leader_(transport, std::move(addresses)),
      default_timeout_(default_timeout),
      client_id_(saved ? saved->client : ClientId{executor.GenerateRandom()}),
      shared_locks_(std::move(shared_locks)),
      sequences_(saved ? saved->next_sequence : 1) {}

Deadline MetadataClient::MakeDeadline(const CallOptions& options) const {
  const TimePoint now = executor_.GetTime();
  const Duration timeout = std::max(options.timeout.value_or(default_timeout_), Duration::zero());
  return {timeout >= TimePoint::max() - now ? TimePoint::max() : now + timeout, options.cancellation};
}

void MetadataClient::StartCall(std::unique_ptr<PendingCall> call) {
  calls_.emplace(++last_call_id_, std::move(call));
  QueueAttempt(last_call_id_);
  ScheduleDeadlineCheck();
}

void MetadataClient::QueueAttempt(uint64_t call_id) {
  const auto entry = calls_.find(call_id);
  if (entry == calls_.end()) return;
  PendingCall& call = *entry->second;
  if (call.call_class == CallClass::kExempt ||
      (!window_.HasQueuedCalls() && window_.HasRoom(executor_.GetTime())))
    return SendAttempt(call_id);
  const RequestContext& context = call.GetContext();
  window_.Enqueue({call.call_class, context.credentials.uid, context.job}, call_id);
  SendQueuedAttempts();
}

void MetadataClient::SendQueuedAttempts() {
  while (window_.HasQueuedCalls() && window_.HasRoom(executor_.GetTime())) SendAttempt(window_.Dequeue());
  // Without a leader, the failures of attempts move the window.
  if (window_.HasQueuedCalls() && is_leader_answering_ && !is_probing_) ProbeLeader();
}

void MetadataClient::SendAttempt(uint64_t call_id) {
  const auto entry = calls_.find(call_id);
  const TimePoint now = executor_.GetTime();
  if (entry == calls_.end() || entry->second->HasExpired(now)) return;  // CheckDeadlines ends the call.
  PendingCall& call = *entry->second;
  if (!call.may_have_taken_effect) call.start_time = now;
  Result<void> prepared = call.user_locks == nullptr
                              ? Result<void>()
                              : call.user_locks->PrepareAttempt(call.lock_loss_count, call.GetContext());
  if (!prepared)
    return executor_.Post(
        [this, call_id, error = std::move(prepared.error())] { HandleFailure(call_id, error); });
  call.is_in_flight = true;
  call.send_time = now;
  call.route = leader_.GetRoute();
  // A short timeout withdraws an attempt that has no connection yet, so it is known to have had no effect.
  call.has_long_timeout = is_leader_answering_;
  call.Send(*this, call_id, call.has_long_timeout ? kLateReplyTimeout : kSilenceTimeout);
}

bool MetadataClient::IsCurrentAttempt(uint64_t call_id, uint32_t failure_count) const {
  const auto entry = calls_.find(call_id);
  return entry != calls_.end() && entry->second->failure_count == failure_count;
}

void MetadataClient::RecordOutcome(const Error* error) {
  if (error == nullptr) reply_time_ = executor_.GetTime();
  is_leader_answering_ =
      error == nullptr || (error->code != ErrorCode::kNotLeader && error->code != ErrorCode::kUnavailable &&
                           error->code != ErrorCode::kOutcomeUnknown);
}

void MetadataClient::ProbeLeader() {
  is_probing_ = true;
  // Only a leader with a lease answers this, and it does so ahead of its queue.
  leader_.Send(
      GetClusterMapRequest{UINT64_MAX}, kProbeTimeout,
      [this, probe = window_.StartProbe(executor_.GetTime())](const Result<ClusterMapUpdate>& reply) {
        is_probing_ = false;
        probe_time_ = executor_.GetTime();
        window_.EndProbe(probe, reply.has_value(), probe_time_);
        is_leader_answering_ = reply || reply_time_ > probe.send_time;
        if (!is_leader_answering_) RepeatAttempts(probe.send_time, reply.error());
        SendQueuedAttempts();
      });
}

void MetadataClient::RepeatAttempts(TimePoint max_send_time, const Error& cause) {
  for (const auto& [call_id, call] : calls_) {
    if (call->is_in_flight && call->has_long_timeout && call->send_time <= max_send_time)
      HandleFailure(call_id, {ErrorCode::kOutcomeUnknown,
                              cause.code == ErrorCode::kNotLeader ? "no leader" : cause.message});
  }
}

void MetadataClient::HandleFailure(uint64_t call_id, Error error) {
  const auto entry = calls_.find(call_id);
  if (entry == calls_.end()) return;
  if (ClassifyError(error.code) == ErrorClass::kPermanent || error.code == ErrorCode::kWouldBlock) {
    return RemoveCall(call_id)->Fail(std::move(error));
  }
  PendingCall& call = *entry->second;
  call.is_in_flight = false;
  if (call.sequence != 0 && error.code == ErrorCode::kOutcomeUnknown) call.may_have_taken_effect = true;
  call.last_failure = error.code == ErrorCode::kNotLeader ? "no leader" : std::move(error.message);
  executor_.ScheduleAfter(ComputeBackoff(executor_, call.failure_count++),
                          [this, call_id] { QueueAttempt(call_id); });
}

std::unique_ptr<MetadataClient::PendingCall> MetadataClient::RemoveCall(uint64_t call_id) {
  auto node = calls_.extract(call_id);
  if (node.empty()) return nullptr;
  if (node.mapped()->sequence != 0) sequences_.Complete(node.mapped()->sequence);
  return std::move(node.mapped());
}

void MetadataClient::ScheduleDeadlineCheck() {
  if (is_check_scheduled_ || calls_.empty()) return;
  is_check_scheduled_ = true;
  executor_.ScheduleAfter(kDeadlineCheckInterval, [this] { CheckDeadlines(); });
}

void MetadataClient::CheckDeadlines() {
  const TimePoint now = executor_.GetTime();
  std::vector<uint64_t> expired_ids;
  for (const auto& [call_id, call] : calls_) {
    if (call->HasExpired(now)) expired_ids.push_back(call_id);
    // Probes and other replies say nothing about a server that this client has left.
    if (call->is_in_flight && call->has_long_timeout && call->route != leader_.GetRoute() &&
        now - call->send_time >= kSilenceTimeout - kDeadlineCheckInterval)
      HandleFailure(call_id, {ErrorCode::kOutcomeUnknown, "the metadata server did not answer"});
    // Attempts that have been given up may fill the window until a probe ends.
    if ((call->is_in_flight || window_.HasQueuedCalls()) && !is_probing_ &&
        now - std::max({call->send_time, reply_time_, probe_time_}) >=
            kSilenceTimeout - kProbeTimeout - kDeadlineCheckInterval) {
      ProbeLeader();
    }
  }
  for (const uint64_t call_id : expired_ids) {
    const std::unique_ptr<PendingCall> call = RemoveCall(call_id);
    const bool may_have_taken_effect =
        call->may_have_taken_effect || (call->sequence != 0 && call->is_in_flight);
    call->Fail(
        call->deadline.MakeExpiryError(may_have_taken_effect, "metadata servers: " + call->last_failure)
            .value());
  }
  is_check_scheduled_ = false;
  ScheduleDeadlineCheck();
}

}  // namespace fairfs
