// Ends a command with an error, in place of an abort, if an allocation fails.
#pragma once

#include <fairfs/client.h>

#include "common/units.h"

namespace fairfs {

inline constexpr size_t kMaxCleanupReserveBytes = 64 * kMiB;

// From now on, a failed allocation ends the process with exit status 1, unless a cleanup is set.
void InstallAllocationFailureHandler();

// A failed allocation releases a part of the reserve and cancels `token`, so that the command can
// remove its temporary files. Null restores the default. `token` must live until then.
void SetAllocationFailureCleanup(CancellationToken* token);

// Reserves `size` bytes of address space in all, up to kMaxCleanupReserveBytes. Cancels the token if that
// fails.
void GrowCleanupReserve(size_t size);

// Returns the message for the user once an allocation has failed, and otherwise null.
const char* GetAllocationFailure();

}  // namespace fairfs
