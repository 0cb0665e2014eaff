// The credentials with which the mount acts for a calling thread.
#pragma once

#include "fuse/reported_sizes.h"
#include "protocol/metadata_context.h"

namespace fairfs {

// The arguments are those of the kernel's request. `thread_id` is 0 for a thread outside the mount's PID
// namespace. Does not block on the process.
Credentials ReadCallerCredentials(uint32_t thread_id, uint32_t uid, uint32_t gid);

// For a caller with unknown groups, these add the group that the kernel's own check of the call has proved.
// That check has used one of `permissions`, which another node may have changed since.
//
// For a setattr with the new `gid` and `mode`.
void AddGroupProvedByChange(Credentials& credentials, std::span<const PermissionValues> permissions,
                            std::optional<uint32_t> gid, std::optional<uint32_t> mode);
void AddGroupProvedByLink(Credentials& credentials, std::span<const PermissionValues> permissions);

}  // namespace fairfs
