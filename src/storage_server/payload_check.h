// Verifies the checksums of writes on the thread that receives them.
#pragma once

#include "rpc/transport.h"

namespace fairfs {

// The RequestCheck of a storage shard. Fails if `request` is a WriteRequest or ReplicateRequest whose payload
// does not match its checksums. Thread-safe.
Result<void> CheckWritePayload(const Message& request);

}  // namespace fairfs
