// Makes the code tables of a restored map describe the chunks that the disks hold. Performs no I/O.
#pragma once

#include <map>
#include <set>
#include <span>

#include "protocol/base.h"
#include "protocol/chunk_report.h"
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
  bool is_orphan = false;  // No file can adopt it. It only reserves the id of its table.
};

// The chunks of one member on one disk.
struct HeldChunks {
  DiskId disk;
  uint64_t committed_count = 0;
  uint64_t found_count = 0;  // Of FoundBases.
};

struct ChunkInventory {
  std::set<DiskId> listed_disks;
  std::map<MemberId, std::vector<HeldChunks>> members;
  std::set<CodeTableId> tables_with_orphans;
};

// True if each code set of the base lacks no more chunks than it has parity members.
bool IsDecodable(const FoundBase& found);

// Returns the changes after which the table and the sets of each of `bases` exist, and every table with
// chunks is used. The sets of a table that was unused, as all are after a restore, get the disks that hold
// their chunks. A table that is used or has committed chunks keeps its code, even if a base has another.
ClusterMapUpdate PlanTableAdoption(const ClusterMap& map, const ChunkInventory& inventory,
                                   std::span<const FoundBase* const> bases);

// Returns the changes that let readers and repairs find the chunks of a base that is being committed.
// Requires PlanTableAdoption.
ClusterMapUpdate PlanChunkAdoption(const ClusterMap& map, const FoundBase& found);

// Returns the changes after which `members` compare their chunks with the leader's list of committed bases.
ClusterMapUpdate PlanChunkLoss(const ClusterMap& map, const std::set<MemberId>& members);

}  // namespace fairfs
