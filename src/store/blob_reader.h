// Reads of checksummed blobs, and of ranges with unreadable blocks.
#pragma once

#include "common/coroutine.h"
#include "store/context.h"

namespace fairfs::store {

// A block is given up only if it stays unreadable for this many further attempts, because errors can be
// transient.
inline constexpr uint32_t kReadRetryCount = 20;
inline constexpr Duration kReadRetryInterval = 500ms;

struct BlobContents {
  std::string bytes;
  bool is_restored = false;  // The stored bytes are damaged, and the parity has restored them.
};

// Reads the blob as kUrgentJob. Fails with kCorrupt if its checksum differs, and with another code if a read
// error may be the cause.
Coroutine ReadBlob(Context& context, BlobAddress address, Callback<BlobContents> done);

// Reads the second copy if the first one fails.
Coroutine ReadMirroredBlob(Context& context, MirroredBlob blob, Callback<std::string> done);

struct SalvageOptions {
  bool should_retry = false;  // Repeats the failed reads kReadRetryCount times.
  size_t max_lost_count = SIZE_MAX;
};

// Reads `range` one device block at a time, and returns zeros for those that fail. Fails with the device's
// error if there are more than `options.max_lost_count`.
Coroutine SalvageRange(Context& context, JobId job, DiskRange range, SalvageOptions options,
                       Callback<Buffer> done);

}  // namespace fairfs::store
