// The locks of expired sessions that nobody has taken since. They exclude nobody, but their clients may take
// them back, and have then lost nothing.
#pragma once

#include <absl/functional/function_ref.h>

#include "metadata/inodes.h"

namespace fairfs {

// For an expiry, which releases the client's locks of a file and then its handles.
void RecordExpiredLocks(Transaction& transaction, ClientId client, FileId file, std::vector<HeldLock> locks);
void RecordExpiredHandle(Transaction& transaction, ClientId client, const Inode& inode, HandleId handle);

// Calls `update` with the expired locks of each client. Those for which it returns false are lost for good.
void UpdateExpiredLocks(Transaction& transaction, FileId file,
                        absl::FunctionRef<bool(std::vector<HeldLock>&)> update);

// Returns nothing if a lock that expired with `handle` may have been taken since. Otherwise returns the
// client's expired locks of the file, or none if an earlier call has, and the caller must grant them again.
std::optional<std::vector<HeldLock>> TakeExpiredLocks(Transaction& transaction, ClientId client, FileId file,
                                                      HandleId handle);

}  // namespace fairfs
