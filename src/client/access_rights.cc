#include "client/access_rights.h"

#include <sys/stat.h>

#include <algorithm>

#include "protocol/namespace_messages.h"

namespace fairfs {

Result<void> CopyAccessRights(ClientRuntime& runtime, const FileAttributes& source, FileId destination,
                              const CallOptions& options) {
  const PathReference source_path{FileId{source.inode}};
  const Result<ExtendedAttributeNames> listing =
      runtime.CallMetadata(ListExtendedAttributesRequest{.path = source_path}, options);
  if (!listing) return ForwardError(listing);
  const auto has_acl = [&](std::string_view name) { return std::ranges::count(listing->names, name) != 0; };
  const auto regrouped =
      runtime.CallMetadata(SetAttributesRequest{.path = {destination}, .gid = source.gid}, options);
  if (!regrouped && regrouped.error().code != ErrorCode::kNotPermitted) return ForwardError(regrouped);
  for (const std::string_view name : {kDefaultAclAttribute, kAccessAclAttribute}) {
    if (name == kDefaultAclAttribute && source.type != FileType::kDirectory) continue;
    // The destination may have inherited an ACL that the source lacks.
    SetExtendedAttributeRequest request{.path = {destination}, .name = std::string(name)};
    if (regrouped && has_acl(name)) {
      Result<ExtendedAttributeReply> acl = runtime.CallMetadata(
          GetExtendedAttributeRequest{.path = source_path, .name = request.name}, options);
      if (!acl) return ForwardError(acl);
      request.value = std::move(acl->value);
    }
    FAIRFS_RETURN_IF_ERROR(runtime.CallMetadata(std::move(request), options));
  }
  uint32_t mode = source.mode & ALLPERMS;
  if (!regrouped) {
    // Whoever the source's group class restricts now belongs to the class of others.
    const uint32_t other_bits = has_acl(kAccessAclAttribute) ? 0 : mode >> 3;
    mode &= S_ISUID | S_ISVTX | S_IRWXU | (other_bits & S_IRWXO);
    mode |= (mode & S_IRWXO) << 3;  // The destination's group had at least these permissions.
  }
  FAIRFS_RETURN_IF_ERROR(
      runtime.CallMetadata(SetAttributesRequest{.path = {destination}, .mode = mode}, options));
  return {};
}

}  // namespace fairfs
