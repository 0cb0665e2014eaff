// The time constants that the fair queue's source files share. journal/dmclock.md has the measurements.
#pragma once

#include "common/units.h"

namespace fairfs {

// A job that returns from idleness is ahead of the others by at most this much of its share.
inline constexpr Duration kMaxCredit = 500ms;
// Every backlogged job gets this fraction of what per-server fairness would give it.
inline constexpr double kFloorFraction = 0.1;
inline constexpr Duration kMinQuantum = 4ms;
// Admission aims at this wait. A request that has waited for kDeadline is served ahead of its job's share.
inline constexpr Duration kAdmittedWait = 1100ms;
inline constexpr Duration kDeadline = 1300ms;
// A flow without activity for this long is left out of the counters.
inline constexpr Duration kActivityTimeout = 1s;

}  // namespace fairfs
