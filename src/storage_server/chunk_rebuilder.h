// Writes one chunk of the local disk, from another copy of it or from the rest of its stripe.
#pragma once

#include "storage_server/member_audit.h"

namespace fairfs {

// Returns the chunk's length, which is 0 if its base does not use `member`. Fails with kCorrupt if every disk
// has answered and too few have their chunks, and with kNoSpace if the local disk is full.
Coroutine RebuildChunk(ChunkPeers& peers, const BackgroundRunner& run_in_background, MemberId member,
                       CodeSet set, MissingChunk missing, Callback<uint64_t> done);

}  // namespace fairfs
