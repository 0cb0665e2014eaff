// Paths and user-chosen names as text.
#pragma once

#include "common/escape_text.h"
#include "common/result.h"

namespace fairfs {

// Adds `path` to the message of a failed `result`, unless the message already has it, and the ENOSPC
// message to kNoSpace.
template <typename T>
Result<T> AddPathToError(const std::string& path, Result<T> result) {
  if (!result && result.error().code == ErrorCode::kNoSpace) {
    result.error().message.insert(0, "No space left on device: ");
  }
  if (!result && result.error().message.find(path) == std::string::npos) {
    result.error().message = fmt::format("{}: {}", path, result.error().message);
  }
  return result;
}

std::string JoinPath(const std::string& directory, const std::string& name);
// Returns the last component of `path`, ignoring trailing slashes. It is empty for the root.
std::string GetBaseName(std::string_view path);

}  // namespace fairfs
