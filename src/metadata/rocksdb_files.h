// Blocking operations on the files of a RocksDB database, with which one server copies another's.
#pragma once

#include <filesystem>

#include "common/file_descriptor.h"
#include "metadata/key_value_store.h"

namespace rocksdb {
class DB;
class Status;
}  // namespace rocksdb

namespace fairfs {

Result<void> ConvertStatus(const rocksdb::Status& status);

// The flushed contents of a database. The descriptors keep the files readable after a compaction.
struct OpenedFiles {
  std::vector<StoreFile> files;
  std::vector<FileDescriptor> descriptors;  // Parallel to `files`.
};

Result<OpenedFiles> OpenLiveFiles(rocksdb::DB& database);
Result<std::string> ReadFilePiece(const FileDescriptor& descriptor, uint64_t offset, size_t length);

// An import is collected in a subdirectory of the database's directory.
class RocksDbImport {
 public:
  explicit RocksDbImport(std::filesystem::path directory) : directory_(std::move(directory)) {}

  const std::filesystem::path& directory() const { return directory_; }
  std::filesystem::path GetStagingDirectory() const { return directory_ / "import"; }

  Result<void> Discard() const;
  Result<void> AppendToFile(const std::string& name, std::string_view data) const;
  // Makes the staged files a durable database.
  Result<void> Complete() const;
  // After this, the staged files replace the database, even if the process crashes.
  Result<void> Commit() const;
  // Finishes a committed import, and discards any other. The database must be closed.
  Result<void> Install() const;

 private:
  std::filesystem::path GetCommittedDirectory() const { return directory_ / "import.committed"; }

  const std::filesystem::path directory_;
};

}  // namespace fairfs
