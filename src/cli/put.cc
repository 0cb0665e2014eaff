// Copies local files and trees into the file system.
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <deque>
#include <filesystem>
#include <future>

#include "cli/copy_session.h"
#include "common/buffer.h"
#include "common/file_descriptor.h"

namespace fairfs {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kPermissionBits = 07777;
// These run after an interruption too, so they must not wait long.
const CallOptions kCleanupOptions{.timeout = 5s};

// Returns the number of bytes read, which is less than `data.size()` only at the end of the input. A negative
// `offset` reads at the current position.
Result<size_t> ReadLocal(int descriptor, const std::string& path, off_t offset, std::span<char> data) {
  size_t position = 0;
  while (position < data.size()) {
    const size_t length = data.size() - position;
    const ssize_t count = offset < 0 ? read(descriptor, &data[position], length)
                                     : pread(descriptor, &data[position], length, offset + position);
    if (count < 0) return MakeSystemError(errno, "cannot read " + path);
    if (count == 0) break;
    position += count;
  }
  return position;
}

// Includes the last byte, because writing it sets the size of the copy.
std::vector<DataRange> ListLocalDataRanges(int descriptor, uint64_t size) {
  std::vector<DataRange> ranges;
  for (uint64_t offset = 0; offset < size;) {
    const off_t begin = lseek(descriptor, static_cast<off_t>(offset), SEEK_DATA);
    if (begin < 0 && errno == ENXIO) break;
    const off_t end = begin < 0 ? -1 : lseek(descriptor, begin, SEEK_HOLE);
    if (end < 0) return {{0, size}};
    // The rest of the last chunk is copied anyway.
    offset = AlignUp(std::max<uint64_t>(end, offset + 1), CopySession::kChunkSize);
    ranges.push_back({static_cast<uint64_t>(begin), offset});
  }
  ranges.push_back({size - 1, size});
  return ranges;
}

class Uploader {
 public:
  explicit Uploader(Client& client) : session_(client), client_(client) {}

  Result<void> Run(const std::string& local, const std::string& remote, bool is_directory) {
    FAIRFS_RETURN_IF_ERROR(session_.tasks().Run(
        [&] { return is_directory ? PutDirectory(local, remote) : PutFile(local, remote); }));
    // Children come first, because a parent's final mode may deny access to them.
    std::ranges::sort(final_modes_, std::greater());
    for (const auto& [path, mode] : final_modes_) {
      FAIRFS_RETURN_IF_ERROR(AddPathToError(path, client_.SetAttributes(path, {.mode = mode})));
    }
    return {};
  }

 private:
  Result<void> PutDirectory(const std::string& local, const std::string& remote) {
    std::error_code error;
    const auto mode = static_cast<uint32_t>(fs::status(local, error).permissions()) & kPermissionBits;
    if (error) return MakeSystemError(error.value(), local);
    FAIRFS_RETURN_IF_ERROR(AddPathToError(remote, MakeDirectory(remote, mode)));
    for (fs::directory_iterator entry(local, error); !error && entry != fs::directory_iterator();
         entry.increment(error)) {
      session_.tasks().Add([this, entry = *entry, remote] {
        return PutEntry(entry, JoinPath(remote, entry.path().filename()));
      });
    }
    if (error) return MakeSystemError(error.value(), "cannot list " + local);
    return {};
  }

  Result<void> MakeDirectory(const std::string& remote, uint32_t mode) {
    Result<void> made = client_.MakeDirectory(remote, mode | S_IRWXU, session_.options());
    if (!made && made.error().code == ErrorCode::kAlreadyExists) {
      const Result<FileAttributes> existing = client_.Stat(remote, true, session_.options());
      if (existing && existing->type == FileType::kDirectory) return {};
    }
    const std::lock_guard lock(mutex_);
    if (made && (mode & S_IRWXU) != S_IRWXU) final_modes_.emplace_back(remote, mode);
    return made;
  }

  Result<void> PutEntry(const fs::directory_entry& entry, const std::string& remote) {
    FAIRFS_RETURN_IF_ERROR(session_.CheckInterruption());
    std::error_code error;
    if (entry.is_symlink(error)) return PutSymlink(entry.path(), remote);
    if (entry.is_directory(error)) return PutDirectory(entry.path(), remote);
    if (entry.is_regular_file(error)) return PutFile(entry.path(), remote);
    if (error) return MakeSystemError(error.value(), entry.path().native());
    fmt::print(stderr, "skipped {}, which is not a file, directory or symlink\n",
               EscapeText(entry.path().native()));
    return {};
  }

  Result<void> PutSymlink(const std::string& local, const std::string& remote) {
    std::error_code error;
    const std::string target = fs::read_symlink(local, error);
    if (error) return MakeSystemError(error.value(), "cannot read the symlink " + local);
    const std::string temporary = session_.MakeTemporaryPath(remote);
    return Publish(temporary, remote, client_.MakeSymlink(target, temporary, session_.options()));
  }

  Result<void> PutFile(const std::string& local, const std::string& remote) {
    const FileDescriptor input(open(local.c_str(), O_RDONLY | O_CLOEXEC));
    struct stat status {};
    if (!input || fstat(input.get(), &status) != 0) {
      return MakeSystemError(errno, "cannot open " + local);
    }
    const std::string temporary = session_.MakeTemporaryPath(remote);
    return Publish(temporary, remote, WriteFile(input.get(), status, local, temporary));
  }

  Result<void> WriteFile(int input, const struct stat& status, const std::string& local,
                         const std::string& remote) {
    // Further handles need write permission, and writes clear the set-id bits.
    const uint32_t mode = S_ISREG(status.st_mode) ? status.st_mode & kPermissionBits : 0644;
    const uint32_t initial_mode = (mode & ACCESSPERMS) | S_IWUSR;
    const Result<std::unique_ptr<File>> file = client_.Open(
        remote, {.write = true, .create = true, .exclusive = true, .mode = initial_mode}, session_.options());
    if (!file) return ForwardError(file);
    const auto reservation = session_.ReserveMemory(status.st_size);
    // Pipes and the files of /proc have no meaningful size.
    Result<void> copied =
        S_ISREG(status.st_mode) && static_cast<uint64_t>(status.st_size) > CopySession::kChunkSize
            ? CopyLargeFile(input, status.st_size, local, remote, **file)
            : CopyStream(input, status, local, **file);
    if (!copied) std::ignore = (*file)->Close(kCleanupOptions);
    if (!copied || mode == initial_mode) return copied;
    return client_.SetAttributes(remote, {.mode = mode}, session_.options());
  }

  Result<void> CopyLargeFile(int input, uint64_t size, const std::string& local, const std::string& remote,
                             File& file) {
    const auto open_handle = [&] {
      return client_.Open(remote, {.read = false, .write = true}, session_.options());
    };
    return session_.CopyChunks(file, size, ListLocalDataRanges(input, size), open_handle,
                               [&](File& handle, uint64_t offset, std::span<char> data) -> Result<void> {
                                 const Result<size_t> length =
                                     ReadLocal(input, local, static_cast<off_t>(offset), data);
                                 if (!length) return ForwardError(length);
                                 if (*length < data.size())
                                   return MakeError(ErrorCode::kIoError, "{} shrank during the copy", local);
                                 return handle.Write(offset, data, session_.options());
                               });
  }

  // Reads in order, and writes several chunks at a time.
  Result<void> CopyStream(int input, const struct stat& status, const std::string& local, File& file) {
    const auto write_chunk = [&](uint64_t offset, const Buffer& data) -> Result<void> {
      FAIRFS_RETURN_IF_ERROR(file.Write(offset, data.view(), session_.options()));
      session_.CountBytes(data.size());
      return {};
    };
    std::deque<std::future<Result<void>>> writes;
    // The extra byte detects the end of a small file in one read.
    uint64_t buffer_size = CopySession::kChunkSize;
    if (S_ISREG(status.st_mode)) buffer_size = std::min<uint64_t>(buffer_size, status.st_size + 1);
    for (uint64_t offset = 0;; offset += std::exchange(buffer_size, CopySession::kChunkSize)) {
      if (writes.size() == CopySession::kChunkThreadCount) {
        FAIRFS_RETURN_IF_ERROR(writes.front().get());
        writes.pop_front();
      }
      const Buffer data = Buffer::Allocate(buffer_size);
      const Result<size_t> length = ReadLocal(input, local, -1, {data.data(), data.size()});
      if (!length) return ForwardError(length);
      FAIRFS_RETURN_IF_ERROR(session_.CheckInterruption());
      if (*length < data.size()) {
        FAIRFS_RETURN_IF_ERROR(write_chunk(offset, data.Slice(0, *length)));
        break;
      }
      writes.push_back(std::async(std::launch::async, write_chunk, offset, data));
    }
    for (auto& pending_write : writes) FAIRFS_RETURN_IF_ERROR(pending_write.get());
    return file.Close(session_.options());
  }

  // Renames `temporary` to `remote` if it has been written, and otherwise removes it.
  Result<void> Publish(const std::string& temporary, const std::string& remote, Result<void> written) {
    if (written) written = client_.Rename(temporary, remote, RenameMode::kReplace, session_.options());
    if (written) {
      session_.CountFile();
    } else {
      std::ignore = client_.Unlink(temporary, kCleanupOptions);
    }
    return AddPathToError(remote, std::move(written));
  }

  CopySession session_;
  Client& client_;
  std::mutex mutex_;
  std::vector<std::pair<std::string, uint32_t>> final_modes_;  // Of directories that deny their owner access.
};

}  // namespace

Result<void> PutPath(Client& client, const CopyArguments& arguments) {
  struct stat status {};
  if (stat(arguments.source.c_str(), &status) != 0) return MakeSystemError(errno, arguments.source);
  const bool is_directory = S_ISDIR(status.st_mode);
  if (is_directory && !arguments.is_recursive) {
    return MakeError(ErrorCode::kIsDirectory, "{} is a directory; use -r", arguments.source);
  }
  const Result<FileAttributes> existing = client.Stat(arguments.destination);
  const std::optional<std::string> remote =
      ChooseDestination(arguments, existing && existing->type == FileType::kDirectory, is_directory);
  if (!remote) return MakeError(ErrorCode::kNotDirectory, "{} is not a directory", arguments.destination);
  return Uploader(client).Run(arguments.source, *remote, is_directory);
}

}  // namespace fairfs
