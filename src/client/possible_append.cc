// Writes at a given offset, so that the result is also right if the caller meant to append.
#include "client/append_lock.h"
#include "client/appending.h"
#include "client/locking.h"
#include "client/transfer.h"
#include "protocol/timings.h"

namespace fairfs {
namespace {

// A write that is probably no append may continue without the lock if no leader answers for this long.
constexpr Duration kLeaderTimeout = 1s;

// The head, which is the first stripe unit, decides a conflict with an append at the same offset. The append
// lock, and after its loss the reservation, keep others from starting at the end of the head.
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
    if (!write_.is_probable && ((!write_.is_file_shared && !MayHaveTail()) ||
                                (context_.leases.IsLeaderUnreachable() && MayWriteWithoutLeader())))
      return WriteData({});
    lock_ = std::make_shared<AppendLock>(access_, std::move(on_idle_));
    AcquireLock();
  }

 private:
  bool MayHaveTail() const {
    const uint64_t unit = access_.file->layouts->GetStripeUnit(write_.extent.offset);
    return write_.extent.offset % unit + write_.extent.data.size() > unit;
  }

  // A leader that only this client cannot reach would let another append start at the end of the head.
  bool MayWriteWithoutLeader() const {
    return !MayHaveTail() || context_.leases.HasNoLeaderSince(context_.executor.GetTime());
  }

  Deadline MakeLeaderDeadline() const {
    if (write_.is_probable) return deadline_;
    return {std::min(deadline_.time, context_.executor.GetTime() + kLeaderTimeout), deadline_.cancellation};
  }

  void AcquireLock() {
    auto finish = [this, self = shared_from_this()](const Result<void>& locked) {
      if (locked)
        return write_.is_probable || (write_.is_file_shared && MayHaveTail()) ? QueryEnd() : ClaimRange();
      if (locked.error().code == ErrorCode::kAlreadyExists && !is_head_written_) return Finish(locked);
      if (locked.error().code != ErrorCode::kDeadlineExceeded ||
          deadline_.HasPassed(context_.executor.GetTime()))
        return HandleFailedPreparation(locked.error());
      TestFileLock(access_, {LockKind::kAppend, LockMode::kExclusive}, MakeLeaderDeadline(),
                   [this, self](const Result<std::optional<FileLock>>& answer) {
                     answer ? AcquireLock() : HandleFailedPreparation(answer.error());
                   });
    };
    lock_->Acquire(MakeLeaderDeadline(), std::move(finish), write_.extent.offset);
  }

  void HandleFailedPreparation(const Error& error) {
    if (deadline_.HasPassed(context_.executor.GetTime()))
      return Finish(deadline_.MakeExpiryError(is_head_written_, error.message));
    if (is_head_written_)
      return Finish(MakeError(ErrorCode::kOutcomeUnknown, "partly written: {}", error.message));
    if (write_.is_probable) return Finish(tl::unexpected(error));
    const bool has_timed_out =
        error.code == ErrorCode::kDeadlineExceeded || error.code == ErrorCode::kOutcomeUnknown;
    if (!has_timed_out || MayWriteWithoutLeader()) return WriteData({});
    // That call has asked the storage servers, whose answer is valid for kSilenceAnswerLifetime.
    context_.executor.ScheduleAfter(kSilenceAnswerLifetime / 2, [this, self = shared_from_this()] {
      MayWriteWithoutLeader() ? WriteData({}) : AcquireLock();
    });
  }

  void QueryEnd() {
    access_.file->sizes->Query(
        *access_.handle, deadline_, [this, self = shared_from_this()](Result<SizeSnapshot> snapshot) {
          if (!snapshot) return HandleFailedPreparation(snapshot.error());
          access_.file->layouts->ObserveGeneration(snapshot->generation);
          generation_ = snapshot->generation;
          const uint64_t size = snapshot->attributes.size;
          const uint64_t offset = write_.extent.offset;
          if (!write_.is_probable) return size > offset ? VerifyEmptyRange(size - offset) : ClaimRange();
          is_head_written_ &= size > offset;
          if (size == offset || is_head_written_) return ClaimRange();
          Finish(MakeError(ErrorCode::kAlreadyExists, "the file ends at {}, not at offset {}", size, offset));
        });
  }

  // The head's condition alone would miss the data that follows a hole.
  void VerifyEmptyRange(uint64_t max_length) {
    const WriteExtent& extent = write_.extent;
    StartEmptinessCheck(
        access_, {extent.offset, extent.data.first(std::min<uint64_t>(max_length, extent.data.size()))},
        deadline_, [this, self = shared_from_this()](Result<void> checked) {
          if (checked) return ClaimRange();
          if (checked.error().code != ErrorCode::kAlreadyExists)
            return HandleFailedPreparation(checked.error());
          Finish(std::move(checked));
        });
  }

  void ClaimRange() {
    if (!write_.is_probable) generation_ = access_.file->layouts->generation();
    if (!MayHaveTail()) {
      return lock_->Verify(MakeLeaderDeadline(), [this, self = shared_from_this()](Result<bool> is_held) {
        if (!is_held) return HandleFailedPreparation(is_held.error());
        *is_held ? WriteClaimedRange() : AcquireLock();
      });
    }
    lock_->Reserve(generation_, write_.extent.offset + write_.extent.data.size(), MakeLeaderDeadline(),
                   [this, self = shared_from_this()](Result<AppendReservation> reservation) {
                     if (!reservation) return HandleFailedPreparation(reservation.error());
                     access_.file->layouts->ObserveGeneration(reservation->generation);
                     reservation->end ? WriteClaimedRange() : AcquireLock();
                   });
  }

  void WriteClaimedRange() {
    if (write_.is_probable) {
      return WriteData({.part = AppendPart{generation_, /*is_repeated=*/is_head_written_},
                        .is_head_written = is_head_written_});
    }
    // Until a truncation, data that the tail meets is that of a concurrent write with an explicit offset.
    WriteData({.may_replace_tail = [this] { return access_.file->layouts->generation() == generation_; }});
  }

  void WriteData(HeadFirstWrite settings) {
    const auto attempt = std::make_shared<HeadFirstWrite>(std::move(settings));
    attempt->prefix = write_.prefix;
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
    if (lock_) lock_->Release();
    done_(std::move(result));
    if (!lock_) on_idle_();
  }

  const HandleAccess access_;
  ClientContext& context_;
  const PossibleAppend write_;
  const Deadline deadline_;
  Callback<void> done_;
  Task on_idle_;
  std::shared_ptr<AppendLock> lock_;  // Null if the write needs none.
  uint64_t generation_ = 0;           // In which the range is claimed.
  bool is_head_written_ = false;      // By an attempt that a truncation has ended.
};

}  // namespace

void StartPossibleAppend(HandleAccess access, const PossibleAppend& write, Deadline deadline,
                         Callback<void> done, Task on_idle) {
  done = VerifyUserLocksAfter(*access.handle, deadline, std::move(done));
  std::make_shared<PossibleAppendCall>(std::move(access), write, std::move(deadline), std::move(done),
                                       std::move(on_idle))
      ->Start();
}

}  // namespace fairfs
