// The operations that extend a file under its append lock.
#pragma once

#include "client/shared_file.h"

namespace fairfs {

// Each `on_idle` runs once the operation has ended and the append lock has been released.

// Copies `data`, and writes it at the end of the file. Once the write has begun it runs to completion, also
// after `deadline`. See FileHandle::AppendWithPrefix for `prefix`.
void StartAppend(HandleAccess access, std::span<const char> data, std::shared_ptr<ByteRange> prefix,
                 Deadline deadline, Callback<uint64_t> done, Task on_idle);

// See FileHandle::WritePossibleAppend.
void StartPossibleAppend(HandleAccess access, const PossibleAppend& write, Deadline deadline,
                         Callback<void> done, Task on_idle);

// Sends `request`, which has `grow_only`, so that its size lies inside no unfinished append.
void StartExtension(HandleAccess access, const TruncateRequest& request, Deadline deadline,
                    Callback<TruncateReply> done, Task on_idle);

}  // namespace fairfs
