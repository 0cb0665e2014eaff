// Chooses the replica group in which a pair of disks stores a new segment.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <span>

#include "common/executor.h"
#include "protocol/cluster_map.h"
#include "protocol/layout.h"

namespace fairfs {

// Repair and rebalancing move whole groups, so each must be a small part of a disk. A pair gets another group
// when those that it has are large.
class GroupSelector {
 public:
  struct Allocation {
    const DiskInfo& first;
    const DiskInfo& second;
    bool is_pinned = false;
    uint64_t byte_count = 0;
    GroupId new_group;                          // The id of the next group that is created.
    std::span<const ServerId> allowed_servers;  // See GroupInfo.
  };

  // `map` must outlive this object.
  void IndexGroups(const ClusterMap& map);
  // Must precede each later change of the map's groups to `changes`.
  void IndexChanges(const std::vector<GroupInfo>& changes);
  // Lets earlier allocations fade, because they have been written and reported by now, or never will be.
  void AgeAllocations(TimePoint now);
  // Returns the servers of `policy` that its new groups record, sorted. If there are none, they are unpinned.
  std::vector<ServerId> ListStoredServers(const ClusterMap& map, const LayoutPolicy& policy) const;
  // Returns the `allowed_servers` of a group on `first` and `second` whose layout names `servers`. Once
  // pinned groups take much of the cluster map, all lists share the groups that allow only those disks'
  // servers.
  std::vector<ServerId> ChooseAllowedServers(std::span<const ServerId> servers, const DiskInfo& first,
                                             const DiskInfo& second) const;
  // False if pinned groups take so much of the cluster map that it might no longer fit in a message.
  bool MayCreatePinnedGroup() const;
  // Returns up to `max_count` existing groups, the smallest first, that are on `servers` and allow no others.
  // `servers` is sorted. Records `byte_count` for them together.
  std::vector<StripeTarget> SelectExistingGroups(const ClusterMap& map, std::span<const ServerId> servers,
                                                 size_t max_count, uint64_t byte_count,
                                                 absl::FunctionRef<bool(DiskId)> is_disk_full);
  // Records `allocation` and returns its group. The caller creates the group if that is `new_group`.
  GroupId SelectGroup(const Allocation& allocation, absl::FunctionRef<uint64_t(GroupId)> get_stored_bytes);

 private:
  // The lower disk id, the higher, `is_pinned` and `allowed_servers`.
  using PairKey = std::tuple<uint32_t, uint32_t, bool, std::vector<ServerId>>;

  static PairKey MakePairKey(DiskId first, DiskId second, bool is_pinned,
                             std::span<const ServerId> allowed_servers);

  // `sign` is 1 to add `group` to the index, and -1 to remove it.
  void UpdateIndex(const GroupInfo& group, int sign);
  uint32_t CountGroups(DiskId disk) const {
    return disk.value < group_counts_.size() ? group_counts_[disk.value] : 0;
  }

  const ClusterMap* map_ = nullptr;
  absl::flat_hash_map<PairKey, std::vector<GroupId>> pairs_;  // The unsealed groups of two members, sorted.
  std::vector<uint32_t> group_counts_;                        // By disk id.
  std::vector<uint64_t> expected_bytes_;                      // By group id; includes recent allocations.
  uint64_t pinned_bytes_ = 0;                                 // The encoded size of the pinned groups.
  TimePoint aging_time_;
};

}  // namespace fairfs
