// What the cluster map says about the members of a code set.
#pragma once

#include <set>

#include "protocol/cluster_map.h"

namespace fairfs {

// Returns nullptr if the map has no such set.
const CodeSet* FindCodeSet(const ClusterMap& map, CodeSetId id);

// True if `disk` was drained or declared lost, and is down. Nothing waits for its chunks. It stays a member
// while its pool has no other disk for the set.
inline bool IsAbandoned(const DiskInfo& disk) { return !disk.is_up && disk.mode == DiskMode::kRemoved; }

// True if each committed chunk of `member` is on a disk that is up, as it also is during a move.
bool IsMemberAvailable(const ClusterMap& map, const CodeSetMember& member);
uint32_t CountUnavailableMembers(const ClusterMap& map, const CodeSet& set);
// True if each base of a set has a chunk on member `index`, as on the first and on each parity member.
inline bool IsWitness(ErasureCode code, size_t index) { return index == 0 || index >= code.data_count; }
bool HasAvailableWitness(const ClusterMap& map, const CodeSet& set, ErasureCode code);

// Returns, for each disk, the number of members of used tables whose chunks it may hold.
std::vector<uint32_t> CountHeldMembers(const ClusterMap& map);
// Returns the disks that are down, but not abandoned, and hold chunks of a set that lacks more members than
// its code tolerates.
std::set<DiskId> ListAwaitedDisks(const ClusterMap& map);

}  // namespace fairfs
