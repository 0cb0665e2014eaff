#include "metadata/trash.h"

#include <sys/stat.h>

#include "metadata/paths.h"

namespace fairfs {
namespace {

constexpr size_t kMaxPermissionCount = 16;
constexpr uint32_t kSearchBits = S_IXUSR | S_IXGRP | S_IXOTH;

// What a directory and those above it mean for a removal from it.
struct Ancestry {
  Duration retention = kDefaultTrashRetention;
  Duration min_age = kDefaultTrashMinAge;
  std::vector<DirectoryPermissions> permissions;  // See TrashRecord.
};

Ancestry ReadAncestry(Transaction& transaction, const Inode& directory) {
  std::optional<Duration> retention;
  std::optional<Duration> min_age;
  std::vector<DirectoryPermissions> permissions;
  bool has_reached_root = false;
  Result<Inode> inode = directory;
  for (int depth = 0; inode && depth < kMaxDirectoryDepth; ++depth) {
    const FileAttributes& attributes = inode->attributes;
    if (inode->trash && !retention) retention = inode->trash->retention;
    if (inode->trash && !min_age) min_age = inode->trash->min_age;
    if (depth == 0 || (attributes.mode & kSearchBits) != kSearchBits || !inode->access_acl.empty()) {
      DirectoryPermissions next{attributes.uid, attributes.gid, attributes.mode, inode->access_acl};
      if (depth == 0 || Encode(next) != Encode(permissions.back())) permissions.push_back(std::move(next));
    }
    has_reached_root = inode->GetId() == kRootDirectory;
    if (has_reached_root) break;
    inode = LoadInode(transaction, inode->parent);
  }
  if (!has_reached_root || permissions.size() > kMaxPermissionCount) permissions.clear();
  return {retention.value_or(kDefaultTrashRetention), min_age.value_or(kDefaultTrashMinAge),
          std::move(permissions)};
}

std::string MakeExpiryKey(const TrashRecord& record) {
  return MakeKey(Table::kTrashExpiry, static_cast<uint64_t>(record.expiry_time.time_since_epoch().count()),
                 record.key.sequence);
}

TrashState& GetTrashState(Inode& inode) { return inode.trash ? *inode.trash : inode.trash.emplace(); }

Result<Inode> ResolveDirectory(Operation& operation, const PathReference& path) {
  Result<Inode> inode = ResolveInode(operation, path, /*follow_symlink=*/true);
  if (inode && !inode->IsDirectory())
    return MakeError(ErrorCode::kNotDirectory, "'{}' is not a directory", path.path);
  return inode;
}

}  // namespace

std::string MakeTrashKey(const TrashKey& key) {
  return MakeKey(Table::kTrash, key.directory, key.name + '\0', key.sequence);
}

std::vector<Row<TrashKey>> ScanTrashByExpiry(Transaction& transaction, std::string first_key,
                                             size_t max_count) {
  return transaction.Scan<TrashKey>({std::move(first_key), MakePrefixRange(MakeKey(Table::kTrashExpiry)).end},
                                    max_count);
}

void KeepInTrash(Operation& operation, Inode& directory, std::string_view name, Inode& inode) {
  Transaction& transaction = operation.transaction;
  const WallTime now = transaction.time();
  // An imported file is as old as its contents, and a changed one as old as its inode.
  const FileTime origin_time = std::min(inode.creation_time, inode.attributes.modification_time);
  // The path of an entry in the trash must last as long as the entry.
  FileTime expiry_time = inode.trash ? inode.trash->last_expiry_time : FileTime();
  Counters counters = LoadCounters(transaction);
  // Most removals end here, without a read of the directories above.
  if (expiry_time <= now && origin_time > now - counters.lowest_trash_min_age.value_or(kDefaultTrashMinAge))
    return;
  Ancestry ancestry = ReadAncestry(transaction, directory);
  if (origin_time <= now - ancestry.min_age) expiry_time = std::max(expiry_time, now + ancestry.retention);
  if (expiry_time <= now) return;

  const TrashRecord record{.key = {directory.GetId(), std::string(name), ++counters.last_trash_sequence},
                           .file = inode.GetId(),
                           .removal_time = now,
                           .expiry_time = expiry_time,
                           .remover_uid = operation.credentials().uid,
                           .permissions = std::move(ancestry.permissions)};
  ++counters.trash_count;
  transaction.Put(MakeKey(Table::kCounters), counters);
  transaction.Put(MakeTrashKey(record.key), record);
  transaction.Put(MakeExpiryKey(record), record.key);
  ++GetTrashState(inode).name_count;
  FileTime& last_expiry_time = GetTrashState(directory).last_expiry_time;
  last_expiry_time = std::max(last_expiry_time, expiry_time);
}

void EraseTrashRecord(Transaction& transaction, const TrashRecord& record, Inode& inode) {
  Counters counters = LoadCounters(transaction);
  --counters.trash_count;
  transaction.Put(MakeKey(Table::kCounters), counters);
  transaction.Erase(MakeTrashKey(record.key));
  transaction.Erase(MakeExpiryKey(record));
  --GetTrashState(inode).name_count;
}

std::optional<Inode> DiscardTrash(Transaction& transaction, const TrashRecord& record) {
  Result<Inode> inode = LoadInode(transaction, record.file);
  if (!inode) return std::nullopt;  // The transaction has aborted.
  EraseTrashRecord(transaction, record, *inode);
  StoreOrDeleteInode(transaction, *inode);
  if (!inode->IsDormant() || GetTrashState(*inode).name_count != 0) return std::nullopt;
  return std::move(*inode);
}

Result<EmptyReply> Execute(Operation& operation, const SetTrashPolicyRequest& request) {
  const TrashPolicy& policy = request.policy;
  for (const std::optional<Duration>& duration : {policy.retention, policy.min_age}) {
    if (duration && (*duration < 0s || *duration > kMaxTrashDuration))
      return MakeError(ErrorCode::kInvalidArgument, "a duration of {} ns is negative or over 100 years",
                       duration->count());
  }
  Result<Inode> inode = ResolveDirectory(operation, request.path);
  if (!inode) return ForwardError(inode);
  FAIRFS_RETURN_IF_ERROR(CheckOwner(operation.credentials(), *inode));
  if (policy.retention > kMaxUserTrashRetention && operation.credentials().uid != 0)
    return MakeError(ErrorCode::kNotPermitted, "only root may set a retention of over {} days",
                     kMaxUserTrashRetention / 24h);
  TrashState& state = GetTrashState(*inode);
  if (policy.retention) state.retention = policy.retention;
  if (policy.min_age) {
    state.min_age = policy.min_age;
    Counters counters = LoadCounters(operation.transaction);
    counters.lowest_trash_min_age =
        std::min(counters.lowest_trash_min_age.value_or(kDefaultTrashMinAge), *policy.min_age);
    operation.transaction.Put(MakeKey(Table::kCounters), counters);
  }
  inode->attributes.change_time = operation.transaction.time();
  StoreInode(operation.transaction, *inode);
  return EmptyReply();
}

Result<TrashPolicy> Execute(Operation& operation, const GetTrashPolicyRequest& request) {
  const Result<Inode> inode = ResolveDirectory(operation, request.path);
  if (!inode) return ForwardError(inode);
  if (request.omits_inherited)
    return inode->trash ? TrashPolicy{inode->trash->retention, inode->trash->min_age} : TrashPolicy();
  const Ancestry ancestry = ReadAncestry(operation.transaction, *inode);
  return TrashPolicy{ancestry.retention, ancestry.min_age};
}

}  // namespace fairfs
