// Lets one FUSE request carry a large read() or write().
//
// The kernel splits a call into requests and sends them one after another. A request of 1 MiB, its default
// limit, reaches one replica group, so a single caller such as an MPI-IO aggregator would get the speed of
// one disk.
#pragma once

#include <sys/types.h>

#include "common/file_descriptor.h"
#include "common/units.h"

namespace fairfs {

// The collective buffer of Open MPI; that of ROMIO is 16 MiB.
inline constexpr size_t kMaxRequestDataSize = 32 * kMiB;
// With its headers. The kernel refuses to read a request into a smaller buffer.
inline constexpr size_t kMaxRequestSize = kMaxRequestDataSize + 4 * kKiB;

// Raises fs.fuse.max_pages_limit (Linux 6.13) for its own lifetime, if it has the kernel's default and this
// process may. A FUSE connection keeps the limit at the time of its mount, so later mounts of other file
// systems see the site's value again. A child process restores it, also if this one is killed.
class RaisedPageLimit {
 public:
  explicit RaisedPageLimit(const char* setting_path = "/proc/sys/fs/fuse/max_pages_limit");
  RaisedPageLimit(const RaisedPageLimit&) = delete;
  ~RaisedPageLimit();

 private:
  FileDescriptor setting_;  // Locked against other mounts that are starting.
  FileDescriptor pipe_;     // The child restores the value once this is closed.
  pid_t child_id_ = -1;
};

}  // namespace fairfs
