// Attributes, directory entries, locks and usage figures. These structs are also part of the wire format.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>

namespace fairfs {

using FileTime = std::chrono::time_point<std::chrono::system_clock, std::chrono::nanoseconds>;

inline constexpr uint64_t kRootInode = 1;
inline constexpr uint32_t kAnyUid = UINT32_MAX;  // The owner of a job that every user may charge.
inline constexpr size_t kMaxNameLength = 255;
inline constexpr size_t kMaxPathLength = 4095;

enum class FileType : uint8_t {
  kRegular,
  kDirectory,
  kSymlink,
  kFifo,
  kSocket,
  kBlockDevice,
  kCharacterDevice
};

constexpr bool IsDevice(FileType type) {
  return type == FileType::kBlockDevice || type == FileType::kCharacterDevice;
}

struct FileAttributes {
  uint64_t inode = 0;  // Never reused.
  FileType type = FileType::kRegular;
  uint32_t mode = 0;  // The permission, set-id and sticky bits (07777), without the type.
  uint32_t link_count = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint64_t size = 0;  // Of a directory, its entry count; of a device node, its device number.
  // If false, `size` is a lower bound: the file is open for writing, or a writer did not close it.
  bool is_size_exact = true;
  FileTime access_time;  // Maintained as with Linux's `relatime` and `nodiratime`.
  FileTime modification_time;
  FileTime change_time;
};

struct DirectoryEntry {
  std::string name;
  // Continues a listing after this entry, whatever is created or removed meanwhile. In [3, 2^63).
  uint64_t cookie = 0;
  FileAttributes attributes;
};

enum class RenameMode : uint8_t { kReplace, kNoReplace, kExchange };

enum class ExtendedAttributeMode : uint8_t { kCreateOrReplace, kCreate, kReplace };

// Locks of different kinds do not conflict.
enum class LockKind : uint8_t {
  kRange,   // fcntl
  kFlock,   // flock
  kAppend,  // Serializes O_APPEND writes between clients.
};

enum class LockMode : uint8_t { kUnlocked, kShared, kExclusive };

struct FileLock {
  LockKind kind = LockKind::kRange;
  LockMode mode = LockMode::kUnlocked;
  uint64_t begin = 0;
  uint64_t end = UINT64_MAX;  // Exclusive.
  uint64_t owner = 0;         // Locks with the same client and owner never conflict.
  uint32_t pid = 0;           // Reported to callers that find a conflict.
};

// Bytes are application bytes: each one occupies two disks.
struct FileSystemUsage {
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t file_count = 0;
};

}  // namespace fairfs
