// The POSIX form of a file's type and permissions.
#pragma once

#include <sys/stat.h>

#include "fairfs/types.h"

namespace fairfs {

// Returns the value of st_mode.
constexpr uint32_t GetPosixMode(const FileAttributes& attributes) {
  switch (attributes.type) {
    case FileType::kRegular:
      return S_IFREG | attributes.mode;
    case FileType::kDirectory:
      return S_IFDIR | attributes.mode;
    case FileType::kSymlink:
      return S_IFLNK | attributes.mode;
    case FileType::kFifo:
      return S_IFIFO | attributes.mode;
    case FileType::kSocket:
      return S_IFSOCK | attributes.mode;
    case FileType::kBlockDevice:
      return S_IFBLK | attributes.mode;
    case FileType::kCharacterDevice:
      return S_IFCHR | attributes.mode;
  }
  return attributes.mode;
}

}  // namespace fairfs
