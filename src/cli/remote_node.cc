#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <deque>

#include "cli/tree_node.h"
#include "client/threaded_client.h"

namespace fairfs {

template <typename Request>
Result<typename Request::Reply> RemoteNode::Call(Request request) const {
  return AddPathToError(path_,
                        GetRuntime(session_->client()).CallMetadata(std::move(request), session_->options()));
}

template <typename Request>
Result<void> RemoteNode::Send(Request request) const {
  FAIRFS_RETURN_IF_ERROR(Call(std::move(request)));
  return {};
}

Result<RemoteNode> RemoteNode::MakeEntry(const std::string& name,
                                         const Result<FileAttributes>& attributes) const {
  if (!attributes) return ForwardError(attributes);
  return RemoteNode(*session_, name.empty() ? path_ : JoinPath(path_, name), *attributes);
}

Result<RemoteNode> RemoteNode::Open(CopySession& session, const std::string& path) {
  const RemoteNode node(session, path, {});
  return node.MakeEntry("", node.Call(StatRequest{.path = {.path = path}, .follow_symlink = true}));
}

Result<std::string> RemoteNode::FindCanonicalPath(CopySession& session, const std::string& path) {
  constexpr int kMaxSymlinkCount = 40;
  const RemoteNode node(session, path, {});
  std::deque<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  std::string resolved;  // Empty for the root.
  for (int symlink_count = 0; !names.empty();) {
    const std::string name = std::move(names.front());
    names.pop_front();
    if (name == ".." && !resolved.empty()) resolved.resize(resolved.rfind('/'));
    if (name == "." || name == "..") continue;
    const PathReference next{.path = fmt::format("{}/{}", resolved, name)};
    const Result<FileAttributes> attributes = node.Call(StatRequest{.path = next, .follow_symlink = false});
    if (!attributes) return ForwardError(attributes);
    if (attributes->type != FileType::kSymlink) {
      resolved = next.path;
      continue;
    }
    if (++symlink_count > kMaxSymlinkCount)
      return MakeError(ErrorCode::kSymlinkLoop, "{} has more than {} symlinks", path, kMaxSymlinkCount);
    const Result<std::string> target = RemoteNode(session, next.path, *attributes).ReadLink();
    if (!target) return ForwardError(target);
    if (target->starts_with('/')) resolved.clear();
    const std::vector<std::string> target_names = absl::StrSplit(*target, '/', absl::SkipEmpty());
    names.insert(names.begin(), target_names.begin(), target_names.end());
  }
  return resolved.empty() ? "/" : resolved;
}

Result<std::string> RemoteNode::DescribeOrigin(const std::string&) const {
  ClientThread& thread = GetRuntime(session_->client()).SelectThread();
  const Result<uint64_t> id = thread.Wait<uint64_t>(
      [&](Callback<uint64_t> done) { thread.core().GetFileSystemId(session_->options(), std::move(done)); });
  if (!id) return ForwardError(id);
  return fmt::format("file system {:x}", *id);
}

Result<std::vector<DirectoryEntry>> RemoteNode::List() const {
  // Without search permission, a listing has no attributes.
  FAIRFS_RETURN_IF_ERROR(Call(StatRequest{.path = {GetId()}, .access_mask = X_OK}));
  return AddPathToError(path_, ListDirectory(session_->client(), {GetId()}, session_->options()));
}

Result<RemoteNode> RemoteNode::OpenEntry(const DirectoryEntry& entry) const {
  return MakeEntry(entry.name, entry.attributes);
}

Result<RemoteNode> RemoteNode::FindEntry(const std::string& name) const {
  return MakeEntry(name, Call(StatRequest{.path = {GetId(), name}}));
}

Result<RemoteNode> RemoteNode::CreateEntry(const std::string& name, const NodeContents& contents) const {
  const uint32_t mode = contents.type == FileType::kDirectory ? S_IRWXU : S_IRUSR | S_IWUSR;
  return MakeEntry(name, Call(MakeNodeRequest{.path = {GetId(), name},
                                              .type = contents.type,
                                              .mode = mode,
                                              .symlink_target = contents.symlink_target,
                                              .device_number = contents.device_number}));
}

Result<void> RemoteNode::LinkEntry(const std::string& name, LinkSource source) const {
  return Send(LinkRequest{.source = {source}, .destination = {GetId(), name}});
}

Result<void> RemoteNode::RenameEntry(const std::string& name, const std::string& new_name,
                                     RenameMode mode) const {
  return Send(RenameRequest{.source = {GetId(), name}, .destination = {GetId(), new_name}, .mode = mode});
}

Result<bool> RemoteNode::RemoveTemporary(const std::string& name, bool is_directory,
                                         const std::string& new_name,
                                         std::optional<FileId> renamed_id) const {
  return session_->RemoveTemporary({GetId(), name}, is_directory, {GetId(), new_name}, renamed_id);
}

Result<std::string> RemoteNode::ReadLink() const {
  Result<ReadLinkReply> reply = Call(ReadLinkRequest{.path = {GetId()}});
  if (!reply) return ForwardError(reply);
  return std::move(reply->target);
}

Result<void> RemoteNode::Change(const NodeChanges& changes) const {
  SetAttributesRequest request{
      .path = {GetId()}, .mode = changes.mode, .uid = changes.uid, .gid = changes.gid};
  if (const auto& times = changes.access_and_modification_time) {
    request.access_time = TimeUpdate{.time = times->first};
    request.modification_time = TimeUpdate{.time = times->second};
  }
  return Send(std::move(request));
}

Result<std::vector<std::string>> RemoteNode::ListExtendedAttributes() const {
  Result<ExtendedAttributeNames> reply = Call(ListExtendedAttributesRequest{.path = {GetId()}});
  if (!reply) return ForwardError(reply);
  return std::move(reply->names);
}

Result<std::string> RemoteNode::GetExtendedAttribute(const std::string& name) const {
  Result<ExtendedAttributeReply> reply = Call(GetExtendedAttributeRequest{.path = {GetId()}, .name = name});
  if (!reply) return ForwardError(reply);
  return std::move(reply->value);
}

Result<void> RemoteNode::SetExtendedAttribute(const std::string& name,
                                              const std::optional<std::string>& value) const {
  Result<void> result = Send(SetExtendedAttributeRequest{.path = {GetId()}, .name = name, .value = value});
  // It means that this inode has too many attributes.
  if (!result && result.error().code == ErrorCode::kNoSpace) result.error().code = ErrorCode::kLimitExceeded;
  return result;
}

}  // namespace fairfs
