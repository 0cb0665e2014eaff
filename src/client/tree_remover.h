// Removes an entry, and if it is a directory its contents. Follows no symlink.
#pragma once

#include "client/client_runtime.h"

namespace fairfs {

// Stops at the first error. Entries are named relative to their directories, so the depth is not limited.
// What is moved out of `path` meanwhile is kept.
Result<void> RemoveTree(ClientRuntime& runtime, const std::string& path, const CallOptions& options = {});

}  // namespace fairfs
