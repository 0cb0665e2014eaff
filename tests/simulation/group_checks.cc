#include "simulation/group_checks.h"

#include <algorithm>

namespace fairfs {

std::string DescribeGroup(const GroupInfo& group) {
  std::string text =
      fmt::format("{}group {} in epoch {} with", group.is_merging ? "merging " : "", group.id, group.epoch);
  for (const GroupMember& member : group.members) {
    text += fmt::format(" disk {} ({})", member.disk, member.is_synced ? "synced" : "not synced");
  }
  return text;
}

Result<void> CheckGroupsAreSettled(const ClusterMap& map, const std::set<DiskId>& working_disks) {
  const auto is_settled = [&](const GroupMember& member) {
    return member.is_synced && working_disks.contains(member.disk) &&
           member.incarnation == map.FindDisk(member.disk)->incarnation;
  };
  for (const GroupInfo& group : map.groups) {
    if (group.is_merging || group.members.size() != 2 || !std::ranges::all_of(group.members, is_settled) ||
        map.FindDisk(group.members[0].disk)->server == map.FindDisk(group.members[1].disk)->server) {
      return MakeError(ErrorCode::kUnavailable, "{}", DescribeGroup(group));
    }
  }
  return {};
}

}  // namespace fairfs
