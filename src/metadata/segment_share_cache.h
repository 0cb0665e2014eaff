// How the bytes of open segments that are in no base divide among their groups.
#pragma once

#include <map>

#include "metadata/inodes.h"

namespace fairfs {

// Every server asks about each of its objects every second, and a layout with many moves has 100 KiB.
class SegmentShareCache {
 public:
  static constexpr Duration kLifetime = 500ms;

  // The result may be from a layout of up to kLifetime ago. It is zero if the segment does not exist.
  uint64_t GetShareBytes(Transaction& transaction, const Inode& inode, const ObjectId& object, TimePoint now);

 private:
  struct Entry {
    uint64_t open_length = 0;
    GroupShares shares;
  };

  std::map<std::pair<FileId, uint32_t>, Entry> entries_;
  TimePoint expiry_time_;
};

}  // namespace fairfs
