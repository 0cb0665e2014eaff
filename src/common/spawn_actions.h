// File actions for posix_spawn that glibc 2.28 lacks.
#pragma once

#include <spawn.h>

namespace fairfs {

// Makes the child close each descriptor from `first` on that is open now.
void AddCloseFromAction(posix_spawn_file_actions_t& actions, int first);

}  // namespace fairfs
