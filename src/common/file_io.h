// Blocking access to small local files.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace fairfs {

// Returns kLimitExceeded if the file is longer than `max_size` bytes.
Result<std::string> ReadSmallFile(const std::string& path, size_t max_size);

// Replaces `path` atomically and durably.
Result<void> ReplaceFile(const std::string& path, std::string_view contents);

// Renames a file whose contents are already durable, and makes the new name durable.
Result<void> RenameDurably(const std::string& source_path, const std::string& path);

// Durably creates `path`, which must not exist, with exactly `mode`.
Result<void> CreateFileWithMode(const std::string& path, std::string_view contents, uint32_t mode);

// Creates `path` and its missing parents.
Result<void> CreateDirectories(const std::string& path);

}  // namespace fairfs
