// Copies files and trees out of the file system.
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <deque>
#include <filesystem>
#include <future>
#include <iostream>

#include "cli/copy_session.h"
#include "cli/file_data.h"
#include "cli/local_io.h"
#include "cli/symlink_check.h"
#include "client/threaded_client.h"
#include "common/buffer.h"
#include "common/file_descriptor.h"

namespace fairfs {
namespace {

// The copy belongs to the caller, so set-id bits are not kept.
constexpr uint32_t kFileModeBits = ACCESSPERMS;

struct LocalDirectory {
  FileDescriptor descriptor;
  std::string path;
  std::optional<FileAttributes> source;   // If the copy has created the directory.
  std::atomic<size_t> pending_count = 1;  // Its listing, and the entries that are not yet created.

  // Sets the final mode after the last entry, because that mode may deny the creation of entries.
  Result<void> CompleteEntry() {
    if (--pending_count != 0 || !source) return {};
    struct stat status {};
    FAIRFS_RETURN_IF_ERROR(CheckSystemCall(fstat(descriptor.get(), &status), "inspect", path));
    const uint32_t mode = (source->mode & (ACCESSPERMS | S_ISVTX)) |
                          GetKeptSetIdBits(*source, {.uid = status.st_uid, .gid = status.st_gid});
    return CheckSystemCall(fchmod(descriptor.get(), mode), "set the mode of", path);
  }
};

class Downloader {
 public:
  explicit Downloader(Client& client) : session_(client), client_(client) {}

  Result<void> Run(const std::string& remote, const FileAttributes& attributes, const std::string& local) {
    return session_.tasks().Run([&] {
      return GetEntry({{.path = remote}, remote}, attributes, {AT_FDCWD, local, local});
    });
  }

  // Writes to `descriptor`, or else to the pipe or device `local`, which must not be replaced.
  Result<void> Stream(const std::string& remote, const std::string& local, std::optional<int> descriptor) {
    session_.RestoreSignalActions();
    const Result<std::unique_ptr<File>> file = client_.Open(remote, {}, session_.options());
    if (!file) return ForwardError(file);
    const FileDescriptor output(descriptor ? dup(*descriptor) : open(local.c_str(), O_WRONLY | O_CLOEXEC));
    FAIRFS_RETURN_IF_ERROR(CheckSystemCall(output ? 0 : -1, "open", local));
    const Result<FileAttributes> attributes = (*file)->Stat(session_.options());
    if (!attributes) return ForwardError(attributes);
    // Only a read updates the access time.
    if (attributes->size == 0) FAIRFS_RETURN_IF_ERROR((*file)->Read(0, {}, session_.options()));
    const auto read_chunk = [&](uint64_t offset) {
      return ReadRemoteRange(session_, **file,
                             {offset, std::min(offset + CopySession::kChunkSize, attributes->size)});
    };
    std::deque<std::future<Result<Buffer>>> reads;
    for (uint64_t offset = 0; offset < attributes->size || !reads.empty(); reads.pop_front()) {
      for (; offset < attributes->size && reads.size() < CopySession::kChunkThreadCount;
           offset += CopySession::kChunkSize) {
        reads.push_back(std::async(std::launch::async | std::launch::deferred, read_chunk, offset));
      }
      const Result<Buffer> data = reads.front().get();
      if (!data) return ForwardError(data);
      FAIRFS_RETURN_IF_ERROR(WriteLocal(output.get(), local, -1, data->view()));
      session_.CountBytes(data->size());
    }
    return FlushOutput(output.get(), local);
  }

 private:
  Result<void> GetEntry(const RemotePath& remote, const FileAttributes& attributes, const LocalPath& local) {
    FAIRFS_RETURN_IF_ERROR(session_.CheckInterruption());
    if (attributes.type == FileType::kDirectory) return GetDirectory(remote.text, attributes, local);
    if (attributes.type != FileType::kRegular && attributes.type != FileType::kSymlink) {
      std::cerr << fmt::format("skipped {}, which is not a file, directory or symlink\n",
                               EscapeText(remote.text));
      return {};
    }
    const LocalPath temporary{local.directory, session_.MakeTemporaryPath(local.name), local.text};
    Result<void> copied = attributes.type == FileType::kSymlink ? GetSymlink(remote, temporary, local)
                                                                : GetFile(remote, temporary, local);
    if (copied) {
      copied = CheckSystemCall(
          renameat(local.directory, temporary.name.c_str(), local.directory, local.name.c_str()), "replace",
          local.text);
    }
    if (copied) {
      session_.CountFile();
    } else {
      unlinkat(local.directory, temporary.name.c_str(), 0);
    }
    return AddPathToError(remote.text, std::move(copied));
  }

  Result<void> GetDirectory(const std::string& remote, const FileAttributes& attributes,
                            const LocalPath& local) {
    const FileId id{attributes.inode};
    if (root_ && attributes.inode == root_inode_) {
      FAIRFS_RETURN_IF_ERROR(AddPathToError(
          remote, CheckDistinct({root_->descriptor.get()}, {id}, "cannot copy a directory into itself")));
    }
    Result<std::vector<DirectoryEntry>> entries =
        AddPathToError(remote, ListDirectory(client_, {id}, session_.options()));
    if (!entries) return ForwardError(entries);
    const auto directory = std::make_shared<LocalDirectory>();
    directory->path = local.text;
    const bool is_created = mkdirat(local.directory, local.name.c_str(), S_IRWXU) == 0;
    const int creation_error = errno;
    if (is_created) directory->source = attributes;
    directory->descriptor =
        FileDescriptor(openat(local.directory, local.name.c_str(),
                              (is_created ? O_RDONLY : O_PATH) | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
    if (!directory->descriptor) {
      const int error_number = is_created || errno == EMFILE ? errno : creation_error;
      return MakeSystemError(error_number, "cannot create the directory " + local.text);
    }
    if (!root_) {
      struct stat status {};
      FAIRFS_RETURN_IF_ERROR(
          CheckSystemCall(fstat(directory->descriptor.get(), &status), "inspect", local.text));
      root_ = directory;
      root_inode_ = status.st_ino;
    }
    directory->pending_count += entries->size();
    for (DirectoryEntry& entry : *entries) {
      session_.tasks().Add([this, id, remote, directory, entry = std::move(entry)]() -> Result<void> {
        FAIRFS_RETURN_IF_ERROR(
            GetEntry({{id, entry.name}, JoinPath(remote, entry.name)}, entry.attributes,
                     {directory->descriptor.get(), entry.name, JoinPath(directory->path, entry.name)}));
        return directory->CompleteEntry();
      });
    }
    return directory->CompleteEntry();
  }

  Result<void> GetSymlink(const RemotePath& remote, const LocalPath& temporary, const LocalPath& local) {
    const Result<ReadLinkReply> reply =
        GetRuntime(client_).CallMetadata(ReadLinkRequest{.path = remote.reference}, session_.options());
    if (!reply) return ForwardError(reply);
    FAIRFS_RETURN_IF_ERROR(CheckSystemCall(
        symlinkat(reply->target.c_str(), temporary.directory, temporary.name.c_str()), "create", local.text));
    struct stat replaced {};
    if (fstatat(local.directory, local.name.c_str(), &replaced, AT_SYMLINK_NOFOLLOW) != 0 ||
        !S_ISREG(replaced.st_mode))
      return {};
    const auto is_replaced = [&](int directory, const std::string& path) {
      struct stat status {};
      return fstatat(directory, path.c_str(), &status, 0) == 0 && status.st_dev == replaced.st_dev &&
             status.st_ino == replaced.st_ino;
    };
    FAIRFS_RETURN_IF_ERROR(CheckSymlinkMayReplace(
        client_, remote.text,
        {.matches_inode =
             [&](FileId id) {
               return IsSameFile(client_, local, {id}, /*follows_remote_symlink=*/false, session_.options());
             },
         .matches_local_path = [&](const std::string& path) { return is_replaced(AT_FDCWD, path); }}));
    // The copy of the symlink can also lead to the file, unless this command replaces its target too.
    const bool is_target_copied =
        !reply->target.starts_with('/') && reply->target.find("..") == std::string::npos &&
        GetRuntime(client_).CallMetadata(StatRequest{.path = remote.reference, .follow_symlink = true},
                                         session_.options());
    if (!is_target_copied && is_replaced(temporary.directory, temporary.name))
      return tl::unexpected(MakeSymlinkToDestinationError());
    return {};
  }

  Result<void> CheckDistinct(const LocalPath& local, const PathReference& remote, std::string_view problem) {
    const Result<bool> is_same =
        IsSameFile(client_, local, remote, /*follows_remote_symlink=*/true, session_.options());
    if (!is_same) return ForwardError(is_same);
    if (*is_same) return MakeError(ErrorCode::kInvalidArgument, "{}", problem);
    return {};
  }

  Result<void> GetFile(const RemotePath& remote, const LocalPath& temporary, const LocalPath& destination) {
    const std::string& local = temporary.text;
    const bool is_command_argument = temporary.directory == AT_FDCWD;
    const Result<std::unique_ptr<File>> file = OpenFile(
        client_, {.path = remote.reference, .follow_symlink = is_command_argument}, session_.options());
    if (!file) return ForwardError(file);
    const FileId id{(*file)->GetInode()};
    struct stat replaced {};
    if (fstatat(destination.directory, destination.name.c_str(), &replaced, AT_SYMLINK_NOFOLLOW) == 0 &&
        replaced.st_ino == id.value) {
      FAIRFS_RETURN_IF_ERROR(CheckDistinct(destination, {id}, "the source and destination are one file"));
    }
    const Result<FileAttributes> attributes = (*file)->Stat(session_.options());
    if (!attributes) return ForwardError(attributes);
    const FileDescriptor output(openat(temporary.directory, temporary.name.c_str(),
                                       O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
    FAIRFS_RETURN_IF_ERROR(CheckSystemCall(output ? 0 : -1, "create", local));
    FAIRFS_RETURN_IF_ERROR(DownloadData(session_, **file, attributes->size, output.get(), local));
    FAIRFS_RETURN_IF_ERROR(
        CheckSystemCall(fchmod(output.get(), attributes->mode & kFileModeBits), "set the mode of", local));
    return FlushOutput(output.get(), local);
  }

  CopySession session_;
  Client& client_;
  // Of the copy. They are set before a second task exists.
  std::shared_ptr<LocalDirectory> root_;
  uint64_t root_inode_ = 0;
};

}  // namespace

Result<void> GetPath(Client& client, const CopyArguments& arguments) {
  const std::string& remote = arguments.source;
  const Result<FileAttributes> attributes = AddPathToError(remote, client.Stat(remote));
  if (!attributes) return ForwardError(attributes);
  const bool is_directory = attributes->type == FileType::kDirectory;
  if (is_directory && !arguments.is_recursive) {
    return MakeError(ErrorCode::kIsDirectory, "{} is a directory; use -r", remote);
  }
  struct stat status {};
  const bool exists = stat(arguments.destination.c_str(), &status) == 0;
  std::optional<int> descriptor;
  if (exists && !S_ISDIR(status.st_mode)) descriptor = FindNamedDescriptor(arguments.destination);
  if (arguments.destination == "-") descriptor = STDOUT_FILENO;
  if (descriptor || (exists && !S_ISDIR(status.st_mode) && !S_ISREG(status.st_mode))) {
    return AddPathToError(remote, Downloader(client).Stream(remote, arguments.destination, descriptor));
  }
  const std::optional<std::string> local =
      ChooseDestination(arguments, exists && S_ISDIR(status.st_mode), is_directory);
  if (!local) return MakeError(ErrorCode::kNotDirectory, "{} is not a directory", arguments.destination);
  // As with cp, a symlink that is named as the destination of a file is followed, and not replaced.
  std::error_code error;
  const bool follows_symlink = !is_directory && exists && S_ISREG(status.st_mode);
  const std::string resolved = follows_symlink ? std::filesystem::canonical(*local, error).native() : *local;
  return Downloader(client).Run(remote, *attributes, error ? *local : resolved);
}

}  // namespace fairfs
