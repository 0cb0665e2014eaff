// Requests that list, restore and discard the entries of the trash.
#include <unistd.h>

#include "metadata/operations.h"
#include "metadata/paths.h"
#include "metadata/trash_access.h"

namespace fairfs {
namespace {

// Turns a denial into false. An unverified group stays an error, so that the client repeats its request.
Result<bool> IsPermitted(const Result<void>& check) {
  if (!check && check.error().code == ErrorCode::kUnavailable) return ForwardError(check);
  return check.has_value();
}

struct RestorableEntry {
  TrashRecord record;
  Inode inode;
  FileId directory;  // See LoadTrashDirectory.
};

Result<RestorableEntry> LoadRestorableEntry(Operation& operation, const TrashKey& key) {
  FAIRFS_RETURN_IF_ERROR(CheckLockHandle(operation));
  const Result<Inode> directory = LoadTrashDirectory(operation, key.directory, X_OK);
  if (!directory) return ForwardError(directory);
  std::optional<TrashRecord> record = operation.transaction.Get<TrashRecord>(MakeTrashKey(key));
  if (!record || record->expiry_time <= operation.transaction.time())
    return MakeError(ErrorCode::kNotFound, "'{}' is no longer in the trash", key.name);
  Result<Inode> inode = LoadInode(operation.transaction, record->file);
  if (!inode) return ForwardError(inode);
  FAIRFS_RETURN_IF_ERROR(CheckRestorable(operation.credentials(), *directory, *record, *inode));
  return RestorableEntry{std::move(*record), std::move(*inode), directory->GetId()};
}

Result<FileAttributes> RestoreDirectory(Operation& operation, RestorableEntry& entry, Inode& destination) {
  Transaction& transaction = operation.transaction;
  // Otherwise a user could fill another's quota.
  if (std::exchange(entry.record.is_restored, true) && !CheckOwner(operation.credentials(), entry.inode))
    return MakeError(ErrorCode::kNotPermitted, "only its owner may restore directory '{}' again",
                     entry.record.key.name);
  transaction.Put(MakeTrashKey(entry.record.key), entry.record);
  Inode inode = entry.inode;
  inode.parent = destination.GetId();
  inode.project = destination.project;
  if (inode.trash) {
    inode.trash->name_count = 0;
    inode.trash->is_dormant = false;
    inode.trash->restored_copy = {};
  }
  FAIRFS_RETURN_IF_ERROR(AllocateInode(transaction, inode));
  if (entry.inode.trash) entry.inode.trash->restored_copy = inode.GetId();
  StoreInode(transaction, entry.inode);
  inode.creation_time = entry.inode.creation_time;
  inode.attributes.access_time = entry.inode.attributes.access_time;
  inode.attributes.modification_time = entry.inode.attributes.modification_time;
  if (inode.extended_attribute_count != 0) {
    for (const auto& [key, value] : transaction.Scan<std::string>(
             MakePrefixRange(MakeKey(Table::kExtendedAttribute, entry.inode.GetId()))))
      transaction.Put(MakeKey(Table::kExtendedAttribute, inode.GetId(), GetKeyText(key, 1)), value);
  }
  AddEntry(transaction, destination, entry.record.key.name, inode);
  StoreInode(transaction, inode);
  return inode.GetAttributes();
}

Result<FileAttributes> RestoreFile(Transaction& transaction, RestorableEntry& entry, Inode& destination) {
  Inode& inode = entry.inode;
  FileAttributes& attributes = inode.attributes;
  const bool has_other_name = attributes.link_count != 0;
  if (has_other_name && inode.project != destination.project)
    return MakeError(ErrorCode::kCrossProject, "inode {} has a name in another project", inode.GetId());
  if (attributes.link_count >= kMaxLinkCount)
    return MakeError(ErrorCode::kTooManyLinks, "inode {} has {} links", inode.GetId(), kMaxLinkCount);
  EraseTrashRecord(transaction, entry.record, inode);
  FAIRFS_RETURN_IF_ERROR(SetDormant(transaction, inode, false, [&] {
    ++attributes.link_count;
    inode.project = destination.project;
  }));
  if (has_other_name) {
    AddOtherLink(transaction, inode, destination.GetId());
  } else {
    inode.parent = destination.GetId();
  }
  attributes.change_time = transaction.time();
  AddEntry(transaction, destination, entry.record.key.name, inode);
  StoreInode(transaction, inode);
  return inode.GetAttributes();
}

KeyRange MakeDirectoryRange(FileId directory) { return MakePrefixRange(MakeKey(Table::kTrash, directory)); }

}  // namespace

Result<ListTrashReply> Execute(Operation& operation, const ListTrashRequest& request) {
  Transaction& transaction = operation.transaction;
  const TrashKey& first = request.first;
  const Result<Inode> directory =
      LoadTrashDirectory(operation, first.directory, request.is_one_name ? X_OK : R_OK | X_OK);
  if (!directory) return ForwardError(directory);
  const std::string end_key = request.is_one_name ? MakeTrashKey({first.directory, first.name, UINT64_MAX})
                                                  : MakeDirectoryRange(first.directory).end;
  std::vector<Row<TrashRecord>> rows =
      transaction.Scan<TrashRecord>({MakeTrashKey(first), end_key}, kTrashPageSize + 1);
  ListTrashReply reply;
  if (rows.size() > kTrashPageSize) {
    reply.next = rows.back().record.key;
    rows.pop_back();
  }
  std::vector<FileId> files;
  files.reserve(rows.size());
  for (const auto& row : rows) files.push_back(row.record.file);
  RequireInodes(transaction, files);
  for (const auto& [key, record] : rows) {
    if (record.expiry_time <= transaction.time()) continue;
    const Result<Inode> inode = LoadInode(transaction, record.file);
    if (!inode) return ForwardError(inode);
    const Result<bool> may_restore =
        IsPermitted(CheckRestorable(operation.credentials(), *directory, record, *inode));
    if (!may_restore) return ForwardError(may_restore);
    if (*may_restore || (inode->IsDirectory() && CheckWasReachable(operation.credentials(), record))) {
      reply.entries.push_back({record.key, inode->GetAttributes(), record.removal_time, record.expiry_time,
                               *may_restore, record.is_restored});
    }
  }
  return reply;
}

Result<FindTrashDirectoriesReply> Execute(Operation& operation, const FindTrashDirectoriesRequest& request) {
  Transaction& transaction = operation.transaction;
  constexpr size_t kMaxAccessCount = 4096;
  transaction.AllowBlocking();  // Each directory would otherwise need its own round of prefetches.
  FindTrashDirectoriesReply reply;
  const std::string end_key = MakePrefixRange(MakeKey(Table::kTrash)).end;
  for (FileId next = request.first; next.value != UINT64_MAX; ++next.value) {
    const std::vector<KeyValue> rows = transaction.ScanValues({MakeKey(Table::kTrash, next), end_key}, 1);
    if (rows.empty()) break;
    next = FileId{GetKeyInteger(rows.front().key, 0)};
    if (transaction.access_count() > kMaxAccessCount) {
      reply.next = next;
      break;
    }
    const Result<Inode> directory = LoadInode(transaction, next);
    if (!directory || directory->IsDormant() ||
        !IsInTree(transaction, *directory, request.top).value_or(false))
      continue;
    const Result<Inode> listable = LoadTrashDirectory(operation, next, R_OK | X_OK);
    if (listable) reply.directories.push_back(next);
    if (!listable && listable.error().code == ErrorCode::kUnavailable) return ForwardError(listable);
  }
  return reply;
}

Result<FileAttributes> Execute(Operation& operation, const RestoreTrashRequest& request) {
  Result<RestorableEntry> entry = LoadRestorableEntry(operation, request.key);
  if (!entry) return ForwardError(entry);
  Result<ResolvedPath> path =
      ResolvePath(operation, {request.destination, request.key.name}, LastComponent::kNoFollow);
  if (!path) return ForwardError(path);
  if (path->inode) return MakeError(ErrorCode::kAlreadyExists, "'{}' already exists", request.key.name);
  FAIRFS_RETURN_IF_ERROR(CheckEntryWritable(operation.credentials(), path->directory, nullptr));
  if (path->directory.GetId() != entry->directory)
    FAIRFS_RETURN_IF_ERROR(CheckForeignDestination(operation, entry->record, path->directory));
  if (entry->inode.IsDirectory()) return RestoreDirectory(operation, *entry, path->directory);
  return RestoreFile(operation.transaction, *entry, path->directory);
}

Result<EmptyReply> Execute(Operation& operation, const DiscardTrashRequest& request) {
  const Result<RestorableEntry> entry = LoadRestorableEntry(operation, request.key);
  if (!entry) return ForwardError(entry);
  if (entry->inode.IsDirectory() &&
      !operation.transaction.ScanValues(MakeDirectoryRange(entry->record.file), 1).empty())
    return MakeError(ErrorCode::kNotEmpty, "the trash has entries below '{}'", request.key.name);
  DiscardTrash(operation.transaction, entry->record);
  return EmptyReply();
}

}  // namespace fairfs
