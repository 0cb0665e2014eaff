// fairfs_copy_permissions.
#include <sys/stat.h>

#include <algorithm>

#include "client/c_interface/conversions.h"
#include "client/threaded_client.h"
#include "protocol/namespace_messages.h"

using namespace fairfs;

namespace {

// Returns false if the caller may not make the change.
Result<bool> TrySetAttributes(Client& client, const std::string& path, const AttributeChanges& changes,
                              const CallOptions& options) {
  const Result<void> changed = client.SetAttributes(path, changes, options);
  if (!changed && changed.error().code != ErrorCode::kNotPermitted) return ForwardError(changed);
  return changed.has_value();
}

Result<void> CopyPermissions(Client& source_client, const std::string& source, Client& client,
                             const std::string& destination, const CallOptions& options) {
  const Result<FileAttributes> attributes = source_client.Stat(source, /*follow_symlink=*/true, options);
  if (!attributes) return ForwardError(attributes);
  if (attributes->type != FileType::kDirectory)
    return MakeError(ErrorCode::kNotDirectory, "the source {} is not a directory", source);
  const Result<std::vector<std::string>> names = source_client.ListExtendedAttributes(source, options);
  if (!names) return ForwardError(names);
  const auto copy_attribute = [&](const std::string& name) -> Result<void> {
    const Result<std::string> value = source_client.GetExtendedAttribute(source, name, options);
    // Unlike an ACL, a user attribute needs read permission.
    if (!value && value.error().code == ErrorCode::kPermissionDenied && name.starts_with("user.")) return {};
    if (!value) return ForwardError(value);
    return client.SetExtendedAttribute(destination, name, *value, options);
  };
  for (const std::string& name : *names) {
    if (name.starts_with("user.")) FAIRFS_RETURN_IF_ERROR(copy_attribute(name));
  }
  const Result<Layout> layout = source_client.GetLayout(source, options);
  if (!layout) return ForwardError(layout);
  if (layout->stripe_unit != 0 || layout->stripe_count != 0 || !layout->servers.empty())
    FAIRFS_RETURN_IF_ERROR(client.SetLayout(destination, *layout, options));
  const Result<bool> has_group = TrySetAttributes(client, destination, {.gid = attributes->gid}, options);
  if (!has_group) return ForwardError(has_group);
  for (const std::string_view name : {kDefaultAclAttribute, kAccessAclAttribute}) {
    // The destination may have inherited an ACL that the source lacks.
    FAIRFS_RETURN_IF_ERROR(*has_group && std::ranges::count(*names, name) != 0
                               ? copy_attribute(std::string(name))
                               : client.SetExtendedAttribute(destination, std::string(name), {}, options));
  }
  uint32_t mode = attributes->mode & ALLPERMS;
  if (!*has_group) {
    // Whoever the source's group class restricts now belongs to the class of others.
    const uint32_t other_bits = std::ranges::count(*names, kAccessAclAttribute) != 0 ? 0 : mode >> 3;
    mode &= S_ISUID | S_ISVTX | S_IRWXU | (other_bits & S_IRWXO);
    mode |= (mode & S_IRWXO) << 3;  // The destination's group had at least these permissions.
  }
  FAIRFS_RETURN_IF_ERROR(client.SetAttributes(destination, {.mode = mode}, options));
  FAIRFS_RETURN_IF_ERROR(TrySetAttributes(client, destination, {.uid = attributes->uid}, options));
  return {};
}

}  // namespace

int fairfs_copy_permissions(fairfs_client* client, const char* source, const char* destination,
                            const fairfs_call_options* call) {
  return fairfs_copy_permissions_at(client, kRootDirectory.value, source, kRootDirectory.value, destination,
                                    call);
}

int fairfs_copy_permissions_at(fairfs_client* client, uint64_t source_directory, const char* source,
                               uint64_t destination_directory, const char* destination,
                               const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && source != nullptr && destination != nullptr);
  return ReportResult(CopyPermissions(*CreateRelativeClient(*client->client, FileId{source_directory}),
                                      source,
                                      *CreateRelativeClient(*client->client, FileId{destination_directory}),
                                      destination, ConvertCallOptions(call)));
}
