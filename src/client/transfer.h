// Reads and writes of any size: splits them at stripe units and assembles the result.
#pragma once

#include <span>

#include "client/shared_file.h"

namespace fairfs {

// The extents must lie below the maximum file size. Their array is copied; their bytes are not.
void StartRead(HandleAccess access, std::span<const ReadExtent> extents, bool is_streaming, Deadline deadline,
               Callback<std::vector<size_t>> done);

// If a write fails with a retryable error, no part of it has taken effect. See StorageRequest for
// `may_be_paced`, and FileHandle::WriteWithPrefix for `prefix`, which requires a single extent.
void StartWrite(HandleAccess access, std::span<const WriteExtent> extents, Deadline deadline,
                Callback<void> done, std::optional<WriteCondition> condition = std::nullopt,
                bool may_be_paced = true, std::shared_ptr<ByteRange> prefix = nullptr);

struct AppendPart {
  uint64_t generation = 0;   // Of the file. The write takes effect in no other.
  bool is_repeated = false;  // Stripe units that hold data are skipped, because an earlier call wrote them.
  // Its range is reserved and it replaces nothing, so it is written even if the handle has lost a lock.
  bool is_reserved = false;
  // May be null. Set if kStaleGeneration ends an attempt that may have taken effect.
  bool* may_be_stored = nullptr;
  // HandleState::loss_count when the offset was chosen. If set, the write takes effect only in that session,
  // because readers do not wait for it any longer, and otherwise fails with kAlreadyExists.
  std::optional<uint64_t> loss_count;
  // With `loss_count`: the same applies to a write that no server has accepted by the time that this
  // returns. May be null.
  std::function<TimePoint()> get_lease_end_time;
};

// Never overwrites data. Fails with kAlreadyExists if that left all of `extent` unwritten, and with
// kStaleGeneration, after writing any part, if the file has been truncated.
void StartAppendingWrite(HandleAccess access, const WriteExtent& extent, const AppendPart& part,
                         Callback<void> done);

// Fails with kAlreadyExists if the range of `extent` has data. Zeros that precede a hole in their stripe unit
// can count as none. Unlike a read, this waits for no write in flight.
void StartEmptinessCheck(HandleAccess access, const WriteExtent& extent, Deadline deadline,
                         Callback<void> done);

// See FileHandle::QueryVersionLimits.
void StartVersionQuery(HandleAccess access, std::span<const ByteRange> ranges, Deadline deadline,
                       Callback<std::vector<VersionLimit>> done);

struct HeadFirstWrite {
  std::optional<AppendPart> part;
  // Returns whether a stripe unit after the first may now replace data. May be null.
  std::function<bool()> may_replace_tail;
  bool is_head_written = false;       // Set by the write.
  std::shared_ptr<ByteRange> prefix;  // May be null. See FileHandle::WriteWithPrefix.
};

// Writes the first stripe unit of `extent`, and then the others. Fails with kAlreadyExists, having written
// nothing, if the first has data in that range.
void StartHeadFirstWrite(HandleAccess access, const WriteExtent& extent,
                         std::shared_ptr<HeadFirstWrite> write, Deadline deadline, Callback<void> done);

// Makes a write that starts now fail unless its user's locks last until its end. The next holder of a lock
// may have read the range just before the write arrived.
template <typename T>
Callback<T> VerifyUserLocksAfter(const HandleState& handle, const Deadline& deadline, Callback<T> done) {
  UserLocks& locks = handle.user_locks();
  if (locks.IsEmpty()) return done;
  return
      [&locks, deadline, loss_count = locks.loss_count(), done = std::move(done)](Result<T> result) mutable {
        if (!result) return done(std::move(result));
        locks.Verify(loss_count, deadline, [result, done = std::move(done)](Result<void> verified) mutable {
          if (!verified && ClassifyError(verified.error().code) == ErrorClass::kRetryable)
            verified.error().code = ErrorCode::kOutcomeUnknown;
          done(verified ? std::move(result) : ForwardError(verified));
        });
      };
}

}  // namespace fairfs
