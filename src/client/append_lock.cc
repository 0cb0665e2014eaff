#include "client/append_lock.h"

#include "client/locking.h"
#include "protocol/timings.h"

namespace fairfs {
namespace {

constexpr Duration kRenewalInterval = kAppendLockTimeout / 4;

}  // namespace

void AppendLock::Acquire(const Deadline& deadline, Callback<void> done,
                         std::optional<uint64_t> write_offset) {
  SharedFile& file = *access_.file;
  has_turn_ = has_turn_ || !std::exchange(file.is_appending, true);
  if (has_turn_) return RequestLock(deadline, write_offset, std::move(done));
  Callback<void> on_turn = context_.deadlines.Guard<void>(
      deadline, false, "waiting for earlier appends",
      [this, deadline, write_offset, done = std::move(done)](const Result<void>& turn) mutable {
        turn ? RequestLock(deadline, write_offset, std::move(done)) : done(turn);
      });
  // The queue owns the callback, which may own this object. A call that has timed out leaves an idle entry.
  file.append_queue.emplace_back([this, self = shared_from_this(), call_number = ++queued_call_count_,
                                  on_turn = std::move(on_turn)]() mutable {
    if (call_number != queued_call_count_) return StartNextTurn();
    has_turn_ = true;
    is_released_ ? EndTurn() : on_turn({});
  });
}

void AppendLock::RequestLock(const Deadline& deadline, std::optional<uint64_t> write_offset,
                             Callback<void> done) {
  CancelRenewal();
  lease_end_time_ = TimePoint::min();
  auto finish = [this, self = shared_from_this(), deadline, send_time = context_.executor.GetTime(),
                 done = std::move(done)](Result<void> locked) mutable {
    if (locked) {
      lease_end_time_ = send_time + kAppendLeaseDuration;
      RecordProgress();
      ScheduleRenewal();
    } else if (locked.error().code == ErrorCode::kOutcomeUnknown) {
      locked = deadline.MakeExpiryError(false, "waiting for the append lock");
    }
    done(std::move(locked));
  };
  SetFileLock(access_, {LockKind::kAppend, LockMode::kExclusive}, /*wait=*/true, deadline, std::move(finish),
              write_offset);
}

void AppendLock::Verify(const Deadline& deadline, Callback<bool> done) {
  // The rest of the lease is for the write.
  if (context_.executor.GetTime() + kAppendLeaseDuration / 2 < lease_end_time_) return done(true);
  Reserve(/*generation=*/0, /*end=*/0, deadline,
          [deadline, done = std::move(done)](Result<AppendReservation> reply) mutable {
            if (reply) return done(reply->is_held);
            if (reply.error().code != ErrorCode::kOutcomeUnknown) return done(ForwardError(reply));
            done(deadline.MakeExpiryError(false, "verifying the append lock"));
          });
}

void AppendLock::Reserve(uint64_t generation, uint64_t end, const Deadline& deadline,
                         Callback<AppendReservation> done, std::optional<uint64_t> begin) {
  access_.handle->CallWithHandle(
      ReserveAppendRequest{
          .file = access_.handle->file(), .generation = generation, .end = end, .begin = begin},
      deadline,
      [self = shared_from_this(), send_time = context_.executor.GetTime(),
       done = std::move(done)](Result<AppendReservation> reply) mutable {
        if (reply && reply->is_held && self->lease_end_time_ != TimePoint::min())
          self->lease_end_time_ = std::max(self->lease_end_time_, send_time + kAppendLeaseDuration);
        done(std::move(reply));
      });
}

void AppendLock::ScheduleRenewal() {
  renewal_timer_ = context_.executor.ScheduleAfter(kRenewalInterval, [this, self = shared_from_this()] {
    renewal_timer_.reset();
    const TimePoint now = context_.executor.GetTime();
    if (now - progress_time_ >= progress_timeout_) {
      progress_timeout_ = std::min<Duration>(2 * progress_timeout_, kMaxRetryAge);
      return;
    }
    Reserve(/*generation=*/0, /*end=*/0, {now + kAppendLockTimeout}, [](const Result<AppendReservation>&) {});
    ScheduleRenewal();
  });
}

void AppendLock::CancelRenewal() {
  if (renewal_timer_) context_.executor.CancelTimer(*std::exchange(renewal_timer_, std::nullopt));
}

void AppendLock::Release() {
  CancelRenewal();
  is_released_ = true;
  if (!has_turn_) return;
  SetFileLock(access_, {LockKind::kAppend, LockMode::kUnlocked}, /*wait=*/false, {},
              [self = shared_from_this()](const Result<void>&) { self->EndTurn(); });
}

void AppendLock::EndTurn() {
  StartNextTurn();
  std::exchange(on_idle_, nullptr)();
}

void AppendLock::StartNextTurn() {
  SharedFile& file = *access_.file;
  file.is_appending = !file.append_queue.empty();
  if (!file.is_appending) return;
  context_.executor.Post(std::move(file.append_queue.front()));
  file.append_queue.pop_front();
}

}  // namespace fairfs
