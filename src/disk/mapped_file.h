// Access to a disk file in memory without system calls.
#pragma once

#include <memory>
#include <span>

#include "common/buffer.h"

namespace fairfs {

// pwrite to tmpfs looks up and locks each page, which takes several times as long as the copy
// (journal/data-path-cpu.md). An access past the end of the file raises SIGBUS.
class MappedFile {
 public:
  // Returns null if the file cannot be mapped or has holes, because a store cannot report a lack of space.
  static std::unique_ptr<MappedFile> Open(int descriptor, uint64_t size);
  explicit MappedFile(std::span<char> bytes) : bytes_(bytes) {}
  MappedFile(const MappedFile&) = delete;
  MappedFile& operator=(const MappedFile&) = delete;
  ~MappedFile();

  // `offset` and the total size are multiples of the block size.
  void Read(uint64_t offset, const Buffer& data) const;
  void Write(uint64_t offset, std::span<const Buffer> parts) const;

 private:
  std::span<char> bytes_;
};

}  // namespace fairfs
