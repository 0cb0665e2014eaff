#include "replication/group_repair.h"

#include <algorithm>

#include "protocol/pools.h"
#include "replication/attachment.h"
#include "replication/group_recovery.h"

namespace fairfs {
namespace {

constexpr size_t kMaxMemberCount = 2 * kReplicaCount;  // Both replicas may be moving at once.
// A replacement copies no old data for this long, which covers the restart of a process with large disks.
constexpr Duration kBackfillDeferralTime = 15s;
// Lets the reports show one choice of a disk before it is revised.
constexpr Duration kMinChoiceInterval = 1s;

class GroupRepairPlanner {
 public:
  GroupRepairPlanner(MapDraft& draft, RepairTimes& times) : draft_(draft), times_(times) {}

  std::optional<GroupInfo> PlanGroup(GroupInfo group) {
    bool is_changed = RecordIncompleteDisks(group);
    if (!IsDetached(group)) {
      is_changed |= RecordProgress(group);
      if (std::optional<GroupInfo> next = PlanNextEpoch(group)) {
        MarkCompletePastMembers(group, *next);
        return next;
      }
      if (!group.deferred_disks.empty() && !ShouldDeferBackfill(group)) {
        group.deferred_disks.clear();
        is_changed = true;
      }
    }
    return is_changed ? std::optional(group) : std::nullopt;
  }

 private:
  enum class Survivor : uint8_t { kUnconfirmed, kDamaged, kIntact };

  // A past member counts as synced only if it has logged the membership's last epoch as complete, because
  // only then can it restore a lost page by itself.
  void MarkCompletePastMembers(const GroupInfo& previous, GroupInfo& next) const {
    for (PastMembership& membership : next.past_memberships) {
      if (membership.last_epoch < previous.epoch && !previous.past_memberships.empty()) continue;
      for (GroupMember& member : membership.members) {
        member.is_synced = draft_.monitor.GetStoredGroup(draft_.GetDisk(member), next.id).complete_epoch >=
                           membership.last_epoch;
      }
    }
  }

  bool RecordIncompleteDisks(GroupInfo& group) const {
    if (draft_.incomplete_disks.empty()) return false;
    const size_t old_count = group.incomplete_disks.size();
    for (const DiskId disk : ListHolders(group)) {
      if (draft_.incomplete_disks.contains(disk) && std::ranges::count(group.incomplete_disks, disk) == 0)
        group.incomplete_disks.push_back(disk);
    }
    return group.incomplete_disks.size() != old_count;
  }

  // For the primary of a merging group, this means that the epoch is active.
  bool HasReportedBackfill(const GroupInfo& group, const GroupMember& member) const {
    const DiskReport* report = draft_.monitor.FindReport(draft_.GetDisk(member));
    return !draft_.HasRestarted(member) && report != nullptr &&
           ContainsEpoch(report->backfilled_groups, group);
  }

  // Records the end of a merge or of a backfill, in the same epoch.
  bool RecordProgress(GroupInfo& group) {
    bool is_changed = false;
    if (group.is_merging) {
      if (!HasReportedBackfill(group, group.members.front())) return false;
      FinishMerge(group);
      is_changed = true;
    }
    for (GroupMember& member : group.members) {
      if (member.is_synced || !HasReportedBackfill(group, member)) continue;
      member.is_synced = true;
      std::erase(group.incomplete_disks, member.disk);
      // An image from before the backfill must not pass as this disk.
      draft_.RecordReport(draft_.disks[member.disk.value]);
      is_changed = true;
    }
    if ((is_changed || !group.past_memberships.empty()) && HasTwoFullCopies(draft_.disks, group)) {
      is_changed = true;
      group.past_memberships.clear();
      group.incomplete_disks.clear();
    }
    return is_changed;
  }

  std::optional<GroupInfo> PlanNextEpoch(const GroupInfo& group) {
    if (IsWaiting(draft_.disks, group)) return PlanRecovery(group);
    if (group.is_merging) return std::nullopt;
    GroupInfo next = group;
    bool is_changed = false;
    if (!std::ranges::all_of(group.members,
                             [&](const GroupMember& member) { return draft_.IsHealthy(group, member); })) {
      const Survivor survivor = FindSurvivor(group);
      if (survivor == Survivor::kUnconfirmed) return std::nullopt;
      const auto is_restarted_copy = [&](const GroupMember& member) {
        return member.is_synced && draft_.GetDisk(member).is_up && draft_.HasRestarted(member);
      };
      // The restarted copy must stay synced, because the survivor cannot backfill the damaged objects.
      if (survivor == Survivor::kDamaged && std::ranges::any_of(group.members, is_restarted_copy))
        return PlanRecovery(group);
      is_changed = HandleFailedMembers(next, survivor == Survivor::kIntact);
    }
    if (!HasTwoFullCopies(draft_.disks, next)) RecordPastMembership(group, next);
    is_changed |= AdjustMembers(next);
    if (!is_changed) return std::nullopt;
    std::erase_if(next.deferred_disks, [&](DiskId disk) { return next.FindMember(disk) == nullptr; });
    std::stable_partition(next.members.begin(), next.members.end(), std::mem_fn(&GroupMember::is_synced));
    ++next.epoch.value;
    return next;
  }

  std::optional<GroupInfo> PlanRecovery(const GroupInfo& group) const {
    std::vector<OnlineCopy> copies;
    for (const DiskId id : ListHolders(group)) {
      const DiskInfo& disk = draft_.disks[id.value];
      if (!disk.is_up) continue;
      // It is about to report or to be declared down.
      if (!draft_.monitor.IsConfirmedAfter(disk, {})) return std::nullopt;
      copies.push_back(draft_.monitor.GetOnlineCopy(disk, group.id));
    }
    return PlanMerge(group, std::move(copies));
  }

  // Returns the best synced member that has kept running. It must have reported since the failure, because
  // it may have failed at the same moment.
  Survivor FindSurvivor(const GroupInfo& group) const {
    Duration failure_time{};
    for (const GroupMember& member : group.members) {
      if (draft_.HasRestarted(member)) {
        failure_time = std::max(failure_time, draft_.monitor.GetRegistrationTime(draft_.GetDisk(member)));
      } else if (draft_.IsDamaged(group, member)) {
        failure_time = std::max(failure_time, draft_.monitor.GetDamageTime(draft_.GetDisk(member)));
      }
    }
    Survivor survivor = Survivor::kUnconfirmed;
    for (const GroupMember& member : group.members) {
      if (member.is_synced && !draft_.HasRestarted(member) &&
          draft_.monitor.IsConfirmedAfter(draft_.GetDisk(member), failure_time))
        survivor =
            std::max(survivor, draft_.IsDamaged(group, member) ? Survivor::kDamaged : Survivor::kIntact);
    }
    return survivor;
  }

  bool HandleFailedMembers(GroupInfo& group, bool has_intact_survivor) const {
    bool is_changed = std::erase_if(group.members, [&](const GroupMember& member) {
                        return !draft_.GetDisk(member).is_up;
                      }) != 0;
    bool has_source = has_intact_survivor;
    for (GroupMember& member : group.members) {
      if (!draft_.HasRestarted(member) && !draft_.IsDamaged(group, member)) continue;
      // Without an intact survivor, the first damaged member backfills the others, which keep the objects
      // that it has lost. It is demoted when one of them is synced.
      if (!draft_.HasRestarted(member) && !std::exchange(has_source, true)) continue;
      member.incarnation = draft_.GetDisk(member).incarnation;
      member.is_synced = false;
      is_changed = true;
    }
    return is_changed;
  }

  // Returns up to kReplicaCount members in distinct failure domains that can stay, synced ones first.
  std::vector<GroupMember> SelectKeptMembers(const GroupInfo& group) const {
    std::vector<GroupMember> kept;
    for (const bool is_synced : {true, false}) {
      for (const GroupMember& member : group.members) {
        if (member.is_synced == is_synced && draft_.CanStay(member) && kept.size() < kReplicaCount &&
            draft_.IsInNewDomain(draft_.GetDisk(member), kept)) {
          kept.push_back(member);
        }
      }
    }
    return kept;
  }

  bool AdjustMembers(GroupInfo& group) {
    std::vector<GroupMember> kept = SelectKeptMembers(group);
    if (kept.size() < kReplicaCount) {
      if (CancelMoves(group, kept.size())) return true;
      if (group.members.size() >= kMaxMemberCount) return RemoveSurplusMember(group, kept);
      const std::optional<DiskId> target =
          draft_.GetPlacement().ChooseTarget(draft_.UnpinIfDrained(group), kept);
      if (!target) return false;
      AddMember(group, *target);
      if (ShouldDeferBackfill(group)) group.deferred_disks.push_back(*target);
      return true;
    }
    if (!kept.back().is_synced) return ReviseTarget(group, std::move(kept));
    const auto is_confirmed = [&](const GroupMember& member) {
      return draft_.monitor.IsConfirmedAfter(draft_.GetDisk(member), {});
    };
    if (group.members.size() == kReplicaCount || !std::ranges::all_of(kept, is_confirmed)) return false;
    group.members = std::move(kept);
    return true;
  }

  // Lets the leaving members stay if more than `kept_count` members can then be kept, as when the target of
  // the move has failed or is drained.
  bool CancelMoves(GroupInfo& group, size_t kept_count) const {
    GroupInfo cancelled = group;
    for (GroupMember& member : cancelled.members) member.is_leaving = false;
    if (SelectKeptMembers(cancelled).size() <= kept_count) return false;
    group = std::move(cancelled);
    return true;
  }

  // Removes `target` if the group has two full copies without it. Overwrites on a full disk wait for a move,
  // so one that cannot finish must end.
  bool CancelMoveTo(GroupInfo& group, DiskId target) const {
    GroupInfo cancelled = group;
    std::erase_if(cancelled.members, [&](const GroupMember& member) { return member.disk == target; });
    for (GroupMember& member : cancelled.members) member.is_leaving = false;
    const std::vector<GroupMember> kept = SelectKeptMembers(cancelled);
    if (kept.size() < kReplicaCount || !kept.back().is_synced) return false;
    group = std::move(cancelled);
    return true;
  }

  // Makes room for a replacement, when those that joined earlier cannot stay either. A synced member goes
  // only if two confirmed ones in distinct failure domains remain.
  bool RemoveSurplusMember(GroupInfo& group, const std::vector<GroupMember>& kept) const {
    std::vector<GroupMember> copies;
    for (const GroupMember& member : group.members) {
      if (member.is_synced && copies.size() < kReplicaCount && draft_.IsHealthy(group, member) &&
          draft_.monitor.IsConfirmedAfter(draft_.GetDisk(member), {}) &&
          draft_.IsInNewDomain(draft_.GetDisk(member), copies)) {
        copies.push_back(member);
      }
    }
    for (auto member = group.members.end(); member-- != group.members.begin() + 1;) {
      const auto is_in = [&](const std::vector<GroupMember>& members) {
        return std::ranges::count(members, member->disk, &GroupMember::disk) != 0;
      };
      if (is_in(kept) || is_in(copies) || (member->is_synced && copies.size() < kReplicaCount)) continue;
      group.members.erase(member);
      return true;
    }
    return false;
  }

  // The last of `kept` is being backfilled.
  bool ReviseTarget(GroupInfo& group, std::vector<GroupMember> kept) {
    const DiskId target = kept.back().disk;
    kept.pop_back();
    std::optional<DiskId> disk;
    if (group.members.size() < kMaxMemberCount)
      disk = draft_.GetPlacement().ChooseReturnedDisk(group, kept, target);
    // A target that has begun to copy stays beside the returned disk, and may finish first.
    bool keeps_target = std::ranges::count(group.deferred_disks, target) == 0;
    if (!disk && draft_.monitor.GetClock() >= times_.choice_time + kMinChoiceInterval) {
      disk = draft_.GetPlacement().ChooseEmptierDisk(draft_.UnpinIfDrained(group), kept, target);
      if (!disk && draft_.GetPlacement().IsOverfilled(target)) return CancelMoveTo(group, target);
      if (disk && !keeps_target) group.deferred_disks.push_back(*disk);
      keeps_target = false;
    }
    if (!disk) return false;
    if (!keeps_target)
      std::erase_if(group.members, [&](const GroupMember& member) { return member.disk == target; });
    AddMember(group, *disk);
    return true;
  }

  void AddMember(GroupInfo& group, DiskId disk) {
    group.members.push_back({disk, draft_.disks[disk.value].incarnation});
    times_.choice_time = draft_.monitor.GetClock();
  }

  // Overwrites on a full member wait for a move, which needs two full copies.
  bool ShouldDeferBackfill(const GroupInfo& group) {
    if (draft_.FindFullMember(group)) return false;
    return (draft_.monitor.GetClock() < times_.start_time + kBackfillDeferralTime ||
            WaitsOnlyForMaintenance(group)) &&
           draft_.GetPlacement().MayMemberReturn(group);
  }

  // A flash group is copied regardless, because it cannot evict migrated data until it has two full copies.
  bool WaitsOnlyForMaintenance(const GroupInfo& group) const {
    return !IsFlashPool(draft_.map, group.pool) && group.incomplete_disks.empty() &&
           std::ranges::all_of(ListOfflineHolders(draft_.disks, group), [&](DiskId id) {
             return draft_.disks[id.value].maintenance_end_time.has_value();
           });
  }

  MapDraft& draft_;
  RepairTimes& times_;
};

}  // namespace

std::optional<GroupInfo> PlanGroupRepair(MapDraft& draft, const GroupInfo& group, RepairTimes& times) {
  return GroupRepairPlanner(draft, times).PlanGroup(group);
}

}  // namespace fairfs
