#include "common/spawn_actions.h"

#include <filesystem>
#include <string>

namespace fairfs {

void AddCloseFromAction(posix_spawn_file_actions_t& actions, int first) {
#if __GLIBC_PREREQ(2, 34)
  posix_spawn_file_actions_addclosefrom_np(&actions, first);
#else
  // Descriptors that other threads open meanwhile have O_CLOEXEC.
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    const int descriptor = std::stoi(entry.path().filename());
    if (descriptor >= first) posix_spawn_file_actions_addclose(&actions, descriptor);
  }
#endif
}

}  // namespace fairfs
