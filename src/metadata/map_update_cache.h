// Recent results of ClusterMap::GetChangesSince, encoded.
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

  const std::string& EncodeChangesSince(uint64_t known_version);

 private:
  const ClusterMap& map_;
  uint64_t version_ = 0;                       // Of `map_`, when `encodings_` was filled.
  std::map<uint64_t, std::string> encodings_;  // By known version.
  size_t byte_count_ = 0;
};

}  // namespace fairfs
