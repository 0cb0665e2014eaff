// Recent answers to requests for the changes of the cluster map.
#pragma once

#include <map>

#include "protocol/cluster_messages.h"

namespace fairfs {

// Thousands of clients and shards ask for the changes since the same few versions, and each answer takes
// time in proportion to the groups. A returned reference is valid until the next call.
class MapUpdateCache {
 public:
  // `map` must outlive this object.
  explicit MapUpdateCache(const ClusterMap& map) : map_(map) {}

  const std::string& EncodeChangesSince(uint64_t known_version,
                                        const std::optional<MapSelection>& selection = std::nullopt);
  // Refers requests for large updates to random storage shards, if they accept that.
  const std::string& EncodeReply(const GetClusterMapRequest& request);
  const MapPage& GetPage(uint64_t known_version, MapCursor cursor);

 private:
  const DiskInfo* ChooseReferredDisk();

  const ClusterMap& map_;
  uint64_t version_ = 0;  // Of `map_`, when `encodings_` was filled.
  // By known version, and by whether they are for the selection without pages.
  std::map<std::pair<uint64_t, bool>, std::string> encodings_;
  std::string uncached_encoding_;
  size_t byte_count_ = 0;
  uint64_t referral_count_ = 0;
  uint64_t page_version_ = 0;  // Of `map_`, when `pages_` was filled.
  std::map<std::pair<uint64_t, MapCursor>, MapPage> pages_;
};

}  // namespace fairfs
