// The changes of a cluster map in pages of bounded size. See journal/map-distribution.md.
#pragma once

#include <map>
#include <optional>

#include "protocol/cluster_map.h"

namespace fairfs {

inline constexpr size_t kMaxMapPageEntryCount = 2048;  // Of disks, groups and code sets.

// Pages list the entries in the order of their last change. An entry that changes during a transfer therefore
// moves behind the cursor, and the source needs no state.
struct MapCursor {
  uint64_t version = 0;
  uint64_t entry_key = 0;  // Orders the entries of one version.

  friend auto operator<=>(const MapCursor&, const MapCursor&) = default;
};

struct MapPage {
  ClusterMapUpdate changes;  // The last page has the pools, and a header for each changed code table.
  std::optional<MapCursor> next_cursor;  // Absent in the last page.
  FileSystemIdentity file_system;
};

// Returns the first entries of `map` from `cursor` on that have changed after `known_version`.
MapPage SelectMapPage(const ClusterMap& map, uint64_t known_version, MapCursor cursor);

// Joins the consecutive pages of one source into what GetChangesSince would have returned with the last one.
class MapPageAssembler {
 public:
  MapCursor cursor() const { return cursor_; }

  // Returns the whole update after the last page, and then starts again. It also does so, without a result,
  // if `page` does not continue the map of the earlier pages.
  std::optional<ClusterMapUpdate> AddPage(MapPage page);

 private:
  MapCursor cursor_;
  uint64_t version_ = 0;
  FileSystemIdentity file_system_;
  std::map<DiskId, DiskInfo> disks_;
  std::map<GroupId, GroupInfo> groups_;
  std::map<CodeTableId, std::map<uint32_t, CodeSet>> sets_;
};

}  // namespace fairfs
