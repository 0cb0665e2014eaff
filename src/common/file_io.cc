#include "common/file_io.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <filesystem>

#include "common/file_descriptor.h"

namespace fairfs {

Result<std::string> ReadSmallFile(const std::string& path, size_t max_size) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return MakeSystemError(errno, "cannot open " + path);
  std::string contents;
  std::array<char, 16384> block{};
  while (contents.size() <= max_size) {
    const ssize_t length = read(file.get(), block.data(), block.size());
    if (length < 0) return MakeSystemError(errno, "cannot read " + path);
    if (length == 0) return contents;
    contents.append(block.data(), length);
  }
  return MakeError(ErrorCode::kLimitExceeded, "{} is longer than the limit of {} bytes", path, max_size);
}

Result<void> ReplaceFile(const std::string& path, std::string_view contents) {
  const std::string temporary_path = path + ".new";
  const FileDescriptor file(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644));
  if (!file) return MakeSystemError(errno, "cannot create " + temporary_path);
  while (!contents.empty()) {
    const ssize_t length = write(file.get(), contents.data(), contents.size());
    if (length < 0) return MakeSystemError(errno, "cannot write " + temporary_path);
    contents.remove_prefix(length);
  }
  if (fsync(file.get()) != 0) return MakeSystemError(errno, "cannot write " + temporary_path);
  return RenameDurably(temporary_path, path);
}

Result<void> RenameDurably(const std::string& source_path, const std::string& path) {
  if (rename(source_path.c_str(), path.c_str()) != 0) return MakeSystemError(errno, "cannot replace " + path);
  const std::string parent = std::filesystem::absolute(path).parent_path();
  const FileDescriptor directory(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory || fsync(directory.get()) != 0) {
    return MakeSystemError(errno, "cannot sync " + parent);
  }
  return {};
}

Result<void> CreateFileWithMode(const std::string& path, std::string_view contents, uint32_t mode) {
  // The file gets its name only when it is complete, so a crash cannot leave a truncated one.
  std::string temporary_path = path + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file) return MakeSystemError(errno, "cannot create " + path);
  const std::filesystem::path parent = std::filesystem::path(path).parent_path() / ".";
  const FileDescriptor directory(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const bool is_created = directory &&
                          write(file.get(), contents.data(), contents.size()) == std::ssize(contents) &&
                          fchmod(file.get(), mode) == 0 && fsync(file.get()) == 0 &&
                          link(temporary_path.c_str(), path.c_str()) == 0 && fsync(directory.get()) == 0;
  const int error_number = errno;
  unlink(temporary_path.c_str());
  if (!is_created) return MakeSystemError(error_number, "cannot create " + path);
  return {};
}

Result<void> CreateDirectories(const std::string& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) return MakeSystemError(error.value(), "cannot create directory " + path);
  return {};
}

}  // namespace fairfs
