// Requests that create, remove, move and list names.
#include <sys/stat.h>
#include <unistd.h>

#include "metadata/operations.h"
#include "metadata/paths.h"
#include "metadata/trash.h"

namespace fairfs {
namespace {

Result<ResolvedPath> ResolveNewName(Operation& operation, const PathReference& reference) {
  Result<ResolvedPath> path = ResolvePath(operation, reference, LastComponent::kNoFollow);
  if (path && path->inode) return MakeError(ErrorCode::kAlreadyExists, "'{}' already exists", reference.path);
  return path;
}

// Resolves the path of an entry that is to be removed or replaced.
Result<ResolvedPath> ResolveEntry(Operation& operation, const PathReference& reference) {
  Result<ResolvedPath> path = ResolvePath(operation, reference, LastComponent::kNoFollow);
  if (path && path->name.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "'{}' is the root or ends in '.' or '..'", reference.path);
  }
  return path;
}

Result<void> CheckEntryWritable(const CallerCredentials& credentials, const ResolvedPath& path) {
  return CheckEntryWritable(credentials, path.directory, path.inode ? &*path.inode : nullptr);
}

// Applies the rule of Linux's `fs.protected_hardlinks`: a link outlives the owner's attempts to remove the
// file.
Result<void> CheckLinkable(const CallerCredentials& credentials, const Inode& inode) {
  const FileAttributes& attributes = inode.attributes;
  const bool is_set_id = (attributes.mode & S_ISUID) != 0 || (~attributes.mode & (S_ISGID | S_IXGRP)) == 0;
  CallerCredentials known = credentials;
  known.has_unknown_groups = false;  // The kernel has checked nothing if that setting is 0.
  if (CheckOwner(credentials, inode) ||
      (attributes.type == FileType::kRegular && !is_set_id && IsAccessGranted(known, inode, R_OK | W_OK))) {
    return {};
  }
  FAIRFS_RETURN_IF_ERROR(CheckGroupsVerified(credentials, inode, R_OK | W_OK));
  return MakeError(ErrorCode::kNotPermitted,
                   "uid {} may link inode {} of uid {} only if it is a readable and writable regular file "
                   "without set-id bits",
                   credentials.uid, attributes.inode, attributes.uid);
}

tl::unexpected<Error> MakeCrossProjectError(const Inode& inode, const Inode& directory) {
  return MakeError(ErrorCode::kCrossProject,
                   "inode {} and directory inode {} belong to different project quotas", inode.GetId(),
                   directory.GetId());
}

// Returns the project that the entries of `directory` have once a `quota set` or `quota remove` is complete.
FileId FindFinalProject(Transaction& transaction, const Inode& directory) {
  Result<Inode> ancestor = directory;
  for (int depth = 0; ancestor && depth < kMaxDirectoryDepth; ++depth) {
    if (ancestor->project == ancestor->GetId() || ancestor->GetId() == kRootDirectory)
      return ancestor->project;
    ancestor = LoadInode(transaction, ancestor->parent);
  }
  return directory.project;
}

// Charges `inode`, which moves from `source` to `directory`, to the project of that. The top of a project
// keeps its own.
Result<void> ChangeProject(Transaction& transaction, Inode& inode, const Inode& source,
                           const Inode& directory) {
  if (inode.project == directory.project || inode.project == inode.GetId()) return {};
  const bool is_charge_shared =
      inode.IsDirectory() ? inode.attributes.size != 0 : inode.attributes.link_count > 1;
  const bool is_crossing = FindFinalProject(transaction, source) != FindFinalProject(transaction, directory);
  if (!is_charge_shared) {
    return ChangeChargedInode(transaction, inode, is_crossing ? QuotaLimits::kEnforce : QuotaLimits::kIgnore,
                              [&] { inode.project = directory.project; });
  }
  if (is_crossing) return MakeCrossProjectError(inode, directory);
  // The inode stays within one project, whose assignment may be in progress.
  Counters counters = LoadCounters(transaction);
  ++counters.unassigned_move_count;
  transaction.Put(MakeKey(Table::kCounters), counters);
  return {};
}

Result<void> CheckRemovable(const Inode& inode, bool expects_directory, std::string_view path) {
  if (expects_directory && !inode.IsDirectory()) {
    return MakeError(ErrorCode::kNotDirectory, "'{}' is not a directory", path);
  }
  if (!expects_directory && inode.IsDirectory()) {
    return MakeError(ErrorCode::kIsDirectory, "'{}' is a directory", path);
  }
  if (inode.IsDirectory() && inode.attributes.size != 0) {
    return MakeError(ErrorCode::kNotEmpty, "directory '{}' is not empty", path);
  }
  return {};
}

// After a success, the kernel of a mount treats the directory that it has looked up at `path` as removed.
Result<void> CheckExpectedDirectory(Transaction& transaction, const ResolvedPath& path, FileId expected) {
  if (expected == FileId{} || (path.inode && path.inode->GetId() == expected) ||
      !LoadVisibleInode(transaction, expected)) {
    return {};
  }
  return MakeError(ErrorCode::kStaleHandle, "directory inode {} has moved from '{}'", expected, path.name);
}

// Checks that `inode` may move into `destination`.
Result<void> CheckMovable(Operation& operation, const Inode& inode, const Inode& destination) {
  if (!inode.IsDirectory() || inode.parent == destination.GetId()) return {};
  FileId ancestor = destination.GetId();
  for (int depth = 0; ancestor != kRootDirectory; ++depth) {
    if (ancestor == inode.GetId()) {
      return MakeError(ErrorCode::kInvalidArgument, "cannot move directory inode {} into itself", ancestor);
    }
    if (depth == kMaxDirectoryDepth) {
      return MakeError(ErrorCode::kLimitExceeded, "the destination is over {} levels deep",
                       kMaxDirectoryDepth);
    }
    const Result<Inode> directory = LoadInode(operation.transaction, ancestor);
    if (!directory) return ForwardError(directory);
    ancestor = directory->parent;
  }
  return CheckAccess(operation.credentials(), inode, W_OK);  // Its ".." changes.
}

void MoveInto(Transaction& transaction, Inode& directory, std::string_view name, Inode& inode) {
  AddEntry(transaction, directory, name, inode);
  inode.attributes.change_time = transaction.time();
  StoreInode(transaction, inode);
}

}  // namespace

Result<FileAttributes> Execute(Operation& operation, const MakeNodeRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckLockHandle(operation));
  if (request.type > FileType::kCharacterDevice) {
    return MakeError(ErrorCode::kInvalidArgument, "file type {} is unknown", static_cast<int>(request.type));
  }
  const bool is_symlink = request.type == FileType::kSymlink;
  if (is_symlink) {
    FAIRFS_RETURN_IF_ERROR(ValidatePath(request.symlink_target));
    if (request.symlink_target.empty()) return MakeError(ErrorCode::kNotFound, "the symlink target is empty");
  }
  Result<ResolvedPath> path = ResolveNewName(operation, request.path);
  if (!path) return ForwardError(path);
  Inode node{.attributes = {.type = request.type, .mode = request.mode}};
  if (is_symlink) {
    node.symlink_target = request.symlink_target;
    node.attributes.mode = ACCESSPERMS;
    node.attributes.size = request.symlink_target.size();
  } else if (IsDevice(request.type)) {
    if (operation.credentials().uid != 0) {
      return MakeError(ErrorCode::kNotPermitted, "uid {} cannot create a device node",
                       operation.credentials().uid);
    }
    node.attributes.size = request.device_number;
  }
  const Result<Inode> inode = CreateChild(operation, *path, std::move(node), request.umask);
  if (!inode) return ForwardError(inode);
  StoreInode(operation.transaction, *inode);
  return inode->GetAttributes();
}

Result<RemoveReply> Execute(Operation& operation, const RemoveRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckLockHandle(operation));
  Result<ResolvedPath> path = ResolveEntry(operation, request.path);
  if (!path) return ForwardError(path);
  std::optional<Inode>& inode = path->inode;
  if (!inode) return MakeError(ErrorCode::kNotFound, "'{}' does not exist", request.path.path);
  if (request.ancestor) {
    const Result<Inode> ancestor = ResolveInode(operation, *request.ancestor, /*follow_symlink=*/false);
    if (!ancestor) return ForwardError(ancestor);
    const Result<bool> is_in_tree = IsInTree(operation.transaction, path->directory, ancestor->GetId());
    if (!is_in_tree) return ForwardError(is_in_tree);
    if (!*is_in_tree) return MakeError(ErrorCode::kNotFound, "'{}' has left the tree", request.path.path);
  }
  FAIRFS_RETURN_IF_ERROR(CheckEntryWritable(operation.credentials(), *path));
  FAIRFS_RETURN_IF_ERROR(CheckExpectedDirectory(operation.transaction, *path, request.expected_directory));
  FAIRFS_RETURN_IF_ERROR(CheckRemovable(*inode, request.is_directory, request.path.path));
  KeepInTrash(operation, path->directory, path->name, *inode);
  RemoveEntry(operation.transaction, path->directory, path->name, *inode);
  DropLink(operation.transaction, *inode, path->directory.GetId());
  return RemoveReply();
}

Result<EmptyReply> Execute(Operation& operation, const RenameRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckLockHandle(operation));
  if (request.mode > RenameMode::kExchange) {
    return MakeError(ErrorCode::kInvalidArgument, "rename mode {} is unknown",
                     static_cast<int>(request.mode));
  }
  const bool is_exchange = request.mode == RenameMode::kExchange;
  Result<ResolvedPath> source = ResolveEntry(operation, request.source);
  if (!source) return ForwardError(source);
  Result<ResolvedPath> destination = ResolveEntry(operation, request.destination);
  if (!destination) return ForwardError(destination);
  std::optional<Inode>& moved = source->inode;
  std::optional<Inode>& replaced = destination->inode;
  const std::string& destination_path = request.destination.path;

  if (!moved) return MakeError(ErrorCode::kNotFound, "'{}' does not exist", request.source.path);
  if (is_exchange && !replaced)
    return MakeError(ErrorCode::kNotFound, "'{}' does not exist", destination_path);
  if (replaced && request.mode == RenameMode::kNoReplace) {
    return MakeError(ErrorCode::kAlreadyExists, "'{}' already exists", destination_path);
  }
  if (destination->has_trailing_slash && !is_exchange && !moved->IsDirectory()) {
    return MakeError(ErrorCode::kNotDirectory, "'{}' is not a directory", request.source.path);
  }
  FAIRFS_RETURN_IF_ERROR(
      CheckExpectedDirectory(operation.transaction, *destination, request.expected_directory));
  if (replaced && replaced->GetId() == moved->GetId()) return EmptyReply();
  FAIRFS_RETURN_IF_ERROR(CheckEntryWritable(operation.credentials(), *source));
  FAIRFS_RETURN_IF_ERROR(CheckEntryWritable(operation.credentials(), *destination));
  FAIRFS_RETURN_IF_ERROR(CheckMovable(operation, *moved, destination->directory));
  if (replaced) {
    FAIRFS_RETURN_IF_ERROR(is_exchange ? CheckMovable(operation, *replaced, source->directory)
                                       : CheckRemovable(*replaced, moved->IsDirectory(), destination_path));
  }

  Transaction& transaction = operation.transaction;
  Inode& source_directory = source->directory;
  Inode& destination_directory =
      destination->directory.GetId() == source_directory.GetId() ? source_directory : destination->directory;
  if (replaced && !is_exchange) KeepInTrash(operation, destination_directory, destination->name, *replaced);
  RemoveEntry(transaction, source_directory, source->name, *moved);
  if (replaced) {
    RemoveEntry(transaction, destination_directory, destination->name, *replaced);
    if (is_exchange) {
      FAIRFS_RETURN_IF_ERROR(ChangeProject(transaction, *replaced, destination_directory, source_directory));
      MoveLink(transaction, *replaced, destination_directory.GetId(), source_directory.GetId());
      MoveInto(transaction, source_directory, source->name, *replaced);
    } else {
      DropLink(transaction, *replaced, destination_directory.GetId());
    }
  }
  FAIRFS_RETURN_IF_ERROR(ChangeProject(transaction, *moved, source_directory, destination_directory));
  MoveLink(transaction, *moved, source_directory.GetId(), destination_directory.GetId());
  MoveInto(transaction, destination_directory, destination->name, *moved);
  return EmptyReply();
}

Result<FileAttributes> Execute(Operation& operation, const LinkRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckLockHandle(operation));
  Result<Inode> inode = ResolveInode(operation, request.source, /*follow_symlink=*/false);
  if (!inode) return ForwardError(inode);
  Result<ResolvedPath> path = ResolveNewName(operation, request.destination);
  if (!path) return ForwardError(path);
  FAIRFS_RETURN_IF_ERROR(CheckLinkable(operation.credentials(), *inode));
  FAIRFS_RETURN_IF_ERROR(CheckEntryWritable(operation.credentials(), *path));
  FileAttributes& attributes = inode->attributes;
  if (inode->IsDirectory()) {
    return MakeError(ErrorCode::kNotPermitted, "cannot link directory '{}'", request.source.path);
  }
  if (attributes.link_count == 0) {
    return MakeError(ErrorCode::kNotFound, "inode {} has been unlinked", attributes.inode);
  }
  if (path->has_trailing_slash) {
    return MakeError(ErrorCode::kNotFound, "directory '{}' does not exist", request.destination.path);
  }
  if (attributes.link_count == kMaxLinkCount) {
    return MakeError(ErrorCode::kLimitExceeded, "inode {} has {} links", attributes.inode, kMaxLinkCount);
  }
  if (inode->project != path->directory.project) {
    // Within one project, the assignment that is in progress reaches the inode by its earlier name.
    const Result<Inode> parent = LoadInode(operation.transaction, inode->parent);
    if (!parent || FindFinalProject(operation.transaction, *parent) !=
                       FindFinalProject(operation.transaction, path->directory))
      return MakeCrossProjectError(*inode, path->directory);
  }
  FAIRFS_RETURN_IF_ERROR(ChangeChargedInode(operation.transaction, *inode, QuotaLimits::kEnforce,
                                            [&] { ++attributes.link_count; }));
  AddOtherLink(operation.transaction, *inode, path->directory.GetId());
  MoveInto(operation.transaction, path->directory, path->name, *inode);
  return inode->GetAttributes();
}

Result<ReadLinkReply> Execute(Operation& operation, const ReadLinkRequest& request) {
  Result<Inode> inode = ResolveInode(operation, request.path, /*follow_symlink=*/false);
  if (!inode) return ForwardError(inode);
  if (inode->attributes.type != FileType::kSymlink) {
    return MakeError(ErrorCode::kInvalidArgument, "'{}' is not a symlink", request.path.path);
  }
  TouchSymlink(operation.transaction, *inode);
  return ReadLinkReply{std::move(inode->symlink_target)};
}

Result<ListReply> Execute(Operation& operation, const ListRequest& request) {
  Result<ListReply> page = ListDirectory(operation, request, /*needs_read_permission=*/true);
  if (!page) return page;
  for (const DirectoryEntry& entry : page->entries) {
    if ((entry.attributes.mode & (S_ISUID | S_ISGID)) == 0) continue;
    const Result<Inode> inode = LoadInode(operation.transaction, FileId{entry.attributes.inode});
    if (inode) FAIRFS_RETURN_IF_ERROR(WaitForAuditOfSetIdBits(operation, *inode));
  }
  return page;
}

Result<ListReply> ListDirectory(Operation& operation, const ListRequest& request,
                                bool needs_read_permission) {
  if (request.max_entry_count == 0) return MakeError(ErrorCode::kInvalidArgument, "max_entry_count is 0");
  const Result<Inode> directory = ResolveInode(operation, request.path, /*follow_symlink=*/true);
  if (!directory) return ForwardError(directory);
  if (!directory->IsDirectory()) {
    return MakeError(ErrorCode::kNotDirectory, "'{}' is not a directory", request.path.path);
  }
  if (needs_read_permission) FAIRFS_RETURN_IF_ERROR(CheckAccess(operation.credentials(), *directory, R_OK));
  const bool may_search = CheckAccess(operation.credentials(), *directory, X_OK).has_value();
  if (!may_search) FAIRFS_RETURN_IF_ERROR(CheckGroupsVerified(operation.credentials(), *directory, X_OK));

  Transaction& transaction = operation.transaction;
  const EntryPage page =
      ReadEntryPage(transaction, directory->GetId(), std::min(request.cookie, kEndCookie) + 1, kEndCookie,
                    std::min(request.max_entry_count, kMaxListPageSize));
  ListReply reply{.directory = directory->GetId(),
                  .parent = directory->parent,
                  .is_last_page = page.next_cookie == kEndCookie};
  std::vector<FileId> files;
  files.reserve(page.rows.size());
  for (const Row<FileId>& row : page.rows) files.push_back(row.record);
  RequireInodes(transaction, files);
  for (const auto& [key, file] : page.rows) {
    const Result<Inode> inode = LoadInode(transaction, file);
    if (!inode) return ForwardError(inode);
    const FileAttributes identity{.inode = file.value, .type = inode->attributes.type};
    reply.entries.push_back({.name = GetKeyText(key, 2),
                             .cookie = GetKeyInteger(key, 1),
                             .attributes = may_search ? inode->GetAttributes() : identity});
  }
  return reply;
}

}  // namespace fairfs
