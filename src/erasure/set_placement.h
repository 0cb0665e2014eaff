// The failure domains and the pools in which the chunks of code sets are.
#pragma once

#include <map>
#include <span>

#include "protocol/cluster_map.h"

namespace fairfs {

// The disks of a member that count as holding its chunks. Each holder may have the only copy of some chunk.
enum class HolderFilter : uint8_t {
  kCurrent,       // The disk that gets new chunks, and that has all of them once the member is complete.
  kCurrentAndUp,  // Also the previous disks that are up.
  kAll,
};

// By failure domain: the number of members that lose chunks if it fails. The keys point into the map.
using DomainCounts = std::map<std::string_view, uint32_t>;

DomainCounts CountMembersByDomain(const ClusterMap& map, const CodeSet& set, HolderFilter filter,
                                  std::optional<size_t> omitted_index = std::nullopt);
// Returns the most members of `set` in one failure domain. Above 1, the set survives fewer failures than its
// code promises, and above `parity_count` it survives none.
uint32_t GetMaxMembersPerDomain(const ClusterMap& map, const CodeSet& set, HolderFilter filter);

// Returns the current disks of all members, in order of id.
std::vector<DiskId> ListMemberDisks(const CodeSetTable& table);
// Returns the pools whose disks may take members of `table`. That is its own pool, unless chunks are on disks
// that have moved to the default capacity pool, or that have left too few failure domains behind. The table
// then follows its disks. `member_disks` is from ListMemberDisks.
std::vector<PoolId> ListTablePools(const ClusterMap& map, const CodeSetTable& table,
                                   std::span<const DiskId> member_disks);
// Counts the failure domains of the active disks of `pools`, whether or not they are up.
size_t CountActiveDomains(const ClusterMap& map, std::span<const PoolId> pools);

}  // namespace fairfs
