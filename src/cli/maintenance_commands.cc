// fairfs fsck, rebalance and disk.
#include <fmt/ranges.h>

#include <map>
#include <set>
#include <thread>

#include "admin/checker.h"
#include "admin/drives.h"
#include "admin/group_contents.h"
#include "admin/health.h"
#include "cli/commands.h"
#include "common/escape_text.h"
#include "common/parse.h"
#include "erasure/set_health.h"
#include "erasure/set_placement.h"
#include "replication/attachment.h"
#include "replication/code_table_editor.h"
#include "replication/group_recovery.h"
#include "replication/rebalancer.h"

namespace fairfs {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kConnectTimeout = 15s;          // For a command's first request to the leader.
constexpr Duration kRequestTimeout = 5min;         // For the later ones.
constexpr uint64_t kCapacityPerHeadroomByte = 50;  // A drain leaves 2% of each disk to the applications.

struct MaintenanceArguments {
  bool is_quick = false;
  bool is_json = false;
  double tolerance_percent = 5;
  std::optional<uint32_t> disk;
  std::optional<uint32_t> server;
};

Result<void> CheckFileSystem(AdminClient& client, const MaintenanceArguments& arguments) {
  const Result<CheckReport> report = CheckCluster(client, /*verifies_data=*/!arguments.is_quick);
  FAIRFS_RETURN_IF_ERROR(report);
  if (arguments.is_json) {
    fmt::print("{}\n", FormatJson({{"group_count", report->group_count},
                                   {"object_count", report->object_count},
                                   {"changing_object_count", report->changing_object_count},
                                   {"chunk_count", report->chunk_count},
                                   {"verified_bytes", report->verified_bytes},
                                   {"repaired_count", report->repaired_count},
                                   {"problems", report->problems}},
                                  2));
  } else {
    for (const std::string& problem : report->problems) fmt::print("{}\n", EscapeText(problem));
    fmt::print(
        "{} groups, {} objects ({} being written), {} chunks, {} verified, {} ranges repaired, {} problems\n",
        report->group_count, report->object_count, report->changing_object_count, report->chunk_count,
        FormatSize(report->verified_bytes), report->repaired_count, report->problems.size());
  }
  if (report->problems.empty()) return {};
  return MakeError(ErrorCode::kCorrupt, "the check found {} problem{}", report->problems.size(),
                   report->problems.size() == 1 ? "" : "s");
}

// Polls the cluster map until it satisfies `condition`, and returns it.
template <typename Condition>
Result<ClusterMap> WaitForMap(AdminClient& client, Condition condition) {
  while (true) {
    Result<ClusterStatus> status = client.CallLeader(GetClusterStatusRequest{}, kRequestTimeout);
    FAIRFS_RETURN_IF_ERROR(status);
    if (condition(*status)) return std::move(status->map);
    std::this_thread::sleep_for(kPollInterval);
  }
}

// Returns the bytes of data in group `id`, as one of its synced members lists them. Updates `map` after each
// failure, because a failover changes the members and the epoch.
Result<uint64_t> CountGroupBytes(AdminClient& client, ClusterMap& map, GroupId id) {
  constexpr Duration kTimeout = 15s;
  auto deadline = std::chrono::steady_clock::now() + kTimeout;
  for (size_t attempt = 0; std::chrono::steady_clock::now() < deadline; ++attempt) {
    const GroupInfo* group = map.FindGroup(id);
    if (group == nullptr) break;
    const GroupMember& member = group->members[attempt % group->members.size()];
    if (member.is_synced && map.disks[member.disk.value].is_up) {
      const auto objects = ListGroupObjects(client, map, *group, member.disk, /*max_failure_count=*/1);
      if (!objects && objects.error().code == ErrorCode::kNotPermitted) return ForwardError(objects);
      if (objects) {
        uint64_t byte_count = 0;
        for (const ObjectSummary& object : *objects) byte_count += object.data_bytes;
        return byte_count;
      }
    }
    std::this_thread::sleep_for(kPollInterval);
    const auto call_time = std::chrono::steady_clock::now();
    Result<ClusterStatus> status = client.CallLeader(GetClusterStatusRequest{}, kRequestTimeout);
    FAIRFS_RETURN_IF_ERROR(status);
    map = std::move(status->map);
    deadline += std::chrono::steady_clock::now() - call_time;  // No group fails over without a leader.
  }
  return MakeError(ErrorCode::kUnavailable,
                   "cannot check the space for group {}, because none of its full copies answers", id);
}

// Returns the data bytes of each group, indexed by group id.
Result<std::vector<uint64_t>> MeasureGroups(AdminClient& client, ClusterMap map) {
  std::vector<uint64_t> group_bytes(map.groups.size());
  for (uint32_t index = 0; index < group_bytes.size(); ++index) {
    const Result<uint64_t> byte_count = CountGroupBytes(client, map, GroupId{index});
    FAIRFS_RETURN_IF_ERROR(byte_count);
    group_bytes[index] = *byte_count;
  }
  return group_bytes;
}

// If false, PlanMoves omits a disk or a group.
bool AreAllDisksAndGroupsUsable(const ClusterMap& map) {
  return std::ranges::all_of(
             map.disks, [](const DiskInfo& disk) { return disk.is_up || disk.mode != DiskMode::kActive; }) &&
         std::ranges::all_of(map.groups, [&](const GroupInfo& group) { return IsMovable(map, group); });
}

// The leader moves chunks by itself. Returns true if it has done so, and false once a disk is down or a
// member is being repaired.
Result<bool> WaitForChunkMoves(AdminClient& client) {
  bool is_finished = false;
  bool is_announced = false;
  FAIRFS_RETURN_IF_ERROR(WaitForMap(client, [&](const ClusterStatus& status) {
    const StripeHealth& stripes = status.stripes;
    is_finished = !stripes.has_pending_moves && stripes.incomplete_member_count == 0;
    if (is_finished || !AreAllDisksAndGroupsUsable(status.map) || stripes.degraded_count != 0 ||
        !ListAwaitedDisks(status.map).empty())
      return true;
    if (stripes.incomplete_member_count != 0 && !std::exchange(is_announced, true))
      fmt::print("Moving chunks; `fairfs status` shows how many bytes remain\n");
    return false;
  }));
  return is_finished;
}

Result<void> Rebalance(AdminClient& client, const MaintenanceArguments& arguments) {
  if (!(arguments.tolerance_percent > 0 && arguments.tolerance_percent <= 100)) {
    return MakeError(ErrorCode::kInvalidArgument, "--tolerance {} is not in (0, 100]",
                     arguments.tolerance_percent);
  }
  FAIRFS_RETURN_IF_ERROR(client.CallLeader(GetClusterStatusRequest{}, kConnectTimeout));
  // Measured once: with sizes that follow the applications' writes, the moves might never end.
  std::vector<uint64_t> group_bytes;
  std::vector<uint64_t> chunk_bytes;
  // With fixed sizes, a move is planned again only if the leader has cancelled or undone it.
  constexpr int kMaxAttemptCount = 3;
  std::map<std::pair<GroupId, DiskId>, int> attempt_counts;
  constexpr Duration kRecoveryTimeout = 30s;  // Longer than the restart of a server.
  TimePoint recovery_deadline = TimePoint::max();
  while (true) {
    const Result<ClusterMap> map = WaitForMap(client, [&](const ClusterStatus& current) {
      if (group_bytes.empty()) chunk_bytes = current.stripes.disk_chunk_bytes;
      return std::ranges::none_of(current.map.groups, [&](const GroupInfo& group) {
        return GetGroupState(current.map, group) == GroupState::kMoving;
      });
    });
    FAIRFS_RETURN_IF_ERROR(map);
    if (group_bytes.empty() && !map->groups.empty()) {
      Result<std::vector<uint64_t>> measured_bytes = MeasureGroups(client, *map);
      FAIRFS_RETURN_IF_ERROR(measured_bytes);
      group_bytes = std::move(*measured_bytes);
      continue;  // The map may have changed meanwhile.
    }
    group_bytes.resize(map->groups.size());
    const std::vector<ChangeGroupRequest> moves =
        PlanMoves(*map, group_bytes, arguments.tolerance_percent / 100, PinnedGroups::kMove, chunk_bytes);
    if (moves.empty()) {
      const Result<bool> is_finished = AreAllDisksAndGroupsUsable(*map) ? WaitForChunkMoves(client) : false;
      FAIRFS_RETURN_IF_ERROR(is_finished);
      if (*is_finished) break;
      recovery_deadline = std::min(recovery_deadline, std::chrono::steady_clock::now() + kRecoveryTimeout);
      if (std::chrono::steady_clock::now() >= recovery_deadline) {
        fmt::print(
            "No further move is possible while a disk is down or data is degraded; run the command again "
            "afterwards\n");
        return {};
      }
      std::this_thread::sleep_for(kPollInterval);
      continue;
    }
    recovery_deadline = TimePoint::max();
    for (const ChangeGroupRequest& move : moves) {
      int& attempt_count = attempt_counts[{move.group, *move.replacement}];
      if (attempt_count == kMaxAttemptCount) {
        return MakeError(
            ErrorCode::kNoSpace,
            "the move of group {} to disk {} was cancelled {} times, because that disk has filled up or "
            "failed; run the command again to plan with the current sizes",
            move.group, *move.replacement, kMaxAttemptCount);
      }
      const Result<EmptyReply> started = client.CallLeader(move, kRequestTimeout);
      // The group has a new epoch, as after a move by the leader's own rebalancer, so the plan is outdated.
      if (!started && started.error().code == ErrorCode::kAlreadyExists) break;
      FAIRFS_RETURN_IF_ERROR(started);
      ++attempt_count;
      fmt::print("Moving {} of group {} from disk {} to disk {}\n", FormatSize(group_bytes[move.group.value]),
                 move.group, move.member, *move.replacement);
    }
  }
  fmt::print("No further move makes the disks more even\n");
  return {};
}

// DISK stands for all partitions of its drive.
Result<std::vector<DiskId>> SelectDisks(const ClusterMap& map, const MaintenanceArguments& arguments) {
  if (arguments.disk.has_value() == arguments.server.has_value())
    return MakeError(ErrorCode::kInvalidArgument, "give either DISK or --server");
  std::vector<DiskId> disks;
  for (const std::vector<DiskId>& drive : ListDrives(map)) {
    const bool is_named = arguments.disk && std::ranges::count(drive, DiskId{*arguments.disk}) != 0;
    for (const DiskId id : drive) {
      const DiskInfo& disk = map.disks[id.value];
      if (disk.mode != DiskMode::kRemoved && (is_named || disk.server.value == arguments.server))
        disks.push_back(id);
    }
  }
  if (!disks.empty()) return disks;
  return MakeError(ErrorCode::kNotFound, "{} {} is not in use; see fairfs df",
                   arguments.disk ? "disk" : "server", arguments.disk ? *arguments.disk : *arguments.server);
}

// A group that has a copy on a disk that leaves.
struct DrainedGroup {
  uint64_t byte_count = 0;
  std::set<std::string> kept_domains;  // Of its full copies that stay.
};

// Returns the groups that must leave `drained` or a disk that is already draining, largest first.
Result<std::vector<DrainedGroup>> ListDrainedGroups(AdminClient& client, const ClusterMap& map,
                                                    const std::vector<DiskId>& drained) {
  const auto is_leaving = [&](const GroupMember& member) {
    return map.disks[member.disk.value].mode == DiskMode::kDraining ||
           std::ranges::count(drained, member.disk) != 0;
  };
  std::vector<DrainedGroup> groups;
  ClusterMap current_map = map;
  for (const GroupInfo& group : map.groups) {
    if (std::ranges::none_of(group.members, is_leaving)) continue;
    DrainedGroup& entry = groups.emplace_back();
    for (const GroupMember& member : group.members) {
      if (member.is_synced && !is_leaving(member))
        entry.kept_domains.insert(map.disks[member.disk.value].failure_domain);
    }
    if (entry.kept_domains.size() >= 2) continue;
    const Result<uint64_t> byte_count = CountGroupBytes(client, current_map, group.id);
    FAIRFS_RETURN_IF_ERROR(byte_count);
    entry.byte_count = *byte_count;
  }
  std::ranges::sort(groups, std::greater(), &DrainedGroup::byte_count);
  return groups;
}

Result<void> CheckCodesAfterDrain(const ClusterStatus& status, const std::vector<DiskId>& drained) {
  const ClusterMap& map = status.map;
  for (const CodeSetTable& table : map.code_tables) {
    // The leader releases a table without data as soon as a drain waits for it.
    if (table.id.value >= status.stripes.member_bytes.size() ||
        std::ranges::none_of(status.stripes.member_bytes[table.id.value], std::identity()))
      continue;
    const std::vector<DiskId> member_disks = ListMemberDisks(table);
    const std::vector<PoolId> pools = ListTablePools(map, table, member_disks);
    std::set<std::string_view> domains;
    for (const DiskInfo& disk : map.disks) {
      if (std::ranges::count(pools, disk.pool) != 0 && disk.mode == DiskMode::kActive &&
          std::ranges::count(drained, disk.id) == 0)
        domains.insert(disk.failure_domain);
    }
    const bool is_affected = std::ranges::find_first_of(drained, member_disks) != drained.end();
    if (is_affected && domains.size() < table.code.GetWidth()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "data with the erasure code {} needs {} failure domains, and {} would remain",
                       FormatErasureCode(table.code), table.code.GetWidth(), domains.size());
    }
  }
  return {};
}

using DrainTargets = std::vector<std::pair<int64_t, const DiskInfo*>>;  // With their spare bytes.

// Deducts the members that must leave `drained`, or a disk that is already draining, from `targets`.
Result<void> PlaceDrainedMembers(const ClusterStatus& status, const std::vector<DiskId>& drained,
                                 DrainTargets& targets) {
  const ClusterMap& map = status.map;
  const StripeHealth& stripes = status.stripes;
  std::vector<std::pair<uint64_t, MemberId>> members;
  std::map<DiskId, uint64_t> estimated_bytes;
  std::vector<std::vector<PoolId>> table_pools;
  for (const CodeSetTable& table : map.code_tables) {
    table_pools.push_back(ListTablePools(map, table, ListMemberDisks(table)));
    if (table.id.value >= stripes.member_bytes.size()) continue;
    const std::vector<uint64_t>& member_bytes = stripes.member_bytes[table.id.value];
    for (uint32_t set = 0; set < std::min(member_bytes.size(), table.sets.size()); ++set) {
      for (size_t index = 0; member_bytes[set] != 0 && index < table.code.GetWidth(); ++index) {
        const DiskId disk = table.sets[set].members[index].disk;
        if (map.disks[disk.value].mode != DiskMode::kDraining && std::ranges::count(drained, disk) == 0)
          continue;
        members.emplace_back(member_bytes[set], MemberId{{table.id, set}, static_cast<uint8_t>(index)});
        estimated_bytes[disk] += member_bytes[set];
      }
    }
  }
  std::ranges::sort(members, std::greater());
  CodeTableEditor editor(map);
  for (auto [byte_count, id] : members) {
    // The size is that of the set's largest member, and small bases have no chunk on most members.
    const DiskInfo& source = map.disks[editor.FindMember(id)->disk.value];
    if (const uint64_t stored_bytes = stripes.disk_chunk_bytes.at(source.id.value); source.is_up) {
      byte_count = static_cast<uint64_t>(
          byte_count * std::min(1.0, static_cast<double>(stored_bytes) / estimated_bytes[source.id]));
    }
    const JoinRule rule = editor.GetJoinRule(id);
    const auto is_allowed = [&](const DiskInfo& disk) {
      return std::ranges::count(table_pools[id.set.table.value], disk.pool) != 0 && rule.Allows(disk);
    };
    auto& [target_bytes, target] = *std::ranges::max_element(
        targets, {}, [&](const auto& entry) { return std::pair(is_allowed(*entry.second), entry.first); });
    // CheckCodesAfterDrain has found enough failure domains, so one is down or in use by a move.
    if (!is_allowed(*target)) continue;
    target_bytes -= static_cast<int64_t>(byte_count);
    if (target_bytes < 0) {
      return MakeError(
          ErrorCode::kNoSpace,
          "the disks that may take the chunks of disk {} lack the space; `fairfs trash empty /` may "
          "free some",
          source.id);
    }
    editor.InvalidateMember(id) = {target->id};
  }
  return {};
}

// Refuses a drain that could never finish, or that would leave no room for a second copy.
Result<void> CheckSpaceToDrain(AdminClient& client, const ClusterStatus& status,
                               const std::vector<DiskId>& drained) {
  const ClusterMap& map = status.map;
  if (std::ranges::all_of(drained,
                          [&](DiskId id) { return map.disks[id.value].mode == DiskMode::kDraining; }))
    return {};
  std::set<std::string> domains;
  DrainTargets targets;
  int64_t spare_bytes = 0;
  for (const DiskInfo& disk : map.disks) {
    if (!disk.IsPlaceable()) continue;
    const auto free_bytes = static_cast<int64_t>(status.disks.at(disk.id.value).free_bytes);
    spare_bytes += free_bytes;
    if (std::ranges::count(drained, disk.id) == 0) {
      domains.insert(disk.failure_domain);
      targets.emplace_back(free_bytes - disk.capacity_bytes / kCapacityPerHeadroomByte, &disk);
    } else {
      spare_bytes -= disk.capacity_bytes;
    }
  }
  if (domains.size() < 2)
    return MakeError(ErrorCode::kInvalidArgument, "fewer than two failure domains would remain");
  FAIRFS_RETURN_IF_ERROR(CheckCodesAfterDrain(status, drained));
  if (spare_bytes < 0)
    return MakeError(ErrorCode::kNoSpace,
                     "the other disks lack {} for the data; `fairfs trash empty /` may free some",
                     FormatSize(-spare_bytes));
  FAIRFS_RETURN_IF_ERROR(PlaceDrainedMembers(status, drained, targets));
  Result<std::vector<DrainedGroup>> groups = ListDrainedGroups(client, map, drained);
  FAIRFS_RETURN_IF_ERROR(groups);
  // A group moves whole, and only to a failure domain that has no other copy of it.
  for (DrainedGroup& group : *groups) {
    while (group.byte_count != 0 && group.kept_domains.size() < 2) {
      auto& [target_bytes, target] = *std::ranges::max_element(targets, {}, [&](const auto& entry) {
        return std::pair(!group.kept_domains.contains(entry.second->failure_domain), entry.first);
      });
      target_bytes -= static_cast<int64_t>(group.byte_count);
      if (target_bytes < 0) {
        return MakeError(ErrorCode::kNoSpace,
                         "the disks outside failure domain [{}] lack the space for a group of {}",
                         fmt::join(group.kept_domains, ", "), FormatSize(group.byte_count));
      }
      group.kept_domains.insert(target->failure_domain);
    }
  }
  return {};
}

template <DiskMode Mode>
Result<void> SetMode(AdminClient& client, const MaintenanceArguments& arguments) {
  const Result<ClusterStatus> status = client.CallLeader(GetClusterStatusRequest{}, kConnectTimeout);
  FAIRFS_RETURN_IF_ERROR(status);
  const Result<std::vector<DiskId>> disks = SelectDisks(status->map, arguments);
  FAIRFS_RETURN_IF_ERROR(disks);
  if (Mode == DiskMode::kDraining) FAIRFS_RETURN_IF_ERROR(CheckSpaceToDrain(client, *status, *disks));
  for (const DiskId disk : *disks)
    FAIRFS_RETURN_IF_ERROR(
        client.CallLeader(SetDiskModeRequest{.disk = disk, .mode = Mode}, kRequestTimeout));
  const Result<ClusterMap> map = WaitForMap(client, [&](const ClusterStatus& current) {
    return std::ranges::none_of(*disks, [&](DiskId id) {
      const DiskInfo& disk = current.map.disks[id.value];
      // A running disk also records its removal itself, in case an older backup is restored.
      return disk.mode == DiskMode::kDraining ||
             (disk.mode == DiskMode::kRemoved && disk.is_up && !current.disks[id.value].is_retired);
    });
  });
  FAIRFS_RETURN_IF_ERROR(map);
  for (const DiskId disk : *disks) {
    fmt::print(
        "Disk {} is {}\n", disk,
        map->disks[disk.value].mode == DiskMode::kRemoved ? "removed, and can be taken out" : "in use");
  }
  return {};
}

Result<void> AcceptLoss(AdminClient& client, const MaintenanceArguments& arguments) {
  const Result<ClusterStatus> status = client.CallLeader(GetClusterStatusRequest{}, kConnectTimeout);
  FAIRFS_RETURN_IF_ERROR(status);
  const ClusterMap& map = status->map;
  const bool has_selection = arguments.disk || arguments.server;
  const Result<std::vector<DiskId>> selected_disks =
      has_selection ? SelectDisks(map, arguments) : std::vector<DiskId>();
  FAIRFS_RETURN_IF_ERROR(selected_disks);
  // A group whose disks are all offline loses everything, so it needs one of them to be named.
  const auto is_selected = [&](DiskId disk) {
    return has_selection ? std::ranges::count(*selected_disks, disk) != 0 : map.disks[disk.value].is_up;
  };
  size_t group_count = 0;
  for (const GroupInfo& group : map.groups) {
    if (IsDetached(group) || !IsWaiting(map.disks, group) ||
        std::ranges::none_of(ListHolders(group), is_selected))
      continue;
    const Result<EmptyReply> accepted = client.CallLeader(
        ChangeGroupRequest{
            .group = group.id, .epoch = group.epoch, .lost_disks = ListOfflineHolders(map.disks, group)},
        kRequestTimeout);
    if (accepted) {
      ++group_count;
    } else if (accepted.error().code != ErrorCode::kAlreadyExists) {
      return ForwardError(accepted);
    }
  }
  AcceptChunkLossRequest chunk_loss{.lost_disks = *selected_disks};
  std::erase_if(chunk_loss.lost_disks, [&](DiskId disk) { return map.disks[disk.value].is_up; });
  if (!chunk_loss.lost_disks.empty()) FAIRFS_RETURN_IF_ERROR(client.CallLeader(chunk_loss, kRequestTimeout));
  fmt::print("{} waiting groups now continue with the copies that are online\n", group_count);
  return {};
}

void RegisterCommands(Command root) {
  auto arguments = std::make_shared<MaintenanceArguments>();
  const auto add_command = [&](Command parent, const char* name, const char* description,
                               Result<void> (*run)(AdminClient&, const MaintenanceArguments&)) {
    const Command command = parent.AddSubcommand(name, description);
    command.SetAction([arguments, run](const GlobalOptions& options) -> Result<void> {
      const auto client = AdminClient::Connect(options.config_path);
      return client ? run(**client, *arguments) : ForwardError(client);
    });
    return command;
  };
  add_command(root, "fsck", "Compare the copies of all data, verify checksums and repair damage",
              CheckFileSystem)
      .AddOption("--quick", arguments->is_quick, "Compare the indexes without reading the data")
      .AddOption("--json", arguments->is_json, "Print JSON");
  add_command(root, "rebalance", "Move data until the disks are evenly full", Rebalance)
      .AddOption("--tolerance", arguments->tolerance_percent,
                 "The accepted difference in percent; default 5");
  const Command disk = root.AddSubcommand("disk", "Take disks out of service");
  for (const Command& command :
       {add_command(disk, "drain", "Move all data off a disk, and remove it", SetMode<DiskMode::kDraining>),
        add_command(disk, "keep", "Stop draining a disk", SetMode<DiskMode::kActive>)}) {
    command.AddOption("DISK", arguments->disk, "The disk's id, as in fairfs df")
        .AddOption("--server", arguments->server, "All disks of this storage server");
  }
  add_command(disk, "accept-loss",
              "Stop waiting for lost disks; writes that only they had read as old data or zeros", AcceptLoss)
      .AddOption("DISK", arguments->disk,
                 "Only the groups of this disk, also if none of their copies is online")
      .AddOption("--server", arguments->server, "The same for all disks of this storage server");
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
