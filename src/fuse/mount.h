// The FUSE daemon. See docs/mount.md.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/result.h"

namespace fairfs {

struct MountOptions {
  std::string config_path;
  std::string directory;
  std::vector<std::string> fuse_options;  // Such as "ro" and "noexec".
  bool is_detached = false;               // It logs to syslog once it is ready.
};

struct SavedMount;

// Mounts the file system, invokes `on_ready`, and serves it until it is unmounted or SIGTERM arrives. With
// `saved`, it continues the mount that this process served before its exec.
Result<void> RunMount(MountOptions options, std::unique_ptr<SavedMount> saved, Task on_ready);

// Returns an error if RunMount would fail with `saved`. Contacts no server.
Result<void> CheckSavedMount(const SavedMount& saved);

enum class UnmountMode : uint8_t {
  kIfUnused,
  kLazy,
  kForced,  // Also fails the calls in progress, if the caller is root.
};

Result<void> Unmount(const std::string& directory, UnmountMode mode);

}  // namespace fairfs
