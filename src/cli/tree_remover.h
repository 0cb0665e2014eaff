// Removes a directory with its contents.
#pragma once

#include "client/client_runtime.h"

namespace fairfs {

// Stops at the first error. Entries are named relative to their directories, so the depth is not limited.
Result<void> RemoveTree(ClientRuntime& runtime, const std::string& path);

}  // namespace fairfs
