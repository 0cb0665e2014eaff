// Ends a command with an error, in place of an abort, if an allocation fails.
#pragma once

#include <fairfs/client.h>

namespace fairfs {

// From now on, a failed allocation ends the process with exit status 1, unless a cleanup is set.
void InstallAllocationFailureHandler();

// Reserves address space. The first failed allocation releases that and cancels `token`, so that the command
// can remove its temporary files. Null restores the default. `token` must live until then.
void SetAllocationFailureCleanup(CancellationToken* token);

// Returns the message for the user once an allocation has failed, and otherwise null.
const char* GetAllocationFailure();

}  // namespace fairfs
