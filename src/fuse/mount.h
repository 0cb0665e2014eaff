// The FUSE daemon. See docs/mount.md.
#pragma once

#include <string>
#include <vector>

#include "common/result.h"

namespace fairfs {

struct MountOptions {
  std::string config_path;
  std::string directory;
  std::vector<std::string> fuse_options;  // Such as "ro" and "noexec".
};

// Mounts the file system, invokes `on_ready`, and serves it until it is unmounted or SIGTERM arrives.
Result<void> RunMount(const MountOptions& options, Task on_ready);

}  // namespace fairfs
