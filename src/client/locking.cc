#include "client/locking.h"

#include "client/transfer.h"
#include "common/backoff.h"

namespace fairfs {
namespace {

// Appends hold their lock for milliseconds, so their waiters poll more often.
constexpr uint32_t kMaxAppendBackoffStep = 3;

// An append that gets no reply from the storage servers for this long lets other clients go first. The time
// doubles with each occurrence, so that a job with a low limit still makes progress.
constexpr Duration kFirstAppendLockTimeout = 5s;

// An append is protected by the conditions of its writes, so the loss of its lock is no error.
void RecordLockChange(const HandleAccess& access, const FileLock& lock) {
  if (lock.kind == LockKind::kAppend || access.handle->is_closed()) return;
  std::vector<std::shared_ptr<HandleState>>& holders = access.file->lock_holders;
  if (lock.mode == LockMode::kUnlocked) {
    for (const std::shared_ptr<HandleState>& holder : holders) holder->RemoveLock(lock);
    std::erase_if(holders, [](const auto& holder) { return !holder->HasLocks(); });
    return;
  }
  access.handle->AddLock(lock);
  if (std::ranges::find(holders, access.handle) == holders.end()) holders.push_back(access.handle);
}

void AttemptLock(HandleAccess access, const FileLock& lock, bool wait, uint32_t conflict_count,
                 Deadline deadline, Callback<void> done) {
  HandleState& handle = *access.handle;
  handle.CallWithHandle(
      SetLockRequest{.file = handle.file(), .lock = lock}, deadline,
      [=, loss_count = handle.loss_count(), access = std::move(access),
       done = std::move(done)](Result<EmptyReply> reply) mutable {
        // The grant may belong to the handle that has been lost.
        if (reply && lock.mode != LockMode::kUnlocked && loss_count != access.handle->loss_count())
          return AttemptLock(access, lock, wait, conflict_count, deadline, std::move(done));
        if (reply) {
          RecordLockChange(access, lock);
          return done({});
        }
        if (!wait || reply.error().code != ErrorCode::kWouldBlock) return done(ForwardError(reply));
        Executor& executor = access.file->context.executor;
        const uint32_t step =
            lock.kind == LockKind::kAppend ? std::min(conflict_count, kMaxAppendBackoffStep) : conflict_count;
        executor.ScheduleAfter(
            ComputeBackoff(executor, step), [=, &executor, done = std::move(done)]() mutable {
              if (deadline.HasPassed(executor.GetTime())) {
                return done(deadline.MakeExpiryError(false, "a conflicting lock is held"));
              }
              AttemptLock(access, lock, wait, conflict_count + 1, deadline, std::move(done));
            });
      });
}

// The appends of one client take turns locally, so they can share one lock owner.
class Append : public std::enable_shared_from_this<Append> {
 public:
  Append(HandleAccess access, std::span<const char> data, Deadline deadline, Callback<uint64_t> done,
         Task on_idle)
      : access_(std::move(access)),
        context_(access_.file->context),
        data_(data.begin(), data.end()),
        deadline_(std::move(deadline)),
        done_(std::move(done)),
        on_idle_(std::move(on_idle)) {}

  void Enqueue() {
    SharedFile& file = *access_.file;
    if (!std::exchange(file.is_appending, true)) return AcquireLock();
    auto on_turn = context_.deadlines.Guard<void>(deadline_, false, "waiting for earlier appends",
                                                  [this, self = shared_from_this()](Result<void> turn) {
                                                    if (!turn)
                                                      std::exchange(done_, nullptr)(ForwardError(turn));
                                                  });
    file.append_queue.emplace_back([this, self = shared_from_this(), on_turn = std::move(on_turn)]() mutable {
      on_turn({});
      done_ ? AcquireLock() : StartNextAppend();
    });
  }

 private:
  void AcquireLock() {
    if (is_yielding_) return RunAfterYield([this] { AcquireLock(); });
    SetFileLock(access_, {LockKind::kAppend, LockMode::kExclusive}, /*wait=*/true, deadline_,
                [this, self = shared_from_this()](Result<void> locked) {
                  if (locked) return QueryEnd();
                  if (locked.error().code == ErrorCode::kOutcomeUnknown) {
                    locked = deadline_.MakeExpiryError(false, "waiting for the append lock");
                  }
                  ReleaseLock(ForwardError(locked));
                });
  }

  void QueryEnd() {
    const Deadline deadline{std::min(deadline_.time, context_.executor.GetTime() + lock_timeout_),
                            deadline_.cancellation};
    access_.file->sizes->Query(*access_.handle, deadline,
                               [this, self = shared_from_this()](Result<SizeSnapshot> snapshot) {
                                 if (!snapshot && snapshot.error().code == ErrorCode::kDeadlineExceeded &&
                                     !deadline_.HasPassed(context_.executor.GetTime())) {
                                   return WaitForStorageServers();
                                 }
                                 if (!snapshot) return ReleaseLock(ForwardError(snapshot));
                                 access_.file->layouts->ObserveGeneration(snapshot->generation);
                                 offset_ = snapshot->attributes.size;
                                 ReserveRange(snapshot->generation);
                               });
  }

  void WaitForStorageServers() {
    YieldLock();
    access_.file->sizes->Query(*access_.handle, deadline_,
                               [this, self = shared_from_this()](Result<SizeSnapshot> snapshot) {
                                 snapshot ? AcquireLock() : ReleaseLock(ForwardError(snapshot));
                               });
  }

  // Releases the lock in the background. Later lock requests wait for that, or it could undo them.
  void YieldLock() {
    lock_timeout_ = std::min<Duration>(2 * lock_timeout_, kMaxRetryAge);
    is_yielding_ = true;
    SetFileLock(access_, {LockKind::kAppend, LockMode::kUnlocked}, /*wait=*/false, {},
                [this, self = shared_from_this()](const Result<void>&) {
                  is_yielding_ = false;
                  if (after_yield_) std::exchange(after_yield_, nullptr)();
                });
  }

  void RunAfterYield(Task task) { is_yielding_ ? void(after_yield_ = std::move(task)) : task(); }

  // The head is the part of the record that one atomic write covers with any stripe unit.
  size_t GetHeadLength() const {
    return std::min<uint64_t>(data_.size(), kMinStripeUnit - offset_ % kMinStripeUnit);
  }

  void ReserveRange(uint64_t generation) {
    const Result<void> checked = CheckWriteRange(*access_.file, offset_, data_.size());
    if (!checked) return ReleaseLock(ForwardError(checked));
    if (GetHeadLength() == data_.size()) return WriteHead(generation);
    context_.metadata.Call(
        ReserveAppendRequest{access_.handle->caller(), access_.handle->file(), generation,
                             offset_ + data_.size()},
        deadline_, [this, self = shared_from_this(), generation](Result<AppendReservation> reservation) {
          if (reservation) return reservation->is_held ? WriteHead(generation) : AcquireLock();
          if (reservation.error().code != ErrorCode::kOutcomeUnknown)
            return ReleaseLock(ForwardError(reservation));
          ReleaseLock(deadline_.MakeExpiryError(false, "reserving the range of the append"));
        });
  }

  // After the deadline the append goes on in the background, and is still a write in flight.
  void GuardCallback() {
    done_ =
        context_.deadlines.Guard<uint64_t>(deadline_, true, "the append is still in progress",
                                           [this, done = std::move(done_)](Result<uint64_t> result) mutable {
                                             if (!has_ended_)
                                               background_sequence_ = access_.file->write_lease->BeginWrite();
                                             done(std::move(result));
                                           });
  }

  // Two appends with the same offset conflict in their heads, so the loser has written nothing.
  void WriteHead(uint64_t generation) {
    if (!std::exchange(has_begun_writing_, true)) GuardCallback();
    // A record without a tail needs no lock any more, because its one write is conditional.
    const TimerId timer = context_.executor.ScheduleAfter(lock_timeout_, [self = shared_from_this()] {
      if (self->GetHeadLength() == self->data_.size()) self->YieldLock();
    });
    StartAppendingWrite(access_, {offset_, std::span(data_).first(GetHeadLength())}, {generation},
                        [this, self = shared_from_this(), generation, timer](Result<void> written) {
                          context_.executor.CancelTimer(timer);
                          if (written) return WriteTail({generation}, offset_ + data_.size());
                          // The lock expired with the session, or a plain write or a truncation came first.
                          const ErrorCode code = written.error().code;
                          if (code == ErrorCode::kAlreadyExists || code == ErrorCode::kStaleGeneration)
                            return AcquireLock();
                          ReleaseLock(ForwardError(written));
                        });
  }

  void WriteTail(const AppendPart& part, uint64_t end) {
    const uint64_t begin = offset_ + GetHeadLength();
    if (end <= begin) return ReleaseLock(offset_);
    StartAppendingWrite(access_, {begin, std::span(data_).subspan(GetHeadLength(), end - begin)}, part,
                        [this, self = shared_from_this()](Result<void> written) {
                          if (written) return ReleaseLock(offset_);
                          if (written.error().code == ErrorCode::kStaleGeneration) return HandleTruncation();
                          FailAfterHead(std::move(written.error()));
                        });
  }

  // If the truncation has removed the head, the append starts again. Otherwise it precedes the truncation.
  void HandleTruncation() {
    context_.metadata.Call(ReserveAppendRequest{access_.handle->caller(), access_.handle->file()}, {},
                           [this, self = shared_from_this()](Result<AppendReservation> reservation) {
                             if (!reservation) return FailAfterHead(std::move(reservation.error()));
                             if (!reservation->is_held)
                               return FailAfterHead({ErrorCode::kOutcomeUnknown,
                                                     "the session expired and the file was truncated"});
                             if (reservation->end <= offset_) return AcquireLock();
                             access_.file->layouts->ObserveGeneration(reservation->generation);
                             WriteTail({reservation->generation, /*is_repeated=*/true},
                                       std::min<uint64_t>(reservation->end, offset_ + data_.size()));
                           });
  }

  void FailAfterHead(Error error) {
    if (ClassifyError(error.code) == ErrorClass::kRetryable || error.code == ErrorCode::kAlreadyExists)
      error = {ErrorCode::kOutcomeUnknown, "partly written: " + error.message};
    ReleaseLock(tl::unexpected(std::move(error)));
  }

  void ReleaseLock(Result<uint64_t> result) {
    has_ended_ = true;
    if (background_sequence_) {
      access_.file->write_lease->EndWrite(*background_sequence_);
      // This client's own caches have missed the write too, and only this brings them a notice.
      access_.handle->ReportUnknownOutcome();
    }
    RunAfterYield([this] {
      SetFileLock(access_, {LockKind::kAppend, LockMode::kUnlocked}, /*wait=*/false, {},
                  [self = shared_from_this()](Result<void>) { self->StartNextAppend(); });
    });
    done_(std::move(result));
  }

  void StartNextAppend() {
    SharedFile& file = *access_.file;
    file.is_appending = !file.append_queue.empty();
    if (file.is_appending) {
      context_.executor.Post(std::move(file.append_queue.front()));
      file.append_queue.pop_front();
    }
    on_idle_();
  }

  const HandleAccess access_;
  ClientContext& context_;
  const std::vector<char> data_;
  const Deadline deadline_;
  uint64_t offset_ = 0;
  bool has_begun_writing_ = false;
  bool has_ended_ = false;
  std::optional<uint64_t> background_sequence_;  // From WriteLease::BeginWrite.
  Duration lock_timeout_ = kFirstAppendLockTimeout;
  bool is_yielding_ = false;
  Task after_yield_;
  Callback<uint64_t> done_;
  Task on_idle_;
};

}  // namespace

void SetFileLock(HandleAccess access, const FileLock& lock, bool wait, Deadline deadline,
                 Callback<void> done) {
  AttemptLock(std::move(access), lock, wait, 0, std::move(deadline), std::move(done));
}

void StartAppend(HandleAccess access, std::span<const char> data, Deadline deadline, Callback<uint64_t> done,
                 Task on_idle) {
  std::make_shared<Append>(std::move(access), data, std::move(deadline), std::move(done), std::move(on_idle))
      ->Enqueue();
}

}  // namespace fairfs
