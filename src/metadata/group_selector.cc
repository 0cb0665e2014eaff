#include "metadata/group_selector.h"

#include <algorithm>

namespace fairfs {
namespace {

constexpr size_t kMaxGroupsPerPair = 8;
constexpr size_t kLargeClusterDiskCount = 32;
// Groups move to other pairs after each failure, and are never deleted.
constexpr size_t kLargeMapGroupCount = 128;
constexpr uint64_t kRotationsPerDiskCapacity = 16;

}  // namespace

bool IsGroupHealthy(const ClusterMap& map, const GroupInfo& group) {
  return group.members.size() == 2 && std::ranges::all_of(group.members, [&](const GroupMember& member) {
           return member.is_synced && !member.is_leaving &&
                  member.incarnation == map.disks[member.disk.value].incarnation;
         });
}

void GroupSelector::IndexGroups(const ClusterMap& map) {
  groups_per_pair_ = std::clamp<size_t>(kLargeClusterDiskCount / std::max<size_t>(map.disks.size(), 1), 1,
                                        kMaxGroupsPerPair);
  is_map_large_ = map.groups.size() >= kLargeMapGroupCount;
  for (auto& [disks, pair] : pairs_) pair.groups.clear();
  for (const GroupInfo& group : map.groups) {
    if (group.is_sealed || !IsGroupHealthy(map, group)) continue;
    pairs_[std::minmax(group.members[0].disk, group.members[1].disk)].groups.push_back(group.id);
  }
}

std::optional<GroupId> GroupSelector::SelectGroup(const DiskInfo& first, const DiskInfo& second,
                                                  uint64_t byte_count) {
  PairState& pair = pairs_[std::minmax(first.id, second.id)];
  const uint64_t rotation_bytes = std::max<uint64_t>(
      std::min(first.capacity_bytes, second.capacity_bytes) / kRotationsPerDiskCapacity, 1);
  const size_t index = pair.allocated_bytes / rotation_bytes % groups_per_pair_;
  pair.allocated_bytes += byte_count;
  if (pair.groups.empty() || (index >= pair.groups.size() && !is_map_large_)) return std::nullopt;
  return pair.groups[index % pair.groups.size()];
}

}  // namespace fairfs
