// Path resolution, permission checks and directory entries.
#pragma once

#include "metadata/acl.h"
#include "metadata/operation.h"
#include "protocol/namespace_messages.h"

namespace fairfs {

// `mask` is a combination of R_OK, W_OK and X_OK. Returns kPermissionDenied.
Result<void> CheckAccess(const CallerCredentials& credentials, const Inode& inode, uint32_t mask);
// For an access that is not granted. Fails with kUnavailable if `unverified_groups` would grant it. The
// leader then looks them up, and the client repeats its request.
Result<void> CheckGroupsVerified(const CallerCredentials& credentials, const Inode& inode, uint32_t mask);
tl::unexpected<Error> MakeUnverifiedGroupError(uint32_t uid);
// Returns kNotPermitted unless the caller is root or the owner.
Result<void> CheckOwner(const Credentials& credentials, const Inode& inode);
// Returns whether the caller may give a file of the group `gid` the set-group-id bit.
bool MaySetGroupId(const Credentials& credentials, uint32_t gid);
// Gives a retryable error if `mode` would lose its set-gid bit for a group that the caller may belong to.
Result<void> CheckGroupIdVerified(const CallerCredentials& credentials, uint32_t gid, uint32_t mode);

// Returns whether the caller may search `ancestor` and each directory above it. Fails as CheckGroupsVerified
// does.
Result<bool> AreAncestorsSearchable(Operation& operation, FileId ancestor);

// Loads an inode that a request names by id. Ids are easy to guess, so a peer without the cluster key must
// own the inode, have search permission on every directory above it, or have it open (kPermissionDenied).
Result<Inode> LoadReachableInode(Operation& operation, FileId id);

// Returns whether `directory` is `top` or lies below it.
Result<bool> IsInTree(Transaction& transaction, const Inode& directory, FileId top);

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

// Succeeds also if only the last component is missing. A long resolution fails with `has_unfinished_path`,
// and continues in the request's next execution.
Result<ResolvedPath> ResolvePath(Operation& operation, const PathReference& reference, LastComponent last);
Result<Inode> ResolveInode(Operation& operation, const PathReference& reference, bool follow_symlink);

// Returns kInvalidArgument or kNameTooLong for a path or symlink target that cannot be resolved.
Result<void> ValidatePath(std::string_view path);

// Records a use of `symlink` in its access time, at most once in kAccessTimeResolution.
void TouchSymlink(Transaction& transaction, Inode& symlink);

// Returns an error unless the caller may add, remove or replace an entry of `directory` for `child`, if any.
Result<void> CheckEntryWritable(const CallerCredentials& credentials, const Inode& directory,
                                const Inode* child);

struct EntryPage {
  std::vector<Row<FileId>> rows;
  uint64_t next_cookie = 0;  // `end_cookie` if no entry is left.
};

// Returns the first entries of `directory` with cookies in [first_cookie, end_cookie). Names with equal
// cookies are on the same page, which only they can make longer than `max_count`.
EntryPage ReadEntryPage(Transaction& transaction, FileId directory, uint64_t first_cookie,
                        uint64_t end_cookie, size_t max_count);

// Add or remove an entry for `child`, and update and store `directory`. The caller updates `child`.
void AddEntry(Transaction& transaction, Inode& directory, std::string_view name, const Inode& child);
void RemoveEntry(Transaction& transaction, Inode& directory, std::string_view name, const Inode& child);

// Checks that the caller may create the missing last component of `path`, and creates it from `inode`, which
// has the type, the requested mode and any symlink target. The caller stores the returned inode.
Result<Inode> CreateChild(Operation& operation, ResolvedPath& path, Inode inode, uint32_t umask);

}  // namespace fairfs
