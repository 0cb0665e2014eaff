// What a disk reports about the groups that it stores.
#pragma once

#include <map>

#include "protocol/cluster_messages.h"
#include "store/store.h"

namespace fairfs {

// Sums the sizes of each group's objects in repeated passes, a bounded number of objects in each call.
// The first call makes a whole pass, because the controller places a returning disk by its first report.
class GroupInventory {
 public:
  std::vector<StoredGroup> ListStoredGroups(const Store& store);

 private:
  void AdvancePass(const Store& store, const std::vector<GroupId>& groups);

  std::map<GroupId, uint64_t> byte_counts_;
  bool is_first_pass_ = true;
  ObjectId cursor_;
  uint64_t counted_bytes_ = 0;  // Of the objects of `cursor_.group` before `cursor_`.
};

}  // namespace fairfs
