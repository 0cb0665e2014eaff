// Locks, and appends, which are built on them.
#pragma once

#include "client/shared_file.h"

namespace fairfs {

// With `wait`, polls until the lock is granted or `deadline` passes. Only kOutcomeUnknown leaves the
// owner's locks undetermined: a new lock that is granted after `deadline` is released again.
void SetFileLock(HandleAccess access, const FileLock& lock, bool wait, Deadline deadline,
                 Callback<void> done);

// Returns a conflicting lock, other than one that a mount had closed before this call.
void TestFileLock(const HandleAccess& access, const FileLock& lock, const Deadline& deadline,
                  Callback<std::optional<FileLock>> done, std::vector<uint32_t> drained_holders = {});

// See FileHandle::VerifyOwnerLocks.
void VerifyLocksOfOtherHandles(HandleAccess access, LockFilter is_owned, bool adopts_locks, Deadline deadline,
                               Callback<void> done);

// Records a lock of `owner` on the whole file, until the leader has listed the real ranges.
void RecoverFileLocks(const HandleAccess& access, LockKind kind, uint64_t owner);

// Copies `data`, and writes it at the end of the file under a LockKind::kAppend lock. Once the write has
// begun it runs to completion, so that it cannot land on a later append. `on_idle` runs when that is over.
// See OpenFile::AppendWithPrefix for `prefix`.
void StartAppend(HandleAccess access, std::span<const char> data, std::shared_ptr<ByteRange> prefix,
                 Deadline deadline, Callback<uint64_t> done, Task on_idle);

// See FileHandle::WritePossibleAppend. `on_idle` runs after `done`, once the append lock has been released.
void StartPossibleAppend(HandleAccess access, const PossibleAppend& write, Deadline deadline,
                         Callback<void> done, Task on_idle);

}  // namespace fairfs
