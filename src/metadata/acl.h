// POSIX access control lists, with Linux's rules and its extended attribute format.
#pragma once

#include <linux/capability.h>

#include "metadata/schema.h"

namespace fairfs {

// The most that Linux passes to a FUSE file system in one page.
inline constexpr size_t kMaxAclEntryCount = 511;

// Returns kInvalidArgument unless `value` is a valid ACL. An ACL without entries is valid.
Result<Acl> ParseAcl(std::string_view value);
std::string FormatAcl(const Acl& acl);

bool IsGroupMember(const Credentials& credentials, uint32_t gid);
bool IsMapped(const std::vector<IdRange>& ranges, uint32_t id);
// `capability` is a CAP_ constant. The first ignores the user namespace; the second is for an inode with
// `attributes`. Neither considers uid 0.
bool HasCapability(const Credentials& credentials, int capability);
bool HasCapability(const Credentials& credentials, int capability, const FileAttributes& attributes);
// Returns whether the mode, the ACL or a capability grants `mask`, a combination of R_OK, W_OK and X_OK.
bool IsAccessGranted(const Credentials& credentials, const Inode& inode, uint32_t mask);

// Each keeps the permission bits of the mode and the access ACL in agreement.
void SetAccessAcl(Inode& inode, Acl acl);
void SetMode(Inode& inode, uint32_t mode);
// Restricts the mode of the new `inode` by the default ACL of `directory`, or by `umask` if that has none.
void InheritPermissions(Inode& inode, const Inode& directory, uint32_t umask);

}  // namespace fairfs
