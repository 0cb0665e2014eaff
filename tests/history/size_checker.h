// The check of one file's sizes.
#pragma once

#include "history/checker.h"

namespace fairfs {

// Checks each result of kGetSize, and the size that the length of each read implies:
// - It is no smaller than a size that was acknowledged or observed before the operation began, unless a
//   truncation that is small enough can lie between the two.
// - It comes from a write or truncation that began before the operation ended, and that no smaller
//   truncation had replaced before the operation began. A write takes effect unit by unit.
std::optional<Violation> CheckSizes(const std::vector<const Operation*>& operations);

}  // namespace fairfs
