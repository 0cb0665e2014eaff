// The constants that the scheduler's source files share. journal/one-tag-rule.md says what each follows from.
#pragma once

#include <cmath>

#include "common/units.h"

namespace fairfs {

// The period of the counters, and of everything that the scheduler recomputes.
inline constexpr Duration kRoundTime = 100ms;
// The time constant of the averages. A job without activity for this long is idle.
inline constexpr Duration kAverageTime = 1s;
// Admission accepts a request whose predicted wait is at most this long, and about this much work in all.
inline constexpr double kAdmittedSeconds = 0.8;
// Requests that use an overdraft are admitted up to this much work in all.
inline constexpr double kMaxQueuedSeconds = 1.3;
// The highest ServiceReceipt::min_latency.
inline constexpr Duration kMaxMinLatency = 1500ms;
// Each second of a request's wait is worth this much credit, in seconds of its job's share.
inline constexpr double kAgingFactor = 1.0 / 3;
// The part of a request's wait in its client that counts as age.
inline constexpr Duration kMaxClientAge = 1200ms;
// Tags that differ by less than this time at a job's share are as good as equal.
inline constexpr double kTagToleranceSeconds = 0.25;

// Returns the factor by which an exponential average with `time_constant` decays in `elapsed`.
inline double ComputeDecay(Duration elapsed, Duration time_constant) {
  return std::exp(-ConvertToSeconds(elapsed) / ConvertToSeconds(time_constant));
}

// Maps uniform random bits to [0, 1).
inline double ConvertToFraction(uint64_t bits) { return std::ldexp(static_cast<double>(bits >> 11), -53); }

}  // namespace fairfs
