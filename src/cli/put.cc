// Copies local files and trees into the file system.
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <iostream>

#include "cli/copy_session.h"
#include "cli/file_data.h"
#include "cli/local_io.h"
#include "cli/symlink_check.h"
#include "client/access_rights.h"
#include "client/threaded_client.h"
#include "common/file_descriptor.h"

namespace fairfs {
namespace {

constexpr uint32_t kPermissionBits = ACCESSPERMS | S_ISVTX;

struct LocalSource {
  FileDescriptor descriptor;
  struct stat status {};
  std::string path;
  bool is_inherited = false;  // Like a redirected standard input. It is a stream whatever its file type.

  uint32_t GetKeptSetIdBits(const FileAttributes& copy) const {
    return fairfs::GetKeptSetIdBits({.mode = status.st_mode, .uid = status.st_uid, .gid = status.st_gid},
                                    copy);
  }
};

// Takes `descriptor`, which is negative if a system call has just failed.
Result<std::shared_ptr<LocalSource>> MakeSource(int descriptor, const std::string& path) {
  const int error_number = errno;
  if (descriptor < 0) return MakeSystemError(error_number, "cannot open " + path);
  auto source = std::make_shared<LocalSource>();
  source->descriptor = FileDescriptor(descriptor);
  if (fstat(descriptor, &source->status) != 0) return MakeSystemError(errno, path);
  source->path = path;
  return source;
}

class Uploader {
 public:
  explicit Uploader(Client& client) : session_(client), client_(client), runtime_(GetRuntime(client)) {}

  Result<void> Run(const std::shared_ptr<LocalSource>& source, const std::string& remote) {
    FAIRFS_RETURN_IF_ERROR(session_.tasks().Run([&] {
      return PutSource(source, {{.path = remote}, remote});
    }));
    // Children come first, because a parent's final mode may deny access to them.
    std::ranges::reverse(final_modes_);
    for (const auto& [path, mode] : final_modes_) {
      FAIRFS_RETURN_IF_ERROR(AddPathToError(path.text, SetMode(path.reference, mode)));
    }
    return {};
  }

 private:
  template <typename Request>
  Result<void> Send(Request request, const CallOptions& options) {
    FAIRFS_RETURN_IF_ERROR(runtime_.CallMetadata(std::move(request), options));
    return {};
  }

  Result<void> SetMode(const PathReference& path, uint32_t mode) {
    return Send(SetAttributesRequest{.path = path, .mode = mode}, session_.options());
  }

  PathReference MakeTemporaryPath(const RemotePath& remote) {
    return {remote.reference.base, session_.MakeTemporaryPath(remote.reference.path)};
  }

  Result<void> CheckDistinct(const LocalPath& local, const RemotePath& remote, std::string_view problem) {
    const Result<bool> is_same = AddPathToError(
        remote.text,
        IsSameFile(client_, local, remote.reference, /*follows_remote_symlink=*/false, session_.options()));
    if (!is_same) return ForwardError(is_same);
    if (*is_same) return MakeError(ErrorCode::kInvalidArgument, "{}: {}", remote.text, problem);
    return {};
  }

  Result<void> PutSource(const std::shared_ptr<LocalSource>& source, const RemotePath& remote) {
    if (S_ISDIR(source->status.st_mode)) return PutDirectory(source, remote);
    FAIRFS_RETURN_IF_ERROR(
        CheckDistinct({source->descriptor.get()}, remote, "the source and destination are one file"));
    const PathReference temporary = MakeTemporaryPath(remote);
    return Publish(temporary, remote,
                   S_ISREG(source->status.st_mode) && !source->is_inherited
                       ? WriteFile(*source, temporary, source->status.st_mode & kPermissionBits)
                       : WriteStream(*source, temporary, remote));
  }

  // Starts again if another program replaces `remote` meanwhile.
  Result<void> KeepAccessRights(const RemotePath& remote, FileAttributes replaced, FileId copy) {
    while (true) {
      replaced.mode &= ACCESSPERMS;
      Result<void> copied = CopyAccessRights(runtime_, replaced, copy, session_.options());
      if (copied || ClassifyError(copied.error().code) != ErrorClass::kPermanent) return copied;
      const Result<FileAttributes> current =
          runtime_.CallMetadata(StatRequest{.path = remote.reference}, session_.options());
      if (!current || current->inode == replaced.inode || current->type != FileType::kRegular) return copied;
      replaced = *current;
    }
  }

  // A stream has no access rights that could be kept, and must not make a private file readable.
  Result<FileId> WriteStream(const LocalSource& source, const PathReference& temporary,
                             const RemotePath& remote) {
    Result<FileAttributes> replaced =
        runtime_.CallMetadata(StatRequest{.path = remote.reference}, session_.options());
    if (!replaced && replaced.error().code != ErrorCode::kNotFound) return ForwardError(replaced);
    if (!replaced || replaced->type != FileType::kRegular) {
      if (S_ISREG(source.status.st_mode))
        return WriteFile(source, temporary, source.status.st_mode & kPermissionBits);
      const mode_t mask = umask(0);
      umask(mask);
      return WriteFile(source, temporary, 0644 & ~mask);
    }
    // This precedes the stream, which can last longer than the replaced file.
    const Result<std::unique_ptr<File>> file = CreateFile(temporary, S_IRUSR | S_IWUSR);
    if (!file) return ForwardError(file);
    const FileId id{(*file)->GetInode()};
    FAIRFS_RETURN_IF_ERROR(KeepAccessRights(remote, *replaced, id));
    FAIRFS_RETURN_IF_ERROR(UploadData(session_, source.descriptor.get(), source.status, source.path, **file));
    return id;
  }

  Result<void> PutDirectory(const std::shared_ptr<LocalSource>& source, const RemotePath& remote) {
    if (root_ && source->status.st_ino == root_->reference.base.value) {
      FAIRFS_RETURN_IF_ERROR(
          CheckDistinct({source->descriptor.get(), "."}, *root_, "cannot copy a directory into itself"));
    }
    const Result<FileId> id = AddPathToError(remote.text, MakeDirectory(*source, remote));
    if (!id) return ForwardError(id);
    if (!root_) root_ = RemotePath{{*id}, remote.text};
    const Result<std::vector<std::string>> names = ListLocalNames(source->descriptor.get(), source->path);
    if (!names) return ForwardError(names);
    for (const std::string& name : *names) {
      session_.tasks().Add([this, source, child = RemotePath{{*id, name}, JoinPath(remote.text, name)}] {
        const std::string& child_name = child.reference.path;
        return PutEntry({source->descriptor.get(), child_name, JoinPath(source->path, child_name)}, child);
      });
    }
    return {};
  }

  Result<FileId> MakeDirectory(const LocalSource& source, const RemotePath& remote) {
    const uint32_t mode = source.status.st_mode & kPermissionBits;
    const Result<FileAttributes> made = runtime_.CallMetadata(
        MakeNodeRequest{.path = remote.reference, .mode = mode | S_IRWXU}, session_.options());
    if (!made) {
      if (made.error().code != ErrorCode::kAlreadyExists) return ForwardError(made);
      const Result<FileAttributes> existing =
          runtime_.CallMetadata(StatRequest{.path = remote.reference}, session_.options());
      if (!existing || existing->type != FileType::kDirectory) return ForwardError(made);
      return FileId{existing->inode};
    }
    const FileId id{made->inode};
    const uint32_t final_mode = (made->mode & (mode | ~S_IRWXU)) | source.GetKeptSetIdBits(*made);
    const std::lock_guard lock(mutex_);
    if (final_mode != made->mode) final_modes_.emplace_back(RemotePath{{id}, remote.text}, final_mode);
    return id;
  }

  Result<void> PutEntry(const LocalPath& local, const RemotePath& remote) {
    FAIRFS_RETURN_IF_ERROR(session_.CheckInterruption());
    struct stat status {};
    if (fstatat(local.directory, local.name.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0)
      return MakeSystemError(errno, local.text);
    if (S_ISLNK(status.st_mode)) return PutSymlink(local, remote);
    if (!S_ISDIR(status.st_mode) && !S_ISREG(status.st_mode)) {
      std::cerr << fmt::format("skipped {}, which is not a file, directory or symlink\n",
                               EscapeText(local.text));
      return {};
    }
    const Result<std::shared_ptr<LocalSource>> source =
        MakeSource(openat(local.directory, local.name.c_str(),
                          O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_NOCTTY | O_CLOEXEC),
                   local.text);
    if (!source) return ForwardError(source);
    if ((((*source)->status.st_mode ^ status.st_mode) & S_IFMT) != 0)
      return MakeError(ErrorCode::kIoError, "the type of {} changed during the copy", local.text);
    return PutSource(*source, remote);
  }

  Result<void> PutSymlink(const LocalPath& local, const RemotePath& remote) {
    FAIRFS_RETURN_IF_ERROR(CheckDistinct(local, remote, MakeSymlinkToDestinationError().message));
    if (faccessat(local.directory, local.name.c_str(), F_OK, 0) != 0) {
      const Result<FileAttributes> replaced = runtime_.CallMetadata(
          StatRequest{.path = remote.reference, .follow_symlink = false}, session_.options());
      if (!replaced && replaced.error().code != ErrorCode::kNotFound) return ForwardError(replaced);
      if (replaced && replaced->type == FileType::kRegular)
        return AddPathToError(remote.text, Result<void>(tl::unexpected(MakeUnknownSymlinkTargetError())));
    }
    std::string target(kMaxPathLength + 1, '\0');
    const ssize_t length = readlinkat(local.directory, local.name.c_str(), target.data(), target.size());
    if (length < 0) return MakeSystemError(errno, "cannot read the symlink " + local.text);
    target.resize(length);
    const PathReference temporary = MakeTemporaryPath(remote);
    const Result<FileAttributes> symlink = runtime_.CallMetadata(
        MakeNodeRequest{{}, temporary, FileType::kSymlink, ACCESSPERMS, target}, session_.options());
    return Publish(temporary, remote,
                   symlink ? Result<FileId>(FileId{symlink->inode}) : ForwardError(symlink));
  }

  Result<std::unique_ptr<File>> CreateFile(const PathReference& remote, uint32_t mode) {
    return OpenFile(client_,
                    {.path = remote, .is_writable = true, .create = true, .exclusive = true, .mode = mode},
                    session_.options());
  }

  Result<FileId> WriteFile(const LocalSource& source, const PathReference& remote, uint32_t mode) {
    const struct stat& status = source.status;
    const bool is_regular = S_ISREG(status.st_mode);
    // Further handles need write permission, and writes clear the set-id bits.
    const uint32_t initial_mode = (mode & ACCESSPERMS) | S_IWUSR;
    const Result<std::unique_ptr<File>> file = CreateFile(remote, initial_mode);
    if (!file) return ForwardError(file);
    const PathReference inode{FileId{(*file)->GetInode()}};
    FAIRFS_RETURN_IF_ERROR(UploadData(session_, source.descriptor.get(), status, source.path, **file));
    if (is_regular && (status.st_mode & (S_ISUID | S_ISGID)) != 0) {
      const Result<FileAttributes> copy =
          runtime_.CallMetadata(StatRequest{.path = inode}, session_.options());
      if (!copy) return ForwardError(copy);
      mode |= source.GetKeptSetIdBits(*copy);
    }
    if (mode != initial_mode) FAIRFS_RETURN_IF_ERROR(SetMode(inode, mode));
    return inode.base;
  }

  // Renames `temporary` to `remote` if it has been written, and otherwise removes it.
  Result<void> Publish(const PathReference& temporary, const RemotePath& remote,
                       const Result<FileId>& written) {
    Result<void> renamed = written ? session_.CheckInterruption() : ForwardError(written);
    const std::optional<FileId> renamed_id = renamed ? std::optional(*written) : std::nullopt;
    if (renamed) renamed = Send(RenameRequest{{}, temporary, remote.reference}, session_.options());
    if (!renamed) {
      renamed = ResolveFailure(
          renamed.error(),
          session_.RemoveTemporary(temporary, /*is_directory=*/false, remote.reference, renamed_id),
          temporary.path);
    }
    if (renamed) session_.CountFile();
    return AddPathToError(remote.text, std::move(renamed));
  }

  CopySession session_;
  Client& client_;
  ClientRuntime& runtime_;
  std::optional<RemotePath> root_;  // Of the copy. It is set before a second task exists.
  std::mutex mutex_;
  // Of the new directories that deny their owner access or have set-id bits. Parents come first.
  std::vector<std::pair<RemotePath, uint32_t>> final_modes_;
};

// Follows the symlinks in the last component of `path`.
Result<std::string> ResolveSymlinks(Client& client, std::string path) {
  constexpr int kMaxSymlinkCount = 40;
  for (int symlink_count = 0; symlink_count <= kMaxSymlinkCount; ++symlink_count) {
    const Result<FileAttributes> attributes = client.Stat(path, /*follow_symlink=*/false);
    if (!attributes && attributes.error().code != ErrorCode::kNotFound) return ForwardError(attributes);
    if (!attributes || attributes->type != FileType::kSymlink) return path;
    const Result<std::string> target = client.ReadLink(path);
    if (!target) return ForwardError(target);
    path.resize(target->starts_with('/') ? 0 : path.rfind('/') + 1);
    path += *target;
  }
  return MakeError(ErrorCode::kSymlinkLoop, "the path leads through more than {} symlinks", kMaxSymlinkCount);
}

}  // namespace

Result<void> PutPath(Client& client, const CopyArguments& arguments) {
  const std::optional<int> descriptor = FindNamedDescriptor(arguments.source);
  const Result<std::shared_ptr<LocalSource>> source = MakeSource(
      descriptor ? dup(*descriptor) : open(arguments.source.c_str(), O_RDONLY | O_CLOEXEC), arguments.source);
  if (!source) return ForwardError(source);
  (*source)->is_inherited = descriptor.has_value();
  const bool is_directory = S_ISDIR((*source)->status.st_mode);
  if (is_directory && !arguments.is_recursive) {
    return MakeError(ErrorCode::kIsDirectory, "{} is a directory; use -r", arguments.source);
  }
  const Result<FileAttributes> existing = client.Stat(arguments.destination);
  const std::optional<std::string> remote =
      ChooseDestination(arguments, existing && existing->type == FileType::kDirectory, is_directory);
  if (!remote) return MakeError(ErrorCode::kNotDirectory, "{} is not a directory", arguments.destination);
  if (is_directory || (existing && existing->type == FileType::kDirectory))
    return Uploader(client).Run(*source, *remote);
  // As with cp, a symlink that is named as the destination of a file is followed, and not replaced.
  const Result<std::string> resolved = AddPathToError(*remote, ResolveSymlinks(client, *remote));
  if (!resolved) return ForwardError(resolved);
  if (!existing && *resolved != *remote)
    return MakeError(ErrorCode::kNotFound, "the destination {} is a dangling symlink", *remote);
  return Uploader(client).Run(*source, *resolved);
}

}  // namespace fairfs
