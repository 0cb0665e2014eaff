// Compares two copies of an object.
#pragma once

#include <vector>

#include "store/record.h"

namespace fairfs {

// Returns the parts of `extents` where `other` has a lower version or nothing. Both lists, and the result,
// are in order of offset and free of overlaps.
std::vector<Extent> FindNewerExtents(const std::vector<Extent>& extents, const std::vector<Extent>& other);

}  // namespace fairfs
