// Requests that create, remove, move and list names.
#include <sys/stat.h>
#include <unistd.h>

#include "metadata/operations.h"
#include "metadata/paths.h"

namespace fairfs {
namespace {

constexpr uint32_t kMaxLinkCount = 65000;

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

Result<void> CheckEntryWritable(const Credentials& credentials, const ResolvedPath& path) {
  FAIRFS_RETURN_IF_ERROR(CheckAccess(credentials, path.directory, W_OK));
  const FileAttributes& directory = path.directory.attributes;
  if (!path.inode || (directory.mode & S_ISVTX) == 0 || credentials.uid == directory.uid) return {};
  return CheckOwner(credentials, *path.inode);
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

void DropLink(Transaction& transaction, Inode& inode) {
  inode.attributes.link_count = inode.IsDirectory() ? 0 : inode.attributes.link_count - 1;
  inode.attributes.change_time = transaction.time();
  StoreOrDeleteInode(transaction, inode);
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
  inode.parent = directory.GetId();
  inode.attributes.change_time = transaction.time();
  StoreInode(transaction, inode);
}

}  // namespace

Result<FileAttributes> Execute(Operation& operation, const MakeNodeRequest& request) {
  if (request.type > FileType::kSocket) {
    return MakeError(ErrorCode::kInvalidArgument, "file type {} is unknown", static_cast<int>(request.type));
  }
  const bool is_symlink = request.type == FileType::kSymlink;
  if (is_symlink) {
    FAIRFS_RETURN_IF_ERROR(ValidatePath(request.symlink_target));
    if (request.symlink_target.empty()) return MakeError(ErrorCode::kNotFound, "the symlink target is empty");
  }
  Result<ResolvedPath> path = ResolveNewName(operation, request.path);
  if (!path) return ForwardError(path);
  Result<Inode> inode = CreateChild(operation, *path, request.type, is_symlink ? ACCESSPERMS : request.mode);
  if (!inode) return ForwardError(inode);
  if (is_symlink) {
    inode->symlink_target = request.symlink_target;
    inode->attributes.size = request.symlink_target.size();
  }
  StoreInode(operation.transaction, *inode);
  return inode->GetAttributes();
}

Result<EmptyReply> Execute(Operation& operation, const RemoveRequest& request) {
  Result<ResolvedPath> path = ResolveEntry(operation, request.path);
  if (!path) return ForwardError(path);
  std::optional<Inode>& inode = path->inode;
  if (!inode) return MakeError(ErrorCode::kNotFound, "'{}' does not exist", request.path.path);
  FAIRFS_RETURN_IF_ERROR(CheckEntryWritable(operation.credentials(), *path));
  FAIRFS_RETURN_IF_ERROR(CheckRemovable(*inode, request.is_directory, request.path.path));
  RemoveEntry(operation.transaction, path->directory, path->name, *inode);
  DropLink(operation.transaction, *inode);
  return EmptyReply();
}

Result<EmptyReply> Execute(Operation& operation, const RenameRequest& request) {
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
  RemoveEntry(transaction, source_directory, source->name, *moved);
  if (replaced) {
    RemoveEntry(transaction, destination_directory, destination->name, *replaced);
    if (is_exchange) {
      MoveInto(transaction, source_directory, source->name, *replaced);
    } else {
      DropLink(transaction, *replaced);
    }
  }
  MoveInto(transaction, destination_directory, destination->name, *moved);
  return EmptyReply();
}

Result<FileAttributes> Execute(Operation& operation, const LinkRequest& request) {
  Result<Inode> inode = ResolveInode(operation, request.source, /*follow_symlink=*/false);
  if (!inode) return ForwardError(inode);
  Result<ResolvedPath> path = ResolveNewName(operation, request.destination);
  if (!path) return ForwardError(path);
  FAIRFS_RETURN_IF_ERROR(CheckAccess(operation.credentials(), path->directory, W_OK));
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
  ++attributes.link_count;
  MoveInto(operation.transaction, path->directory, path->name, *inode);
  return inode->GetAttributes();
}

Result<ReadLinkReply> Execute(Operation& operation, const ReadLinkRequest& request) {
  Result<Inode> inode = ResolveInode(operation, request.path, /*follow_symlink=*/false);
  if (!inode) return ForwardError(inode);
  if (inode->attributes.type != FileType::kSymlink) {
    return MakeError(ErrorCode::kInvalidArgument, "'{}' is not a symlink", request.path.path);
  }
  return ReadLinkReply{std::move(inode->symlink_target)};
}

Result<ListReply> Execute(Operation& operation, const ListRequest& request) {
  if (request.max_entry_count == 0) return MakeError(ErrorCode::kInvalidArgument, "max_entry_count is 0");
  const Result<Inode> directory = ResolveInode(operation, request.path, /*follow_symlink=*/true);
  if (!directory) return ForwardError(directory);
  if (!directory->IsDirectory()) {
    return MakeError(ErrorCode::kNotDirectory, "'{}' is not a directory", request.path.path);
  }
  FAIRFS_RETURN_IF_ERROR(CheckAccess(operation.credentials(), *directory, R_OK));
  const bool may_search = CheckAccess(operation.credentials(), *directory, X_OK).has_value();

  Transaction& transaction = operation.transaction;
  KeyRange range = MakePrefixRange(MakeKey(Table::kEntry, directory->GetId()));
  range.begin = MakePrefixRange(MakeKey(Table::kEntry, directory->GetId(), request.cookie)).end;
  const size_t page_size = std::min(request.max_entry_count, kMaxListPageSize);
  std::vector<Row<FileId>> rows = transaction.Scan<FileId>(std::move(range), page_size + 1);
  ListReply reply{
      .directory = directory->GetId(), .parent = directory->parent, .is_last_page = rows.size() <= page_size};
  if (!reply.is_last_page) {
    // Names with equal cookies must be on the same page.
    const uint64_t next_cookie = GetKeyInteger(rows.back().key, 1);
    while (!rows.empty() && GetKeyInteger(rows.back().key, 1) == next_cookie) rows.pop_back();
    if (rows.empty()) {
      rows = transaction.Scan<FileId>(MakePrefixRange(MakeKey(Table::kEntry, reply.directory, next_cookie)),
                                      kMaxListPageSize);
    }
  }
  transaction.AllowBlocking();  // One prefetch for each entry would repeat the scan each time.
  for (const auto& [key, file] : rows) {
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
