// The interface through which an emulated process reaches its files: the library or a mount.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "fairfs/client.h"

namespace fairfs {

// The methods are those of File.
class BenchmarkFile {
 public:
  virtual ~BenchmarkFile() = default;

  virtual uint64_t GetInode() const = 0;
  virtual FileStatistics GetStatistics() const = 0;
  virtual void ReadAsync(uint64_t offset, std::span<char> data, Completion<size_t> done) = 0;
  virtual void WriteAsync(uint64_t offset, std::span<const char> data, Completion<void> done) = 0;
  virtual void CloseAsync(Completion<void> done) = 0;
};

// Thread-safe. Must outlive its files and their operations.
class FileOpener {
 public:
  virtual ~FileOpener() = default;

  virtual void OpenAsync(const std::string& path, const OpenOptions& options,
                         Completion<std::unique_ptr<BenchmarkFile>> done) = 0;
};

std::unique_ptr<FileOpener> CreateLibraryOpener(std::unique_ptr<Client> client);

// Makes blocking system calls on `thread_count` threads. A new file gets the layout of its directory.
std::unique_ptr<FileOpener> CreateMountOpener(std::string mount_directory, size_t thread_count);

}  // namespace fairfs
