#include "client/session.h"

#include <spdlog/spdlog.h>

#include "client/client_context.h"
#include "client/handle_state.h"

namespace fairfs {

Session::Session(ClientContext& context)
    : context_(context), executor_(context.executor), metadata_(context.metadata) {
  const std::optional<SavedSession>& saved = context.options.saved_session;
  if (saved && saved->accepts_unlogged_handles) AcceptUnloggedHandles();
}

void Session::AcceptUnloggedHandles() {
  accepts_unlogged_handles_ = true;
  ScheduleKeepAlive();
}

uint64_t Session::AddHandle(std::shared_ptr<HandleState> handle) {
  if (handles_.empty()) {
    const TimePoint now = executor_.GetTime();
    if (expiry_count_ != 0 && now - contact_time_ >= kMaxRetryAge) may_count_have_restarted_ = true;
    contact_time_ = now;
  }
  if (handle->is_writable()) CorrectClock(*handle);
  handles_.emplace(++last_key_, std::move(handle));
  ScheduleKeepAlive();
  return last_key_;
}

void Session::CorrectClock(HandleState& handle) {
  const TimePoint now = executor_.GetTime();
  if (clock_sample_.clock_id == handle.leader_clock_id() && now - clock_sample_.receive_time <= interval_)
    return handle.CorrectClock(clock_sample_);
  if (std::exchange(is_sampling_clock_, true)) return;
  metadata_.SendOnce(
      KeepAliveRequest{{.credentials = handle.caller().credentials, .id = {metadata_.client_id()}}},
      kKeepAliveInterval, [this, now](const Result<KeepAliveReply>& reply) {
        is_sampling_clock_ = false;
        if (reply) RecordLeaderState(now, *reply);
      });
}

void Session::RecordLeaderState(TimePoint send_time, const KeepAliveReply& reply) {
  const TimePoint now = executor_.GetTime();
  clock_sample_ = {reply.leader_clock.clock_id, reply.report_time, send_time, now};
  for (const auto& [key, handle] : handles_) handle->CorrectClock(clock_sample_);
  context_.storage.SetLeaderClock({reply.leader_clock, now});
  metadata_.RecordLossMapVersion(reply.loss_map_version);
}

void Session::DiscardWaiters() {
  for (const auto& [key, handle] : handles_) handle->DiscardWaiters();
}

void Session::CheckHandles() {
  for (const auto& [key, handle] : handles_) {
    if ((!handle->is_writable() && !handle->HasLocks()) || !handle->HasConfirmationEnded()) continue;
    handle->MarkPossiblyLost();
    handle->Maintain();
  }
}

void Session::Close(bool has_leases, const Deadline& deadline, Callback<void> done) {
  handles_.clear();
  accepts_unlogged_handles_ = false;
  if (!metadata_.HasSession() && !has_leases)
    return executor_.Post([done = std::move(done)]() mutable { done({}); });
  metadata_.Call(CloseSessionRequest{{.credentials = metadata_.last_credentials()}}, deadline,
                 DiscardValue<EmptyReply>(std::move(done)));
}

void Session::ScheduleKeepAlive() {
  if (!NeedsKeepAlives() || std::exchange(is_keep_alive_pending_, true)) return;
  executor_.ScheduleAfter(interval_, [this] { SendKeepAlive(); });
}

bool Session::ReplaceRecalledHandles() {
  if (recall_.files.empty()) return true;
  bool is_complete = true;
  for (const auto& [key, handle] : handles_) {
    if (!handle->is_unlogged() || !std::ranges::binary_search(recall_.files, handle->file())) continue;
    is_complete = false;
    handle->RequestConfirmation();
  }
  return is_complete;
}

void Session::SendKeepAlive() {
  if (!NeedsKeepAlives()) {
    is_keep_alive_pending_ = false;
    return;
  }
  metadata_.Call(KeepAliveRequest{{.credentials = metadata_.last_credentials()},
                                  context_.options.description,
                                  ReplaceRecalledHandles() ? recall_.id : 0},
                 {executor_.GetTime() + kSessionTimeout},
                 [this, send_time = executor_.GetTime()](Result<KeepAliveReply> reply) {
                   is_keep_alive_pending_ = false;
                   interval_ = std::max(reply ? reply->interval : 0s, kKeepAliveInterval);
                   ScheduleKeepAlive();
                   if (!reply) return;
                   RecordLeaderState(send_time, *reply);
                   const bool has_expired =
                       std::exchange(expiry_count_, reply->expiry_count) != reply->expiry_count;
                   if (has_expired) spdlog::warn("the fairfs session expired and lost its locks");
                   // The leader forgets `expiry_count` after twice kMaxRetryAge.
                   const bool is_count_ambiguous = std::exchange(may_count_have_restarted_, false);
                   const bool may_have_expired =
                       executor_.GetTime() - std::exchange(contact_time_, send_time) >= kMaxRetryAge ||
                       is_count_ambiguous;
                   for (const auto& [key, handle] : handles_) {
                     // A restored leader counts no expiry of a session that began after the backup.
                     if (has_expired || may_have_expired || !handle->IsConfirmedIn(reply->restore_stamp))
                       handle->MarkPossiblyLost();
                     handle->ExtendConfirmation(send_time + ComputeSessionLease(interval_));
                     handle->Maintain();
                   }
                   if (reply->recall && reply->recall->id != recall_.id) ++recall_count_;
                   recall_ = std::move(reply->recall).value_or(HandleRecall());
                   ReplaceRecalledHandles();
                 });
}

}  // namespace fairfs
