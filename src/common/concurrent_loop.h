// A loop over asynchronous steps with bounded concurrency.
#pragma once

#include <cstddef>

#include "common/result.h"

namespace fairfs {

using LoopStep = absl::AnyInvocable<void(size_t index, Callback<void> done)>;

// Runs `step` for each index below `count`, at most `concurrency` at a time. After a failure it starts no
// further steps. Invokes `done` with the first error once the started steps have finished. A step may
// finish synchronously, and then `done` may run before this function returns.
void RunConcurrentLoop(size_t count, size_t concurrency, LoopStep step, Callback<void> done);

}  // namespace fairfs
