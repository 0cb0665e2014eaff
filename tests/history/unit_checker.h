// The linearizability check of one aligned unit of a file.
#pragma once

#include "history/checker.h"

namespace fairfs {

// Searches for an order of `operations` (reads, writes and truncations, clipped to the unit at
// `unit_offset`) that respects real time and in which each read returns the current bytes. Bytes past the
// end of a short read count as zeros. An operation with an unknown outcome may take effect at any time after
// its start, or never.
std::optional<Violation> CheckUnit(uint64_t unit_offset, const std::vector<const Operation*>& operations);

}  // namespace fairfs
