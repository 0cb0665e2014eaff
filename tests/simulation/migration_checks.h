// Inspects what migration has left on the disks of a simulated cluster.
#pragma once

#include "protocol/chunk_messages.h"
#include "simulation/simulated_cluster.h"

namespace fairfs {

// Returns the description of each chunk on the disks that are up, by chunk and disk.
Result<std::map<std::pair<ChunkId, DiskId>, ChunkDescription>> ListStoredChunks(SimulatedCluster& cluster);
// Of the primaries. Requires a settled cluster.
Result<uint64_t> CountObjectBytes(SimulatedCluster& cluster);

// Waits until no attempt remains, and the disks hold exactly the chunks of disjoint bases. Returns those
// bases.
Result<std::vector<BaseRecord>> WaitForWholeBases(SimulatedCluster& cluster);

}  // namespace fairfs
