#include "client/locking.h"

#include "client/transfer.h"
#include "common/backoff.h"

namespace fairfs {
namespace {

// Appends hold their lock for milliseconds, so their waiters poll more often.
constexpr uint32_t kMaxAppendBackoffStep = 3;

void AttemptLock(HandleAccess access, const FileLock& lock, bool wait, uint32_t conflict_count,
                 Deadline deadline, Callback<void> done) {
  HandleState& handle = *access.handle;
  handle.CallWithHandle(
      SetLockRequest{.file = handle.file(), .lock = lock}, deadline,
      [=, access = std::move(access), done = std::move(done)](Result<EmptyReply> reply) mutable {
        if (reply) return done({});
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
    access_.file->sizes->Query(access_.handle->caller(), deadline_,
                               [this, self = shared_from_this()](Result<SizeSnapshot> snapshot) {
                                 if (!snapshot) return ReleaseLock(ForwardError(snapshot));
                                 access_.file->layouts->ObserveGeneration(snapshot->generation);
                                 WriteAt(snapshot->attributes.size);
                               });
  }

  void WriteAt(uint64_t offset) {
    const Result<void> checked = CheckWriteRange(*access_.file, offset, data_.size());
    if (!checked) return ReleaseLock(ForwardError(checked));
    done_ = context_.deadlines.Guard(deadline_, true, "the append is still in progress", std::move(done_));
    StartAppendingWrite(access_, {offset, data_},
                        [this, self = shared_from_this(), offset](Result<void> written) {
                          // The lock expired with the session, or a plain write got there first.
                          if (!written && written.error().code == ErrorCode::kAlreadyExists)
                            return AcquireLock();
                          ReleaseLock(written ? Result<uint64_t>(offset) : ForwardError(written));
                        });
  }

  void ReleaseLock(Result<uint64_t> result) {
    SetFileLock(access_, {LockKind::kAppend, LockMode::kUnlocked}, /*wait=*/false, {},
                [self = shared_from_this()](Result<void>) { self->StartNextAppend(); });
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
