// Decides how much of a new segment each disk should take.
#pragma once

#include <span>
#include <vector>

#include "scheduler/placement.h"

namespace fairfs {

// The weight of a typical disk.
inline constexpr uint32_t kNominalDiskWeight = 32;

// Returns one weight for each of `disks`, in proportion to the bandwidth that less flexible jobs are not
// entitled to and to free space. Disks that differ only by measurement noise get equal weights. Some may be
// 0.
std::vector<uint32_t> ComputeDiskWeights(std::span<const PlacementDisk* const> disks, bool is_load_aware);

}  // namespace fairfs
