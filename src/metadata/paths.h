// Path resolution, permission checks and directory entries.
#pragma once

#include "metadata/operation.h"

namespace fairfs {

inline constexpr int kMaxDirectoryDepth = 4096;

bool IsGroupMember(const Credentials& credentials, uint32_t gid);
// `mask` is a combination of R_OK, W_OK and X_OK. Returns kPermissionDenied.
Result<void> CheckAccess(const Credentials& credentials, const Inode& inode, uint32_t mask);
// Returns kNotPermitted unless the caller is root or the owner.
Result<void> CheckOwner(const Credentials& credentials, const Inode& inode);

// Loads an inode that a request names by id. Ids are easy to guess, so a peer without the cluster key must
// own the inode, have search permission on every directory above it, or have it open (kPermissionDenied).
Result<Inode> LoadReachableInode(Operation& operation, FileId id);

struct ResolvedPath {
  // The directory and name of the last component. `name` is empty, and `directory` is meaningless, if the
  // path is empty or the root, or ends in "." or "..".
  Inode directory;
  std::string name;
  std::optional<Inode> inode;  // Absent if `directory` has no entry `name`.
  bool has_trailing_slash = false;
};

enum class LastComponent : uint8_t {
  kFollow,
  kFollowIfTrailingSlash,  // As lstat.
  kNoFollow,               // For operations on the entry itself.
};

constexpr LastComponent SelectLastComponent(bool follow_symlink) {
  return follow_symlink ? LastComponent::kFollow : LastComponent::kFollowIfTrailingSlash;
}

// Succeeds also if only the last component is missing.
Result<ResolvedPath> ResolvePath(Operation& operation, const PathReference& reference, LastComponent last);
Result<Inode> ResolveInode(Operation& operation, const PathReference& reference, bool follow_symlink);

// Returns kInvalidArgument or kNameTooLong for a path or symlink target that cannot be resolved.
Result<void> ValidatePath(std::string_view path);

// Add or remove an entry for `child`, and update and store `directory`. The caller updates `child`.
void AddEntry(Transaction& transaction, Inode& directory, std::string_view name, const Inode& child);
void RemoveEntry(Transaction& transaction, Inode& directory, std::string_view name, const Inode& child);

// Checks that the caller may create the missing last component of `path`, and creates it. The caller stores
// the returned inode.
Result<Inode> CreateChild(Operation& operation, ResolvedPath& path, FileType type, uint32_t mode);

}  // namespace fairfs
