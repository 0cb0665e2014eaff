// Writes one chunk of the local disk, from another copy of it or from the rest of its stripe.
#pragma once

#include "storage_server/member_audit.h"
#include "storage_server/piece_fetcher.h"

namespace fairfs {

// Returns the chunk's length, which is 0 if its base does not use `member`. If some blocks cannot be
// obtained, it stores the others, records those as lost, and fails with PieceFetcher::failure. Fails with
// kNoSpace if the local disk is full. May call `on_fetched` once, when only writes remain.
Coroutine RebuildChunk(RebuildContext context, MemberId member, CodeSet set, MissingChunk missing,
                       Task on_fetched, Callback<uint64_t> done);

}  // namespace fairfs
