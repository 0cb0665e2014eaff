// When an operation must give up, and how long it waits between attempts.
#pragma once

#include <algorithm>
#include <memory>

#include "common/executor.h"
#include "fairfs/client.h"

namespace fairfs {

// Pending operations are checked against their deadlines this often, which is cheaper than a timer each.
inline constexpr Duration kDeadlineCheckInterval = 20ms;

struct Deadline {
  TimePoint time = TimePoint::max();
  std::shared_ptr<CancellationToken> cancellation;

  bool IsCancelled() const { return cancellation && cancellation->IsCancelled(); }
  bool HasPassed(TimePoint now) const { return now >= time || IsCancelled(); }

  // Returns the error of an operation that gives up. `cause` describes its last failed attempt.
  tl::unexpected<Error> MakeExpiryError(bool may_have_taken_effect, std::string_view cause) const {
    const ErrorCode code = IsCancelled() ? ErrorCode::kCancelled : ErrorCode::kDeadlineExceeded;
    return MakeError(may_have_taken_effect ? ErrorCode::kOutcomeUnknown : code, "{}{}: {}",
                     IsCancelled() ? "cancelled" : "timed out",
                     may_have_taken_effect ? " with unknown outcome" : "", cause);
  }
};

// Returns a delay that doubles from 1 ms to 100 ms with `failure_count`, less up to a quarter at random.
inline Duration ComputeBackoff(Executor& executor, uint32_t failure_count) {
  const Duration delay = std::min<Duration>(1ms * (1 << std::min(failure_count, 7U)), 100ms);
  return delay - Duration(executor.GenerateRandom() % (delay.count() / 4));
}

}  // namespace fairfs
