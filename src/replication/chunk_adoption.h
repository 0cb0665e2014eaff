// Makes the code tables of a restored map describe the chunks that were written after its backup. Performs no
// I/O.
#pragma once

#include <span>

#include "protocol/base.h"
#include "protocol/cluster_map.h"

namespace fairfs {

struct ChunkLocation {
  ChunkId chunk;
  DiskId disk;
};

// A base that the disks have and the metadata has not committed.
struct FoundBase {
  ChunkDescription description;
  std::vector<ChunkLocation> locations;
};

// True if each code set of the base lacks no more chunks than it has parity members.
bool IsDecodable(const FoundBase& found);

// Returns the changes after which the table and the sets of each base exist. A set that no base of `map` can
// have used gets the disks that hold the chunks.
ClusterMapUpdate PlanTableAdoption(const ClusterMap& map, std::span<const FoundBase* const> bases);

// Returns the changes that let readers and repairs find the chunks of a base that is being committed.
// Requires PlanTableAdoption.
ClusterMapUpdate PlanChunkAdoption(const ClusterMap& map, const FoundBase& found);

}  // namespace fairfs
