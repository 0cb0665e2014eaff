#include "metadata/rocksdb_files.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <rocksdb/db.h>
#include <unistd.h>

#include <algorithm>

#include "common/file_io.h"

namespace fairfs {
namespace {

namespace fs = std::filesystem;

bool IsManifest(std::string_view name) { return name.starts_with("MANIFEST-"); }

// The other files of a database are created when it is opened.
bool IsCopiedFile(std::string_view name) {
  return name.find('/') == std::string_view::npos && (IsManifest(name) || name.ends_with(".sst"));
}

bool IsDatabaseFile(std::string_view name) {
  return IsCopiedFile(name) || name == "CURRENT" || name.starts_with("OPTIONS-") || name.ends_with(".log");
}

Result<FileDescriptor> OpenPath(const fs::path& path, int flags) {
  FileDescriptor descriptor(open(path.c_str(), flags | O_CLOEXEC, 0600));
  if (descriptor.get() < 0) return MakeSystemError(errno, fmt::format("cannot open {}", path.string()));
  return descriptor;
}

Result<void> SyncPath(const fs::path& path) {
  const Result<FileDescriptor> descriptor = OpenPath(path, O_RDONLY);
  FAIRFS_RETURN_IF_ERROR(descriptor);
  if (fsync(descriptor->get()) == 0) return {};
  return MakeSystemError(errno, fmt::format("cannot flush {}", path.string()));
}

Result<void> ConvertErrorCode(const std::error_code& error, std::string_view action, const fs::path& path) {
  if (!error) return {};
  return MakeSystemError(error.value(), fmt::format("cannot {} {}", action, path.string()));
}

Result<std::vector<std::string>> ListNames(const fs::path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  FAIRFS_RETURN_IF_ERROR(ConvertErrorCode(error, "list", directory));
  return names;
}

Result<void> RemovePath(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  return ConvertErrorCode(error, "remove", path);
}

}  // namespace

Result<void> ConvertStatus(const rocksdb::Status& status) {
  if (status.ok()) return {};
  return MakeError(status.IsCorruption() ? ErrorCode::kCorrupt : ErrorCode::kIoError, "RocksDB: {}",
                   status.ToString());
}

Result<OpenedFiles> OpenLiveFiles(rocksdb::DB& database) {
  FAIRFS_RETURN_IF_ERROR(ConvertStatus(database.DisableFileDeletions()));
  const absl::Cleanup enable_deletions = [&] {
    database.EnableFileDeletions(/*force=*/false).PermitUncheckedError();
  };
  std::vector<std::string> names;
  uint64_t manifest_size = 0;  // The file keeps growing.
  FAIRFS_RETURN_IF_ERROR(
      ConvertStatus(database.GetLiveFiles(names, &manifest_size, /*flush_memtable=*/false)));
  OpenedFiles opened;
  for (const fs::path relative_path : names) {
    const std::string name = relative_path.filename();
    if (!IsCopiedFile(name)) continue;
    const fs::path path = fs::path(database.GetName()) / name;
    Result<FileDescriptor> descriptor = OpenPath(path, O_RDONLY);
    FAIRFS_RETURN_IF_ERROR(descriptor);
    std::error_code error;
    opened.files.push_back({name, IsManifest(name) ? manifest_size : fs::file_size(path, error)});
    FAIRFS_RETURN_IF_ERROR(ConvertErrorCode(error, "get the size of", path));
    opened.descriptors.push_back(std::move(*descriptor));
  }
  return opened;
}

Result<std::string> ReadFilePiece(const FileDescriptor& descriptor, uint64_t offset, size_t length) {
  std::string data(length, '\0');
  const ssize_t count = pread(descriptor.get(), data.data(), length, static_cast<off_t>(offset));
  if (count < 0) return MakeSystemError(errno, "cannot read a file of RocksDB");
  data.resize(count);
  return data;
}

Result<void> RocksDbImport::Discard() const { return RemovePath(GetStagingDirectory()); }

Result<void> RocksDbImport::AppendToFile(const std::string& name, std::string_view data) const {
  if (!IsCopiedFile(name))
    return MakeError(ErrorCode::kProtocolError, "'{}' is neither a table nor a manifest of RocksDB", name);
  FAIRFS_RETURN_IF_ERROR(CreateDirectories(GetStagingDirectory()));
  const fs::path path = GetStagingDirectory() / name;
  const Result<FileDescriptor> descriptor = OpenPath(path, O_WRONLY | O_CREAT | O_APPEND);
  FAIRFS_RETURN_IF_ERROR(descriptor);
  while (!data.empty()) {
    const ssize_t count = write(descriptor->get(), data.data(), data.size());
    if (count < 0) return MakeSystemError(errno, fmt::format("cannot write {}", path.string()));
    data.remove_prefix(count);
  }
  // Keeps a large flush from delaying etcd's fsync on a shared disk. Complete reports any error.
  sync_file_range(descriptor->get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  return {};
}

Result<void> RocksDbImport::Complete() const {
  const Result<std::vector<std::string>> names = ListNames(GetStagingDirectory());
  FAIRFS_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) FAIRFS_RETURN_IF_ERROR(SyncPath(GetStagingDirectory() / name));
  const auto manifest = std::ranges::find_if(*names, IsManifest);
  if (manifest == names->end()) return MakeError(ErrorCode::kCorrupt, "the copied files include no manifest");
  return ReplaceFile(GetStagingDirectory() / "CURRENT", *manifest + "\n");
}

Result<void> RocksDbImport::Commit() const {
  return RenameDurably(GetStagingDirectory(), GetCommittedDirectory());
}

// The committed files are linked, not moved, so a crash at any point allows a repetition.
Result<void> RocksDbImport::Install() const {
  FAIRFS_RETURN_IF_ERROR(Discard());
  std::error_code error;
  if (!fs::exists(GetCommittedDirectory(), error))
    return ConvertErrorCode(error, "find", GetCommittedDirectory());
  const Result<std::vector<std::string>> old_names = ListNames(directory_);
  const Result<std::vector<std::string>> new_names = ListNames(GetCommittedDirectory());
  FAIRFS_RETURN_IF_ERROR(old_names);
  FAIRFS_RETURN_IF_ERROR(new_names);
  for (const std::string& name : *old_names) {
    if (IsDatabaseFile(name)) FAIRFS_RETURN_IF_ERROR(RemovePath(directory_ / name));
  }
  for (const std::string& name : *new_names) {
    if (!IsDatabaseFile(name)) continue;
    fs::create_hard_link(GetCommittedDirectory() / name, directory_ / name, error);
    FAIRFS_RETURN_IF_ERROR(ConvertErrorCode(error, "link", directory_ / name));
  }
  FAIRFS_RETURN_IF_ERROR(SyncPath(directory_));
  FAIRFS_RETURN_IF_ERROR(RenameDurably(GetCommittedDirectory(), GetStagingDirectory()));
  return Discard();
}

}  // namespace fairfs
