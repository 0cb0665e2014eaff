// Sets, tests and verifies file locks.
#pragma once

#include "client/shared_file.h"

namespace fairfs {

// With `wait`, polls until the lock is granted or `deadline` passes. Only kOutcomeUnknown leaves the
// owner's locks undetermined: a new lock that is granted after `deadline` is released again. See
// SetLockRequest for `write_offset`.
void SetFileLock(HandleAccess access, const FileLock& lock, bool wait, Deadline deadline, Callback<void> done,
                 std::optional<uint64_t> write_offset = std::nullopt);

// Returns a conflicting lock, other than one that a mount had closed before this call.
void TestFileLock(const HandleAccess& access, const FileLock& lock, const Deadline& deadline,
                  Callback<std::optional<FileLock>> done, std::vector<uint32_t> drained_holders = {});

// See FileHandle::VerifyOwnerLocks.
void VerifyLocksOfOtherHandles(HandleAccess access, LockFilter is_owned, bool adopts_locks, Deadline deadline,
                               Callback<void> done);

// Records a lock of `owner` on the whole file, until the leader has listed the real ranges.
void RecoverFileLocks(const HandleAccess& access, LockKind kind, uint64_t owner);

}  // namespace fairfs
