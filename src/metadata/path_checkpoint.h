// The state of a path resolution that continues in a later execution of its request.
#pragma once

#include <string>
#include <vector>

#include "protocol/metadata_context.h"

namespace fairfs {

// Taken after a symlink has been expanded.
struct PathCheckpoint {
  // These three identify the resolution among those of its request.
  FileId initial_base;
  std::string initial_path;
  uint8_t last_component = 0;  // A LastComponent.

  FileId base;
  std::string path;              // The remainder, relative to `base`.
  std::vector<FileId> symlinks;  // Those that have been followed.
  bool may_ascend = false;       // The caller may search every directory above `base`.
};

}  // namespace fairfs
