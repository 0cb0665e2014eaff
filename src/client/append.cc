// Writes a record at the end of a file.
#include "client/append_lock.h"
#include "client/appending.h"
#include "client/transfer.h"
#include "common/backoff.h"

namespace fairfs {
namespace {

// Every write is conditional, and takes effect only in the session in which the leader has allowed it. The
// head is the part of the record that one atomic write covers with any stripe unit. A record with a tail
// reserves its range. Any other is accepted only during its lease on the lock, and a reservation waits for
// the accepted ones, so none can take the head of a reserved range. A reservation that has lost its lock with
// nothing stored competes with the next append for its head; see LocateAppendRequest.
class Append : public std::enable_shared_from_this<Append> {
 public:
  Append(HandleAccess access, std::span<const char> data, std::shared_ptr<ByteRange> prefix,
         Deadline deadline, Callback<uint64_t> done, Task on_idle)
      : access_(std::move(access)),
        context_(access_.file->context),
        lock_(std::make_shared<AppendLock>(access_, std::move(on_idle))),
        data_(data.begin(), data.end()),
        prefix_(std::move(prefix)),
        deadline_(std::move(deadline)),
        done_(std::move(done)) {}

  void AcquireLock() {
    lock_->Acquire(deadline_, [this, self = shared_from_this()](const Result<void>& locked) {
      locked ? QueryEnd() : Finish(ForwardError(locked));
    });
  }

 private:
  void QueryEnd() {
    loss_count_ = access_.handle->loss_count();
    access_.file->sizes->Query(*access_.handle, deadline_,
                               [this, self = shared_from_this()](Result<SizeSnapshot> snapshot) {
                                 if (!snapshot) return Finish(ForwardError(snapshot));
                                 generation_ = snapshot->generation;
                                 access_.file->layouts->ObserveGeneration(generation_);
                                 if (snapshot->has_tentative_append) return LocateRecord(*snapshot);
                                 SetOffset({snapshot->attributes.size}, snapshot->has_pending_append);
                               });
  }

  void LocateRecord(const SizeSnapshot& snapshot) {
    access_.handle->CallWithHandle(
        LocateAppendRequest{
            .file = access_.handle->file(), .generation = generation_, .size = snapshot.attributes.size},
        deadline_,
        [this, self = shared_from_this(),
         has_pending_append = snapshot.has_pending_append](Result<LocateAppendReply> reply) {
          if (reply) return reply->offset ? SetOffset(*reply, has_pending_append) : AcquireLock();
          if (reply.error().code != ErrorCode::kOutcomeUnknown) return Finish(ForwardError(reply));
          Finish(deadline_.MakeExpiryError(false, "waiting for the offset of the append"));
        });
  }

  void SetOffset(const LocateAppendReply& location, bool has_pending_append) {
    offset_ = *location.offset;
    end_ = offset_ + data_.size();
    has_tentative_append_ = location.has_tentative_append;
    // Beside a tentative reservation, every pending append has a reservation too.
    if (!has_pending_append || !NeedsReservation() || has_tentative_append_) return ClaimRange();
    context_.executor.ScheduleAfter(ComputeBackoff(context_.executor, wait_count_++),
                                    [self = shared_from_this()] { self->QueryEnd(); });
  }

  size_t GetHeadLength() const {
    return std::min<uint64_t>(data_.size(), kMinStripeUnit - offset_ % kMinStripeUnit);
  }
  bool NeedsReservation() const {
    return GetHeadLength() < data_.size() || has_outlasted_lease_ || has_tentative_append_;
  }
  bool HasLostSession() const { return access_.handle->loss_count() != loss_count_; }

  // A size that was read without the lock may lie inside another append.
  void ClaimRange() {
    Result<void> checked = CheckWriteRange(*access_.file, offset_, data_.size());
    if (checked) checked = access_.handle->CheckLocks(lock_loss_count_);
    if (!checked) return Finish(ForwardError(checked));
    if (!NeedsReservation()) {
      return lock_->Verify(deadline_, [this, self = shared_from_this()](Result<bool> is_held) {
        if (!is_held) return Finish(ForwardError(is_held));
        *is_held ? WriteHead() : AcquireLock();
      });
    }
    // Later appends may follow a reservation that outlasts the lock, so the append must go on after its
    // deadline.
    GuardCallback();
    lock_->Reserve(
        generation_, end_, {},
        [this, self = shared_from_this()](Result<AppendReservation> reservation) {
          if (!reservation) return Finish(ForwardError(reservation));
          reservation->end ? WriteHead() : AcquireLock();
        },
        offset_);
  }

  // After the deadline the append goes on in the background, and is still a write in flight.
  void GuardCallback() {
    if (std::exchange(has_begun_writing_, true)) return;
    done_ =
        context_.deadlines.Guard<uint64_t>(deadline_, true, "the append is still in progress",
                                           [this, done = std::move(done_)](Result<uint64_t> result) mutable {
                                             if (!has_ended_) is_abandoned_ = true;
                                             done(std::move(result));
                                           });
  }

  AppendPart MakePart() const {
    AppendPart part{.generation = generation_, .is_reserved = NeedsReservation(), .loss_count = loss_count_};
    if (!part.is_reserved) part.get_lease_end_time = [lock = lock_] { return lock->lease_end_time(); };
    return part;
  }

  // Two appends with the same offset conflict in their heads, so the loser has written nothing.
  void WriteHead() {
    GuardCallback();
    StartAppendingWrite(access_, {offset_, std::span(data_).first(GetHeadLength())}, MakePart(),
                        [this, self = shared_from_this()](const Result<void>& written) {
                          if (written)
                            return has_tentative_append_ ? ReportHead()
                                                         : WriteTail(offset_ + GetHeadLength());
                          const ErrorCode code = written.error().code;
                          if (code == ErrorCode::kAlreadyExists && NeedsReservation() && HasLostSession())
                            return ResumeHead();
                          has_outlasted_lease_ |= context_.executor.GetTime() >= lock_->lease_end_time();
                          // Another write or a truncation came first, or the lease or the session has
                          // expired.
                          if (code == ErrorCode::kAlreadyExists || code == ErrorCode::kStaleGeneration)
                            return AcquireLock();
                          Finish(ForwardError(written));
                        });
  }

  // Otherwise a later append could take this record for a part of a competitor's, and follow that one's
  // range.
  void ReportHead() {
    access_.handle->CallWithHandle(
        ReportAppendHeadRequest{.file = access_.handle->file(), .generation = generation_, .offset = offset_},
        {}, [this, self = shared_from_this()](const Result<EmptyReply>&) {
          WriteTail(offset_ + GetHeadLength());
        });
  }

  // Lets the append continue in the present session, unless a reader has got its range as zeros.
  void QueryReservation(Callback<AppendReservation> done) {
    loss_count_ = access_.handle->loss_count();
    lock_->Reserve(/*generation=*/0, /*end=*/0, {}, std::move(done));
  }

  void ResumeHead() {
    QueryReservation([this, self = shared_from_this()](Result<AppendReservation> reservation) {
      if (!reservation) return Finish(ForwardError(reservation));
      reservation->end && reservation->generation == generation_ ? WriteHead() : AcquireLock();
    });
  }

  // Writes one stripe unit at a time, so that a lack of space leaves a prefix of the record and nothing else.
  void WriteTail(uint64_t begin) {
    if (end_ <= begin) return Finish(offset_);
    lock_->RecordProgress();
    const uint64_t unit = access_.file->layouts->GetStripeUnit(begin);
    may_tail_unit_be_stored_ = false;
    WriteTailUnit(begin, std::min(end_ - begin, unit - begin % unit));
  }

  void WriteTailUnit(uint64_t begin, uint64_t length) {
    AppendPart part = MakePart();
    part.is_repeated = may_tail_unit_be_stored_;
    part.may_be_stored = &may_tail_unit_be_stored_;
    StartAppendingWrite(access_, {begin, std::span(data_).subspan(begin - offset_, length)}, part,
                        [this, self = shared_from_this(), part, begin, length](Result<void> written) {
                          // A repeated write takes its withdrawal for stored data.
                          const bool may_be_withdrawn =
                              written ? part.is_repeated : written.error().code == ErrorCode::kAlreadyExists;
                          if (may_be_withdrawn && HasLostSession()) return ResumeTail(begin, length);
                          if (written) return WriteTail(begin + length);
                          const ErrorCode code = written.error().code;
                          if (code == ErrorCode::kStaleGeneration) return ResumeTail(begin, length);
                          if (code == ErrorCode::kNoSpace || code == ErrorCode::kQuotaExceeded)
                            return FailWithPrefix({offset_, begin}, std::move(written.error()));
                          FailAfterHead(std::move(written.error()));
                        });
  }

  // If a truncation has removed the head, the append starts again. Otherwise it precedes any truncation, and
  // repeats the failed write with the same `length`, so that all or none of that range is stored already.
  void ResumeTail(uint64_t begin, uint64_t length) {
    QueryReservation([this, self = shared_from_this(), begin, length](Result<AppendReservation> reservation) {
      if (!reservation) return FailAfterHead(std::move(reservation.error()));
      if (!reservation->end) {
        return FailAfterHead(
            {ErrorCode::kOutcomeUnknown,
             fmt::format("partly written: the session expired, and a reader may have seen zeros "
                         "from offset {} to {}",
                         begin, end_)});
      }
      if (*reservation->end <= offset_) return AcquireLock();
      generation_ = reservation->generation;
      access_.file->layouts->ObserveGeneration(generation_);
      end_ = std::min(end_, *reservation->end);
      end_ <= begin ? Finish(offset_) : WriteTailUnit(begin, std::min(length, end_ - begin));
    });
  }

  void FailWithPrefix(const ByteRange& prefix, Error error) {
    if (prefix_) *prefix_ = prefix;
    error.message += fmt::format("; the first {} bytes were appended at offset {}", prefix.end - prefix.begin,
                                 prefix.begin);
    Finish(tl::unexpected(std::move(error)));
  }

  void FailAfterHead(Error error) {
    if (ClassifyError(error.code) == ErrorClass::kRetryable || error.code == ErrorCode::kAlreadyExists)
      error = {ErrorCode::kOutcomeUnknown, "partly written: " + error.message};
    Finish(tl::unexpected(std::move(error)));
  }

  void Finish(Result<uint64_t> result) {
    has_ended_ = true;
    if (is_abandoned_) {
      access_.file->write_lease->EndWrite(write_sequence_);
      // This client's own caches have missed the write too, and only this brings them a notice.
      access_.handle->ReportUnknownOutcome();
    } else {
      access_.file->write_lease->ReleaseSequence(write_sequence_);
    }
    lock_->Release();
    done_(std::move(result));
  }

  const HandleAccess access_;
  ClientContext& context_;
  const std::shared_ptr<AppendLock> lock_;
  const std::vector<char> data_;
  const std::shared_ptr<ByteRange> prefix_;
  const Deadline deadline_;
  const uint64_t lock_loss_count_ = access_.handle->lock_loss_count();
  // The caller's own sequence ends with `done_`, and a round that has begun does not wait for a later one.
  const uint64_t write_sequence_ = access_.file->write_lease->BeginWrite();
  uint64_t loss_count_ = 0;  // Of the handle, when the leader last allowed the writes.
  uint64_t generation_ = 0;
  uint64_t offset_ = 0;
  uint64_t end_ = 0;  // Of the record, or the lowest size of the truncations that have followed its head.
  uint32_t wait_count_ = 0;            // For pending appends.
  bool has_outlasted_lease_ = false;   // The next attempt may be as slow, so it has a reservation.
  bool has_tentative_append_ = false;  // Of another client, when the offset was chosen.
  bool has_begun_writing_ = false;
  bool may_tail_unit_be_stored_ = false;
  bool has_ended_ = false;
  bool is_abandoned_ = false;  // `done_` has run before the end of the append.
  Callback<uint64_t> done_;
};

}  // namespace

void StartAppend(HandleAccess access, std::span<const char> data, std::shared_ptr<ByteRange> prefix,
                 Deadline deadline, Callback<uint64_t> done, Task on_idle) {
  done = VerifyUserLocksAfter(*access.handle, deadline, std::move(done));
  std::make_shared<Append>(std::move(access), data, std::move(prefix), std::move(deadline), std::move(done),
                           std::move(on_idle))
      ->AcquireLock();
}

}  // namespace fairfs
