// The credentials with which the mount acts for a calling thread.
#pragma once

#include "protocol/metadata_context.h"

namespace fairfs {

// The arguments are those of the kernel's request. `thread_id` is 0 for a thread outside the mount's PID
// namespace. Does not block on the process.
Credentials ReadCallerCredentials(uint32_t thread_id, uint32_t uid, uint32_t gid);

}  // namespace fairfs
