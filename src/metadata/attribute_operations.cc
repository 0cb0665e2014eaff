// Requests that read and change the attributes of one inode.
#include <sys/stat.h>
#include <unistd.h>

#include "common/parse.h"
#include "metadata/bases.h"
#include "metadata/cluster_state.h"
#include "metadata/operations.h"
#include "metadata/paths.h"
#include "protocol/archive_marker.h"

namespace fairfs {
namespace {

Result<void> CheckOwnerChange(const CallerCredentials& credentials, const Inode& inode, uint32_t uid,
                              uint32_t gid) {
  const FileAttributes& attributes = inode.attributes;
  if (credentials.uid == 0 || (HasCapability(credentials, CAP_CHOWN, attributes) &&
                               HasCapability(credentials, CAP_CHOWN, {.uid = uid, .gid = gid})))
    return {};
  FAIRFS_RETURN_IF_ERROR(CheckOwner(credentials, inode));
  if (credentials.uid == attributes.uid && uid == attributes.uid) {
    // The kernel's check proves no unknown group: it also accepts the inode's cached gid, which may be stale.
    if (gid == attributes.gid || IsGroupMember(credentials, gid)) return {};
    if (std::ranges::count(credentials.unverified_groups, gid) != 0)
      return MakeUnverifiedGroupError(credentials.uid);
  }
  return MakeError(ErrorCode::kNotPermitted, "uid {} cannot give inode {} to {}:{}", credentials.uid,
                   attributes.inode, uid, gid);
}

Result<void> ChangeOwner(Operation& operation, Inode& inode, uint32_t uid, uint32_t gid) {
  const CallerCredentials& credentials = operation.credentials();
  FileAttributes& attributes = inode.attributes;
  FAIRFS_RETURN_IF_ERROR(CheckOwnerChange(credentials, inode, uid, gid));
  if (!inode.IsDirectory()) {
    if ((attributes.mode & S_IXGRP) == 0)
      FAIRFS_RETURN_IF_ERROR(CheckGroupIdVerified(credentials, attributes.gid, attributes.mode));
    ClearSetIdBits(credentials, inode);
  }
  if (uid != attributes.uid && attributes.type == FileType::kRegular)
    inode.last_base_of_former_owner = GetLastBaseId(operation.transaction);
  const QuotaLimits limits = credentials.uid == 0 ? QuotaLimits::kIgnore : QuotaLimits::kEnforce;
  return ChangeChargedInode(operation.transaction, inode, limits, [&] {
    attributes.uid = uid;
    attributes.gid = gid;
  });
}

// The kernel's check proves no unknown group, because it uses the inode's cached gid, which may be stale. The
// bit of a directory only passes on its gid.
bool MayKeepSetGroupIdBit(const CallerCredentials& credentials, const Inode& inode) {
  return (credentials.has_unknown_groups && inode.IsDirectory()) ||
         MaySetGroupId(credentials, inode.attributes.gid);
}

Result<void> ChangeMode(Operation& operation, Inode& inode, uint32_t mode) {
  const CallerCredentials& credentials = operation.credentials();
  const FileAttributes& attributes = inode.attributes;
  if (attributes.type == FileType::kSymlink) {
    return MakeError(ErrorCode::kUnsupported, "the mode of symlink inode {} is fixed", attributes.inode);
  }
  FAIRFS_RETURN_IF_ERROR(CheckOwner(credentials, inode));
  FAIRFS_RETURN_IF_ERROR(CheckGroupIdVerified(credentials, attributes.gid, mode));
  SetMode(inode, MayKeepSetGroupIdBit(credentials, inode) ? mode : mode & ~S_ISGID);
  if (inode.writer_uid.value_or(credentials.uid) == credentials.uid || inode.writer_count == 0) return {};
  // Another user can write at any moment, which would clear the set-id bits.
  const uint32_t requested_mode = attributes.mode;
  ClearSetIdBits(credentials, inode);
  if (attributes.mode == requested_mode || !operation.may_wait) return {};
  operation.blocking_file = inode.GetId();  // A mount closes its handles in the background.
  return MakeError(ErrorCode::kUnavailable, "another user has inode {} open for writing", inode.GetId());
}

Result<void> ChangeTimes(Operation& operation, Inode& inode, const SetAttributesRequest& request) {
  const std::optional<TimeUpdate>& access = request.access_time;
  const std::optional<TimeUpdate>& modification = request.modification_time;
  if (Result<void> is_owner = CheckOwner(operation.credentials(), inode); !is_owner) {
    if ((access && !access->is_now) || (modification && !modification->is_now)) return is_owner;
    FAIRFS_RETURN_IF_ERROR(CheckAccess(operation.credentials(), inode, W_OK));
  }
  const WallTime now = operation.transaction.time();
  if (access) inode.attributes.access_time = access->is_now ? now : access->time;
  if (modification) {
    inode.attributes.modification_time = modification->is_now ? now : modification->time;
    inode.report_floor = now + operation.clock_offset;
  }
  return {};
}

// Returns the inode at `path` if the caller has the access `mask` to its extended attribute `name`.
Result<Inode> ResolveAttributeOwner(Operation& operation, const PathReference& path, std::string_view name,
                                    uint32_t mask) {
  constexpr std::string_view kPrefix = "user.";
  if (name.size() > kMaxNameLength) {
    return MakeError(ErrorCode::kNameTooLong, "attribute name length {} exceeds {}", name.size(),
                     kMaxNameLength);
  }
  if (!name.starts_with(kPrefix)) {
    return MakeError(ErrorCode::kUnsupported, "attribute name '{}' does not begin with '{}'", name, kPrefix);
  }
  if (name == kPrefix || name.find('\0') != std::string_view::npos) {
    return MakeError(ErrorCode::kInvalidArgument, "the attribute name is empty or contains a null byte");
  }
  Result<Inode> inode = ResolveInode(operation, path, /*follow_symlink=*/true);
  if (inode) FAIRFS_RETURN_IF_ERROR(CheckAccess(operation.credentials(), *inode, mask));
  return inode;
}

Result<ExtendedAttributeReply> GetAcl(Operation& operation, const GetExtendedAttributeRequest& request) {
  const Result<Inode> inode = ResolveInode(operation, request.path, /*follow_symlink=*/true);
  if (!inode) return ForwardError(inode);
  const Acl& acl = request.name == kAccessAclAttribute ? inode->access_acl : inode->default_acl;
  if (acl.empty()) return MakeError(ErrorCode::kNoAttribute, "attribute '{}' does not exist", request.name);
  return ExtendedAttributeReply{FormatAcl(acl)};
}

// As on Linux, `request.mode` is ignored, and the removal of a missing ACL succeeds.
Result<EmptyReply> SetAcl(Operation& operation, const SetExtendedAttributeRequest& request) {
  Result<Acl> acl = ParseAcl(request.value.value_or(""));
  if (!acl) return ForwardError(acl);
  Result<Inode> inode = ResolveInode(operation, request.path, /*follow_symlink=*/true);
  if (!inode) return ForwardError(inode);
  if (inode->attributes.type == FileType::kSymlink) {
    return MakeError(ErrorCode::kUnsupported, "symlink inode {} cannot have an ACL", inode->GetId());
  }
  const bool is_default = request.name == kDefaultAclAttribute;
  if (is_default && !inode->IsDirectory() && !acl->empty()) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "inode {} is not a directory, so it cannot have a default ACL", inode->GetId());
  }
  FAIRFS_RETURN_IF_ERROR(CheckOwner(operation.credentials(), *inode));
  if (!is_default && !acl->empty() && !MayKeepSetGroupIdBit(operation.credentials(), *inode)) {
    FAIRFS_RETURN_IF_ERROR(
        CheckGroupIdVerified(operation.credentials(), inode->attributes.gid, inode->attributes.mode));
    inode->attributes.mode &= ~S_ISGID;
  }
  FAIRFS_RETURN_IF_ERROR(ChangeChargedInode(operation.transaction, *inode, QuotaLimits::kEnforce, [&] {
    if (is_default) {
      inode->default_acl = std::move(*acl);
    } else {
      SetAccessAcl(*inode, std::move(*acl));
    }
  }));
  inode->attributes.change_time = operation.transaction.time();
  StoreInode(operation.transaction, *inode);
  return EmptyReply();
}

}  // namespace

bool HasUnauditedSetIdBits(const Inode& inode) {
  return (inode.attributes.mode & (S_ISUID | S_ISGID)) != 0 && inode.NeedsAudit();
}

Result<void> WaitForAuditOfSetIdBits(Operation& operation, const Inode& inode) {
  return HasUnauditedSetIdBits(inode) ? WaitForAudit(operation, inode) : Result<void>();
}

void ClearSetIdBits(const Credentials& credentials, Inode& inode) {
  uint32_t& mode = inode.attributes.mode;
  const bool keeps_group_id = (mode & S_IXGRP) == 0 && MaySetGroupId(credentials, inode.attributes.gid);
  mode &= ~(S_ISUID | (keeps_group_id ? 0 : S_ISGID));
}

void AddWriterUid(Inode& inode, uint32_t uid) {
  inode.writer_uid = inode.writer_uid.value_or(uid) == uid ? uid : kAnyUid;
}

Result<EmptyReply> Execute(Operation& operation, const RecordAccessRequest& request) {
  const CallerCredentials& credentials = operation.credentials();
  const Result<HandleRecord> handle = LoadHandle(operation, request.file, request.handle);
  Result<Inode> inode =
      handle ? LoadInode(operation.transaction, request.file) : LoadReachableInode(operation, request.file);
  if (!inode) return ForwardError(inode);
  if (!handle || (request.is_write && !handle->is_writable)) {
    FAIRFS_RETURN_IF_ERROR(CheckAccess(credentials, *inode, request.is_write ? W_OK : R_OK));
  }
  FileAttributes& attributes = inode->attributes;
  const WallTime now = operation.transaction.time();
  if (request.is_write) {
    if (request.extends_file) FAIRFS_RETURN_IF_ERROR(CheckQuota(operation.transaction, *inode, 1));
    const uint32_t old_mode = attributes.mode;
    if (credentials.uid != 0 && attributes.type == FileType::kRegular) ClearSetIdBits(credentials, *inode);
    // The writer may have inherited root's descriptor.
    const std::optional<uint32_t> old_writer_uid = inode->writer_uid;
    if (credentials.uid != 0 && handle && handle->is_writable) AddWriterUid(*inode, credentials.uid);
    if (attributes.mode == old_mode && inode->writer_uid == old_writer_uid) return EmptyReply();
    if (attributes.mode != old_mode) attributes.change_time = now;
  } else {
    if (!IsAccessTimeStale(attributes, now)) return EmptyReply();
    attributes.access_time = now;
  }
  StoreInode(operation.transaction, *inode);
  return EmptyReply();
}

Result<FileAttributes> Execute(Operation& operation, const StatRequest& request) {
  const Result<Inode> inode = ResolveInode(operation, request.path, request.follow_symlink);
  if (!inode) return ForwardError(inode);
  FAIRFS_RETURN_IF_ERROR(CheckAccess(operation.credentials(), *inode, request.access_mask));
  FAIRFS_RETURN_IF_ERROR(operation.WaitForTruncation(*inode));
  FAIRFS_RETURN_IF_ERROR(WaitForAuditOfSetIdBits(operation, *inode));
  return inode->GetAttributes();
}

Result<FileAttributes> Execute(Operation& operation, const SetAttributesRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckLockHandle(operation));
  Result<Inode> inode = ResolveInode(operation, request.path, request.follow_symlink);
  if (!inode) return ForwardError(inode);
  FAIRFS_RETURN_IF_ERROR(operation.WaitForTruncation(*inode));
  FileAttributes& attributes = inode->attributes;
  const bool changes_owner = request.uid || request.gid;
  const bool changes_times = request.access_time || request.modification_time;
  if (!changes_owner && !changes_times && !request.mode) return inode->GetAttributes();
  if (changes_owner) {
    FAIRFS_RETURN_IF_ERROR(ChangeOwner(operation, *inode, request.uid.value_or(attributes.uid),
                                       request.gid.value_or(attributes.gid)));
  }
  if (request.mode) FAIRFS_RETURN_IF_ERROR(ChangeMode(operation, *inode, *request.mode & ALLPERMS));
  if (changes_times) FAIRFS_RETURN_IF_ERROR(ChangeTimes(operation, *inode, request));
  // A later audit would undo the change.
  if (request.modification_time) FAIRFS_RETURN_IF_ERROR(WaitForAudit(operation, *inode));
  if (request.mode) FAIRFS_RETURN_IF_ERROR(WaitForAuditOfSetIdBits(operation, *inode));
  attributes.change_time = operation.transaction.time();
  StoreInode(operation.transaction, *inode);
  return inode->GetAttributes();
}

Result<ExtendedAttributeReply> Execute(Operation& operation, const GetExtendedAttributeRequest& request) {
  if (IsAclAttribute(request.name)) return GetAcl(operation, request);
  const Result<Inode> inode = ResolveAttributeOwner(operation, request.path, request.name, R_OK);
  if (!inode) return ForwardError(inode);
  std::optional<std::string> value = operation.transaction.Get<std::string>(
      MakeKey(Table::kExtendedAttribute, inode->GetId(), request.name));
  if (!value) return MakeError(ErrorCode::kNoAttribute, "attribute '{}' does not exist", request.name);
  return ExtendedAttributeReply{std::move(*value)};
}

Result<EmptyReply> Execute(Operation& operation, const SetExtendedAttributeRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckLockHandle(operation));
  if (IsAclAttribute(request.name)) return SetAcl(operation, request);
  if (request.value && request.name == kWriteBehindAttribute)
    FAIRFS_RETURN_IF_ERROR(ParseSize(*request.value));
  if (request.value && request.value->size() > kMaxExtendedAttributeSize) {
    return MakeError(ErrorCode::kLimitExceeded, "attribute size {} exceeds {}", request.value->size(),
                     kMaxExtendedAttributeSize);
  }
  Result<Inode> inode = ResolveAttributeOwner(operation, request.path, request.name, W_OK);
  if (!inode) return ForwardError(inode);
  if (!inode->IsDirectory() && inode->attributes.type != FileType::kRegular) {
    return MakeError(ErrorCode::kNotPermitted, "inode {} is neither a file nor a directory", inode->GetId());
  }
  if (inode->IsDirectory() && (inode->attributes.mode & S_ISVTX) != 0) {
    FAIRFS_RETURN_IF_ERROR(CheckOwner(operation.credentials(), *inode));
  }
  Transaction& transaction = operation.transaction;
  std::string key = MakeKey(Table::kExtendedAttribute, inode->GetId(), request.name);
  const std::optional<std::string> old_value = transaction.Get<std::string>(key);
  const bool exists = old_value.has_value();
  if (!exists && (!request.value || request.mode == ExtendedAttributeMode::kReplace)) {
    return MakeError(ErrorCode::kNoAttribute, "attribute '{}' does not exist", request.name);
  }
  if (exists && request.value && request.mode == ExtendedAttributeMode::kCreate) {
    return MakeError(ErrorCode::kAlreadyExists, "attribute '{}' already exists", request.name);
  }
  if (!exists && ++inode->extended_attribute_count > kMaxExtendedAttributeCount) {
    return MakeError(ErrorCode::kNoSpace, "inode {} has {} attributes", inode->GetId(),
                     kMaxExtendedAttributeCount);
  }
  FAIRFS_RETURN_IF_ERROR(ChangeChargedInode(transaction, *inode, QuotaLimits::kEnforce, [&] {
    if (old_value) inode->extended_attribute_bytes -= request.name.size() + old_value->size();
    if (request.value) inode->extended_attribute_bytes += request.name.size() + request.value->size();
  }));
  if (request.value) {
    transaction.Put(std::move(key), *request.value);
  } else {
    transaction.Erase(std::move(key));
    --inode->extended_attribute_count;
  }
  inode->attributes.change_time = transaction.time();
  StoreInode(transaction, *inode);
  return EmptyReply();
}

Result<ExtendedAttributeNames> Execute(Operation& operation, const ListExtendedAttributesRequest& request) {
  const Result<Inode> inode = ResolveInode(operation, request.path, /*follow_symlink=*/true);
  if (!inode) return ForwardError(inode);
  ExtendedAttributeNames reply;
  if (!inode->access_acl.empty()) reply.names.emplace_back(kAccessAclAttribute);
  if (!inode->default_acl.empty()) reply.names.emplace_back(kDefaultAclAttribute);
  for (const KeyValue& entry :
       operation.transaction.ScanValues(MakePrefixRange(MakeKey(Table::kExtendedAttribute, inode->GetId())),
                                        inode->extended_attribute_count)) {
    if (std::string name = GetKeyText(entry.key, 1); name != kArchiveSourceAttribute)
      reply.names.push_back(std::move(name));
  }
  return reply;
}

Result<LayoutPolicy> Execute(Operation& operation, const GetLayoutPolicyRequest& request) {
  Result<Inode> inode = ResolveInode(operation, request.path, /*follow_symlink=*/true);
  if (!inode) return ForwardError(inode);
  return std::move(inode->policy);
}

Result<PoolChoices> Execute(Operation& operation, const GetPoolPolicyRequest& request) {
  const Result<Inode> inode = ResolveInode(operation, request.path, /*follow_symlink=*/true);
  if (!inode) return ForwardError(inode);
  const ClusterMap& map = operation.cluster.map();
  const PoolPolicy& pools = inode->pools;
  return PoolChoices{{std::string(GetPoolName(map, GetWritePool(map, pools))), !pools.write_pool},
                     {std::string(GetPoolName(map, GetCapacityPool(map, pools))), !pools.capacity_pool}};
}

Result<EmptyReply> Execute(Operation& operation, const SetLayoutPolicyRequest& request) {
  FAIRFS_RETURN_IF_ERROR(operation.cluster.ValidatePolicy(request.policy));
  Result<Inode> inode = ResolveInode(operation, request.path, /*follow_symlink=*/true);
  if (!inode) return ForwardError(inode);
  FAIRFS_RETURN_IF_ERROR(CheckOwner(operation.credentials(), *inode));
  inode->policy = request.policy;
  FAIRFS_RETURN_IF_ERROR(
      ParsePoolChoice(operation.cluster.map(), request.write_pool, inode->pools.write_pool));
  const ClusterMap& map = operation.cluster.map();
  std::optional<PoolId>& pool = inode->pools.capacity_pool;
  const std::optional<PoolId> old_pool = pool;
  FAIRFS_RETURN_IF_ERROR(ParsePoolChoice(map, request.capacity_pool, pool));
  // Chunks count in no job's part of a flash drive, and never spill.
  if (pool && pool != old_pool && IsFlashPool(map, *pool) && !IsFlashPool(map, GetCapacityPool(map)) &&
      !operation.peer.is_server) {
    return MakeError(ErrorCode::kNotPermitted,
                     "uid {} needs the cluster key to keep migrated data in flash pool '{}'",
                     operation.peer.uid, GetPoolName(map, *pool));
  }
  inode->attributes.change_time = operation.transaction.time();
  StoreInode(operation.transaction, *inode);
  return EmptyReply();
}

}  // namespace fairfs
