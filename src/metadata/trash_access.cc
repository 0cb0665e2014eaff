#include "metadata/trash_access.h"

#include <sys/stat.h>
#include <unistd.h>

#include "metadata/paths.h"

namespace fairfs {
namespace {

// Of one directory, within the retention of one of its entries.
constexpr int kMaxRestoreCount = 256;

Inode BuildDirectory(const DirectoryPermissions& permissions, FileId id) {
  return {.attributes = {.inode = id.value,
                         .type = FileType::kDirectory,
                         .mode = permissions.mode,
                         .uid = permissions.uid,
                         .gid = permissions.gid},
          .access_acl = permissions.acl};
}

// The permissions of a dormant directory cannot change, so those of its latest copy count instead.
Result<Inode> LoadLatestCopy(Operation& operation, FileId id) {
  Result<Inode> directory = LoadInode(operation.transaction, id);
  for (int count = 0; directory && directory->trash && directory->trash->restored_copy != FileId(); ++count) {
    Result<Inode> copy = LoadInode(operation.transaction, directory->trash->restored_copy);
    if (!copy || count == kMaxRestoreCount) {
      if (CheckOwner(operation.credentials(), *directory)) break;
      return MakeError(ErrorCode::kPermissionDenied, "the restored copy of inode {} has been deleted", id);
    }
    directory = std::move(copy);
  }
  return directory;
}

// Whether `directory` grants a part of `mask` to a user, other than `caller_uid` and root, to whom `former`
// did not grant it. An owner can grant itself anything.
bool IsWider(const Inode& directory, const DirectoryPermissions& former, uint32_t mask, uint32_t caller_uid) {
  const FileAttributes& attributes = directory.attributes;
  const uint32_t group_bits = (attributes.mode >> 3) & mask;
  const uint32_t other_bits = attributes.mode & mask;
  const uint32_t former_group_bits = (former.mode >> 3) & mask;
  const uint32_t former_other_bits = former.mode & mask;
  const uint32_t former_public_bits = former.acl.empty() ? former_group_bits & former_other_bits : 0;
  const bool was_sticky = (former.mode & S_ISVTX) != 0 && (mask & W_OK) != 0;
  if (attributes.uid != former.uid && attributes.uid != caller_uid && attributes.uid != 0 &&
      (former_public_bits != mask || was_sticky))
    return true;
  if (was_sticky && (attributes.mode & S_ISVTX) == 0 && ((group_bits | other_bits) & W_OK) != 0) return true;
  if (attributes.gid != former.gid || Encode(directory.access_acl) != Encode(former.acl))
    return ((group_bits | other_bits) & ~former_public_bits) != 0;
  return ((group_bits & ~former_group_bits) | (other_bits & ~former_other_bits)) != 0;
}

}  // namespace

Result<Inode> LoadTrashDirectory(Operation& operation, FileId id, uint32_t mask) {
  const CallerCredentials& credentials = operation.credentials();
  Result<Inode> directory = LoadLatestCopy(operation, id);
  if (!directory) return directory;
  if (!directory->IsDirectory())
    return MakeError(ErrorCode::kNotDirectory, "inode {} is not a directory", id);
  FAIRFS_RETURN_IF_ERROR(CheckAccess(credentials, *directory, mask));
  if (credentials.uid == 0) return directory;
  FileId parent = directory->parent;
  for (int depth = 0; depth < kMaxDirectoryDepth; ++depth) {
    const Result<Inode> ancestor = LoadLatestCopy(operation, parent);
    if (!ancestor) break;
    FAIRFS_RETURN_IF_ERROR(CheckAccess(credentials, *ancestor, X_OK));
    if (parent == kRootDirectory) return directory;
    parent = ancestor->parent;
  }
  return MakeError(ErrorCode::kPermissionDenied, "uid {} may not search a directory above inode {}",
                   credentials.uid, id);
}

Result<void> CheckWasReachable(const CallerCredentials& credentials, const TrashRecord& record) {
  if (credentials.uid == 0 || credentials.uid == record.remover_uid) return {};
  if (record.permissions.empty())
    return MakeError(ErrorCode::kPermissionDenied, "only uid {} and root may restore '{}'",
                     record.remover_uid, record.key.name);
  for (const DirectoryPermissions& permissions : record.permissions)
    FAIRFS_RETURN_IF_ERROR(CheckAccess(credentials, BuildDirectory(permissions, record.key.directory), X_OK));
  return {};
}

Result<void> CheckRestorable(const CallerCredentials& credentials, const Inode& directory,
                             const TrashRecord& record, const Inode& inode) {
  FAIRFS_RETURN_IF_ERROR(CheckWasReachable(credentials, record));
  FAIRFS_RETURN_IF_ERROR(CheckEntryWritable(credentials, directory, &inode));
  if (credentials.uid == 0 || credentials.uid == record.remover_uid) return {};
  return CheckEntryWritable(credentials, BuildDirectory(record.permissions.front(), record.key.directory),
                            &inode);
}

Result<void> CheckForeignDestination(Operation& operation, const TrashRecord& record,
                                     const Inode& destination) {
  const uint32_t uid = operation.credentials().uid;
  if (!record.permissions.empty() && !IsWider(destination, record.permissions.front(), R_OK | W_OK, uid)) {
    // Each directory that kept users out needs one on the new path that keeps them out too.
    std::vector<DirectoryPermissions> unmatched = record.permissions;
    Result<Inode> directory = destination;
    for (int depth = 0; directory && depth < kMaxDirectoryDepth; ++depth) {
      std::erase_if(unmatched, [&](const DirectoryPermissions& former) {
        return !IsWider(*directory, former, X_OK, uid);
      });
      if (unmatched.empty()) return {};
      if (directory->GetId() == kRootDirectory) break;
      directory = LoadInode(operation.transaction, directory->parent);
    }
  }
  return MakeError(
      ErrorCode::kNotPermitted,
      "'{}' stays in the trash, because another directory has the path of its own and gives more "
      "users access; rename that one first",
      record.key.name);
}

}  // namespace fairfs
