#include "client/user_locks.h"

#include "client/handle_state.h"

namespace fairfs {

void UserLocks::UpdateHolder(HandleState& handle) {
  const auto entry = std::ranges::find(holders_, &handle, &std::shared_ptr<HandleState>::get);
  const bool is_holder = handle.HasLocks() && !handle.is_closed();
  if (is_holder && entry == holders_.end()) holders_.push_back(handle.shared_from_this());
  if (!is_holder && entry != holders_.end()) holders_.erase(entry);
}

std::shared_ptr<HandleState> UserLocks::FindUnconfirmedHolder() const {
  const auto holder = std::ranges::find_if_not(holders_, &HandleState::IsConfirmed);
  return holder == holders_.end() ? nullptr : *holder;
}

bool UserLocks::AreCurrent() const { return std::ranges::all_of(holders_, &HandleState::AreLocksCurrent); }

Result<void> UserLocks::Check(uint64_t loss_count) const {
  for (const std::shared_ptr<HandleState>& holder : holders_)
    FAIRFS_RETURN_IF_ERROR(holder->CheckLocks(holder->lock_loss_count()));
  if (loss_count == loss_count_) return {};
  return MakeError(ErrorCode::kIoError, "the session has expired, and a lock of the caller was lost");
}

void UserLocks::Verify(uint64_t loss_count, const Deadline& deadline, Callback<void> done) {
  const Result<void> checked = Check(loss_count);
  const std::shared_ptr<HandleState> holder = checked ? FindUnconfirmedHolder() : nullptr;
  if (!holder) return done(checked);
  holder->Confirm(
      /*generation=*/0, deadline,
      [this, loss_count, deadline, holder, done = std::move(done)](Result<void> confirmed) mutable {
        if (confirmed || holder->is_closed() || !holder->HasLocks() || !Check(loss_count))
          return Verify(loss_count, deadline, std::move(done));
        done(std::move(confirmed));
      });
}

// A session loses all its handles and locks together, so one handle stands for them.
Result<HandleId> UserLocks::PrepareAttempt(uint64_t loss_count) {
  FAIRFS_RETURN_IF_ERROR(Check(loss_count));
  if (AreCurrent()) return holders_.empty() ? 0 : holders_.front()->id();
  for (const std::shared_ptr<HandleState>& holder : holders_) {
    if (!holder->IsConfirmed()) holder->RequestConfirmation();
  }
  return MakeError(ErrorCode::kUnavailable, "the leader has yet to confirm the locks of the caller");
}

}  // namespace fairfs
