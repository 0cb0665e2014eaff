#include "client/handle_state.h"

#include "client/shared_file.h"
#include "protocol/load_messages.h"

namespace fairfs {
namespace {

// A wait for the leader's confirmation checks this often whether the cluster has no leader.
constexpr Duration kOutageCheckInterval = 50ms;

bool HasSameOwner(const FileLock& first, const FileLock& second) {
  return first.kind == second.kind && first.owner == second.owner;
}

bool IsLockLost(const FileLock& lock) { return lock.mode == LockMode::kUnlocked; }

}  // namespace

HandleState::HandleState(ClientContext& context, const OpenRequest& request, const OpenReply& reply,
                         TimePoint send_time, const WriteReport& report)
    : context_(context),
      user_locks_(context.metadata.GetUserLocks(request.context.credentials.uid)),
      open_request_{.context = request.context,
                    .path = {.base = FileId{reply.file.attributes.inode}},
                    .is_readable = request.is_readable,
                    .is_writable = request.is_writable,
                    .is_for_execution = request.is_for_execution},
      id_(reply.handle),
      is_unlogged_(reply.is_unlogged),
      source_{NoteTracker(MakeNoteId(context.metadata.client_id(), context.executor.GenerateRandom()),
                          context.executor.GetTime())},
      report_(report) {
  SetCapability(reply.file.capability);
  RecordLeaderState(send_time, reply);
  // A retry may have got the recorded reply of a session that has expired since.
  may_be_lost_ = true;
  RecordConfirmation(send_time, reply.file.generation);
  source_.may_write = [this](bool ignores_lost_locks) { return MayWrite(ignores_lost_locks); };
  source_.request_write_access = [this] {
    if (!is_closed_) context_.open_files.at(file())->access_lease->RequestWriting(shared_from_this());
  };
}

SavedHandle HandleState::Save() const {
  return {.id = id_,
          .caller = caller(),
          .is_readable = open_request_.is_readable,
          .is_writable = open_request_.is_writable,
          .is_for_execution = open_request_.is_for_execution,
          .view = {.capability = capability_},
          .report = report_,
          .locks = locks_,
          .has_lost_lock = has_lost_lock_,
          .leader_clock_offset = leader_clock_.GetOffset(),
          .is_unlogged = is_unlogged_};
}

void HandleState::RecordLeaderState(TimePoint send_time, const OpenReply& reply) {
  if (!reply.leader_time) return;
  const TimePoint now = context_.executor.GetTime();
  leader_clock_.RecordReply(*reply.leader_time, now - send_time);
  leader_clock_id_ = reply.leader_clock.clock_id;
  report_clock_offset_ = *reply.leader_time - reply.report_time;
  context_.storage.SetLeaderClock({reply.leader_clock, now});
  context_.metadata.RecordLossMapVersion(reply.loss_map_version);
}

void HandleState::CorrectClock(const ReportClockSample& sample) {
  if (!is_writable() || leader_clock_id_ == 0) return;
  const Duration change = leader_clock_.Correct(sample, report_clock_offset_);
  if (report_.modification_time) *report_.modification_time += change;
}

void HandleState::SetCapability(const Capability& capability) {
  capability_ = capability;
  const WallTime now = context_.executor.GetWallTime();
  const Duration lifetime = std::clamp<WallTime>(capability.expiry_time, now, now + 24h * 365) - now;
  // If this clock is so wrong that the capability looks expired, only a server's refusal renews it.
  renewal_time_ = lifetime == 0s ? TimePoint::max() : context_.executor.GetTime() + lifetime / 2;
}

void HandleState::RenewCapability(const Deadline& deadline, Callback<void> done) {
  renewal_waiters_.push_back(
      context_.deadlines.Guard(deadline, false, "waiting for a new capability", std::move(done)));
  if (renewal_waiters_.size() > 1) return;
  CallWithHandle(GetSegmentsRequest{.file = file(), .count = 0}, context_.MakeSharedDeadline(),
                 [this, self = shared_from_this()](Result<FileView> view) {
                   if (view) SetCapability(view->capability);
                   if (!view && ClassifyError(view.error().code) == ErrorClass::kPermanent) {
                     renewal_time_ = TimePoint::max();
                   }
                   for (Callback<void>& waiter : std::exchange(renewal_waiters_, {})) {
                     waiter(view ? Result<void>() : ForwardError(view));
                   }
                 });
}

void HandleState::ChangeJob(std::string job) {
  if (is_closed_ || job == open_request_.context.job) return;
  open_request_.context.job = std::move(job);
  RenewCapability({}, [](const Result<void>&) {});
}

void HandleState::Maintain() {
  if (may_be_lost_ || context_.executor.GetTime() >= renewal_time_) RequestConfirmation();
}

void HandleState::RequestConfirmation() {
  if (renewal_waiters_.empty()) RenewCapability({}, [](Result<void>) {});
}

void HandleState::RecordConfirmation(TimePoint send_time, uint64_t generation) {
  confirmed_generation_ = std::max(confirmed_generation_, generation);
  const TimePoint end_time = send_time + ComputeSessionLease(kKeepAliveInterval);
  if (context_.executor.GetTime() < end_time && id_ != lost_id_) may_be_lost_ = false;
  ExtendConfirmation(end_time);
}

void HandleState::ExtendConfirmation(TimePoint end_time) {
  if (!may_be_lost_) confirmed_until_ = std::max(confirmed_until_, end_time);
}

bool HandleState::IsConfirmed() const {
  // Time without a leader does not count towards the expiry of a session.
  return !may_be_lost_ && (!HasConfirmationEnded() || context_.leases.HasNoLeaderSince(confirmed_until_));
}

Duration HandleState::GetRemainingSessionTime() const {
  // After an outage, the leader begins the whole timeout again.
  return HasConfirmationEnded() ? kSessionTimeout / 2 : confirmed_until_ - context_.executor.GetTime();
}

void HandleState::Confirm(uint64_t generation, const Deadline& deadline, Callback<void> done) {
  if (IsConfirmed() && IsConfirmedIn(generation)) return done({});
  const TimePoint now = context_.executor.GetTime();
  if (deadline.HasPassed(now))
    return done(deadline.MakeExpiryError(false, "waiting for the metadata servers to confirm the handle"));
  RenewCapability({std::min(deadline.time, now + kOutageCheckInterval), deadline.cancellation},
                  [this, self = shared_from_this(), generation, deadline,
                   done = std::move(done)](Result<void> renewed) mutable {
                    if (!renewed && ClassifyError(renewed.error().code) == ErrorClass::kPermanent)
                      return done(std::move(renewed));
                    Confirm(generation, deadline, std::move(done));
                  });
}

void HandleState::UpdateUserLocks() {
  user_locks_.UpdateHolder(*this);
  for (const uint32_t uid : dependent_uids_) context_.metadata.GetUserLocks(uid).UpdateHolder(*this);
  if (locks_.empty()) dependent_uids_.clear();
}

void HandleState::AddDependentUid(uint32_t uid) {
  dependent_uids_.insert(uid);
  UpdateUserLocks();
}

void HandleState::AddLock(const FileLock& lock) {
  FileLock merged = lock;
  std::erase_if(locks_, [&](const FileLock& held) {
    if (IsLockLost(held) || !HasSameOwner(held, lock) || held.end < lock.begin || lock.end < held.begin)
      return false;
    merged.begin = std::min(merged.begin, held.begin);
    merged.end = std::max(merged.end, held.end);
    return true;
  });
  locks_.push_back(merged);
  UpdateUserLocks();
}

void HandleState::RemoveLock(const FileLock& range) {
  for (const FileLock& held : std::exchange(locks_, {})) {
    if (!HasSameOwner(held, range) || held.end <= range.begin || range.end <= held.begin) {
      locks_.push_back(held);
      continue;
    }
    if (held.begin < range.begin) locks_.emplace_back(held).end = range.begin;
    if (range.end < held.end) locks_.emplace_back(held).begin = range.end;
  }
  has_lost_lock_ = std::ranges::any_of(locks_, IsLockLost);
  UpdateUserLocks();
}

bool HandleState::HasLostLockOfOwner(const FileLock& lock) const {
  return std::ranges::any_of(
      locks_, [&](const FileLock& held) { return IsLockLost(held) && HasSameOwner(held, lock); });
}

bool HandleState::HasLockIn(const FileLock& range) const {
  return std::ranges::any_of(locks_, [&](const FileLock& held) {
    return HasSameOwner(held, range) && held.begin < range.end && range.begin < held.end;
  });
}

Result<void> HandleState::CheckLocks(uint64_t loss_count) const {
  if (!has_lost_lock_ && loss_count == lock_loss_count_) return {};
  return MakeError(ErrorCode::kIoError, "the session has expired, and its lock on file {} is lost", file());
}

void HandleState::VerifyLocks(uint64_t loss_count, const Deadline& deadline, Callback<void> done) {
  if (locks_.empty() || has_lost_lock_) return done(CheckLocks(loss_count));
  Confirm(
      /*generation=*/0, deadline,
      [this, self = shared_from_this(), loss_count, done = std::move(done)](Result<void> confirmed) mutable {
        done(confirmed ? CheckLocks(loss_count) : std::move(confirmed));
      });
}

void HandleState::RestoreState(const SavedHandle& saved) {
  locks_ = saved.locks;
  has_lost_lock_ = saved.has_lost_lock;
  UpdateUserLocks();
  leader_clock_.SetOffset(saved.leader_clock_offset);
}

void HandleState::Reopen(HandleId lost_id, const Deadline& deadline, Callback<void> done) {
  if (id_ != lost_id) return done({});
  // An unlogged handle stays usable while it is replaced.
  if (!is_unlogged_ && std::exchange(lost_id_, lost_id) != lost_id) {
    ++loss_count_;
    may_be_lost_ = true;
  }
  reopen_waiters_.push_back(context_.deadlines.Guard(deadline, false, "reopening the file", std::move(done)));
  if (reopen_waiters_.size() > 1) return;
  open_request_.reopen_capability = capability_;
  open_request_.expired_lock_handle = is_closed_ || std::ranges::all_of(locks_, IsLockLost) ? 0 : lost_id;
  open_request_.expired_lock_generation = confirmed_generation_;
  context_.metadata.Call(
      open_request_, {},
      [self = shared_from_this(), send_time = context_.executor.GetTime()](Result<OpenReply> reply) {
        self->ReportWriters(/*first_uid=*/0, send_time, std::move(reply));
      });
}

void HandleState::ReportWriters(uint64_t first_uid, TimePoint send_time, Result<OpenReply> reply) {
  const auto writer = writers_.lower_bound(first_uid);
  if (!reply || writer == writers_.end()) return HandleReopenReply(send_time, std::move(reply));
  RecordAccessRequest request{writer->second, file(), reply->handle, /*is_write=*/true};
  // The leader refuses this only if the new handle has expired too, and `send_time` then confirms nothing.
  context_.metadata.Call(std::move(request), {},
                         [self = shared_from_this(), uid = writer->first, send_time,
                          reply = std::move(reply)](const Result<EmptyReply>& reported) mutable {
                           const bool must_retry =
                               !reported && reported.error().code == ErrorCode::kOutcomeUnknown;
                           self->ReportWriters(must_retry ? uid : uid + 1, send_time, std::move(reply));
                         });
}

// A session loses its handles and its locks together.
void HandleState::RecordLockLoss() {
  if (std::ranges::all_of(locks_, IsLockLost)) return;
  for (FileLock& lock : locks_) lock.mode = LockMode::kUnlocked;
  has_lost_lock_ = true;
  ++lock_loss_count_;
  if (is_closed_) return;
  user_locks_.RecordLoss();
  for (const uint32_t uid : dependent_uids_) context_.metadata.GetUserLocks(uid).RecordLoss();
}

void HandleState::HandleReopenReply(TimePoint send_time, Result<OpenReply> reply) {
  if (!reply || !reply->has_restored_locks) RecordLockLoss();
  if (is_unlogged_ && (reply || ClassifyError(reply.error().code) == ErrorClass::kPermanent)) {
    is_unlogged_ = false;
    may_be_lost_ |= !reply;
  }
  if (reply) {
    id_ = reply->handle;
    const std::vector<GenerationRange>& lost_generations = reply->file.lost_generations;
    if (has_buffered_writes_ && HasUnreportedWrites() && !lost_generations.empty() &&
        report_.generation < lost_generations.back().end) {
      RecordDeferredError(
          {ErrorCode::kIoError,
           "a restore or an accepted loss of the metadata may have undone the layout of the data"});
    }
    RecordLeaderState(send_time, *reply);
    SetCapability(reply->file.capability);
    RecordConfirmation(send_time, reply->file.generation);
    if (!is_closed_ && is_writable()) context_.open_files.at(file())->write_lease->Reclaim();
  }
  for (Callback<void>& waiter : std::exchange(reopen_waiters_, {})) {
    waiter(reply ? Result<void>() : ForwardError(reply));
  }
}

void HandleState::RecordWrite(uint64_t generation, uint64_t data_end) {
  ++write_count_;
  report_.modification_time = leader_clock_.GetTime();
  if (generation < report_.generation) return;
  report_.data_end = generation == report_.generation ? std::max(report_.data_end, data_end) : data_end;
  report_.generation = generation;
}

void HandleState::RecordDeferredError(Error error) {
  // The application has seen this write succeed, so the error must not suggest that a retry of Sync helps.
  if (ClassifyError(error.code) == ErrorClass::kRetryable) error.code = ErrorCode::kIoError;
  error.message = "write-behind failed: " + error.message;
  if (!deferred_error_) deferred_error_ = std::move(error);
}

Result<void> HandleState::TakeDeferredError() {
  std::optional<Error> error = std::exchange(deferred_error_, std::nullopt);
  if (!error) return {};
  return tl::unexpected(std::move(*error));
}

void HandleState::ReportUnknownOutcome() {
  report_.has_unknown_outcome = true;
  if (unreported_outcome_count_++ != 0) return;
  CallWithHandle(CloseRequest{.file = file(), .report = {.has_unknown_outcome = true}, .keep_open = true}, {},
                 [self = shared_from_this()](const Result<EmptyReply>&) {
                   if (std::exchange(self->unreported_outcome_count_, 0) > 1) self->ReportUnknownOutcome();
                 });
}

void HandleState::SendReport(bool has_writes_in_flight, const Deadline& deadline, Callback<void> done) {
  if (reported_write_count_ == write_count_) return context_.PostResult(std::move(done), {});
  const WriteReport report{report_.generation, has_writes_in_flight ? 0 : report_.data_end,
                           report_.modification_time};
  CallWithHandle(CloseRequest{.file = file(), .report = report, .keep_open = true}, deadline,
                 [self = shared_from_this(), write_count = write_count_,
                  done = std::move(done)](Result<EmptyReply> reply) mutable {
                   if (!reply) return done(ForwardError(reply));
                   self->reported_write_count_ = std::max(self->reported_write_count_, write_count);
                   done({});
                 });
}

void HandleState::Close(Callback<void> done) {
  is_closed_ = true;
  UpdateUserLocks();
  if (reported_write_count_ == write_count_) report_.modification_time.reset();
  SendClose(std::move(done));
}

void HandleState::SendClose(Callback<void> done) {
  if (!reopen_waiters_.empty()) {
    reopen_waiters_.emplace_back([self = shared_from_this(), done = std::move(done)](
                                     const Result<void>&) mutable { self->SendClose(std::move(done)); });
    return;
  }
  if (is_unlogged_) return context_.PostResult(std::move(done), {});
  CloseRequest request{.context = caller(), .file = file(), .handle = id_, .report = report_};
  request.context.is_background = !is_writable() || context_.options.closes_in_background;
  context_.metadata.Call(
      std::move(request), {},
      [this, self = shared_from_this(), id = id_, done = std::move(done)](Result<EmptyReply> reply) mutable {
        if (reply) return done({});
        if (reply.error().code != ErrorCode::kStaleHandle) return done(ForwardError(reply));
        // The loss of the handle has left the size inexact, so only the other fields need a new one.
        if (!report_.modification_time && !report_.has_unknown_outcome) return done({});
        Reopen(id, {}, [self, done = std::move(done)](Result<void> reopened) mutable {
          reopened ? self->SendClose(std::move(done)) : done(std::move(reopened));
        });
      });
}

}  // namespace fairfs
