// Opens or creates the file or block device of a disk.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "common/file_descriptor.h"
#include "disk/mapped_file.h"

namespace fairfs {

struct DiskFileOptions {
  std::string path;
  uint64_t create_size = 0;  // If nonzero, a missing or empty file is created durably with this size.
  bool is_sparse = false;    // Whether a created file allocates its space only as it is written.
};

// Opens the file for direct I/O, with a lock that excludes other processes until the descriptor closes.
Result<FileDescriptor> OpenDiskFile(const DiskFileOptions& options);

struct DiskFile {
  std::string path;
  FileDescriptor descriptor;
  uint64_t size = 0;
  std::unique_ptr<MappedFile> mapping;  // Only for an allocated file in memory.
  bool is_tail_blank = true;            // See BlockDevice::IsTailBlank.
  bool is_in_memory = false;
  // For all partitions, because the kernel reports lost writes to only one of them.
  std::unique_ptr<std::atomic<bool>> has_failed_flush = std::make_unique<std::atomic<bool>>();
};

// The part of opening a device that may block. Thread-safe.
Result<DiskFile> PrepareDiskFile(const DiskFileOptions& options);

}  // namespace fairfs
