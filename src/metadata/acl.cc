#include "metadata/acl.h"

#include <linux/posix_acl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

namespace fairfs {
namespace {

constexpr uint32_t kAclFormatVersion = 2;
constexpr uint32_t kNoId = UINT32_MAX;
constexpr uint16_t kRequiredTags = ACL_USER_OBJ | ACL_GROUP_OBJ | ACL_OTHER;
constexpr uint16_t kNamedTags = ACL_USER | ACL_GROUP;
constexpr size_t kMinimalAclSize = 3;

// Calls `visit(entry, shift)` for the three entries that correspond to the bits `mode >> shift`.
template <typename Visitor>
void ForEachModeEntry(Acl& acl, Visitor visit) {
  if (acl.empty()) return;
  visit(acl.front(), 6);
  visit(acl[acl.size() - 2], 3);  // The mask, or the owning group if there is none.
  visit(acl.back(), 0);
}

// Returns nothing if the caller is in neither a named entry nor the owning group.
std::optional<bool> CheckGroupClass(const Credentials& credentials, const Inode& inode, uint32_t mask) {
  const bool is_in_mask = (mask & ~(inode.attributes.mode >> 3)) == 0;
  std::optional<bool> is_granted;
  for (const AclEntry& entry : inode.access_acl) {
    const bool is_in_entry = (mask & ~entry.permissions) == 0;
    if (entry.tag == ACL_USER && entry.id == credentials.uid) return is_in_entry && is_in_mask;
    if ((entry.tag == ACL_GROUP_OBJ && IsGroupMember(credentials, inode.attributes.gid)) ||
        (entry.tag == ACL_GROUP && IsGroupMember(credentials, entry.id))) {
      if (is_in_entry) return is_in_mask;
      is_granted = false;
    }
  }
  return is_granted;
}

bool IsGrantedByCapability(const Credentials& credentials, const Inode& inode, uint32_t mask) {
  const FileAttributes& attributes = inode.attributes;
  if (credentials.uid == 0 || HasCapability(credentials, CAP_DAC_OVERRIDE, attributes)) {
    return (mask & X_OK) == 0 || inode.IsDirectory() ||
           (attributes.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
  }
  return (inode.IsDirectory() ? (mask & W_OK) == 0 : mask == R_OK) &&
         HasCapability(credentials, CAP_DAC_READ_SEARCH, attributes);
}

// Returns whether membership in some group would grant `mask`.
bool IsGrantedToAnyGroup(const Credentials& credentials, const Inode& inode, uint32_t mask) {
  Credentials member{credentials.uid, credentials.gid, {inode.attributes.gid}};
  for (const AclEntry& entry : inode.access_acl) {
    if (entry.tag == ACL_GROUP) member.groups.push_back(entry.id);
  }
  return IsAccessGranted(member, inode, mask);
}

}  // namespace

Result<Acl> ParseAcl(std::string_view value) {
  const size_t size = value.size();
  uint32_t version = kAclFormatVersion;
  if ((size != 0 && !ConsumeEncoded(value, version)) || version != kAclFormatVersion ||
      value.size() % sizeof(AclEntry) != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "the value of {} bytes is not an ACL of format version {}",
                     size, kAclFormatVersion);
  }
  if (value.size() / sizeof(AclEntry) > kMaxAclEntryCount) {
    return MakeError(ErrorCode::kLimitExceeded, "ACL entry count {} exceeds {}",
                     value.size() / sizeof(AclEntry), kMaxAclEntryCount);
  }
  Acl acl;
  uint32_t tags = 0;
  for (AclEntry entry; ConsumeEncoded(value, entry); acl.push_back(entry)) {
    const bool is_named = entry.tag == ACL_USER || entry.tag == ACL_GROUP;
    const bool is_known = std::has_single_bit(entry.tag) && entry.tag <= ACL_OTHER;
    const bool is_in_order =
        acl.empty() || entry.tag > acl.back().tag || (is_named && entry.tag == acl.back().tag);
    if (!is_known || !is_in_order || entry.permissions > S_IRWXO || (is_named && entry.id == kNoId)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "ACL entry {} (tag {:#x}, id {}, permissions {:o}) is invalid or out of order",
                       acl.size(), entry.tag, entry.id, entry.permissions);
    }
    if (!is_named) entry.id = kNoId;
    tags |= entry.tag;
  }
  const uint32_t required_tags = kRequiredTags | ((tags & kNamedTags) != 0 ? ACL_MASK : 0);
  if (acl.empty() || (tags & required_tags) == required_tags) return acl;
  return MakeError(ErrorCode::kInvalidArgument, "the ACL lacks the entries with the tags {:#x}",
                   required_tags & ~tags);
}

std::string FormatAcl(const Acl& acl) {
  std::string value = Encode(kAclFormatVersion);
  for (const AclEntry& entry : acl) AppendEncoded(entry, value);
  return value;
}

bool IsGroupMember(const Credentials& credentials, uint32_t gid) {
  return credentials.gid == gid || std::ranges::find(credentials.groups, gid) != credentials.groups.end();
}

bool IsMapped(const std::vector<IdRange>& ranges, uint32_t id) {
  return std::ranges::any_of(
      ranges, [&](const IdRange& range) { return id >= range.first && id - range.first < range.count; });
}

bool HasCapability(const Credentials& credentials, int capability) {
  return (credentials.capabilities.mask >> capability & 1) != 0;
}

bool HasCapability(const Credentials& credentials, int capability, const FileAttributes& attributes) {
  return HasCapability(credentials, capability) &&
         IsMapped(credentials.capabilities.mapped_uids, attributes.uid) &&
         IsMapped(credentials.capabilities.mapped_gids, attributes.gid);
}

bool IsAccessGranted(const Credentials& credentials, const Inode& inode, uint32_t mask) {
  mask &= S_IRWXO;
  if (IsGrantedByCapability(credentials, inode, mask)) return true;
  if (credentials.has_unknown_groups && IsGrantedToAnyGroup(credentials, inode, mask)) return true;
  if (!credentials.omitted_groups.empty()) {
    Credentials complete{credentials.uid, credentials.gid, credentials.groups};
    complete.groups.insert(complete.groups.end(), credentials.omitted_groups.begin(),
                           credentials.omitted_groups.end());
    if (!IsAccessGranted(complete, inode, mask)) return false;
  }
  const FileAttributes& attributes = inode.attributes;
  if (credentials.uid == 0) return false;
  uint32_t granted = attributes.mode;
  if (credentials.uid == attributes.uid) {
    granted >>= 6;
  } else if (!inode.access_acl.empty() && (attributes.mode & S_IRWXG) != 0) {  // Linux skips an empty mask.
    if (const std::optional<bool> is_granted = CheckGroupClass(credentials, inode, mask)) return *is_granted;
  } else if (IsGroupMember(credentials, attributes.gid)) {
    granted >>= 3;
  }
  return (mask & ~granted) == 0;
}

void SetAccessAcl(Inode& inode, Acl acl) {
  uint32_t& mode = inode.attributes.mode;
  ForEachModeEntry(acl, [&](const AclEntry& entry, int shift) {
    mode = (mode & ~(S_IRWXO << shift)) | entry.permissions << shift;
  });
  inode.access_acl = acl.size() > kMinimalAclSize ? std::move(acl) : Acl();
}

void SetMode(Inode& inode, uint32_t mode) {
  inode.attributes.mode = mode;
  ForEachModeEntry(inode.access_acl,
                   [&](AclEntry& entry, int shift) { entry.permissions = mode >> shift & S_IRWXO; });
}

void InheritPermissions(Inode& inode, const Inode& directory, uint32_t umask) {
  if (inode.attributes.type == FileType::kSymlink) return;
  Acl acl = directory.default_acl;
  if (acl.empty()) inode.attributes.mode &= ~(umask & ACCESSPERMS);
  if (inode.IsDirectory()) inode.default_acl = acl;
  ForEachModeEntry(acl,
                   [&](AclEntry& entry, int shift) { entry.permissions &= inode.attributes.mode >> shift; });
  SetAccessAcl(inode, std::move(acl));
}

}  // namespace fairfs
