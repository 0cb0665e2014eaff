#include "metadata/paths.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "metadata/cluster_state.h"
#include "metadata/shared_handle_table.h"

namespace fairfs {
namespace {

constexpr size_t kMaxSymlinkCount = 40;
// Of a path and its symlinks, in one execution of a request. This bounds the time for which that holds the
// leader. Each execution advances, because the remainder of a path has no more.
constexpr int kMaxComponentCount = 4096;
// Of a symlink's target with the remainder of the path. A queued request keeps that in its checkpoint.
constexpr size_t kMaxExpandedPathLength = 2 * kMaxPathLength + 1;
static_assert(kMaxComponentCount >= (kMaxExpandedPathLength + 1) / 2);
// A mount caches up to 32,768 handles of closed files.
constexpr size_t kMaxScannedHandleCount = 65536;
constexpr size_t kHandlePageSize = 4096;
constexpr size_t kMaxScannedLinkDirectoryCount = 256;

// Removes the first component of `path` and the slashes around it, and returns it.
std::string_view ConsumeComponent(std::string_view& path) {
  const auto skip_slashes = [&] { path.remove_prefix(std::min(path.find_first_not_of('/'), path.size())); };
  skip_slashes();
  const std::string_view component = path.substr(0, path.find('/'));
  path.remove_prefix(component.size());
  skip_slashes();
  return component;
}

// Moves `resolved` from its directory `current` to the component `name`.
Result<void> LookUpComponent(Operation& operation, Inode&& current, std::string_view name,
                             ResolvedPath& resolved) {
  if (!current.IsDirectory()) {
    return MakeError(ErrorCode::kNotDirectory, "the component before '{}' is not a directory", name);
  }
  FAIRFS_RETURN_IF_ERROR(CheckAccess(operation.credentials(), current, X_OK));
  if (name.size() > kMaxNameLength) {
    return MakeError(ErrorCode::kNameTooLong, "name length {} exceeds {}", name.size(), kMaxNameLength);
  }
  std::optional<FileId> child;
  if (name == "." || name == "..") {
    child = name == "." ? current.GetId() : current.parent;
    resolved.name.clear();
  } else {
    child = operation.transaction.Get<FileId>(MakeEntryKey(current.GetId(), name));
    resolved.name = name;
  }
  resolved.directory = std::move(current);
  resolved.inode.reset();
  if (!child) return {};
  Result<Inode> inode = LoadInode(operation.transaction, *child);
  if (!inode) return ForwardError(inode);
  resolved.inode = std::move(*inode);
  return {};
}

Result<bool> HasReachableName(Operation& operation, const Inode& inode) {
  Result<bool> is_reachable = AreAncestorsSearchable(operation, inode.parent);
  if (is_reachable.value_or(false)) return true;
  const size_t max_access_count = operation.transaction.access_count() + size_t{2} * kMaxDirectoryDepth;
  for (const FileId directory :
       ListOtherLinkDirectories(operation.transaction, inode, kMaxScannedLinkDirectoryCount)) {
    Result<bool> is_searchable = AreAncestorsSearchable(operation, directory);
    if (is_searchable.value_or(false)) return true;
    if (!is_searchable) is_reachable = std::move(is_searchable);
    if (operation.transaction.access_count() > max_access_count) break;
  }
  return is_reachable;
}

// A leader of an earlier release closes a handle and leaves its index entry.
bool HasIndexedHandle(Operation& operation, FileId file) {
  const ClientId client = operation.context.id.client;
  const auto rows = operation.transaction.Scan<HandleId>(
      MakePrefixRange(MakeKey(Table::kFileHandle, client, file)), 1, ScanOrder::kDescending);
  return !rows.empty() &&
         operation.transaction.Get<HandleRecord>(MakeKey(Table::kHandle, client, rows[0].record));
}

// The index omits a client's first handles, and those that an earlier release has opened. So this also
// searches the client's newest kMaxScannedHandleCount handles, and one page of its oldest.
bool HasOpenHandle(Operation& operation, FileId file) {
  static_assert(kHandlePageSize >= kMaxUnindexedHandle);
  if (HasIndexedHandle(operation, file)) return true;
  KeyRange range = MakePrefixRange(MakeKey(Table::kHandle, operation.context.id.client));
  const auto is_of_file = [&](const auto& row) { return row.record.file == file; };
  for (size_t scanned_count = 0; scanned_count < kMaxScannedHandleCount; scanned_count += kHandlePageSize) {
    const auto rows =
        operation.transaction.Scan<HandleRecord>(range, kHandlePageSize, ScanOrder::kDescending);
    if (std::ranges::any_of(rows, is_of_file)) return true;
    if (rows.size() < kHandlePageSize) return false;
    range.end = rows.back().key;
  }
  return std::ranges::any_of(operation.transaction.Scan<HandleRecord>(range, kHandlePageSize), is_of_file);
}

Result<void> CheckReachable(Operation& operation, const Inode& inode) {
  const FileId id = inode.GetId();
  if (operation.peer.IsTrusted() || id == kRootDirectory || CheckOwner(operation.credentials(), inode))
    return {};
  const Result<bool> has_name = HasReachableName(operation, inode);
  if (has_name.value_or(false) || (inode.handle_count != 0 && HasOpenHandle(operation, id))) return {};
  FAIRFS_RETURN_IF_ERROR(has_name);
  if (operation.shared_handles.RecallIfPossiblyOpen(operation.context.id.client, inode))
    return MakeError(ErrorCode::kUnavailable, "the unlogged handles of file {} are being recalled", id);
  return MakeError(ErrorCode::kPermissionDenied, "uid {} may not search a directory above inode {}",
                   operation.credentials().uid, id);
}

// Returns the directory in which `checkpoint` continues. The touches of its symlinks were discarded with the
// earlier executions.
Result<Inode> ResumePath(Operation& operation, const PathCheckpoint& checkpoint) {
  for (const FileId id : checkpoint.symlinks) {
    if (Result<Inode> symlink = LoadVisibleInode(operation.transaction, id))
      TouchSymlink(operation.transaction, *symlink);
  }
  Result<Inode> directory = LoadVisibleInode(operation.transaction, checkpoint.base);
  if (directory) return directory;
  return MakeError(ErrorCode::kNotFound, "a directory of '{}' has been removed", checkpoint.initial_path);
}

void TouchDirectory(Transaction& transaction, Inode& directory) {
  directory.attributes.modification_time = directory.attributes.change_time = transaction.time();
  StoreInode(transaction, directory);
}

}  // namespace

tl::unexpected<Error> MakeUnverifiedGroupError(uint32_t uid) {
  return MakeError(ErrorCode::kUnavailable,
                   "the leader's group database has not yet confirmed a group of uid {}", uid);
}

Result<void> CheckGroupsVerified(const CallerCredentials& credentials, const Inode& inode, uint32_t mask) {
  if (credentials.unverified_groups.empty()) return {};
  Credentials claimed = credentials;
  claimed.groups.insert(claimed.groups.end(), credentials.unverified_groups.begin(),
                        credentials.unverified_groups.end());
  if (IsAccessGranted(claimed, inode, mask)) return MakeUnverifiedGroupError(credentials.uid);
  return {};
}

Result<void> CheckAccess(const CallerCredentials& credentials, const Inode& inode, uint32_t mask) {
  if (IsAccessGranted(credentials, inode, mask)) return {};
  FAIRFS_RETURN_IF_ERROR(CheckGroupsVerified(credentials, inode, mask));
  const FileAttributes& attributes = inode.attributes;
  return MakeError(ErrorCode::kPermissionDenied,
                   "permission denied for uid {} (inode {}, owner {}:{}, mode {:04o})", credentials.uid,
                   attributes.inode, attributes.uid, attributes.gid, attributes.mode);
}

Result<void> CheckOwner(const Credentials& credentials, const Inode& inode) {
  if (credentials.uid == 0 || credentials.uid == inode.attributes.uid) return {};
  // As on Linux, the gid need not be mapped.
  if (HasCapability(credentials, CAP_FOWNER) &&
      IsMapped(credentials.capabilities.mapped_uids, inode.attributes.uid))
    return {};
  return MakeError(ErrorCode::kNotPermitted, "uid {} does not own inode {}", credentials.uid, inode.GetId());
}

bool MaySetGroupId(const Credentials& credentials, uint32_t gid) {
  return credentials.uid == 0 || IsGroupMember(credentials, gid) ||
         (HasCapability(credentials, CAP_FSETID) && IsMapped(credentials.capabilities.mapped_gids, gid));
}

Result<void> CheckGroupIdVerified(const CallerCredentials& credentials, uint32_t gid, uint32_t mode) {
  if ((mode & S_ISGID) == 0 || MaySetGroupId(credentials, gid) ||
      std::ranges::count(credentials.unverified_groups, gid) == 0)
    return {};
  return MakeUnverifiedGroupError(credentials.uid);
}

Result<bool> AreAncestorsSearchable(Operation& operation, FileId ancestor) {
  for (int depth = 0; depth < kMaxDirectoryDepth; ++depth) {
    const Result<Inode> directory = LoadInode(operation.transaction, ancestor);
    if (!directory) return false;
    if (!IsAccessGranted(operation.credentials(), *directory, X_OK)) {
      FAIRFS_RETURN_IF_ERROR(CheckGroupsVerified(operation.credentials(), *directory, X_OK));
      return false;
    }
    if (ancestor == kRootDirectory) return true;
    ancestor = directory->parent;
  }
  return false;
}

Result<Inode> LoadReachableInode(Operation& operation, FileId id) {
  Result<Inode> inode = LoadVisibleInode(operation.transaction, id);
  if (const Result<void> checked = inode ? CheckReachable(operation, *inode) : Result<void>(); !checked)
    inode = ForwardError(checked);
  return inode;
}

Result<bool> IsInTree(Transaction& transaction, const Inode& directory, FileId top) {
  if (directory.GetId() == top) return true;
  FileId ancestor = directory.parent;
  for (int depth = 0; depth < kMaxDirectoryDepth; ++depth) {
    if (ancestor == top || ancestor == kRootDirectory) return ancestor == top;
    const Result<Inode> inode = LoadInode(transaction, ancestor);
    if (!inode) return ForwardError(inode);
    ancestor = inode->parent;
  }
  return MakeError(ErrorCode::kLimitExceeded, "the directory is over {} levels deep", kMaxDirectoryDepth);
}

Result<void> ValidatePath(std::string_view path) {
  if (path.size() > kMaxPathLength) {
    return MakeError(ErrorCode::kNameTooLong, "path length {} exceeds {}", path.size(), kMaxPathLength);
  }
  if (path.find('\0') != std::string_view::npos) {
    return MakeError(ErrorCode::kInvalidArgument, "the path contains a null byte");
  }
  return {};
}

Result<ResolvedPath> ResolvePath(Operation& operation, const PathReference& reference, LastComponent last) {
  FAIRFS_RETURN_IF_ERROR(ValidatePath(reference.path));
  const auto stored = std::ranges::find_if(operation.path_checkpoints, [&](const PathCheckpoint& other) {
    return other.initial_base == reference.base && other.initial_path == reference.path &&
           other.last_component == static_cast<uint8_t>(last);
  });
  const bool is_resumed = stored != operation.path_checkpoints.end();
  // The caller may own the base, or have it open, inside a private tree.
  PathCheckpoint checkpoint =
      is_resumed
          ? *stored
          : PathCheckpoint{.base = reference.path.starts_with('/') ? kRootDirectory : reference.base,
                           .may_ascend = operation.peer.IsTrusted() || reference.base == kRootDirectory};
  std::string_view path = is_resumed ? checkpoint.path : reference.path;
  int component_count = 0;
  while (checkpoint.symlinks.size() <= kMaxSymlinkCount) {
    Result<Inode> start = checkpoint.symlinks.empty() ? LoadReachableInode(operation, checkpoint.base)
                          : component_count == 0      ? ResumePath(operation, checkpoint)
                                                      : LoadInode(operation.transaction, checkpoint.base);
    if (!start) return ForwardError(start);
    ResolvedPath resolved{.inode = std::move(*start), .has_trailing_slash = path.ends_with('/')};
    const bool follows_last = last == LastComponent::kFollow ||
                              (last == LastComponent::kFollowIfTrailingSlash && resolved.has_trailing_slash);
    bool may_ascend = checkpoint.may_ascend;
    std::optional<std::string> target;
    while (!target) {
      const std::string_view name = ConsumeComponent(path);
      if (name.empty()) {
        if (resolved.has_trailing_slash && resolved.inode && !resolved.inode->IsDirectory()) {
          return MakeError(ErrorCode::kNotDirectory, "'{}' is not a directory", reference.path);
        }
        return resolved;
      }
      if (!resolved.inode)
        return MakeError(ErrorCode::kNotFound, "directory '{}' does not exist", resolved.name);
      if (++component_count > kMaxComponentCount) {
        checkpoint.initial_base = reference.base;
        checkpoint.initial_path = reference.path;
        checkpoint.last_component = static_cast<uint8_t>(last);
        if (!operation.transaction.IsAborted())
          (is_resumed ? *stored : operation.path_checkpoints.emplace_back()) = std::move(checkpoint);
        operation.has_unfinished_path = true;
        return MakeError(ErrorCode::kUnavailable, "the resolution of '{}' is unfinished", reference.path);
      }
      if (name == ".." && resolved.inode->IsDirectory() && !std::exchange(may_ascend, true)) {
        const Result<bool> is_searchable = AreAncestorsSearchable(operation, resolved.inode->parent);
        FAIRFS_RETURN_IF_ERROR(is_searchable);
        if (!*is_searchable)
          return MakeError(ErrorCode::kPermissionDenied, "uid {} may not search a directory above inode {}",
                           operation.credentials().uid, resolved.inode->GetId());
      }
      FAIRFS_RETURN_IF_ERROR(LookUpComponent(operation, std::move(*resolved.inode), name, resolved));
      if (resolved.inode && resolved.inode->attributes.type == FileType::kSymlink &&
          (follows_last || !path.empty())) {
        target = resolved.inode->symlink_target;
        TouchSymlink(operation.transaction, *resolved.inode);
      }
    }
    if (!path.empty() || resolved.has_trailing_slash) target->append("/").append(path);
    if (target->size() > kMaxExpandedPathLength) {
      return MakeError(ErrorCode::kNameTooLong,
                       "a symlink's target and the rest of the path have {} bytes, over {}", target->size(),
                       kMaxExpandedPathLength);
    }
    path = checkpoint.path = std::move(*target);
    checkpoint.base = path.starts_with('/') ? kRootDirectory : resolved.directory.GetId();
    checkpoint.symlinks.push_back(resolved.inode->GetId());
    checkpoint.may_ascend = may_ascend;
  }
  return MakeError(ErrorCode::kSymlinkLoop, "'{}' leads through more than {} symlinks", reference.path,
                   kMaxSymlinkCount);
}

Result<Inode> ResolveInode(Operation& operation, const PathReference& reference, bool follow_symlink) {
  Result<ResolvedPath> resolved = ResolvePath(operation, reference, SelectLastComponent(follow_symlink));
  if (!resolved) return ForwardError(resolved);
  std::optional<Inode>& inode = resolved->inode;
  if (!inode) return MakeError(ErrorCode::kNotFound, "'{}' does not exist", reference.path);
  return std::move(*inode);
}

void TouchSymlink(Transaction& transaction, Inode& symlink) {
  if (symlink.attributes.access_time > transaction.time() - kAccessTimeResolution) return;
  symlink.attributes.access_time = transaction.time();
  StoreInode(transaction, symlink);
}

Result<void> CheckEntryWritable(const CallerCredentials& credentials, const Inode& directory,
                                const Inode* child) {
  FAIRFS_RETURN_IF_ERROR(CheckAccess(credentials, directory, W_OK | X_OK));
  const FileAttributes& attributes = directory.attributes;
  if (child == nullptr || (attributes.mode & S_ISVTX) == 0 || credentials.uid == attributes.uid) return {};
  return CheckOwner(credentials, *child);
}

EntryPage ReadEntryPage(Transaction& transaction, FileId directory, uint64_t first_cookie,
                        uint64_t end_cookie, size_t max_count) {
  const auto scan_cookies = [&](uint64_t first, uint64_t end, size_t count) {
    return transaction.Scan<FileId>(
        {MakeKey(Table::kEntry, directory, first), MakeKey(Table::kEntry, directory, end)}, count);
  };
  std::vector<Row<FileId>> rows = scan_cookies(first_cookie, end_cookie, max_count + 1);
  if (rows.size() <= max_count) return {std::move(rows), end_cookie};
  const uint64_t next_cookie = GetKeyInteger(rows.back().key, 1);
  while (!rows.empty() && GetKeyInteger(rows.back().key, 1) == next_cookie) rows.pop_back();
  if (!rows.empty()) return {std::move(rows), next_cookie};
  return {scan_cookies(next_cookie, next_cookie + 1, kMaxListPageSize), next_cookie + 1};
}

void AddEntry(Transaction& transaction, Inode& directory, std::string_view name, const Inode& child) {
  transaction.Put(MakeEntryKey(directory.GetId(), name), child.GetId());
  ++directory.attributes.size;
  if (child.IsDirectory()) ++directory.attributes.link_count;
  TouchDirectory(transaction, directory);
}

void RemoveEntry(Transaction& transaction, Inode& directory, std::string_view name, const Inode& child) {
  transaction.Erase(MakeEntryKey(directory.GetId(), name));
  --directory.attributes.size;
  if (child.IsDirectory()) --directory.attributes.link_count;
  TouchDirectory(transaction, directory);
}

Result<Inode> CreateChild(Operation& operation, ResolvedPath& path, Inode inode, uint32_t umask) {
  const CallerCredentials& credentials = operation.credentials();
  FileAttributes& attributes = inode.attributes;
  if (path.has_trailing_slash && !inode.IsDirectory()) {
    return MakeError(ErrorCode::kNotFound, "directory '{}' does not exist", path.name);
  }
  FAIRFS_RETURN_IF_ERROR(CheckEntryWritable(credentials, path.directory, nullptr));
  const bool inherits_group = (path.directory.attributes.mode & S_ISGID) != 0;
  attributes.uid = credentials.uid;
  attributes.gid = inherits_group ? path.directory.attributes.gid : credentials.gid;
  attributes.mode &= ALLPERMS;
  if (inode.IsDirectory()) {
    attributes.mode = (attributes.mode & ~(S_ISUID | S_ISGID)) | (inherits_group ? S_ISGID : 0);
  } else if ((attributes.mode & S_IXGRP) != 0 && !MaySetGroupId(credentials, attributes.gid)) {
    FAIRFS_RETURN_IF_ERROR(CheckGroupIdVerified(credentials, attributes.gid, attributes.mode));
    attributes.mode &= ~S_ISGID;
  }
  InheritPermissions(inode, path.directory, umask);
  inode.parent = path.directory.GetId();
  inode.project = path.directory.project;
  const bool is_regular = attributes.type == FileType::kRegular;
  std::optional<std::string> write_behind;
  if (is_regular || inode.IsDirectory()) {
    inode.policy = path.directory.policy;
    inode.pools = path.directory.pools;
    write_behind = LoadWriteBehindSetting(operation.transaction, path.directory);
  }
  if (write_behind) {
    inode.extended_attribute_count = 1;
    inode.extended_attribute_bytes = kWriteBehindAttribute.size() + write_behind->size();
  }
  if (is_regular) {
    inode.segment_size = operation.cluster.GetSegmentSize(inode.policy, inode.pools);
    inode.generation = operation.cluster.map().GetIdentity().restore_stamp;  // Disks refuse lower ones.
  }
  FAIRFS_RETURN_IF_ERROR(AllocateInode(operation.transaction, inode));
  if (write_behind) {
    operation.transaction.Put(MakeKey(Table::kExtendedAttribute, inode.GetId(), kWriteBehindAttribute),
                              *write_behind);
  }
  AddEntry(operation.transaction, path.directory, path.name, inode);
  return inode;
}

}  // namespace fairfs
