// Requests that read and change the attributes of one inode.
#include <sys/stat.h>
#include <unistd.h>

#include "metadata/cluster_state.h"
#include "metadata/operations.h"
#include "metadata/paths.h"

namespace fairfs {
namespace {

Result<void> ChangeOwner(Operation& operation, Inode& inode, uint32_t uid, uint32_t gid) {
  const Credentials& credentials = operation.credentials();
  FileAttributes& attributes = inode.attributes;
  FAIRFS_RETURN_IF_ERROR(CheckOwner(credentials, inode));
  if (credentials.uid != 0 &&
      (uid != attributes.uid || (gid != attributes.gid && !IsGroupMember(credentials, gid)))) {
    return MakeError(ErrorCode::kNotPermitted, "uid {} cannot give inode {} to {}:{}", credentials.uid,
                     attributes.inode, uid, gid);
  }
  if (uid != attributes.uid) {
    const auto byte_count = static_cast<int64_t>(inode.charged_bytes);
    ChargeQuota(operation.transaction, attributes.uid, -byte_count, -1);
    ChargeQuota(operation.transaction, uid, byte_count, 1);
  }
  attributes.uid = uid;
  attributes.gid = gid;
  if (!inode.IsDirectory()) ClearSetIdBits(inode);
  return {};
}

Result<void> ChangeMode(const Credentials& credentials, Inode& inode, uint32_t mode) {
  FileAttributes& attributes = inode.attributes;
  if (attributes.type == FileType::kSymlink) {
    return MakeError(ErrorCode::kUnsupported, "the mode of symlink inode {} is fixed", attributes.inode);
  }
  // The kernel clears the set-id bits in the name of whoever writes to the file.
  const uint32_t changed_bits = mode ^ attributes.mode;
  const bool only_clears_set_id = attributes.type == FileType::kRegular && changed_bits != 0 &&
                                  (changed_bits & ~(attributes.mode & (S_ISUID | S_ISGID))) == 0;
  if (!only_clears_set_id || !CheckAccess(credentials, inode, W_OK)) {
    FAIRFS_RETURN_IF_ERROR(CheckOwner(credentials, inode));
  }
  if (credentials.uid != 0 && !IsGroupMember(credentials, attributes.gid)) mode &= ~S_ISGID;
  attributes.mode = mode;
  return {};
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
    inode.report_floor = now;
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

}  // namespace

void ClearSetIdBits(Inode& inode) {
  uint32_t& mode = inode.attributes.mode;
  mode &= ~(S_ISUID | ((mode & S_IXGRP) != 0 ? S_ISGID : 0));
}

Result<FileAttributes> Execute(Operation& operation, const StatRequest& request) {
  const Result<Inode> inode = ResolveInode(operation, request.path, request.follow_symlink);
  if (!inode) return ForwardError(inode);
  FAIRFS_RETURN_IF_ERROR(CheckAccess(operation.credentials(), *inode, request.access_mask));
  FAIRFS_RETURN_IF_ERROR(operation.WaitForTruncation(*inode));
  return inode->GetAttributes();
}

Result<FileAttributes> Execute(Operation& operation, const SetAttributesRequest& request) {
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
  if (request.mode)
    FAIRFS_RETURN_IF_ERROR(ChangeMode(operation.credentials(), *inode, *request.mode & ALLPERMS));
  if (changes_times) FAIRFS_RETURN_IF_ERROR(ChangeTimes(operation, *inode, request));
  attributes.change_time = operation.transaction.time();
  StoreInode(operation.transaction, *inode);
  return inode->GetAttributes();
}

Result<ExtendedAttributeReply> Execute(Operation& operation, const GetExtendedAttributeRequest& request) {
  const Result<Inode> inode = ResolveAttributeOwner(operation, request.path, request.name, R_OK);
  if (!inode) return ForwardError(inode);
  std::optional<std::string> value = operation.transaction.Get<std::string>(
      MakeKey(Table::kExtendedAttribute, inode->GetId(), request.name));
  if (!value) return MakeError(ErrorCode::kNoAttribute, "attribute '{}' does not exist", request.name);
  return ExtendedAttributeReply{std::move(*value)};
}

Result<EmptyReply> Execute(Operation& operation, const SetExtendedAttributeRequest& request) {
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
  const bool exists = transaction.Get<std::string>(key).has_value();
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
  for (const KeyValue& entry :
       operation.transaction.ScanValues(MakePrefixRange(MakeKey(Table::kExtendedAttribute, inode->GetId())),
                                        inode->extended_attribute_count)) {
    reply.names.push_back(GetKeyText(entry.key, 1));
  }
  return reply;
}

Result<LayoutPolicy> Execute(Operation& operation, const GetLayoutPolicyRequest& request) {
  Result<Inode> inode = ResolveInode(operation, request.path, /*follow_symlink=*/true);
  if (!inode) return ForwardError(inode);
  return std::move(inode->policy);
}

Result<EmptyReply> Execute(Operation& operation, const SetLayoutPolicyRequest& request) {
  FAIRFS_RETURN_IF_ERROR(operation.cluster.ValidatePolicy(request.policy));
  Result<Inode> inode = ResolveInode(operation, request.path, /*follow_symlink=*/true);
  if (!inode) return ForwardError(inode);
  FAIRFS_RETURN_IF_ERROR(CheckOwner(operation.credentials(), *inode));
  inode->policy = request.policy;
  inode->attributes.change_time = operation.transaction.time();
  StoreInode(operation.transaction, *inode);
  return EmptyReply();
}

}  // namespace fairfs
