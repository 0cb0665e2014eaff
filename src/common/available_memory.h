// The memory that a process may still use.
#pragma once

#include <cstdint>
#include <string>

namespace fairfs {

// Returns the machine's available memory, or the limit of this process's cgroup or of an ancestor if that is
// lower. `root_directory` contains proc and sys.
uint64_t GetAvailableMemory(const std::string& root_directory = "");

}  // namespace fairfs
