#include "client/locking.h"

#include <absl/container/flat_hash_set.h>

#include <tuple>

#include "client/transfer.h"
#include "common/backoff.h"

namespace fairfs {
namespace {

// Appends hold their lock for milliseconds, so their waiters poll more often.
constexpr uint32_t kMaxAppendBackoffStep = 3;

// An append that gets no reply from the storage servers for this long lets other clients go first. The time
// doubles with each occurrence, so that a job with a low limit still makes progress.
constexpr Duration kFirstAppendLockTimeout = 5s;

// A write that is probably no append must not wait for a leader, or for the session of a dead appender.
constexpr Duration kOptionalAppendLockTimeout = 1s;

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

  void set_has_append_ended(bool has_append_ended) { has_append_ended_ = has_append_ended; }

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
        SetLockRequest{.file = handle.file(), .lock = lock_, .has_append_ended = has_append_ended_}, {},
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
  std::optional<bool> has_append_ended_;  // See SetLockRequest.
};

void StartQueuedAppend(SharedFile& file) {
  file.is_appending = !file.append_queue.empty();
  if (!file.is_appending) return;
  file.context.executor.Post(std::move(file.append_queue.front()));
  file.append_queue.pop_front();
}

// The appends of one client take turns locally, so they can share one lock owner.
class Append : public std::enable_shared_from_this<Append> {
 public:
  Append(HandleAccess access, std::span<const char> data, std::shared_ptr<ByteRange> prefix,
         Deadline deadline, Callback<uint64_t> done, Task on_idle)
      : access_(std::move(access)),
        context_(access_.file->context),
        data_(data.begin(), data.end()),
        prefix_(std::move(prefix)),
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
    loss_count_ = access_.handle->loss_count();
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
    Result<void> checked = CheckWriteRange(*access_.file, offset_, data_.size());
    if (checked) checked = access_.handle->CheckLocks(lock_loss_count_);
    if (!checked) return ReleaseLock(ForwardError(checked));
    if (GetHeadLength() == data_.size()) return WriteHead(generation);
    // A reservation that outlasts the session extends the file, so the append must go on after its deadline.
    if (!std::exchange(has_begun_writing_, true)) GuardCallback();
    context_.metadata.Call(
        ReserveAppendRequest{access_.handle->caller(), access_.handle->file(), generation,
                             offset_ + data_.size()},
        {}, [this, self = shared_from_this(), generation](Result<AppendReservation> reservation) {
          if (reservation) return reservation->is_held ? WriteHead(generation) : AcquireLock();
          ReleaseLock(ForwardError(reservation));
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
    AppendPart part{.generation = generation, .is_reserved = GetHeadLength() < data_.size()};
    if (!part.is_reserved) part.loss_count = loss_count_;
    StartAppendingWrite(access_, {offset_, std::span(data_).first(GetHeadLength())}, part,
                        [this, self = shared_from_this(), part, timer](Result<void> written) {
                          context_.executor.CancelTimer(timer);
                          if (written)
                            return WriteTail(part, offset_ + GetHeadLength(), offset_ + data_.size());
                          // The lock expired with the session, or a plain write or a truncation came first.
                          const ErrorCode code = written.error().code;
                          if (code == ErrorCode::kAlreadyExists || code == ErrorCode::kStaleGeneration)
                            return AcquireLock();
                          ReleaseLock(ForwardError(written));
                        });
  }

  // Writes one stripe unit at a time, so that a lack of space leaves a prefix of the record and nothing else.
  void WriteTail(const AppendPart& part, uint64_t begin, uint64_t end) {
    if (end <= begin) return ReleaseLock(offset_);
    const LayoutCache& layouts = *access_.file->layouts;
    const StripeMap* map = layouts.FindLayout(GetSegmentIndex(begin, layouts.segment_size()));
    const uint64_t unit = map == nullptr ? kMinStripeUnit : map->layout().stripe_unit;
    may_tail_unit_be_stored_ = false;
    WriteTailUnit(part, begin, std::min(end - begin, unit - begin % unit), end);
  }

  void WriteTailUnit(AppendPart part, uint64_t begin, uint64_t length, uint64_t end) {
    part.is_repeated = may_tail_unit_be_stored_;
    part.may_be_stored = &may_tail_unit_be_stored_;
    StartAppendingWrite(access_, {begin, std::span(data_).subspan(begin - offset_, length)}, part,
                        [this, self = shared_from_this(), part, begin, length, end](Result<void> written) {
                          if (written) return WriteTail(part, begin + length, end);
                          const ErrorCode code = written.error().code;
                          if (code == ErrorCode::kStaleGeneration) return HandleTruncation(begin, length);
                          if (code == ErrorCode::kNoSpace || code == ErrorCode::kQuotaExceeded)
                            return FailWithPrefix({offset_, begin}, std::move(written.error()));
                          FailAfterHead(std::move(written.error()));
                        });
  }

  void FailWithPrefix(const ByteRange& prefix, Error error) {
    if (prefix_) *prefix_ = prefix;
    error.message += fmt::format("; the first {} bytes were appended at offset {}", prefix.end - prefix.begin,
                                 prefix.begin);
    ReleaseLock(tl::unexpected(std::move(error)));
  }

  // If the truncation has removed the head, the append starts again. Otherwise it precedes the truncation,
  // and repeats the failed write with the same `length`, so that all or none of that range is stored already.
  void HandleTruncation(uint64_t begin, uint64_t length) {
    context_.metadata.Call(
        ReserveAppendRequest{access_.handle->caller(), access_.handle->file()}, {},
        [this, self = shared_from_this(), begin, length](Result<AppendReservation> reservation) {
          if (!reservation) return FailAfterHead(std::move(reservation.error()));
          if (!reservation->is_held)
            return FailAfterHead(
                {ErrorCode::kOutcomeUnknown, "the session expired and the file was truncated"});
          if (reservation->end <= offset_) return AcquireLock();
          access_.file->layouts->ObserveGeneration(reservation->generation);
          const uint64_t end = std::min<uint64_t>(reservation->end, offset_ + data_.size());
          if (end <= begin) return ReleaseLock(offset_);
          WriteTailUnit({.generation = reservation->generation, .is_reserved = true}, begin,
                        std::min(length, end - begin), end);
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
    // A write that has failed may still take effect.
    RunAfterYield([this, has_append_ended = result.has_value() || !has_begun_writing_] {
      const auto unlock = std::make_shared<LockCall>(
          access_, FileLock{LockKind::kAppend, LockMode::kUnlocked}, /*wait=*/false, Deadline(),
          [self = shared_from_this()](Result<void>) { self->StartNextAppend(); });
      unlock->set_has_append_ended(has_append_ended);
      unlock->EnqueueAttempt();
    });
    done_(std::move(result));
  }

  void StartNextAppend() {
    StartQueuedAppend(*access_.file);
    on_idle_();
  }

  const HandleAccess access_;
  ClientContext& context_;
  const std::vector<char> data_;
  const std::shared_ptr<ByteRange> prefix_;
  const Deadline deadline_;
  const uint64_t lock_loss_count_ = access_.handle->lock_loss_count();
  uint64_t loss_count_ = 0;  // Of the handle, at the grant of the append lock.
  uint64_t offset_ = 0;
  bool has_begun_writing_ = false;
  bool may_tail_unit_be_stored_ = false;
  bool has_ended_ = false;
  std::optional<uint64_t> background_sequence_;  // From WriteLease::BeginWrite.
  Duration lock_timeout_ = kFirstAppendLockTimeout;
  bool is_yielding_ = false;
  Task after_yield_;
  Callback<uint64_t> done_;
  Task on_idle_;
};

// One call of StartPossibleAppend. The head, which is the first stripe unit, decides a conflict with an
// append at the same offset. The append lock keeps others from starting at the end of the head.
class PossibleAppendCall : public std::enable_shared_from_this<PossibleAppendCall> {
 public:
  PossibleAppendCall(HandleAccess access, const PossibleAppend& write, Deadline deadline, Callback<void> done,
                     Task on_idle)
      : access_(std::move(access)),
        context_(access_.file->context),
        write_(write),
        deadline_(std::move(deadline)),
        done_(std::move(done)),
        on_idle_(std::move(on_idle)) {}

  void Start() {
    if (!write_.is_probable &&
        ((!write_.is_file_shared && !MayHaveTail()) || context_.leases.IsLeaderUnreachable()))
      return WriteData({});
    ++pending_step_count_;
    const Deadline deadline = MakePreparationDeadline();
    Callback<void> resume = context_.deadlines.Guard<void>(
        deadline, false, "waiting for the append lock",
        [self = shared_from_this()](const Result<void>& locked) { self->HandleLockResult(locked); });
    Task acquire = [this, self = shared_from_this(), deadline, resume = std::move(resume)]() mutable {
      if (has_lock_wait_ended_) return EndTurn();
      has_turn_ = true;
      SetFileLock(access_, {LockKind::kAppend, LockMode::kExclusive}, /*wait=*/true, deadline,
                  std::move(resume));
    };
    SharedFile& file = *access_.file;
    std::exchange(file.is_appending, true) ? file.append_queue.push_back(std::move(acquire)) : acquire();
  }

 private:
  bool MayHaveTail() const {
    const LayoutCache& layouts = *access_.file->layouts;
    const StripeMap* map = layouts.FindLayout(GetSegmentIndex(write_.extent.offset, layouts.segment_size()));
    const uint64_t unit = map == nullptr ? kMinStripeUnit : map->layout().stripe_unit;
    return write_.extent.offset % unit + write_.extent.data.size() > unit;
  }

  Deadline MakePreparationDeadline() const {
    if (write_.is_probable || (has_lock_wait_ended_ && has_turn_)) return deadline_;
    return {std::min(deadline_.time, context_.executor.GetTime() + kOptionalAppendLockTimeout),
            deadline_.cancellation};
  }

  void HandleLockResult(const Result<void>& locked) {
    has_lock_wait_ended_ = true;
    loss_count_ = access_.handle->loss_count();
    if (!locked) {
      ReleaseLock();
      if (write_.is_probable || deadline_.HasPassed(context_.executor.GetTime()))
        return HandleFailedPreparation(locked.error());
    } else if (!MayHaveTail()) {
      yield_timer_ = context_.executor.ScheduleAfter(kFirstAppendLockTimeout,
                                                     [self = shared_from_this()] { self->ReleaseLock(); });
    }
    write_.is_probable || (write_.is_file_shared && MayHaveTail()) ? QueryEnd() : WriteAtOffset();
  }

  void HandleFailedPreparation(const Error& error) {
    if (deadline_.HasPassed(context_.executor.GetTime()))
      return Finish(deadline_.MakeExpiryError(is_head_written_, error.message));
    if (is_head_written_)
      return Finish(MakeError(ErrorCode::kOutcomeUnknown, "partly written: {}", error.message));
    write_.is_probable ? Finish(tl::unexpected(error)) : WriteData({});
  }

  void QueryEnd() {
    access_.file->sizes->Query(
        *access_.handle, MakePreparationDeadline(),
        [this, self = shared_from_this()](Result<SizeSnapshot> snapshot) {
          if (!snapshot) return HandleFailedPreparation(snapshot.error());
          access_.file->layouts->ObserveGeneration(snapshot->generation);
          const uint64_t size = snapshot->attributes.size;
          const uint64_t offset = write_.extent.offset;
          if (!write_.is_probable) return size > offset ? VerifyEmptyRange(size - offset) : WriteAtOffset();
          is_head_written_ &= size > offset;
          if (size != offset && !is_head_written_)
            return Finish(
                MakeError(ErrorCode::kAlreadyExists, "the file ends at {}, not at offset {}", size, offset));
          WriteData({.part = AppendPart{snapshot->generation, /*is_repeated=*/is_head_written_},
                     .is_head_written = is_head_written_});
        });
  }

  // The head's condition alone would miss the data that follows a hole.
  void VerifyEmptyRange(uint64_t max_length) {
    const WriteExtent& extent = write_.extent;
    StartEmptinessCheck(
        access_, {extent.offset, extent.data.first(std::min<uint64_t>(max_length, extent.data.size()))},
        MakePreparationDeadline(), [this, self = shared_from_this()](Result<void> checked) {
          if (checked) return WriteAtOffset();
          if (checked.error().code != ErrorCode::kAlreadyExists)
            return HandleFailedPreparation(checked.error());
          Finish(std::move(checked));
        });
  }

  // While the lock is held, data that the tail meets is that of a concurrent write with an explicit offset.
  void WriteAtOffset() {
    WriteData({.may_replace_tail = [this] {
      return has_turn_ && access_.handle->IsConfirmed() && access_.handle->loss_count() == loss_count_;
    }});
  }

  void WriteData(HeadFirstWrite settings) {
    const auto attempt = std::make_shared<HeadFirstWrite>(std::move(settings));
    may_be_writing_ = true;
    StartHeadFirstWrite(
        access_, write_.extent, attempt, deadline_,
        [this, self = shared_from_this(), attempt](Result<void> written) {
          is_head_written_ = attempt->is_head_written;
          if (!written && attempt->part && written.error().code == ErrorCode::kStaleGeneration)
            return QueryEnd();
          Finish(std::move(written));
        });
  }

  void Finish(Result<void> result) {
    if (yield_timer_) context_.executor.CancelTimer(*yield_timer_);
    may_be_writing_ &= !result && result.error().code != ErrorCode::kAlreadyExists;
    ReleaseLock();
    std::exchange(done_, nullptr)(std::move(result));
    EndStep();
  }

  void ReleaseLock() {
    if (!std::exchange(has_turn_, false)) return;
    const auto unlock = std::make_shared<LockCall>(
        access_, FileLock{LockKind::kAppend, LockMode::kUnlocked}, /*wait=*/false, Deadline(),
        [self = shared_from_this()](const Result<void>&) { self->EndTurn(); });
    unlock->set_has_append_ended(!may_be_writing_);
    unlock->EnqueueAttempt();
  }

  void EndTurn() {
    StartQueuedAppend(*access_.file);
    EndStep();
  }

  void EndStep() {
    if (--pending_step_count_ == 0) std::exchange(on_idle_, nullptr)();
  }

  const HandleAccess access_;
  ClientContext& context_;
  const PossibleAppend write_;
  const Deadline deadline_;
  Callback<void> done_;
  Task on_idle_;
  uint32_t pending_step_count_ = 1;  // The write, and its turn in SharedFile::append_queue.
  bool has_turn_ = false;            // It has requested the lock, and has yet to release it.
  bool has_lock_wait_ended_ = false;
  bool may_be_writing_ = false;
  bool is_head_written_ = false;  // By an attempt that a truncation has ended.
  uint64_t loss_count_ = 0;       // Of the handle, at the grant of the lock.
  std::optional<TimerId> yield_timer_;
};

}  // namespace

void SetFileLock(HandleAccess access, const FileLock& lock, bool wait, Deadline deadline,
                 Callback<void> done) {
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
  std::make_shared<LockCall>(std::move(access), lock, wait, std::move(deadline), std::move(done))
      ->EnqueueAttempt();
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

void StartAppend(HandleAccess access, std::span<const char> data, std::shared_ptr<ByteRange> prefix,
                 Deadline deadline, Callback<uint64_t> done, Task on_idle) {
  done = VerifyUserLocksAfter(*access.handle, deadline, std::move(done));
  std::make_shared<Append>(std::move(access), data, std::move(prefix), std::move(deadline), std::move(done),
                           std::move(on_idle))
      ->Enqueue();
}

void StartPossibleAppend(HandleAccess access, const PossibleAppend& write, Deadline deadline,
                         Callback<void> done, Task on_idle) {
  done = VerifyUserLocksAfter(*access.handle, deadline, std::move(done));
  std::make_shared<PossibleAppendCall>(std::move(access), write, std::move(deadline), std::move(done),
                                       std::move(on_idle))
      ->Start();
}

}  // namespace fairfs
