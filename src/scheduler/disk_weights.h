// Decides how much of a new segment each disk takes.
#pragma once

#include <cstdint>
#include <vector>

namespace fairfs {

// The weight of a typical disk.
inline constexpr uint32_t kNominalDiskWeight = 32;

// Returns `values` divided by their median. Those within `tolerance` of it become 1, and so do unknown
// values, which are not positive.
std::vector<double> DivideByMedian(std::vector<double> values, double tolerance);

// Returns one weight for each disk, in proportion to its preference and its free space; a value of 0 is
// unknown. Disks that differ only by measurement noise get equal weights. Some weights may be 0.
// With `is_space_scarce`, they fill up together even at a cost in bandwidth.
std::vector<uint32_t> ComputeDiskWeights(std::vector<double> preferences, std::vector<double> free_bytes,
                                         bool is_space_scarce = false);

}  // namespace fairfs
