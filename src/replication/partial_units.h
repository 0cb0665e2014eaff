// The stripe units of one group that writers have begun and not completed.
#pragma once

#include <absl/container/btree_map.h>

#include "common/executor.h"
#include "protocol/object.h"

namespace fairfs {

// The unwritten remainder of a stripe unit that holds data cannot move to another disk, so the members keep
// space for it. A unit that gets no write for a few seconds is forgotten. Performs no I/O.
class PartialUnits {
 public:
  using Key = std::pair<ObjectId, uint64_t>;  // With the file offset of the unit.

  uint64_t remainder_bytes() const { return remainder_bytes_; }
  bool Contains(const Key& unit) const { return entries_.contains(unit); }

  // Records a write of `size` bytes. `new_remainder_bytes` is zero unless it is the unit's first write.
  void RecordWrite(const Key& unit, uint64_t size, uint64_t new_remainder_bytes, TimePoint now);
  void RemoveExpiredUnits(TimePoint now);

 private:
  struct Entry {
    uint64_t remainder_bytes = 0;
    TimePoint write_time;
  };

  absl::btree_map<Key, Entry> entries_;
  uint64_t remainder_bytes_ = 0;  // The sum over `entries_`.
};

}  // namespace fairfs
