// The time constants that the fair queue's source files share. journal/dmclock.md has the measurements.
#pragma once

#include "common/units.h"

namespace fairfs {

// A job that returns from idleness is ahead of the others by at most this much of its share.
inline constexpr Duration kMaxCredit = 400ms;
// Every backlogged job gets this fraction of what per-server fairness would give it.
inline constexpr double kFloorFraction = 0.15;
inline constexpr Duration kMinQuantum = 4ms;
// Admission aims at this wait. A request that has waited for kDeadline is served ahead of its job's share.
inline constexpr Duration kAdmittedWait = 1250ms;
inline constexpr Duration kDeadline = 1550ms;
// Each second that a request waits counts as this many seconds of credit. That keeps a job's requests from
// gathering at one disk, and buys no rate because the wait is bounded.
inline constexpr double kAgingFactor = 0.6;
// A job that is this far ahead of its share is not admitted, so the deadline cannot raise its rate.
inline constexpr Duration kAdmittedDebt = 1100ms;
// A flow without activity for this long is left out of the counters.
inline constexpr Duration kActivityTimeout = 1s;

}  // namespace fairfs
