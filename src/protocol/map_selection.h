// The parts of a large cluster map that a client keeps. See journal/metadata-scale.md.
#pragma once

#include "protocol/cluster_map.h"

namespace fairfs {

// Each selection has all disks, pools and table headers, this many groups, and this many sets of each table.
// So a small cluster's map is always whole.
inline constexpr uint32_t kAlwaysSelectedGroupCount = 2048;
inline constexpr uint32_t kAlwaysSelectedSetCount = 1024;
// Page N has the groups with the ids from N times this count on.
inline constexpr uint32_t kGroupsPerPage = 64;
inline constexpr uint32_t kCodeSetPage = UINT32_MAX;  // Has all other code sets.

struct MapSelection {
  static constexpr size_t kRequiredFieldCount = 2;

  std::vector<uint32_t> pages;
  uint32_t known_page_count =
      0;  // The client has the first of `pages` as of its version, and lacks the others.
};

// As ClusterMap::GetChangesSince, but only for `selection`, and with all entries of its unknown pages. If
// `known_version` is above the map's, the result is empty.
ClusterMapUpdate SelectChanges(const ClusterMap& map, uint64_t known_version, const MapSelection& selection);

}  // namespace fairfs
