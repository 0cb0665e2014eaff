#include "metadata/group_selector.h"

#include <algorithm>
#include <set>
#include <span>

#include "common/codec.h"
#include "replication/rebalancer.h"
#include "scheduler/placement.h"

namespace fairfs {
namespace {

constexpr uint64_t kGroupsPerDiskCapacity = 16;
// Groups are never deleted. On a disk with this many, allocations that may stay unwritten create no more.
constexpr uint32_t kLargeGroupCount = 48;
// Up to this many, a flash drive gets a new group if failovers have made its partner the primary of all.
constexpr uint32_t kMaxOrientedGroupCount = 256;
constexpr Duration kAllocationHalfLife = 5min;
// Of the encoded pinned groups. Any user can create them, and the cluster map must fit in a message of 16
// MiB.
constexpr uint64_t kMaxPinnedBytesWithUnregisteredServers = kMiB;
constexpr uint64_t kMaxPinnedBytesWithLists = 4 * kMiB;
constexpr uint64_t kMaxPinnedBytes = 8 * kMiB;

// True if `group` may have an object of a segment that a restore or a truncation has removed. A new segment
// would inherit its data.
bool MayHoldUnlistedObjects(const GroupInfo& group) { return group.is_sealed || group.lost_version != 0; }

}  // namespace

GroupSelector::PairKey GroupSelector::MakePairKey(DiskId first, DiskId second, bool is_pinned,
                                                  std::span<const ServerId> allowed_servers) {
  return {std::min(first.value, second.value),
          std::max(first.value, second.value),
          is_pinned,
          {allowed_servers.begin(), allowed_servers.end()}};
}

void GroupSelector::IndexGroups(const ClusterMap& map) {
  map_ = &map;
  pairs_.clear();
  pairs_.reserve(map.groups.size());
  group_counts_.clear();
  pinned_bytes_ = 0;
  for (const GroupInfo& group : map.groups) UpdateIndex(group, 1);
}

void GroupSelector::IndexChanges(const std::vector<GroupInfo>& changes) {
  for (const GroupInfo& group : changes) {
    if (const GroupInfo* old_group = map_->FindGroup(group.id)) UpdateIndex(*old_group, -1);
    UpdateIndex(group, 1);
  }
}

void GroupSelector::UpdateIndex(const GroupInfo& group, int sign) {
  expected_bytes_.resize(std::max<size_t>(expected_bytes_.size(), group.id.value + 1));
  for (const GroupMember& member : group.members) {
    group_counts_.resize(std::max<size_t>(group_counts_.size(), member.disk.value + 1));
    group_counts_[member.disk.value] += sign;
  }
  if (group.is_pinned) pinned_bytes_ += sign * std::ssize(Encode(group));
  if (MayHoldUnlistedObjects(group) || group.members.size() != 2) return;
  std::vector<GroupId>& groups = pairs_[MakePairKey(group.members[0].disk, group.members[1].disk,
                                                    group.is_pinned, group.allowed_servers)];
  if (sign > 0) {
    groups.insert(std::ranges::lower_bound(groups, group.id), group.id);
  } else {
    std::erase(groups, group.id);
  }
}

void GroupSelector::AgeAllocations(TimePoint now) {
  if (now < aging_time_ + kAllocationHalfLife) return;
  const int64_t half_life_count = (now - std::exchange(aging_time_, now)) / kAllocationHalfLife;
  for (uint64_t& byte_count : expected_bytes_) byte_count >>= std::min<int64_t>(half_life_count, 63);
}

std::vector<ServerId> GroupSelector::ListStoredServers(const ClusterMap& map,
                                                       const LayoutPolicy& policy) const {
  if (policy.servers.empty()) return {};
  // ChooseAllowedServers would pin the group to two servers that `policy` may not name.
  if (pinned_bytes_ >= kMaxPinnedBytesWithLists && AreServersDrained(map, policy)) return {};
  std::set<ServerId> registered_servers;
  for (const DiskInfo& disk : map.disks) registered_servers.insert(disk.server);
  // Each distinct list needs its own groups, so repeated ids and most unregistered ones are left out. Ids are
  // indexes in the configuration, so those below `end_id` cover a doubling of the cluster.
  const size_t end_id =
      pinned_bytes_ < kMaxPinnedBytesWithUnregisteredServers ? 2 * registered_servers.size() : 0;
  std::set<ServerId> servers;
  for (const ServerId server : policy.servers) {
    if (server.value < end_id || registered_servers.contains(server)) servers.insert(server);
  }
  return {servers.begin(), servers.end()};
}

std::vector<ServerId> GroupSelector::ChooseAllowedServers(std::span<const ServerId> servers,
                                                          const DiskInfo& first,
                                                          const DiskInfo& second) const {
  if (servers.empty() || pinned_bytes_ < kMaxPinnedBytesWithLists) return {servers.begin(), servers.end()};
  return {std::min(first.server, second.server), std::max(first.server, second.server)};
}

bool GroupSelector::MayCreatePinnedGroup() const { return pinned_bytes_ < kMaxPinnedBytes; }

std::vector<StripeTarget> GroupSelector::SelectExistingGroups(const ClusterMap& map,
                                                              std::span<const ServerId> servers,
                                                              size_t max_count, uint64_t byte_count,
                                                              absl::FunctionRef<bool(DiskId)> is_disk_full) {
  const auto is_usable = [&](const GroupMember& member) {
    const DiskInfo& disk = map.disks[member.disk.value];
    return disk.IsPlaceable() && std::ranges::binary_search(servers, disk.server) && !is_disk_full(disk.id);
  };
  std::vector<StripeTarget> targets;
  for (const GroupInfo& group : map.groups) {
    if (!group.allowed_servers.empty() && !MayHoldUnlistedObjects(group) && IsMovable(map, group) &&
        std::ranges::all_of(group.members, is_usable) &&
        std::ranges::includes(servers, group.allowed_servers)) {
      targets.push_back({group.id});
    }
  }
  std::ranges::stable_sort(targets, {},
                           [&](const StripeTarget& target) { return expected_bytes_[target.group.value]; });
  targets.resize(std::min(targets.size(), max_count));
  for (const StripeTarget& target : targets)
    expected_bytes_[target.group.value] += byte_count / targets.size();
  return targets;
}

GroupId GroupSelector::SelectGroup(const Allocation& allocation,
                                   absl::FunctionRef<uint64_t(GroupId)> get_stored_bytes) {
  const auto& [first, second, is_pinned, byte_count, new_group, allowed_servers] = allocation;
  const uint64_t max_bytes = std::min(first.capacity_bytes, second.capacity_bytes) / kGroupsPerDiskCapacity;
  const uint32_t group_count = std::max(CountGroups(first.id), CountGroups(second.id));
  const bool needs_first_as_primary =
      first.is_flash && second.is_flash && group_count < kMaxOrientedGroupCount;
  std::optional<GroupId> smallest;
  for (const GroupId group : pairs_[MakePairKey(first.id, second.id, is_pinned, allowed_servers)]) {
    const GroupInfo& info = map_->groups[group.value];
    if (!IsMovable(*map_, info) || (needs_first_as_primary && info.members[0].disk != first.id)) continue;
    const uint64_t stored_bytes = get_stored_bytes(group);
    uint64_t& expected_bytes = expected_bytes_[group.value];
    expected_bytes = std::max(expected_bytes, stored_bytes);
    // The group with the fewest past allocations may be full while others are empty again.
    const uint64_t size = group_count >= kLargeGroupCount ? stored_bytes : expected_bytes;
    if (size + std::min(byte_count, max_bytes / 2) > max_bytes) continue;
    if (!smallest || expected_bytes < expected_bytes_[smallest->value]) smallest = group;
  }
  const GroupId selected = smallest.value_or(new_group);
  expected_bytes_.resize(std::max<size_t>(expected_bytes_.size(), selected.value + 1));
  expected_bytes_[selected.value] += byte_count;
  return selected;
}

}  // namespace fairfs
