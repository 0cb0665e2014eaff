// Gives a new inode the access rights of another one.
#pragma once

#include "client/client_runtime.h"

namespace fairfs {

// Gives `destination`, which the caller owns, the group, the ACLs and the mode of `source`. A caller who may
// not set the group grants nobody else new access.
Result<void> CopyAccessRights(ClientRuntime& runtime, const FileAttributes& source, FileId destination,
                              const CallOptions& options);

}  // namespace fairfs
