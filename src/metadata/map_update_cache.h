// Recent results of ClusterMap::GetChangesSince.
#pragma once

#include <map>

#include "protocol/cluster_map.h"

namespace fairfs {

// Thousands of clients and shards ask for the changes since the same few versions, and each answer takes
// time in proportion to the groups. A returned reference is valid until the next call.
class MapUpdateCache {
 public:
  // `map` must outlive this object.
  explicit MapUpdateCache(const ClusterMap& map) : map_(map) {}

  const ClusterMapUpdate& GetChangesSince(uint64_t known_version) { return GetEntry(known_version).update; }
  const std::string& EncodeChangesSince(uint64_t known_version);

 private:
  struct Entry {
    ClusterMapUpdate update;
    std::string encoding;  // Empty until it is needed.
  };

  Entry& GetEntry(uint64_t known_version);

  const ClusterMap& map_;
  std::map<uint64_t, Entry> entries_;  // By known version. All are of the same version of `map_`.
  size_t row_count_ = 0;               // The entries, and their disks and groups.
};

}  // namespace fairfs
