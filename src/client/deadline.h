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

}  // namespace fairfs
