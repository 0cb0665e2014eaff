#include "replication/rebalancer.h"

#include <algorithm>
#include <map>
#include <set>

#include "replication/group_recovery.h"
#include "scheduler/placement.h"

namespace fairfs {
namespace {

// A move must narrow the gap between two disks by these fractions of the gap and of what it copies.
constexpr double kMinGainPerGap = 0.01;
constexpr double kMinGainPerShift = 0.1;

struct DiskFill {
  const DiskInfo* disk = nullptr;
  double fraction = 0;
  std::vector<const GroupInfo*> groups;
};

// Returns, by group id, whether the group's `allowed_servers` are drained, so that it may use every server.
std::vector<bool> FindDrainedLists(const ClusterMap& map) {
  std::vector<bool> has_drained_list(map.groups.size());
  std::map<std::vector<ServerId>, bool> results;
  for (const GroupInfo& group : map.groups) {
    const auto [result, is_new] = results.try_emplace(group.allowed_servers);
    if (is_new) result->second = AreServersDrained(map, {.servers = group.allowed_servers});
    has_drained_list[group.id.value] = result->second;
  }
  return has_drained_list;
}

// Returns the group whose move leaves the two disks closest together, if one brings them closer.
const GroupInfo* ChooseGroup(const ClusterMap& map, const std::vector<uint64_t>& group_bytes,
                             const DiskFill& source, const DiskFill& destination,
                             const std::set<GroupId>& moving_groups,
                             const std::vector<bool>& has_drained_list) {
  const double gap = source.fraction - destination.fraction;
  const GroupInfo* best = nullptr;
  double best_gain = kMinGainPerGap * gap;
  for (const GroupInfo* group : source.groups) {
    if (!IsMovable(map, *group) || moving_groups.contains(group->id) ||
        (!has_drained_list[group->id.value] && !group->IsServerAllowed(destination.disk->server))) {
      continue;
    }
    // A group from before metadata format 4 does not record which other servers its files allow.
    if (group->is_pinned && group->allowed_servers.empty() && destination.disk->server != source.disk->server)
      continue;
    const DiskId partner = group->members[group->members[0].disk == source.disk->id ? 1 : 0].disk;
    const double bytes = group_bytes[group->id.value];
    // A small disk must not end fuller than the source was.
    if (bytes / destination.disk->capacity_bytes > gap) continue;
    const double shift = bytes / source.disk->capacity_bytes + bytes / destination.disk->capacity_bytes;
    const double gain = gap - std::abs(gap - shift);
    if (map.disks[partner.value].failure_domain != destination.disk->failure_domain &&
        gain > std::max(best_gain, kMinGainPerShift * shift)) {
      best = group;
      best_gain = gain;
    }
  }
  return best;
}

}  // namespace

bool IsMovable(const ClusterMap& map, const GroupInfo& group) {
  return !group.is_merging && group.members.size() == 2 &&
         std::ranges::all_of(group.members, [&](const GroupMember& member) {
           return member.is_synced && !member.is_leaving && IsRunning(map.disks, member);
         });
}

void StartMove(GroupInfo& group, DiskId member, const DiskInfo& replacement) {
  std::ranges::find(group.members, member, &GroupMember::disk)->is_leaving = true;
  group.members.push_back({replacement.id, replacement.incarnation});
  ++group.epoch.value;
}

std::vector<ChangeGroupRequest> PlanMoves(const ClusterMap& map, const std::vector<uint64_t>& group_bytes,
                                          double tolerance, PinnedGroups pinned_groups,
                                          const std::vector<uint64_t>& chunk_bytes) {
  const std::vector<bool> has_drained_list = FindDrainedLists(map);
  std::vector<DiskFill> fills;
  fills.reserve(map.disks.size());
  for (const DiskInfo& disk : map.disks) {
    const uint64_t byte_count = disk.id.value < chunk_bytes.size() ? chunk_bytes[disk.id.value] : 0;
    fills.push_back({&disk, static_cast<double>(byte_count) / std::max<uint64_t>(disk.capacity_bytes, 1)});
  }
  for (const GroupInfo& group : map.groups) {
    for (const GroupMember& member : group.members) {
      DiskFill& fill = fills[member.disk.value];
      fill.fraction += static_cast<double>(group_bytes[group.id.value]) / fill.disk->capacity_bytes;
      if (!group.is_pinned || has_drained_list[group.id.value] || pinned_groups == PinnedGroups::kMove)
        fill.groups.push_back(&group);
    }
  }
  std::erase_if(fills, [](const DiskFill& fill) { return !fill.disk->IsPlaceable(); });
  std::ranges::stable_sort(fills, {}, &DiskFill::fraction);

  std::vector<ChangeGroupRequest> moves;
  std::set<GroupId> moving_groups;
  while (!fills.empty()) {
    const DiskFill source = std::move(fills.back());
    fills.pop_back();
    for (auto destination = fills.begin();
         destination != fills.end() && source.fraction - destination->fraction > tolerance; ++destination) {
      if (destination->disk->is_slow || destination->disk->pool != source.disk->pool) continue;
      const GroupInfo* group =
          ChooseGroup(map, group_bytes, source, *destination, moving_groups, has_drained_list);
      if (group == nullptr) continue;
      moves.push_back({.group = group->id,
                       .epoch = group->epoch,
                       .member = source.disk->id,
                       .replacement = destination->disk->id});
      moving_groups.insert(group->id);
      fills.erase(destination);
      break;
    }
  }
  return moves;
}

}  // namespace fairfs
