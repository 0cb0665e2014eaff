// Chooses the replica group in which a pair of disks stores a new segment.
#pragma once

#include <map>

#include "protocol/cluster_map.h"

namespace fairfs {

// Rebalancing moves whole groups. In a small cluster a disk has few partners, and one file can fill it. So
// there each pair rotates among several groups, which keeps each group a small part of its disks' data.
class GroupSelector {
 public:
  void IndexGroups(const ClusterMap& map);
  // Records the allocation of `byte_count` bytes. Returns std::nullopt if the pair needs a new group for
  // them.
  std::optional<GroupId> SelectGroup(const DiskInfo& first, const DiskInfo& second, uint64_t byte_count);

 private:
  struct PairState {
    std::vector<GroupId> groups;  // Those that accept new segments.
    uint64_t allocated_bytes = 0;
  };

  std::map<std::pair<DiskId, DiskId>, PairState> pairs_;  // The lower id is first.
  size_t groups_per_pair_ = 1;
  bool is_map_large_ = false;  // A pair then gets a new group only if it has none.
};

// True if `group` has exactly two members, which are synced, have not restarted and are not leaving.
bool IsGroupHealthy(const ClusterMap& map, const GroupInfo& group);

}  // namespace fairfs
