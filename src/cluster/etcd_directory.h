// The directory of a stopped etcd member.
#pragma once

#include <string>

#include "common/result.h"

namespace fairfs {

// Returns false if a file-level copy or restore has written the log in `directory`.
bool IsEtcdDirectoryOriginal(const std::string& directory);

// These record whether the directory is the member's current one.
Result<void> MarkEtcdDirectoryOriginal(const std::string& directory);
Result<void> MarkEtcdDirectoryCopied(const std::string& directory);

// Moves the log to `directory`/member.replaced, in place of the previous one.
Result<void> RetireEtcdLog(const std::string& directory);

}  // namespace fairfs
