// Finds the objects of one disk that clients are filling, whose segments may be worth moving.
#pragma once

#include <absl/container/btree_map.h>

#include "store/store.h"

namespace fairfs {

// Samples each object's writes a few times a second. Overwrites do not count, because they cannot move. Nor
// does the first segment of a file, which is complete before a move could help.
class GrowthTracker {
 public:
  // Call when a write of `length` bytes arrives, before admission control can defer it.
  void RecordWrite(Store& store, const WriteRequest& request, uint64_t length, TimePoint now);
  std::vector<GrowingObject> ListObjects(const Store& store, TimePoint now) const;

 private:
  struct Entry {
    JobId job;
    uint64_t write_end = 0;
    TimePoint sample_time;
    TimePoint growth_time = TimePoint::min();
  };

  absl::btree_map<ObjectId, Entry> entries_;
  TimePoint purge_time_;
};

}  // namespace fairfs
