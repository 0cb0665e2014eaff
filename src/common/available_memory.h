// The memory that a process may still use.
#pragma once

#include <cstdint>

namespace fairfs {

// Returns the memory that this process's machine and cgroup can still provide.
uint64_t GetAvailableMemory();

}  // namespace fairfs
