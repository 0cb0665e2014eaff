// System calls on local files, with errors that name the path.
#pragma once

#include "cli/copy_session.h"

namespace fairfs {

// Returns the error in errno unless `status` is 0.
Result<void> CheckSystemCall(int status, std::string_view action, const std::string& path);

// Returns the number of bytes read, which is less than `data.size()` only at the end of the input. A negative
// `offset` reads at the current position.
Result<size_t> ReadLocal(const CopySession& session, int descriptor, const std::string& path, off_t offset,
                         std::span<char> data);
// A negative `offset` writes at the current position.
Result<void> WriteLocal(int descriptor, const std::string& path, off_t offset, std::span<const char> data);
// Reports the delayed write errors of a network file system.
Result<void> FlushOutput(int descriptor, const std::string& path);

// Returns the parts of `range` that may hold data. Holes below `min_hole_size` count as data, and each part
// ends at a multiple of that size or at `range.end`. Changes the position of `descriptor`.
std::vector<DataRange> ListLocalDataRanges(int descriptor, DataRange range, uint64_t min_hole_size);
// Omits "." and "..".
Result<std::vector<std::string>> ListLocalNames(int directory, const std::string& path);

}  // namespace fairfs
