// Reads of checksummed blobs, and of ranges with unreadable blocks.
#pragma once

#include "common/coroutine.h"
#include "store/context.h"

namespace fairfs::store {

inline constexpr Duration kReadRetryInterval = 500ms;

// Returns true if a block that has been unreadable for `elapsed_time` may be given up. Errors can be
// transient, and one attempt can take seconds.
constexpr bool HasExhaustedReadRetries(uint32_t retry_count, Duration elapsed_time) {
  return retry_count >= 3 && elapsed_time >= 10s;
}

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
  bool should_retry = false;  // Repeats the failed reads until HasExhaustedReadRetries.
  size_t max_lost_count = SIZE_MAX;
};

// Reads `range` one device block at a time, and returns zeros for those that fail. Fails with the device's
// error if there are more than `options.max_lost_count`.
Coroutine SalvageRange(Context& context, JobId job, DiskRange range, SalvageOptions options,
                       Callback<Buffer> done);

}  // namespace fairfs::store
