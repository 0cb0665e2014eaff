#include "client/locking.h"

#include <absl/container/flat_hash_set.h>

#include <tuple>

#include "common/backoff.h"

namespace fairfs {
namespace {

// Appends hold their lock for milliseconds, so their waiters poll more often.
constexpr uint32_t kMaxAppendBackoffStep = 3;

// Exceeds the number of locks that a file can have.
constexpr size_t kMaxDrainedHolderCount = 16384;

// An append is protected by the conditions of its writes, so the loss of its lock is no error.
void RecordLockChange(const HandleAccess& access, const FileLock& lock) {
  if (lock.kind == LockKind::kAppend || access.handle->is_closed()) return;
  std::vector<std::shared_ptr<HandleState>>& holders = access.file->lock_holders;
  ++access.file->lock_change_count;
  if (lock.mode == LockMode::kUnlocked) {
    for (const std::shared_ptr<HandleState>& holder : holders) holder->RemoveLock(lock);
    std::erase_if(holders, [](const auto& holder) { return !holder->HasLocks(); });
    return;
  }
  access.handle->AddLock(lock);
  if (std::ranges::find(holders, access.handle) == holders.end()) holders.push_back(access.handle);
}

bool HoldsPartOfRange(const SharedFile& file, const FileLock& range) {
  return std::ranges::any_of(file.lock_holders, [&](const auto& holder) { return holder->HasLockIn(range); });
}

// A lock's loss then affects `access.handle` too. An unlock through any handle removes it from all.
void AdoptLocks(const HandleAccess& access, const std::vector<FileLock>& locks) {
  absl::flat_hash_set<std::tuple<LockKind, uint64_t, uint64_t, uint64_t>> known_ranges;
  for (const FileLock& lock : access.handle->locks())
    known_ranges.emplace(lock.kind, lock.owner, lock.begin, lock.end);
  for (const FileLock& lock : locks) {
    if (known_ranges.emplace(lock.kind, lock.owner, lock.begin, lock.end).second)
      RecordLockChange(access, lock);
  }
}

// Replaces the recorded ranges of the owner of `whole_file` with the leader's.
void QueryOwnerLocks(const HandleAccess& access, const FileLock& whole_file) {
  access.handle->CallWithHandle(
      ListLocksRequest{.file = access.handle->file(), .kind = whole_file.kind, .owner = whole_file.owner}, {},
      [access, whole_file, change_count = access.file->lock_change_count](Result<ListLocksReply> reply) {
        std::vector<std::shared_ptr<HandleState>>& holders = access.file->lock_holders;
        const auto has_lost_lock = [&](const auto& holder) { return holder->HasLostLockOfOwner(whole_file); };
        if (!reply || access.handle->is_closed() || std::ranges::any_of(holders, has_lost_lock)) return;
        if (change_count != access.file->lock_change_count) return QueryOwnerLocks(access, whole_file);
        for (const std::shared_ptr<HandleState>& holder : holders) {
          if (!holder->HasLockIn(whole_file)) continue;
          holder->RemoveLock(whole_file);
          for (const FileLock& lock : reply->locks) holder->AddLock(lock);
        }
        std::erase_if(holders, [](const auto& holder) { return !holder->HasLocks(); });
      });
}

// One call of SetFileLock. Each attempt runs until its outcome is known, also after the deadline, and the
// attempts of one owner run one at a time. So no request can take effect after a later one.
class LockCall : public std::enable_shared_from_this<LockCall> {
 public:
  LockCall(HandleAccess access, const FileLock& lock, bool wait, Deadline deadline, Callback<void> done)
      : access_(std::move(access)),
        context_(access_.file->context),
        lock_(lock),
        wait_(wait),
        deadline_(std::move(deadline)) {
    done_ = context_.deadlines.Guard<void>(
        deadline_, false, "waiting for a conflicting lock or for the metadata servers",
        [progress = progress_, deadline = deadline_, done = std::move(done)](Result<void> result) mutable {
          progress->has_returned = true;
          if (progress->is_change_irreversible)
            result = deadline.MakeExpiryError(true, "waiting for the metadata servers");
          done(std::move(result));
        });
  }

  void EnqueueAttempt() {
    std::weak_ptr<LockQueue>& entry = access_.file->lock_queues[{lock_.kind, lock_.owner}];
    if (const std::shared_ptr<LockQueue> queue = entry.lock()) {
      queue->attempts.emplace_back([self = shared_from_this()](std::shared_ptr<LockQueue> acquired) {
        self->StartAttempt(std::move(acquired));
      });
      return;
    }
    auto queue = std::make_shared<LockQueue>();
    entry = queue;
    StartAttempt(std::move(queue));
  }

  void set_write_offset(std::optional<uint64_t> write_offset) { write_offset_ = write_offset; }

 private:
  struct Progress {
    bool has_returned = false;
    bool is_change_irreversible = false;  // A request is in flight that an unlock of its range cannot undo.
  };

  void StartAttempt(std::shared_ptr<LockQueue> queue) {
    queue_ = std::move(queue);
    // The guard of `done_` reports the expiry.
    if (deadline_.HasPassed(context_.executor.GetTime())) return EndAttempt();
    if (lock_.mode != LockMode::kUnlocked && access_.handle->is_closed()) {
      EndAttempt();
      return context_.PostResult(std::move(done_), MakeError(ErrorCode::kInvalidArgument, "file {} is closed",
                                                             access_.handle->file()));
    }
    progress_->is_change_irreversible = lock_.mode == LockMode::kUnlocked ||
                                        lock_.kind == LockKind::kAppend ||
                                        HoldsPartOfRange(*access_.file, lock_);
    VerifyOwnerAndSend(/*may_be_granted=*/false);
  }

  // An owner that has lost a lock gets no other, because it would take its earlier reads for current.
  // `may_be_granted` says whether an earlier request of this attempt may have taken effect.
  void VerifyOwnerAndSend(bool may_be_granted) {
    if (lock_.mode == LockMode::kUnlocked || lock_.kind == LockKind::kAppend) return SendRequest();
    for (const std::shared_ptr<HandleState>& holder : access_.file->lock_holders) {
      if (holder->HasLostLockOfOwner(lock_)) {
        const Result<void> checked = holder->CheckLocks(holder->lock_loss_count());
        if (may_be_granted) return UndoGrant(checked);
        return context_.executor.Post([self = shared_from_this(), checked] { self->HandleOutcome(checked); });
      }
      // The request itself shows whether its own handle is lost.
      if (holder == access_.handle || holder->is_closed() ||
          !holder->HasLockIn({.kind = lock_.kind, .owner = lock_.owner}) || holder->IsConfirmed()) {
        continue;
      }
      return holder->Confirm(
          /*generation=*/0, {},
          [this, self = shared_from_this(), holder, may_be_granted](Result<void> confirmed) {
            if (confirmed || holder->is_closed() || holder->HasLostLockOfOwner(lock_))
              return VerifyOwnerAndSend(may_be_granted);
            may_be_granted ? UndoGrant(confirmed) : HandleOutcome(confirmed);
          });
    }
    SendRequest();
  }

  // Unlocks the range at the leader only, and then fails with `failure`.
  void UndoGrant(const Result<void>& failure) {
    FileLock unlock = lock_;
    unlock.mode = LockMode::kUnlocked;
    access_.handle->CallWithHandle(SetLockRequest{.file = access_.handle->file(), .lock = unlock}, {},
                                   [this, self = shared_from_this(), failure](Result<EmptyReply> reply) {
                                     if (!reply && reply.error().code == ErrorCode::kOutcomeUnknown)
                                       return UndoGrant(failure);
                                     HandleOutcome(failure);
                                   });
  }

  void SendRequest() {
    HandleState& handle = *access_.handle;
    handle.CallWithHandle(
        SetLockRequest{.file = handle.file(), .lock = lock_, .write_offset = write_offset_}, {},
        [this, self = shared_from_this(), loss_count = handle.loss_count(),
         send_time = context_.executor.GetTime()](Result<EmptyReply> reply) {
          if (!reply && reply.error().code == ErrorCode::kOutcomeUnknown)
            return VerifyOwnerAndSend(/*may_be_granted=*/true);
          // The grant may belong to a lost handle, or be the recorded reply of a session that has expired.
          if (reply && lock_.mode != LockMode::kUnlocked && !access_.handle->is_closed() &&
              (loss_count != access_.handle->loss_count() ||
               context_.executor.GetTime() - send_time >= ComputeSessionLease(kKeepAliveInterval))) {
            return VerifyOwnerAndSend(/*may_be_granted=*/true);
          }
          HandleOutcome(reply ? Result<void>() : ForwardError(reply));
        });
  }

  void HandleOutcome(Result<void> result) {
    const bool is_irreversible = std::exchange(progress_->is_change_irreversible, false);
    if (result && progress_->has_returned && !is_irreversible) {
      // The caller has been told that it has no lock.
      lock_.mode = LockMode::kUnlocked;
      progress_->is_change_irreversible = true;
      return SendRequest();
    }
    if (result) RecordLockChange(access_, lock_);
    EndAttempt();
    if (result || !wait_ || result.error().code != ErrorCode::kWouldBlock) return done_(std::move(result));
    const uint32_t step =
        lock_.kind == LockKind::kAppend ? std::min(conflict_count_, kMaxAppendBackoffStep) : conflict_count_;
    ++conflict_count_;
    context_.executor.ScheduleAfter(ComputeBackoff(context_.executor, step),
                                    [self = shared_from_this()] { self->EnqueueAttempt(); });
  }

  void EndAttempt() {
    std::shared_ptr<LockQueue> queue = std::move(queue_);
    if (queue->attempts.empty()) {
      access_.file->lock_queues.erase({lock_.kind, lock_.owner});
      return;
    }
    context_.executor.Post([queue = std::move(queue)] {
      auto start = std::move(queue->attempts.front());
      queue->attempts.pop_front();
      start(queue);
    });
  }

  const HandleAccess access_;
  ClientContext& context_;
  FileLock lock_;
  const bool wait_;
  const Deadline deadline_;
  const std::shared_ptr<Progress> progress_ = std::make_shared<Progress>();
  Callback<void> done_;
  std::shared_ptr<LockQueue> queue_;  // Set during an attempt.
  uint32_t conflict_count_ = 0;
  std::optional<uint64_t> write_offset_;  // See SetLockRequest.
};

}  // namespace

void SetFileLock(HandleAccess access, const FileLock& lock, bool wait, Deadline deadline, Callback<void> done,
                 std::optional<uint64_t> write_offset) {
  if (lock.mode == LockMode::kUnlocked) {
    // The leader has no lost range, so the caller's later changes need not wait for its reply.
    for (const std::shared_ptr<HandleState>& holder : access.file->lock_holders) {
      if (holder->HasLostLockOfOwner(lock)) holder->RemoveLock(lock);
    }
  } else if (!wait) {
    // A second conflict is with a lock that was granted during this call.
    done = [access, lock, deadline, done = std::move(done)](Result<void> result) mutable {
      if (result || result.error().code != ErrorCode::kWouldBlock) return done(std::move(result));
      TestFileLock(access, lock, deadline,
                   [access, lock, deadline, result,
                    done = std::move(done)](const Result<std::optional<FileLock>>& conflict) mutable {
                     if (!conflict && ClassifyError(conflict.error().code) == ErrorClass::kRetryable)
                       return done(ForwardError(conflict));
                     if (conflict && *conflict) return done(std::move(result));
                     std::make_shared<LockCall>(access, lock, /*wait=*/false, deadline, std::move(done))
                         ->EnqueueAttempt();
                   });
    };
  }
  const auto call =
      std::make_shared<LockCall>(std::move(access), lock, wait, std::move(deadline), std::move(done));
  call->set_write_offset(write_offset);
  call->EnqueueAttempt();
}

void TestFileLock(const HandleAccess& access, const FileLock& lock, const Deadline& deadline,
                  Callback<std::optional<FileLock>> done, std::vector<uint32_t> drained_holders) {
  const HandleState& handle = *access.handle;
  TestLockRequest request{handle.caller(), handle.file(), lock, handle.capability(), drained_holders};
  access.file->context.metadata.Call(std::move(request), deadline,
                                     [access, lock, deadline, drained_holders = std::move(drained_holders),
                                      done = std::move(done)](Result<TestLockReply> reply) mutable {
                                       if (!reply) return done(ForwardError(reply));
                                       const std::optional<uint32_t> holder = reply->drained_holder;
                                       if (!holder) return done(reply->conflict);
                                       // With so many, some conflict has been with a lock that was granted
                                       // during this call.
                                       if (drained_holders.size() >= kMaxDrainedHolderCount)
                                         return done(reply->conflict);
                                       drained_holders.push_back(*holder);
                                       TestFileLock(access, lock, deadline, std::move(done),
                                                    std::move(drained_holders));
                                     });
}

void VerifyLocksOfOtherHandles(HandleAccess access, LockFilter is_owned, bool adopts_locks, Deadline deadline,
                               Callback<void> done) {
  std::vector<FileLock> owned_locks;
  std::shared_ptr<HandleState> unconfirmed;
  for (const std::shared_ptr<HandleState>& holder : access.file->lock_holders) {
    if (holder == access.handle || (!adopts_locks && holder->AreLocksCurrent())) continue;
    for (const FileLock& lock : holder->locks()) {
      if (!is_owned(lock)) continue;
      if (lock.mode == LockMode::kUnlocked) return done(holder->CheckLocks(holder->lock_loss_count()));
      if (!holder->IsConfirmed()) unconfirmed = holder;
      if (adopts_locks) owned_locks.push_back(lock);
    }
  }
  // A handle of an earlier session would report the loss of locks that are still held.
  if (!unconfirmed && !owned_locks.empty() && !access.handle->IsConfirmed()) unconfirmed = access.handle;
  if (!unconfirmed) {
    if (!owned_locks.empty()) AdoptLocks(access, owned_locks);
    return done({});
  }
  unconfirmed->Confirm(/*generation=*/0, deadline,
                       [access, is_owned = std::move(is_owned), adopts_locks, deadline, unconfirmed,
                        done = std::move(done)](Result<void> confirmed) mutable {
                         if (!confirmed && (unconfirmed == access.handle || !unconfirmed->is_closed()))
                           return done(std::move(confirmed));
                         VerifyLocksOfOtherHandles(std::move(access), std::move(is_owned), adopts_locks,
                                                   deadline, std::move(done));
                       });
}

void RecoverFileLocks(const HandleAccess& access, LockKind kind, uint64_t owner) {
  const FileLock whole_file{.kind = kind, .mode = LockMode::kExclusive, .owner = owner};
  RecordLockChange(access, whole_file);
  QueryOwnerLocks(access, whole_file);
}

}  // namespace fairfs
