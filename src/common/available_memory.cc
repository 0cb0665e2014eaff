#include "common/available_memory.h"

#include <fmt/format.h>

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

// A batch system limits the cgroup of a job, and runs each task in a descendant.
uint64_t ReadCgroupLimit(const std::string& hierarchy_directory, std::string cgroup_path,
                         std::string_view name) {
  for (uint64_t limit = UINT64_MAX;; cgroup_path.resize(cgroup_path.rfind('/'))) {
    limit = std::min(limit,
                     ReadLabelledNumber(fmt::format("{}{}/{}", hierarchy_directory, cgroup_path, name), ""));
    if (!cgroup_path.starts_with('/')) return limit;
  }
}

}  // namespace

uint64_t GetAvailableMemory(const std::string& root_directory) {
  uint64_t byte_count =
      std::min(ReadLabelledNumber(root_directory + "/proc/meminfo", "MemAvailable:"), UINT64_MAX / kKiB) *
      kKiB;
  const std::string directory = root_directory + "/sys/fs/cgroup";
  std::ifstream cgroups(root_directory + "/proc/self/cgroup");
  // Each line is ID:CONTROLLERS:PATH. That of cgroup v2 has no controllers.
  for (std::string id, controllers, path; std::getline(cgroups, id, ':') &&
                                          std::getline(cgroups, controllers, ':') &&
                                          std::getline(cgroups, path);) {
    if (controllers.empty())
      byte_count = std::min(byte_count, ReadCgroupLimit(directory, path, "memory.max"));
    if (controllers == "memory")
      byte_count =
          std::min(byte_count, ReadCgroupLimit(directory + "/memory", path, "memory.limit_in_bytes"));
  }
  return byte_count;
}

}  // namespace fairfs
