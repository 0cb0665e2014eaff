#pragma once

#include "common/executor.h"

namespace fairfs {

// Returns the wall time at which the monotonic clock was zero. A step of the wall clock changes it. A pause
// between the two readings can only make it earlier.
inline WallTime ReadClockOrigin(const Executor& executor) {
  const WallTime wall_time = executor.GetWallTime();
  return wall_time - executor.GetTime().time_since_epoch();
}

}  // namespace fairfs
