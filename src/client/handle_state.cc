#include "client/handle_state.h"

#include "client/shared_file.h"

namespace fairfs {

HandleState::HandleState(ClientContext& context, const OpenRequest& request, const OpenReply& reply,
                         const WriteReport& report)
    : context_(context),
      open_request_{.context = request.context,
                    .path = {.base = FileId{reply.file.attributes.inode}},
                    .is_readable = request.is_readable,
                    .is_writable = request.is_writable,
                    .is_for_execution = request.is_for_execution},
      id_(reply.handle),
      source_{NoteTracker(ClientId{context.executor.GenerateRandom()}, context.executor.GetTime())},
      report_(report) {
  SetCapability(reply.file.capability);
}

SavedHandle HandleState::Save() const {
  return {.id = id_,
          .caller = caller(),
          .is_readable = open_request_.is_readable,
          .is_writable = open_request_.is_writable,
          .is_for_execution = open_request_.is_for_execution,
          .view = {.capability = capability_},
          .report = report_};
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

void HandleState::Maintain(bool has_session_expired) {
  // Setting the time, which only success moves again, makes a failed attempt repeat.
  if (has_session_expired) renewal_time_ = TimePoint::min();
  if (context_.executor.GetTime() >= renewal_time_ && renewal_waiters_.empty()) {
    RenewCapability({}, [](Result<void>) {});
  }
}

void HandleState::Reopen(HandleId lost_id, const Deadline& deadline, Callback<void> done) {
  if (id_ != lost_id) return done({});
  reopen_waiters_.push_back(context_.deadlines.Guard(deadline, false, "reopening the file", std::move(done)));
  if (reopen_waiters_.size() > 1) return;
  context_.metadata.Call(open_request_, {}, [self = shared_from_this()](Result<OpenReply> reply) {
    self->HandleReopenReply(std::move(reply));
  });
}

void HandleState::HandleReopenReply(Result<OpenReply> reply) {
  if (reply) {
    id_ = reply->handle;
    SetCapability(reply->file.capability);
    if (is_closed_) {
      Close([](Result<void>) {});
    } else if (is_writable()) {
      context_.open_files.at(file())->write_lease->Reclaim();
    }
  }
  for (Callback<void>& waiter : std::exchange(reopen_waiters_, {})) {
    waiter(reply ? Result<void>() : ForwardError(reply));
  }
}

void HandleState::RecordWrite(uint64_t generation, uint64_t data_end) {
  ++write_count_;
  report_.modification_time = context_.executor.GetWallTime();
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
  context_.metadata.Call(
      CloseRequest{caller(), file(), id_, {.has_unknown_outcome = true}, /*keep_open=*/true}, {},
      [self = shared_from_this()](const Result<EmptyReply>&) {
        if (std::exchange(self->unreported_outcome_count_, 0) > 1) self->ReportUnknownOutcome();
      });
}

void HandleState::SendReport(bool has_writes_in_flight, const Deadline& deadline, Callback<void> done) {
  if (reported_write_count_ == write_count_) return context_.PostResult(std::move(done), {});
  const WriteReport report{report_.generation, has_writes_in_flight ? 0 : report_.data_end,
                           report_.modification_time};
  context_.metadata.Call(CloseRequest{caller(), file(), id_, report, /*keep_open=*/true}, deadline,
                         [self = shared_from_this(), write_count = write_count_,
                          done = std::move(done)](Result<EmptyReply> reply) mutable {
                           if (!reply) return done(ForwardError(reply));
                           self->reported_write_count_ = std::max(self->reported_write_count_, write_count);
                           done({});
                         });
}

void HandleState::Close(Callback<void> done) {
  is_closed_ = true;
  if (reported_write_count_ == write_count_) report_.modification_time.reset();
  CloseRequest request{caller(), file(), id_, report_};
  request.context.is_background = !is_writable() || context_.options.closes_in_background;
  context_.metadata.Call(std::move(request), {}, DiscardValue<EmptyReply>(std::move(done)));
}

}  // namespace fairfs
