// Migrates files from a thread of a program that has a client.
#pragma once

#include <functional>
#include <span>

#include "client/client_runtime.h"

namespace fairfs {

// Returns the result of FileMigrator::MigrateFile for each of `files`. Calls `report_progress` with the bytes
// that have been encoded so far, about once a second and at the end.
std::vector<Result<void>> MigrateFiles(ClientRuntime& runtime, std::span<const FileId> files,
                                       const std::function<void(uint64_t)>& report_progress);

}  // namespace fairfs
