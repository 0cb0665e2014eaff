// The functions of tree_node.h that take a node of each side.
#include "cli/file_data.h"
#include "cli/local_io.h"
#include "cli/tree_node.h"
#include "client/threaded_client.h"

namespace fairfs {
namespace {

constexpr uint32_t kPrivateMode = S_IRUSR | S_IWUSR;

struct LocalInput {
  FileDescriptor descriptor;
  struct stat status {};
};

struct RemoteInput {
  std::unique_ptr<File> file;
  uint64_t size = 0;
};

Result<LocalInput> OpenInput(const LocalNode& node) {
  Result<FileDescriptor> descriptor = node.OpenForReading();
  if (!descriptor) return ForwardError(descriptor);
  LocalInput input{std::move(*descriptor)};
  FAIRFS_RETURN_IF_ERROR(
      CheckSystemCall(fstat(input.descriptor.get(), &input.status), "inspect", node.path()));
  return input;
}

Result<RemoteInput> OpenInput(CopySession& session, const RemoteNode& node) {
  Result<std::unique_ptr<File>> file =
      OpenFile(session.client(), {.path = {node.GetId()}, .keeps_access_time = session.keeps_access_times()},
               session.options());
  if (!file) return ForwardError(file);
  const Result<FileAttributes> attributes = (*file)->Stat(session.options());
  if (!attributes) return ForwardError(attributes);
  return RemoteInput{std::move(*file), attributes->size};
}

}  // namespace

Result<RemoteNode> CopyContents(CopySession& session, const LocalNode& source, const RemoteNode& directory,
                                const std::string& name) {
  const Result<LocalInput> input = OpenInput(source);
  if (!input) return ForwardError(input);
  const Result<std::unique_ptr<File>> file = OpenFile(session.client(),
                                                      {.path = {directory.GetId(), name},
                                                       .is_writable = true,
                                                       .create = true,
                                                       .exclusive = true,
                                                       .mode = kPrivateMode},
                                                      session.options());
  if (!file) return ForwardError(file);
  FAIRFS_RETURN_IF_ERROR(UploadData(session, input->descriptor.get(), input->status, source.path(), **file));
  // The directory decides the group and can restrict the mode, so these values make the caller set both.
  return RemoteNode(session, JoinPath(directory.path(), name),
                    {.inode = (*file)->GetInode(), .mode = 0, .uid = geteuid(), .gid = kAnyUid});
}

Result<LocalNode> CopyContents(CopySession& session, const RemoteNode& source, const LocalNode& directory,
                               const std::string& name) {
  const Result<RemoteInput> input = OpenInput(session, source);
  if (!input) return ForwardError(input);
  const std::string path = JoinPath(directory.path(), name);
  Result<LocalNode> copy = LocalNode::Adopt(
      openat(directory.descriptor(), name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, kPrivateMode),
      path);
  if (!copy) return copy;
  FAIRFS_RETURN_IF_ERROR(DownloadData(session, *input->file, input->size, copy->descriptor(), path));
  FAIRFS_RETURN_IF_ERROR(FlushOutput(copy->descriptor(), path));
  return copy->Refresh();
}

Result<bool> HaveEqualContents(CopySession& session, const LocalNode& local, const RemoteNode& remote) {
  const Result<LocalInput> local_input = OpenInput(local);
  if (!local_input) return ForwardError(local_input);
  const Result<RemoteInput> remote_input = OpenInput(session, remote);
  if (!remote_input) return ForwardError(remote_input);
  if (std::cmp_not_equal(local_input->status.st_size, remote_input->size)) return false;
  return CompareData(session, *remote_input->file, remote_input->size, local_input->descriptor.get(),
                     local.path());
}

Result<bool> IsSameNode(CopySession& session, const LocalNode& local, const RemoteNode& remote) {
  if (local.attributes().inode != remote.attributes().inode) return false;
  return IsSameFile(session.client(), {local.descriptor()}, {remote.GetId()},
                    /*follows_remote_symlink=*/false, session.options());
}

}  // namespace fairfs
