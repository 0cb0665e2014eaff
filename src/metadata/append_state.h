// The leader's record of a file's unfinished appends. docs/caching.md describes the protocol.
#pragma once

#include "metadata/append_leases.h"
#include "metadata/operation.h"

namespace fairfs {

// For a grant of the append lock. Discards the reservation of the client's previous attempt. With
// `write_offset`, fails with kAlreadyExists if another client's unfinished append may cover that.
Result<void> BeginAppend(Transaction& transaction, FileId file, ClientId client,
                         std::optional<uint64_t> write_offset);
// For the release of the append lock, also if the client has lost that.
void EndAppend(Transaction& transaction, FileId file, ClientId client);

// Whether the append lock can be taken from its live holder. A contested reservation may leave a gap in the
// file, so it keeps the lock for kSessionTimeout after its last renewal.
bool MayDetachAppend(Transaction& transaction, const AppendLeases& leases, FileId file);
// For the loss of the append lock. Keeps the client's reservation, if it has one, so that no later append
// starts inside the range that the client may still write. Extends the file to its end unless it is
// tentative.
void DetachAppend(Transaction& transaction, FileId file, ClientId client);
// For the end of the client's session. The caller stores `inode`.
void ExpireAppend(Inode& inode, ClientId client);

// For a change whose offset or size is given, and may lie inside a tentative reservation. Extends the file to
// their ends. The caller stores `inode`.
void CoverTentativeAppends(Transaction& transaction, Inode& inode);
// Cancels those that begin at or after `offset`. Requires that the file has no writer. The caller stores
// `inode`.
void CancelTentativeAppends(Inode& inode, uint64_t offset);

// Lowers the ends of the file's reservations to `size`. The caller stores `inode`.
void ClipAppends(Transaction& transaction, Inode& inode, uint64_t size);

}  // namespace fairfs
