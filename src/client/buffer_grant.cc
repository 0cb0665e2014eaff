#include "client/buffer_grant.h"

#include "protocol/timings.h"

namespace fairfs {
namespace {

// The rest of the lifetime is for emptying the buffer, so that writes continue without a leader.
constexpr Duration kMaxAdmissionAge = kConfirmationLifetime / 2;
constexpr Duration kRenewalAge = kMaxAdmissionAge / 2;

}  // namespace

bool BufferGrant::IsConfirmedWithin(Duration age) const {
  return confirmation_time_ && context_.executor.GetTime() - *confirmation_time_ < age;
}

bool BufferGrant::IsConfirmed() const { return IsConfirmedWithin(kConfirmationLifetime); }

bool BufferGrant::AdmitWrite() {
  if (is_revoked_ || !handle_->user_locks().AreCurrent()) return false;
  if (!IsConfirmedWithin(kRenewalAge)) RequestConfirmation();
  return IsConfirmedWithin(kMaxAdmissionAge);
}

void BufferGrant::WaitUntilConfirmed(Callback<void> done) {
  if (IsConfirmed()) return done({});
  waiters_.push_back(std::move(done));
  RequestConfirmation();
}

void BufferGrant::RequestConfirmation() {
  if (std::exchange(is_confirming_, true)) return;
  handle_->CallWithHandle(
      SetBufferingRequest{.file = handle_->file(), .grant_number = number_, .is_buffering = true}, {},
      [this, self = shared_from_this(),
       send_time = context_.executor.GetTime()](Result<SetBufferingReply> reply) {
        is_confirming_ = false;
        if (reply && !reply->is_buffering) {
          reply = MakeError(ErrorCode::kIoError,
                            "the session expired, and another client has since opened file {} for writing",
                            handle_->file());
        }
        const bool is_lost = !reply && ClassifyError(reply.error().code) == ErrorClass::kPermanent;
        if (reply) confirmation_time_ = send_time;
        is_revoked_ |= is_lost;
        for (Callback<void>& waiter : std::exchange(waiters_, {}))
          is_lost ? waiter(ForwardError(reply)) : WaitUntilConfirmed(std::move(waiter));
      });
}

bool BufferGrant::Revoke() {
  is_revoked_ = true;
  return !std::exchange(is_releasing_, true);
}

// The leader repeats its notice if this fails, or if a delayed confirmation undoes it.
void BufferGrant::Release() {
  if (handle_->is_closed()) return;
  context_.metadata.Call(
      SetBufferingRequest{handle_->caller(), handle_->file(), handle_->id(), number_, /*is_buffering=*/false},
      {}, [this, self = shared_from_this()](const Result<SetBufferingReply>&) { is_releasing_ = false; });
}

}  // namespace fairfs
