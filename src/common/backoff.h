// The delay before a retry.
#pragma once

#include <algorithm>

#include "common/executor.h"

namespace fairfs {

// Returns a delay that doubles from `first_delay` to `max_delay` with `failure_count`, less up to a quarter
// at random.
inline Duration ComputeBackoff(Executor& executor, uint32_t failure_count, Duration first_delay = 1ms,
                               Duration max_delay = 100ms) {
  const Duration delay = std::min<Duration>(first_delay * (1 << std::min(failure_count, 16U)), max_delay);
  return delay - Duration(executor.GenerateRandom() % (delay.count() / 4));
}

}  // namespace fairfs
