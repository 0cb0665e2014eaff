// Tells the kernel the new path of a directory that another client has moved.
//
// A failed lookup of the old name detaches the kernel's entry, and getcwd below it then gives ENOENT. A
// lookup of the new path attaches it there.
#pragma once

#include <map>

#include "client/client_core.h"
#include "fuse/kernel_agent.h"
#include "fuse/saved_mount.h"

namespace fairfs {

class DirectoryTracker {
 public:
  DirectoryTracker(Executor& executor, ClientCore& client, KernelAgent& agent)
      : executor_(executor), client_(client), agent_(agent) {}

  // Records that the kernel now has `directory` under `name`, or no directory if it is zero. Returns the
  // other directory that it had there, or zero.
  FileId RecordName(const PathReference& name, FileId directory);
  std::vector<SavedDirectoryName> ListNames() const;
  // The kernel no longer has the inode.
  void Forget(FileId directory);
  // Looks up the present path of `directory` through the mount. Runs `done` then, or after a timeout.
  void Relocate(FileId directory, Task done);

 private:
  using Name = std::pair<FileId, std::string>;

  // `path` leads from `directory` to the one that has moved.
  void FindParent(FileId directory, std::string path, Task done);
  void FindName(FileId directory, FileId parent, uint64_t cookie, std::string path, Task done);

  Executor& executor_;
  ClientCore& client_;
  KernelAgent& agent_;
  std::map<Name, FileId> directories_;
  std::map<FileId, Name> names_;
};

}  // namespace fairfs
