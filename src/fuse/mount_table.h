// Finds a mount by its device number, which stays the same if the mount is moved or covered.
//
// None of these sends a request to the mount, provided that each path is canonical.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "common/file_descriptor.h"

namespace fairfs {

inline constexpr const char* kMountTablePath = "/proc/self/mountinfo";

struct MountEntry {
  uint64_t id = 0;
  std::string device;  // "MAJOR:MINOR"
  std::string root;    // The mounted directory's path in its file system.
  std::string mount_point;
  std::string type;
  std::string source;
};

// Returns the mount, of any type, through which `descriptor` was opened.
std::optional<MountEntry> FindMountEntry(int descriptor);
// Returns the device number of the topmost mount at `directory` if that is a fairfs mount point.
std::optional<dev_t> FindFairfsMount(const std::string& directory);
// Returns where the root of the file system `device_number` is mounted, even if another mount covers it.
std::optional<std::string> FindMountPoint(dev_t device_number);
// Returns whether any directory or file of the file system `device_number` is mounted.
bool HasMountEntry(dev_t device_number);
// Returns the root of a detached copy of the mount, or no descriptor without the privilege. Unlike an open
// directory, it does not make the mount busy, but the connection ends only once it is closed.
FileDescriptor CloneMount(const std::string& directory, dev_t device_number);
// Returns the root of a lazily unmounted mount in which the process has its working directory or an open
// directory, or else no descriptor. As an exception, this waits for the mount.
FileDescriptor OpenDetachedRoot(uint32_t process_id, dev_t device_number);
// Returns an O_PATH descriptor of `inode` if the thread has that file open, or else no descriptor.
FileDescriptor FindOpenFile(uint32_t thread_id, dev_t device_number, uint64_t inode);
// Returns the root of a new, detached mount of the file system whose connection is `device`. Needs root and
// Linux 5.14, and otherwise returns no descriptor.
FileDescriptor OpenRootOfConnection(int device);

}  // namespace fairfs
