#include "replication/group_inventory.h"

#include <algorithm>

namespace fairfs {
namespace {

constexpr size_t kObjectCountPerCall = 2048;

}  // namespace

std::vector<StoredGroup> GroupInventory::ListStoredGroups(const Store& store) {
  const std::vector<GroupId> groups = store.ListGroups();
  std::erase_if(byte_counts_,
                [&](const auto& entry) { return !std::ranges::binary_search(groups, entry.first); });
  do {
    AdvancePass(store, groups);
  } while (is_first_pass_);
  std::vector<StoredGroup> stored_groups;
  stored_groups.reserve(groups.size());
  for (const GroupId group : groups) {
    const LostEpochsRecord lost = store.GetLostEpochs(group);
    stored_groups.push_back({group, store.GetCompleteEpoch(group), byte_counts_[group],
                             lost.first_intact_epoch, lost.lost_version});
  }
  return stored_groups;
}

void GroupInventory::AdvancePass(const Store& store, const std::vector<GroupId>& groups) {
  size_t remaining_count = kObjectCountPerCall;
  for (auto group = std::ranges::lower_bound(groups, cursor_.group); group != groups.end(); ++group) {
    if (cursor_.group != *group) {
      cursor_ = {*group};
      counted_bytes_ = 0;
    }
    const std::vector<ObjectSummary> objects = store.ListObjects(cursor_, remaining_count);
    for (const ObjectSummary& object : objects) counted_bytes_ += object.data_bytes;
    remaining_count -= objects.size();
    if (remaining_count == 0) {
      cursor_ = GetSuccessor(objects.back().object);
      return;
    }
    byte_counts_[*group] = counted_bytes_;
  }
  is_first_pass_ = false;
  cursor_ = {};
  counted_bytes_ = 0;
}

}  // namespace fairfs
