// Removed names that can still be restored. journal/trash.md has the reasons.
//
// Each such name has a TrashRecord, which keeps its inode from deletion. An inode that has only these names,
// and no handle, is *dormant*: it counts in no quota and clients cannot reach it, but its data is kept like
// any file's.
#pragma once

#include "metadata/operation.h"
#include "protocol/trash_messages.h"

namespace fairfs {

// The fields of a directory that decide an access.
struct DirectoryPermissions {
  static constexpr size_t kRequiredFieldCount = 4;

  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t mode = 0;
  Acl acl;
};

struct TrashRecord {
  static constexpr size_t kRequiredFieldCount = 7;

  TrashKey key;
  FileId file;
  FileTime removal_time;
  FileTime expiry_time;
  uint32_t remover_uid = 0;
  // As of the removal: those of `key.directory`, and then of each directory above it that not everybody may
  // search. Empty if they were too many, so that only the remover and root may restore it.
  std::vector<DirectoryPermissions> permissions;
  bool is_restored = false;  // See TrashEntry.
};

// Orders the removals from a directory by name, and then by sequence.
std::string MakeTrashKey(const TrashKey& key);

// Returns up to `max_count` rows of Table::kTrashExpiry, from `first_key` on.
std::vector<Row<TrashKey>> ScanTrashByExpiry(Transaction& transaction, std::string first_key,
                                             size_t max_count);

// Call this before the entry `name` is removed. The caller stores `directory` and `inode`.
void KeepInTrash(Operation& operation, Inode& directory, std::string_view name, Inode& inode);
// Erases `record`. The caller stores or deletes its `inode`.
void EraseTrashRecord(Transaction& transaction, const TrashRecord& record, Inode& inode);
// Erases `record`, and deletes its inode if nothing else keeps that. Returns the inode if it is deleted.
std::optional<Inode> DiscardTrash(Transaction& transaction, const TrashRecord& record);

Result<EmptyReply> Execute(Operation& operation, const SetTrashPolicyRequest& request);
Result<TrashPolicy> Execute(Operation& operation, const GetTrashPolicyRequest& request);

// trash_operations.cc
Result<ListTrashReply> Execute(Operation& operation, const ListTrashRequest& request);
Result<FindTrashDirectoriesReply> Execute(Operation& operation, const FindTrashDirectoriesRequest& request);
Result<FileAttributes> Execute(Operation& operation, const RestoreTrashRequest& request);
Result<EmptyReply> Execute(Operation& operation, const DiscardTrashRequest& request);

}  // namespace fairfs
