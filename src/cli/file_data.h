// Copies and compares the contents of a local file and a file of the file system. Holes are skipped.
#pragma once

#include <sys/stat.h>

#include "cli/copy_session.h"
#include "common/buffer.h"

namespace fairfs {

// Fails if the file ends before `range.end`. Continues to the end of the file or of the stripe unit, so that
// it returns no part of an atomic write that has extended the file since `range.end` was its size.
Result<Buffer> ReadRemoteRange(const CopySession& session, File& file, DataRange range);

// These close `file`. `local` is the path of the descriptor, for messages.

// `file` must be empty, and its mode must allow further opens for writing.
Result<void> UploadData(CopySession& session, int input, const struct stat& status, const std::string& local,
                        File& file);
// `output` must be empty.
Result<void> DownloadData(CopySession& session, File& file, uint64_t size, int output,
                          const std::string& local);
// Returns whether the first `size` bytes are equal.
Result<bool> CompareData(CopySession& session, File& file, uint64_t size, int input,
                         const std::string& local);

}  // namespace fairfs
