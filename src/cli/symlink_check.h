// Keeps get, put and mv from replacing a file with a symlink to that file, which would destroy its data.
//
// A symlink leads to one file for the client, and to others through each mount point, which may be on another
// host. So it may replace a file only if it is known to lead elsewhere.
#pragma once

#include "cli/copy_session.h"

namespace fairfs {

Error MakeSymlinkToDestinationError();
Error MakeUnknownSymlinkTargetError();

// The file that a symlink is about to replace, as a predicate on the symlink's possible targets.
struct ReplacedFile {
  std::function<Result<bool>(FileId)> matches_inode;
  std::function<Result<bool>(const std::string&)> matches_local_path;
};

// Fails if the symlink at `path` in the file system leads to `replaced`, or if its target is unknown.
Result<void> CheckSymlinkMayReplace(Client& client, const std::string& path, const ReplacedFile& replaced);

}  // namespace fairfs
