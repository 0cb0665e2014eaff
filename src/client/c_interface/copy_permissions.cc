// fairfs_copy_permissions.
#include "client/access_rights.h"
#include "client/c_interface/conversions.h"
#include "client/threaded_client.h"
#include "protocol/namespace_messages.h"
#include "protocol/trash_messages.h"

using namespace fairfs;

namespace {

Result<void> CopyUserAttributes(ClientRuntime& runtime, FileId source, FileId destination,
                                const CallOptions& options) {
  const auto listing = runtime.CallMetadata(ListExtendedAttributesRequest{.path = {source}}, options);
  if (!listing) return ForwardError(listing);
  for (const std::string& name : listing->names) {
    if (!name.starts_with("user.")) continue;
    const auto reply =
        runtime.CallMetadata(GetExtendedAttributeRequest{.path = {source}, .name = name}, options);
    // Unlike an ACL, a user attribute needs read permission.
    if (!reply && reply.error().code == ErrorCode::kPermissionDenied) continue;
    if (!reply) return ForwardError(reply);
    FAIRFS_RETURN_IF_ERROR(runtime.CallMetadata(
        SetExtendedAttributeRequest{.path = {destination}, .name = name, .value = reply->value}, options));
  }
  return {};
}

// `destination` keeps what it has inherited where `source` has no setting.
Result<void> CopyLayout(ClientRuntime& runtime, FileId source, FileId destination,
                        const CallOptions& options) {
  const Result<PoolChoices> pools = runtime.CallMetadata(GetPoolPolicyRequest{.path = {source}}, options);
  if (!pools) return ForwardError(pools);
  Result<LayoutPolicy> policy = runtime.CallMetadata(GetLayoutPolicyRequest{.path = {source}}, options);
  if (policy && policy->stripe_unit == 0 && policy->stripe_count == 0 && policy->servers.empty()) {
    if (pools->write_pool.is_default && pools->capacity_pool.is_default) return {};
    policy = runtime.CallMetadata(GetLayoutPolicyRequest{.path = {destination}}, options);
  }
  if (!policy) return ForwardError(policy);
  SetLayoutPolicyRequest request{.path = {destination}, .policy = std::move(*policy)};
  if (!pools->write_pool.is_default) request.write_pool = pools->write_pool.name;
  if (!pools->capacity_pool.is_default) request.capacity_pool = pools->capacity_pool.name;
  auto result = runtime.CallMetadata(request, options);
  // Only an administrator may choose flash for migrated data.
  if (!result && result.error().code == ErrorCode::kNotPermitted && std::exchange(request.capacity_pool, {}))
    result = runtime.CallMetadata(std::move(request), options);
  FAIRFS_RETURN_IF_ERROR(result);
  return {};
}

// As after a rename, a time that `source` only inherits follows the new parent.
Result<void> CopyTrashPolicy(ClientRuntime& runtime, FileId source, FileId destination,
                             const CallOptions& options) {
  Result<TrashPolicy> policy =
      runtime.CallMetadata(GetTrashPolicyRequest{.path = {source}, .omits_inherited = true}, options);
  if (!policy) return ForwardError(policy);
  if (!policy->retention && !policy->min_age) return {};
  if (runtime.caller().credentials.uid != 0 && policy->retention > kMaxUserTrashRetention)
    policy->retention = kMaxUserTrashRetention;
  FAIRFS_RETURN_IF_ERROR(
      runtime.CallMetadata(SetTrashPolicyRequest{.path = {destination}, .policy = *policy}, options));
  return {};
}

Result<void> CopyPermissions(ClientRuntime& runtime, const PathReference& source_path,
                             const PathReference& destination_path, const CallOptions& options) {
  const auto source = runtime.CallMetadata(StatRequest{.path = source_path, .follow_symlink = true}, options);
  if (!source) return ForwardError(source);
  if (source->type != FileType::kDirectory)
    return MakeError(ErrorCode::kNotDirectory, "the source {} is not a directory", source_path.path);
  const auto destination =
      runtime.CallMetadata(StatRequest{.path = destination_path, .follow_symlink = true}, options);
  if (!destination) return ForwardError(destination);
  const FileId id{destination->inode};
  for (const auto copy : {CopyUserAttributes, CopyLayout, CopyTrashPolicy})
    FAIRFS_RETURN_IF_ERROR(copy(runtime, FileId{source->inode}, id, options));
  FAIRFS_RETURN_IF_ERROR(CopyAccessRights(runtime, *source, id, options));
  const auto changed = runtime.CallMetadata(SetAttributesRequest{.path = {id}, .uid = source->uid}, options);
  if (!changed && changed.error().code != ErrorCode::kNotPermitted) return ForwardError(changed);
  return {};
}

}  // namespace

int fairfs_copy_permissions(fairfs_client* client, const char* source, const char* destination,
                            const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && source != nullptr && destination != nullptr);
  for (const char* path : {source, destination}) {
    if (const Result<void> checked = CheckPathIsNotEmpty(path); !checked) return ReportResult(checked);
  }
  return fairfs_copy_permissions_at(client, kRootDirectory.value, source, kRootDirectory.value, destination,
                                    call);
}

int fairfs_copy_permissions_at(fairfs_client* client, uint64_t source_directory, const char* source,
                               uint64_t destination_directory, const char* destination,
                               const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && source != nullptr && destination != nullptr);
  return ReportResult(CopyPermissions(GetRuntime(*client->client), {FileId{source_directory}, source},
                                      {FileId{destination_directory}, destination},
                                      ConvertCallOptions(call)));
}
