// Copies files and trees out of the file system.
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <deque>
#include <filesystem>
#include <future>

#include "cli/copy_session.h"
#include "common/buffer.h"
#include "common/file_descriptor.h"

namespace fairfs {
namespace {

// The copy belongs to the caller, so set-id bits are not kept.
constexpr uint32_t kFileModeBits = ACCESSPERMS;

// A negative `offset` writes at the current position.
Result<void> WriteLocal(int descriptor, const std::string& path, off_t offset, std::span<const char> data) {
  for (size_t position = 0; position < data.size();) {
    const size_t length = data.size() - position;
    const ssize_t count = offset < 0 ? write(descriptor, &data[position], length)
                                     : pwrite(descriptor, &data[position], length, offset + position);
    if (count < 0) return MakeSystemError(errno, "cannot write " + path);
    position += count;
  }
  return {};
}

bool IsZero(std::span<const char> data) {
  return data.empty() || (data[0] == 0 && std::memcmp(data.data(), data.data() + 1, data.size() - 1) == 0);
}

Result<void> CheckSystemCall(int status, std::string_view action, const std::string& path) {
  if (status == 0) return {};
  const int error_number = errno;
  return MakeSystemError(error_number, fmt::format("cannot {} {}", action, path));
}

class Downloader {
 public:
  explicit Downloader(Client& client) : session_(client), client_(client) {}

  Result<void> Run(const std::string& remote, const FileAttributes& attributes, const std::string& local) {
    FAIRFS_RETURN_IF_ERROR(session_.tasks().Run([&] { return GetEntry(remote, attributes, local); }));
    // Children come first, because a parent's final mode may deny access to them.
    std::ranges::sort(final_modes_, std::greater());
    for (const auto& [path, mode] : final_modes_) {
      FAIRFS_RETURN_IF_ERROR(CheckSystemCall(chmod(path.c_str(), mode), "set the mode of", path));
    }
    return {};
  }

  // Writes to a pipe or a device, which must not be replaced.
  Result<void> Stream(const std::string& remote, const std::string& local) {
    const Result<std::unique_ptr<File>> file = client_.Open(remote, {}, session_.options());
    if (!file) return ForwardError(file);
    const FileDescriptor output(local == "-" ? dup(STDOUT_FILENO)
                                             : open(local.c_str(), O_WRONLY | O_CLOEXEC));
    FAIRFS_RETURN_IF_ERROR(CheckSystemCall(output ? 0 : -1, "open", local));
    const Result<FileAttributes> attributes = (*file)->Stat(session_.options());
    if (!attributes) return ForwardError(attributes);
    const auto read_chunk = [&](uint64_t offset) -> Result<Buffer> {
      Buffer data = Buffer::Allocate(std::min(CopySession::kChunkSize, attributes->size - offset));
      FAIRFS_RETURN_IF_ERROR(ReadChunk(**file, offset, {data.data(), data.size()}));
      return data;
    };
    std::deque<std::future<Result<Buffer>>> reads;
    for (uint64_t offset = 0; offset < attributes->size || !reads.empty(); reads.pop_front()) {
      for (; offset < attributes->size && reads.size() < CopySession::kChunkThreadCount;
           offset += CopySession::kChunkSize) {
        reads.push_back(std::async(std::launch::async, read_chunk, offset));
      }
      const Result<Buffer> data = reads.front().get();
      if (!data) return ForwardError(data);
      FAIRFS_RETURN_IF_ERROR(WriteLocal(output.get(), local, -1, data->view()));
      session_.CountBytes(data->size());
    }
    return {};
  }

 private:
  Result<void> GetEntry(const std::string& remote, const FileAttributes& attributes,
                        const std::string& local) {
    FAIRFS_RETURN_IF_ERROR(session_.CheckInterruption());
    if (attributes.type == FileType::kDirectory) return GetDirectory(remote, attributes.mode, local);
    if (attributes.type != FileType::kRegular && attributes.type != FileType::kSymlink) {
      fmt::print(stderr, "skipped {}, which is not a file, directory or symlink\n", EscapeText(remote));
      return {};
    }
    const std::string temporary = session_.MakeTemporaryPath(local);
    Result<void> copied = attributes.type == FileType::kSymlink ? GetSymlink(remote, temporary, local)
                                                                : GetFile(remote, temporary, local);
    if (copied) copied = CheckSystemCall(rename(temporary.c_str(), local.c_str()), "replace", local);
    if (copied) {
      session_.CountFile();
    } else {
      unlink(temporary.c_str());
    }
    return AddPathToError(remote, std::move(copied));
  }

  Result<void> GetDirectory(const std::string& remote, uint32_t mode, const std::string& local) {
    Result<std::vector<DirectoryEntry>> entries =
        AddPathToError(remote, client_.List(remote, session_.options()));
    if (!entries) return ForwardError(entries);
    if (mkdir(local.c_str(), S_IRWXU) == 0) {
      const std::lock_guard lock(mutex_);
      final_modes_.emplace_back(local, mode);
    } else {
      // An existing symlink is not followed, so the copy stays inside the destination.
      const int error_number = errno;
      struct stat status {};
      if (lstat(local.c_str(), &status) != 0 || !S_ISDIR(status.st_mode)) {
        return MakeSystemError(error_number, "cannot create the directory " + local);
      }
    }
    for (DirectoryEntry& entry : *entries) {
      session_.tasks().Add([this, remote, local, entry = std::move(entry)] {
        return GetEntry(JoinPath(remote, entry.name), entry.attributes, JoinPath(local, entry.name));
      });
    }
    return {};
  }

  Result<void> GetSymlink(const std::string& remote, const std::string& temporary, const std::string& local) {
    const Result<std::string> target = client_.ReadLink(remote, session_.options());
    if (!target) return ForwardError(target);
    return CheckSystemCall(symlink(target->c_str(), temporary.c_str()), "create", local);
  }

  Result<void> GetFile(const std::string& remote, const std::string& temporary, const std::string& local) {
    const auto open_handle = [&] { return client_.Open(remote, {}, session_.options()); };
    const Result<std::unique_ptr<File>> file = open_handle();
    if (!file) return ForwardError(file);
    const Result<FileAttributes> attributes = (*file)->Stat(session_.options());
    if (!attributes) return ForwardError(attributes);
    const FileDescriptor output(
        open(temporary.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
    FAIRFS_RETURN_IF_ERROR(CheckSystemCall(output ? 0 : -1, "create", local));
    FAIRFS_RETURN_IF_ERROR(
        CheckSystemCall(ftruncate(output.get(), static_cast<off_t>(attributes->size)), "extend", local));
    // A file of one chunk is not worth the request.
    const Result<std::vector<DataRange>> ranges = attributes->size > CopySession::kChunkSize
                                                      ? (*file)->ListDataRanges(session_.options())
                                                      : std::vector<DataRange>{{0, attributes->size}};
    if (!ranges) return ForwardError(ranges);
    const auto reservation = session_.ReserveMemory(attributes->size);
    FAIRFS_RETURN_IF_ERROR(
        session_.CopyChunks(**file, attributes->size, *ranges, open_handle,
                            [&](File& handle, uint64_t offset, std::span<char> data) -> Result<void> {
                              FAIRFS_RETURN_IF_ERROR(ReadChunk(handle, offset, data));
                              if (IsZero(data)) return {};
                              return WriteLocal(output.get(), local, static_cast<off_t>(offset), data);
                            }));
    FAIRFS_RETURN_IF_ERROR(
        CheckSystemCall(fchmod(output.get(), attributes->mode & kFileModeBits), "set the mode of", local));
    // Closing any duplicate reports the delayed write errors of a network file system.
    return CheckSystemCall(close(dup(output.get())), "write", local);
  }

  Result<void> ReadChunk(File& file, uint64_t offset, std::span<char> data) {
    const Result<size_t> length = file.Read(offset, data, session_.options());
    if (!length) return ForwardError(length);
    if (*length < data.size()) return MakeError(ErrorCode::kIoError, "the file shrank during the copy");
    return {};
  }

  CopySession session_;
  Client& client_;
  std::mutex mutex_;
  std::vector<std::pair<std::string, uint32_t>> final_modes_;  // Of the directories that were created.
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
  if (arguments.destination == "-" || (exists && !S_ISDIR(status.st_mode) && !S_ISREG(status.st_mode))) {
    return AddPathToError(remote, Downloader(client).Stream(remote, arguments.destination));
  }
  const std::optional<std::string> local =
      ChooseDestination(arguments, exists && S_ISDIR(status.st_mode), is_directory);
  if (!local) return MakeError(ErrorCode::kNotDirectory, "{} is not a directory", arguments.destination);
  // As with cp, a symlink that is named as the destination of a file is followed, and not replaced.
  std::error_code error;
  const std::string resolved = is_directory ? *local : std::filesystem::canonical(*local, error).native();
  return Downloader(client).Run(remote, *attributes, error ? *local : resolved);
}

}  // namespace fairfs
