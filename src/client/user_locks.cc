#include "client/user_locks.h"

#include "client/handle_state.h"

namespace fairfs {

void UserLocks::UpdateHolder(HandleState& handle) {
  const auto entry = std::ranges::find(holders_, &handle, &std::shared_ptr<HandleState>::get);
  const bool is_holder = handle.HasLocks() && !handle.is_closed();
  if (is_holder && entry == holders_.end()) holders_.push_back(handle.shared_from_this());
  if (!is_holder && entry != holders_.end()) holders_.erase(entry);
  PublishLocks();
}

void UserLocks::RecordLoss() {
  // In this order, a change that starts on another thread sees either the lost lock or the earlier count.
  PublishLocks();
  ++loss_count_;
  if (shared_) shared_->RecordLoss();
}

void UserLocks::PublishLocks() {
  if (!shared_) return;
  if (holders_.empty()) return shared_->SetEntry(client_, std::nullopt);
  const TimePoint now = executor_.GetTime();
  SharedLockTable::Entry entry{holders_.front()->id()};
  for (const std::shared_ptr<HandleState>& holder : holders_) {
    entry.has_lost_lock |= !holder->CheckLocks(holder->lock_loss_count());
    entry.confirmed_until =
        std::min(entry.confirmed_until,
                 holder->IsConfirmed() ? now + holder->GetRemainingSessionTime() : TimePoint::min());
  }
  shared_->SetEntry(client_, entry);
  if (std::exchange(is_publication_scheduled_, true)) return;
  executor_.ScheduleAfter(kDeadlineCheckInterval, [this] {
    is_publication_scheduled_ = false;
    RequestConfirmations();  // Another thread may be waiting for them.
    PublishLocks();
  });
}

SharedLockTable::Summary UserLocks::SummarizeOtherThreads() const {
  return shared_ ? shared_->SummarizeOthers(client_) : SharedLockTable::Summary();
}

void UserLocks::RequestConfirmations() {
  for (const std::shared_ptr<HandleState>& holder : std::vector(holders_)) {
    if (!holder->IsConfirmed()) holder->RequestConfirmation();
  }
}

std::shared_ptr<HandleState> UserLocks::FindUnconfirmedHolder() const {
  const auto holder = std::ranges::find_if_not(holders_, &HandleState::IsConfirmed);
  return holder == holders_.end() ? nullptr : *holder;
}

bool UserLocks::AreCurrent() const {
  if (IsEmpty()) return true;
  const SharedLockTable::Summary others = SummarizeOtherThreads();
  return !others.has_lost_lock && executor_.GetTime() < others.confirmed_until &&
         std::ranges::all_of(holders_, &HandleState::AreLocksCurrent);
}

Result<void> UserLocks::Check(uint64_t loss_count) const {
  for (const std::shared_ptr<HandleState>& holder : holders_)
    FAIRFS_RETURN_IF_ERROR(holder->CheckLocks(holder->lock_loss_count()));
  if (!SummarizeOtherThreads().has_lost_lock && loss_count == this->loss_count()) return {};
  return MakeError(ErrorCode::kIoError, "the session has expired, and a lock of the caller was lost");
}

void UserLocks::Verify(uint64_t loss_count, const Deadline& deadline, Callback<void> done) {
  const bool are_current = AreCurrent();  // Before the check, which then sees each earlier loss.
  const Result<void> checked = Check(loss_count);
  if (!checked || are_current) return done(checked);
  const std::shared_ptr<HandleState> holder = FindUnconfirmedHolder();
  if (!holder) {
    if (deadline.HasPassed(executor_.GetTime()))
      return done(deadline.MakeExpiryError(false, "waiting for the metadata servers to confirm a lock"));
    executor_.ScheduleAfter(kDeadlineCheckInterval,
                            [this, loss_count, deadline, done = std::move(done)]() mutable {
                              Verify(loss_count, deadline, std::move(done));
                            });
    return;
  }
  holder->Confirm(
      /*generation=*/0, deadline,
      [this, loss_count, deadline, holder, done = std::move(done)](Result<void> confirmed) mutable {
        if (confirmed || holder->is_closed() || !holder->HasLocks() || !Check(loss_count))
          return Verify(loss_count, deadline, std::move(done));
        done(std::move(confirmed));
      });
}

// A session loses all its handles and locks together, so one handle stands for them.
Result<void> UserLocks::PrepareAttempt(uint64_t loss_count, RequestContext& context) {
  context.lock_handle = holders_.empty() ? 0 : holders_.front()->id();
  context.other_lock_handles = SummarizeOtherThreads().handles;
  FAIRFS_RETURN_IF_ERROR(Check(loss_count));
  if (AreCurrent()) return {};
  RequestConfirmations();
  return MakeError(ErrorCode::kUnavailable, "the leader has yet to confirm the locks of the caller");
}

}  // namespace fairfs
