#include "common/available_memory.h"

#include <algorithm>
#include <fstream>
#include <string>

#include "common/units.h"

namespace fairfs {
namespace {

// Returns the number after `label` in a file of labels and numbers, or UINT64_MAX.
uint64_t ReadLabelledNumber(const std::string& path, std::string_view label) {
  std::ifstream file(path);
  for (std::string word; !label.empty() && file >> word && word != label;) continue;
  uint64_t value = 0;
  return file >> value ? value : UINT64_MAX;
}

}  // namespace

uint64_t GetAvailableMemory() {
  const uint64_t machine_bytes =
      std::min(ReadLabelledNumber("/proc/meminfo", "MemAvailable:"), UINT64_MAX / kKiB) * kKiB;
  return std::min(machine_bytes, ReadLabelledNumber("/sys/fs/cgroup/memory.max", ""));
}

}  // namespace fairfs
