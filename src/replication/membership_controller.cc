#include "replication/membership_controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "replication/attachment.h"
#include "replication/disk_changes.h"
#include "replication/group_moves.h"
#include "replication/group_recovery.h"

namespace fairfs {
namespace {

constexpr Duration kFlashCheckInterval = 1s;
// The map records each disk's log sequence this often, so that a later leader recognizes an older image.
// Every shard fetches each change, so a larger cluster records less often.
constexpr Duration kMinSequenceRecordInterval = 5s;
constexpr Duration kSequenceRecordTimePerDisk = 20ms;
// Of each StepWindow. The leader serves no request during a step, and a failover takes about 10 us for each
// group.
constexpr size_t kMaxRepairsPerStep = 1024;

// Admits a bounded number of groups in order of id, from where the previous step has stopped.
class StepWindow {
 public:
  // Updates `next_group` for the next step. With a `max_count` of SIZE_MAX, all groups are admitted.
  StepWindow(GroupId& next_group, size_t max_count)
      : next_group_(next_group),
        first_group_(max_count == SIZE_MAX ? GroupId() : next_group),
        free_count_(max_count) {
    next_group = GroupId();
  }

  bool TryAdmit(GroupId group) {
    if (group < first_group_) return false;
    if (free_count_ == 0) {
      if (next_group_ == GroupId()) next_group_ = group;
      return false;
    }
    --free_count_;
    return true;
  }

 private:
  GroupId& next_group_;
  const GroupId first_group_;
  size_t free_count_;
};

// Tells quickly which groups need planning.
class GroupFilter {
 public:
  // The disks of `draft` are final.
  explicit GroupFilter(const MapDraft& draft) : draft_(draft) {}

  // If false, a group that was settled in `version` of the map and has not changed is still settled.
  bool HaveDisksChanged(uint64_t version) const {
    return !draft_.changed_disks.empty() || std::ranges::any_of(draft_.disks, [&](const DiskInfo& disk) {
      const DiskReport* report = draft_.monitor.FindReport(disk);
      return disk.modified_version > version ||
             (report != nullptr && (!report->damaged_groups.empty() || !report->full_members.empty()));
    });
  }

  // A quick test, which implies that `group` is settled and that PlanSettledGroup would not change it.
  bool IsQuiet(const GroupInfo& group) {
    if (summaries_.empty()) SummarizeDisks();
    const auto is_member_quiet = [&](const GroupMember& member) {
      const DiskSummary& disk = summaries_[member.disk.value];
      return member.is_synced && !member.is_leaving && disk.is_quiet &&
             disk.incarnation == member.incarnation && disk.pool == group.pool;
    };
    return !group.is_merging && group.past_memberships.empty() && group.allowed_servers.empty() &&
           group.members.size() == kReplicaCount && std::ranges::all_of(group.members, is_member_quiet) &&
           summaries_[group.members[0].disk.value].domain_index !=
               summaries_[group.members[1].disk.value].domain_index &&
           !draft_.old_copies.contains(group.id);
  }

  bool HasFailedMember(const GroupInfo& group) const {
    return !std::ranges::all_of(group.members,
                                [&](const GroupMember& member) { return IsRunning(draft_.disks, member); });
  }

 private:
  // What IsQuiet needs of a disk. Unlike the disks and their reports, these fit in the CPU's cache.
  struct DiskSummary {
    uint64_t incarnation = 0;
    uint32_t domain_index = 0;
    PoolId pool;
    bool is_quiet = false;  // It is placeable, and reports neither damage nor a lack of space.
  };

  void SummarizeDisks() {
    absl::flat_hash_map<std::string_view, uint32_t> domain_indexes;
    for (const DiskInfo& disk : draft_.disks) {
      const DiskReport* report = draft_.monitor.FindReport(disk);
      summaries_.push_back(
          {disk.incarnation,
           domain_indexes.try_emplace(disk.failure_domain, domain_indexes.size()).first->second, disk.pool,
           disk.IsPlaceable() &&
               (report == nullptr || (report->damaged_groups.empty() && report->full_members.empty()))});
    }
  }

  const MapDraft& draft_;
  std::vector<DiskSummary> summaries_;  // Built on demand.
};

}  // namespace

void MembershipController::HandleHeartbeat(const ClusterMap& map, const HeartbeatRequest& heartbeat,
                                           TimePoint now) {
  monitor_.AdvanceClock(now);
  monitor_.HandleHeartbeat(map, heartbeat);
}

ClusterMapUpdate MembershipController::PlanChanges(const ClusterMap& map, TimePoint now) {
  monitor_.AdvanceClock(now);
  monitor_.SuspendUnreachableDisks(map);
  const Duration record_interval =
      std::max<Duration>(kMinSequenceRecordInterval, map.disks.size() * kSequenceRecordTimePerDisk);
  const bool records_sequences = now >= sequence_record_time_ + record_interval;
  if (records_sequences) sequence_record_time_ = now;
  const bool checks_flash = now >= flash_check_time_ + kFlashCheckInterval;
  if (checks_flash) flash_check_time_ = now;
  MapDraft draft(map, monitor_);
  draft.may_remove_disks = may_remove_disks_;
  ClusterMapUpdate update{.pools = PlanDiskChanges(draft, records_sequences)};
  update.groups = PlanGroupChanges(draft, checks_flash);
  for (const DiskId id : draft.changed_disks) update.disks.push_back(draft.disks[id.value]);
  if (update.empty()) update.groups = rebalancer_.PlanChanges(map, monitor_);
  slow_disks_.PlanChanges(
      map, [this](const DiskInfo& disk) { return monitor_.FindReport(disk); }, now, update);
  return update;
}

std::vector<GroupInfo> MembershipController::PlanGroupChanges(MapDraft& draft, bool checks_flash) {
  GroupFilter filter(draft);
  GroupMovePlanner moves(draft);
  if (filter.HaveDisksChanged(settled_version_)) settled_version_ = 0;
  bool is_map_settled = draft.changed_disks.empty();
  absl::erase_if(repair_times_,
                 [&](const auto& entry) { return draft.IsSettled(draft.map.groups[entry.first.value]); });
  const size_t max_count =
      draft.incomplete_disks.empty() && draft.old_copies.empty() ? kMaxRepairsPerStep : SIZE_MAX;
  // A new failure does not wait for the turns of the groups that are being copied.
  StepWindow failed_groups(next_failed_group_, max_count);
  StepWindow copying_groups(next_copying_group_, max_count);
  std::vector<GroupInfo> groups;
  for (const GroupInfo& group : draft.map.groups) {
    if ((settled_version_ != 0 && group.modified_version <= settled_version_) || filter.IsQuiet(group))
      continue;
    std::optional<GroupInfo> changed;
    if (draft.IsSettled(group)) {
      changed = moves.PlanSettledGroup(group);
    } else {
      is_map_settled = false;
      if (!(filter.HasFailedMember(group) ? failed_groups : copying_groups).TryAdmit(group.id)) continue;
      const auto times =
          repair_times_.try_emplace(group.id, RepairTimes{.start_time = monitor_.GetClock()}).first;
      changed = PlanGroupRepair(draft, group, times->second);
    }
    if (changed) groups.push_back(std::move(*changed));
  }
  if (groups.empty()) groups = moves.PlanEvictions();
  if (groups.empty() && checks_flash) groups = moves.PlanDemotions();
  if (is_map_settled) settled_version_ = draft.map.version;
  return groups;
}

Result<GroupInfo> MembershipController::AcceptLoss(const ClusterMap& map, const GroupInfo& group,
                                                   const std::vector<DiskId>& lost_disks) const {
  if (IsDetached(group))
    return MakeError(ErrorCode::kInvalidArgument, "group {} awaits `fairfs metadata attach`", group.id);
  if (!IsWaiting(map.disks, group))
    return MakeError(ErrorCode::kAlreadyExists, "group {} no longer waits for a disk", group.id);
  const std::vector<DiskId> holders = ListHolders(group);
  for (const DiskId holder : holders) {
    if (map.disks[holder.value].is_up) continue;
    if (monitor_.IsSuspended(map.disks[holder.value]))
      return MakeError(ErrorCode::kUnavailable, "disk {} is running but cannot reach a partner", holder);
    if (std::ranges::count(lost_disks, holder) == 0)
      return MakeError(ErrorCode::kAlreadyExists, "disk {} of group {} has just gone down", holder, group.id);
  }
  std::vector<OnlineCopy> copies;
  const DiskInfo* emptiest_disk = nullptr;
  for (const DiskInfo& disk : map.disks) {
    if (!disk.is_up) continue;
    const DiskReport* report = FindReport(disk);
    if (report == nullptr)
      return MakeError(ErrorCode::kUnavailable, "disk {} has not reported its groups yet", disk.id);
    if (std::ranges::count(holders, disk.id) != 0 ||
        std::ranges::count(report->retained_groups, group.id) != 0) {
      copies.push_back(monitor_.GetOnlineCopy(disk, group.id));
    }
    if (disk.IsPlaceable() && (emptiest_disk == nullptr || report->free_bytes > GetFreeBytes(*emptiest_disk)))
      emptiest_disk = &disk;
  }
  if (copies.empty() && emptiest_disk != nullptr)
    copies.push_back(monitor_.GetOnlineCopy(*emptiest_disk, group.id));
  if (copies.empty()) return MakeError(ErrorCode::kUnavailable, "no active disk is up");
  spdlog::warn("group {} continues with the {} copies that are online", group.id, copies.size());
  GroupInfo next = group;
  RecordLostEpochs(next, copies, map.version);
  return ForceMerge(std::move(next), std::move(copies));
}

}  // namespace fairfs
