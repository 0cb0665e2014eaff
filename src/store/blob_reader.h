// Reads of checksummed blobs, and of ranges with unreadable blocks.
#pragma once

#include "common/coroutine.h"
#include "store/context.h"

namespace fairfs::store {

struct BlobContents {
  std::string bytes;
  bool is_restored = false;  // The stored bytes are damaged, and the parity has restored them.
};

// Reads the blob as kUrgentJob. Fails with kCorrupt if its checksum differs, or with the device's error.
Coroutine ReadBlob(Context& context, BlobAddress address, Callback<BlobContents> done);

// Reads the second copy if the first one fails.
Coroutine ReadMirroredBlob(Context& context, MirroredBlob blob, Callback<std::string> done);

// Reads `range` one device block at a time, and returns zeros for those that fail. Never fails itself.
Coroutine SalvageRange(Context& context, JobId job, DiskRange range, Callback<Buffer> done);

}  // namespace fairfs::store
