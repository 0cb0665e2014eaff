#include "disk/disk_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <filesystem>

#include "common/units.h"
#include "disk/block_device.h"

namespace fairfs {
namespace {

Result<void> AllocateFile(int descriptor, const DiskFileOptions& options) {
  const auto size = static_cast<off_t>(options.create_size);
  const std::string context = fmt::format("cannot create disk {} with size {}", options.path, size);
  if (ftruncate(descriptor, size) != 0) return MakeSystemError(errno, context);
  if (!options.is_sparse && fallocate(descriptor, 0, 0, size) != 0 && errno != EOPNOTSUPP) {
    return MakeSystemError(errno, context);
  }
  const std::filesystem::path parent = std::filesystem::path(options.path).parent_path() / ".";
  const FileDescriptor directory(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory || fsync(descriptor) != 0 || fsync(directory.get()) != 0) {
    return MakeSystemError(errno, context);
  }
  return {};
}

bool IsMemoryBacked(int descriptor) {
  struct stat status {};
  struct statfs file_system {};
  // A block device node lies on devtmpfs, which has the same magic number.
  return fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode) &&
         fstatfs(descriptor, &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

// Returns true if the `length` bytes at the aligned `offset`, which end the file, are readable and all zeros.
bool IsPartialBlockBlank(int descriptor, uint64_t offset, uint64_t length) {
  if (length == 0) return true;
  // O_DIRECT needs an aligned length, and returns the bytes up to the end of the file.
  const Buffer block = Buffer::Allocate(BlockDevice::kBlockSize);
  return pread(descriptor, block.data(), block.size(), static_cast<off_t>(offset)) ==
             static_cast<ssize_t>(length) &&
         block.view().substr(0, length).find_first_not_of('\0') == std::string_view::npos;
}

}  // namespace

Result<FileDescriptor> OpenDiskFile(const DiskFileOptions& options) {
  struct stat status {};
  const bool is_block_device = stat(options.path.c_str(), &status) == 0 && S_ISBLK(status.st_mode);
  // On a block device, O_EXCL fails if the device is mounted or otherwise claimed.
  const int flags = is_block_device ? O_EXCL : options.create_size != 0 ? O_CREAT : 0;
  FileDescriptor file(open(options.path.c_str(), O_RDWR | O_CLOEXEC | flags, 0600));
  if (!file || fstat(file.get(), &status) != 0)
    return MakeSystemError(errno, "cannot open disk " + options.path);
  if (!is_block_device && !S_ISREG(status.st_mode)) {
    return MakeError(ErrorCode::kInvalidArgument, "disk {} is neither a regular file nor a block device",
                     options.path);
  }
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return MakeSystemError(errno, "cannot lock disk " + options.path);
    return MakeError(ErrorCode::kUnavailable, "disk {} is in use by another process", options.path);
  }
  if (!is_block_device && status.st_size == 0 && options.create_size != 0) {
    if (const Result<void> allocated = AllocateFile(file.get(), options); !allocated) {
      unlink(options.path.c_str());
      return ForwardError(allocated);
    }
  }
  // tmpfs has no page cache to bypass, and rejects O_DIRECT before Linux 6.6.
  if (!IsMemoryBacked(file.get()) && fcntl(file.get(), F_SETFL, O_DIRECT) != 0) {
    return MakeSystemError(errno, "cannot enable O_DIRECT on disk " + options.path);
  }
  return file;
}

Result<DiskFile> PrepareDiskFile(const DiskFileOptions& options) {
  Result<FileDescriptor> file = OpenDiskFile(options);
  if (!file) return ForwardError(file);
  const off_t file_size = lseek(file->get(), 0, SEEK_END);
  if (file_size < static_cast<off_t>(BlockDevice::kBlockSize)) {
    return MakeError(ErrorCode::kInvalidArgument, "disk {} has size {}, less than one block", options.path,
                     file_size);
  }
  const uint64_t size = AlignDown(file_size, BlockDevice::kBlockSize);
  const bool is_in_memory = IsMemoryBacked(file->get());
  auto mapping = is_in_memory ? MappedFile::Open(file->get(), size) : nullptr;
  const bool is_tail_blank = IsPartialBlockBlank(file->get(), size, file_size - size);
  return DiskFile{options.path, std::move(*file), size, std::move(mapping), is_tail_blank, is_in_memory};
}

}  // namespace fairfs
