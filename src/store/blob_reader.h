// Reads of checksummed blobs.
#pragma once

#include "store/context.h"

namespace fairfs::store {

// Reads the blob as kUrgentJob. Fails with kCorrupt if its checksum differs.
void ReadBlob(Context& context, BlobAddress address, Callback<std::string> done);

// Reads the second copy if the first one fails.
void ReadMirroredBlob(Context& context, const MirroredBlob& blob, Callback<std::string> done);

}  // namespace fairfs::store
