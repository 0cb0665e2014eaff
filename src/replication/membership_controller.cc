#include "replication/membership_controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "common/pool_names.h"
#include "erasure/set_health.h"
#include "protocol/pools.h"
#include "replication/attachment.h"
#include "replication/demotion.h"
#include "replication/group_recovery.h"
#include "replication/rebalancer.h"
#include "replication/repair_placement.h"
#include "scheduler/placement.h"

namespace fairfs {
namespace {

constexpr size_t kReplicaCount = 2;
constexpr size_t kMaxMemberCount = 2 * kReplicaCount;  // Both replicas may be moving at once.
// A replacement copies no old data for this long, which covers the restart of a process with large disks.
constexpr Duration kBackfillDeferralTime = 15s;
// Lets the reports show one choice of a disk before it is revised.
constexpr Duration kMinChoiceInterval = 1s;
constexpr Duration kFlashCheckInterval = 1s;
// The map records each disk's log sequence this often, so that a later leader recognizes an older image.
// Every shard fetches each change, so a larger cluster records less often.
constexpr Duration kMinSequenceRecordInterval = 5s;
constexpr Duration kSequenceRecordTimePerDisk = 20ms;

bool ContainsEpoch(const std::vector<GroupEpoch>& entries, const GroupInfo& group) {
  return std::ranges::any_of(entries, [&](const GroupEpoch& entry) {
    return entry.group == group.id && entry.epoch == group.epoch;
  });
}

// Computes one version of the map. The rules for a group, in order:
//
// | Observation                                             | Change                                       |
// | ------------------------------------------------------- | -------------------------------------------- |
// | A member opened an old or damaged image                 | It is listed as incomplete                   |
// | A member has caught up                                  | It is synced, in the same epoch              |
// | A member is down, and a synced member has kept running  | It is removed                                |
// | A member restarted or is damaged, and the same holds    | It is no longer synced                       |
// | Every synced member restarted or is down                | The group waits until PlanMerge succeeds     |
// | Fewer than two members can stay                         | A replacement joins, not synced              |
// | A former member is back before two members are synced   | It joins, because it has less to copy        |
// | The disk of a backfill is about to fill up              | Another replaces it                          |
// | The same for a move, and no other disk has the space    | The move is cancelled                        |
// | A member is outside the allowed servers                 | The group moves to one that has space        |
// | A member is outside the group's pool                    | The same                                     |
// | A former member is back later, with its old copy        | The group moves back to it                   |
// | A member has no space for an overwrite                  | The group moves to a disk that has space     |
// | One of these, and no flash drive can take a flash group | It moves to the capacity pool                |
// | A member is full, and no disk can take the group        | Another group leaves that member's disk      |
// | A flash drive is nearly full                            | Its oldest group moves to the capacity pool  |
// | Two members that can stay are synced                    | Any others are removed                       |
class MapPlanner {
 public:
  MapPlanner(const ClusterMap& map, DiskMonitor& monitor, std::map<GroupId, RepairTimes>& repair_times)
      : map_(map), monitor_(monitor), repair_times_(repair_times), disks_(map.disks), pools_(map.pools) {}

  ClusterMapUpdate Plan(bool records_sequences, bool checks_flash, uint64_t& settled_version) {
    for (const DiskMonitor::Registration& registration : monitor_.TakeRegistrations())
      RegisterDisk(registration);
    for (DiskInfo& disk : disks_) {
      UpdateDisk(disk);
      if (records_sequences && disk.sequence_floor != monitor_.GetHighestSequence(disk)) RecordReport(disk);
    }
    ClusterMapUpdate update{.pools = ListChangedPools()};
    if (HaveDisksChanged(settled_version)) settled_version = 0;
    bool is_map_settled = changed_disks_.empty();
    std::erase_if(repair_times_,
                  [&](const auto& entry) { return IsSettled(map_.groups[entry.first.value]); });
    for (const GroupInfo& group : map_.groups) {
      if ((settled_version != 0 && group.modified_version <= settled_version) || IsQuiet(group)) continue;
      const bool is_settled = IsSettled(group);
      is_map_settled &= is_settled;
      std::optional<GroupInfo> changed = is_settled ? PlanSettledGroup(group) : PlanGroup(group);
      if (changed) update.groups.push_back(std::move(*changed));
    }
    if (update.groups.empty() && !full_disks_.empty()) update.groups = PlanEvictions();
    if (update.groups.empty() && checks_flash) update.groups = PlanDemotions();
    if (is_map_settled) settled_version = map_.version;
    for (const DiskId id : changed_disks_) update.disks.push_back(disks_[id.value]);
    return update;
  }

 private:
  enum class Survivor : uint8_t { kUnconfirmed, kDamaged, kIntact };

  // What IsQuiet needs of a disk. Unlike the disks and their reports, these fit in the CPU's cache.
  struct DiskSummary {
    uint64_t incarnation = 0;
    uint32_t domain_index = 0;
    PoolId pool;
    bool is_quiet = false;  // It is placeable, and reports neither damage nor a lack of space.
  };

  void SummarizeDisks() {
    absl::flat_hash_map<std::string_view, uint32_t> domain_indexes;
    for (const DiskInfo& disk : disks_) {
      const DiskReport* report = monitor_.FindReport(disk);
      summaries_.push_back(
          {disk.incarnation,
           domain_indexes.try_emplace(disk.failure_domain, domain_indexes.size()).first->second, disk.pool,
           disk.IsPlaceable() &&
               (report == nullptr || (report->damaged_groups.empty() && report->full_members.empty()))});
    }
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
           !old_copies_.contains(group.id);
  }

  RepairPlacement& GetPlacement() {
    if (!placement_) placement_.emplace(disks_, map_.groups, monitor_, GetCapacityPool(map_));
    return *placement_;
  }

  const DiskInfo& GetDisk(const GroupMember& member) const { return disks_[member.disk.value]; }
  bool HasRestarted(const GroupMember& member) const {
    return GetDisk(member).incarnation != member.incarnation;
  }
  bool CanStay(const GroupMember& member) const {
    return GetDisk(member).mode == DiskMode::kActive && !member.is_leaving;
  }

  bool IsDamaged(const GroupInfo& group, const GroupMember& member) const {
    const DiskReport* report = monitor_.FindReport(GetDisk(member));
    return member.is_synced && report != nullptr && ContainsEpoch(report->damaged_groups, group);
  }

  bool IsHealthy(const GroupInfo& group, const GroupMember& member) const {
    return GetDisk(member).is_up && !HasRestarted(member) && !IsDamaged(group, member);
  }

  // If false, a group that was settled in `version` of the map and has not changed is still settled.
  bool HaveDisksChanged(uint64_t version) const {
    return !changed_disks_.empty() || std::ranges::any_of(disks_, [&](const DiskInfo& disk) {
      const DiskReport* report = monitor_.FindReport(disk);
      return disk.modified_version > version ||
             (report != nullptr && (!report->damaged_groups.empty() || !report->full_members.empty()));
    });
  }

  bool IsSettled(const GroupInfo& group) const {
    return !group.is_merging && group.past_memberships.empty() && group.members.size() == kReplicaCount &&
           GetDisk(group.members[0]).failure_domain != GetDisk(group.members[1]).failure_domain &&
           std::ranges::all_of(group.members, [&](const GroupMember& member) {
             return member.is_synced && CanStay(member) && IsHealthy(group, member);
           });
  }

  std::vector<PoolInfo> ListChangedPools() {
    if (changed_disks_.empty()) return {};
    UpdatePoolKinds(disks_, pools_);
    std::vector<PoolInfo> changed;
    std::ranges::copy_if(pools_, std::back_inserter(changed), [&](const PoolInfo& pool) {
      const PoolInfo* known = map_.FindPool(pool.id);
      return known == nullptr || known->is_flash != pool.is_flash;
    });
    return changed;
  }

  // `known` is null for a new disk. A known disk changes its pool only if the cluster file names another.
  PoolId ChoosePool(const DiskMonitor::Registration& registration, const DiskInfo* known) {
    const DiskReport& report = registration.report;
    if (IsValidPoolName(report.pool)) return FindOrAddPool(report.pool, pools_);
    FindOrAddPool(kCapacityPoolName, pools_);
    return known != nullptr ? known->pool : ChooseDefaultPool(disks_, report.is_flash, pools_);
  }

  void RegisterDisk(const DiskMonitor::Registration& registration) {
    const DiskReport& report = registration.report;
    auto disk = std::ranges::find(disks_, report.uuid, &DiskInfo::uuid);
    if (report.replaced_incarnation != (disk == disks_.end() ? 0 : disk->incarnation)) return;
    const PoolId pool = ChoosePool(registration, disk == disks_.end() ? nullptr : &*disk);
    if (disk == disks_.end()) {
      disk = disks_.insert(disk, {.id = DiskId{static_cast<uint32_t>(disks_.size())}, .uuid = report.uuid});
    } else if (report.has_lost_records || report.opened_sequence < monitor_.GetHighestSequence(*disk)) {
      spdlog::warn("disk {} has lost records: it opened at log sequence {} and had reached {}", disk->id,
                   report.opened_sequence, monitor_.GetHighestSequence(*disk));
      incomplete_disks_.insert(disk->id);
      disk->has_lost_records = true;
    }
    // Otherwise the groups of a disk that has just been swapped out would look healthy until its timeout.
    for (const DiskInfo& other : disks_) {
      if (other.server == registration.server && other.slot == report.slot && other.id != disk->id)
        monitor_.ExpireReport(other);
    }
    disk->server = registration.server;
    disk->slot = report.slot;
    disk->pool = pool;
    disk->is_flash = report.is_flash;
    disk->failure_domain = registration.failure_domain;
    disk->address = registration.address;
    disk->capacity_bytes = report.capacity_bytes;
    disk->incarnation = report.incarnation;
    disk->sequence_floor = report.opened_sequence;
    disk->recorded_free_bytes = report.free_bytes;
    monitor_.RecordRegistration(report);
    RecordOldCopies(*disk);
    changed_disks_.insert(disk->id);
  }

  // The disk drops these copies as soon as it sees a version of the map in which it is no member.
  void RecordOldCopies(const DiskInfo& disk) {
    if (monitor_.WasSuspended(disk)) return;
    for (const StoredGroup& stored : monitor_.FindReport(disk)->stored_groups) {
      if (stored.byte_count != 0) old_copies_[stored.group] = disk.id;
    }
  }

  bool IsUsed(DiskId disk) {
    if (is_disk_used_.empty()) FindUsedDisks();
    return is_disk_used_[disk.value];
  }

  void FindUsedDisks() {
    for (const uint32_t member_count : CountHeldMembers(map_)) is_disk_used_.push_back(member_count != 0);
    is_disk_used_.resize(disks_.size());
    for (const GroupInfo& group : map_.groups) {
      for (const GroupMember& member : group.members) is_disk_used_[member.disk.value] = true;
      for (const PastMembership& membership : group.past_memberships) {
        for (const GroupMember& member : membership.members) is_disk_used_[member.disk.value] = true;
      }
    }
  }

  void RecordReport(DiskInfo& disk) {
    disk.sequence_floor = monitor_.GetHighestSequence(disk);
    disk.recorded_free_bytes = monitor_.GetFreeBytes(disk);
    changed_disks_.insert(disk.id);
  }

  void UpdateDisk(DiskInfo& disk) {
    if (const bool is_up = monitor_.IsUp(disk); is_up != disk.is_up) {
      spdlog::info("disk {} (server {}, slot {}) is {}", disk.id, disk.server, disk.slot,
                   is_up ? "up" : "down");
      disk.is_up = is_up;
      RecordReport(disk);
      if (is_up) RecordOldCopies(disk);
    }
    if (disk.is_replaced && disk.is_up) {
      disk.is_replaced = false;
      disk.mode = DiskMode::kActive;
      changed_disks_.insert(disk.id);
    }
    if (const DiskReport* report = monitor_.FindReport(disk);
        disk.mode == DiskMode::kActive && report != nullptr && report->is_retired) {
      spdlog::info("disk {} was removed after the restored backup was made, so it is drained again", disk.id);
      disk.mode = DiskMode::kDraining;
      changed_disks_.insert(disk.id);
    }
    if (disk.mode == DiskMode::kRemoved || disk.IsPlaceable() || IsUsed(disk.id)) return;
    const auto is_successor = [&](const DiskInfo& other) {
      return other.is_up && other.id != disk.id && other.server == disk.server && other.slot == disk.slot;
    };
    if (disk.mode != DiskMode::kDraining && std::ranges::none_of(disks_, is_successor)) return;
    // A restored map does not know which disks hold data.
    if (std::ranges::any_of(map_.groups, IsDetached)) return;
    disk.is_replaced = disk.mode != DiskMode::kDraining;
    disk.mode = DiskMode::kRemoved;
    changed_disks_.insert(disk.id);
  }

  std::optional<GroupInfo> PlanSettledGroup(const GroupInfo& group) {
    // As after a cancelled demotion, a restore, or a change of the pool names in the cluster file.
    if (const PoolId pool = GetDisk(group.members.front()).pool;
        pool != group.pool && pool == GetDisk(group.members.back()).pool) {
      GroupInfo next = group;
      next.pool = pool;
      return next;
    }
    const auto old_copy = old_copies_.find(group.id);
    if (old_copy == old_copies_.end() || group.FindMember(old_copy->second) != nullptr ||
        disks_[old_copy->second.value].pool != group.pool) {
      return PlanRequiredMove(group);
    }
    const DiskInfo& disk = disks_[old_copy->second.value];
    // The member that joined last has taken the disk's role.
    const GroupMember& leaving =
        IsInNewDomain(disk, {group.members.front()}) ? group.members.back() : group.members.front();
    if (!GetPlacement().ReserveCopy(group, disk.id)) return std::nullopt;
    GroupInfo next = group;
    StartMove(next, leaving.disk, disk);
    return next;
  }

  // Returns a member that has no space for an overwrite.
  std::optional<DiskId> FindFullMember(const GroupInfo& group) const {
    if (const DiskReport* report = monitor_.FindReport(GetDisk(group.members.front()))) {
      const auto full = std::ranges::find(report->full_members, group.id, &FullMember::group);
      if (full != report->full_members.end() && group.FindMember(full->disk) != nullptr) return full->disk;
    }
    return std::nullopt;
  }

  // Returns a member that is full, or that is outside the group's pool or allowed servers.
  std::optional<DiskId> FindUnsuitableMember(const GroupInfo& group) const {
    if (const std::optional<DiskId> full = FindFullMember(group)) return full;
    for (const GroupMember& member : group.members) {
      if (GetDisk(member).pool != group.pool || !group.IsServerAllowed(GetDisk(member).server))
        return member.disk;
    }
    return std::nullopt;
  }

  // Returns `group` as the choice of a disk must see it. The stored group keeps its `allowed_servers`, which
  // apply again once they have active disks in two failure domains.
  GroupInfo UnpinIfDrained(GroupInfo group) const {
    if (AreServersDrained(map_, {.servers = group.allowed_servers})) {
      group.is_pinned = false;
      group.allowed_servers.clear();
    }
    return group;
  }

  std::optional<GroupInfo> PlanRequiredMove(const GroupInfo& group) {
    if (!FindUnsuitableMember(group)) return std::nullopt;
    const GroupInfo effective = UnpinIfDrained(group);
    const std::optional<DiskId> leaving = FindUnsuitableMember(effective);
    if (!leaving) return std::nullopt;
    std::optional<GroupInfo> next = PlanMoveFromDisk(group, *leaving);
    const bool is_full = leaving == FindFullMember(group);
    if (!next && (is_full || disks_[leaving->value].pool != group.pool)) next = PlanGroupDemotion(group);
    if (!next && is_full) full_disks_.insert(*leaving);
    return next;
  }

  std::optional<GroupInfo> PlanGroupDemotion(const GroupInfo& group) {
    return PlanDemotion(map_, disks_, GetPlacement(), group, UnpinIfDrained(group));
  }

  // Demotes the oldest group of each flash drive that needs it.
  std::vector<GroupInfo> PlanDemotions() {
    std::set<DiskId> crowded_disks;
    for (const DiskInfo& disk : disks_) {
      if (NeedsDemotion(map_, monitor_, disk)) crowded_disks.insert(disk.id);
    }
    const auto is_crowded = [&](const GroupMember& member) { return crowded_disks.contains(member.disk); };
    std::vector<GroupInfo> moves;
    for (const GroupInfo& group : map_.groups) {
      if (crowded_disks.empty()) break;
      if (std::ranges::none_of(group.members, is_crowded) || !IsSettled(group) ||
          monitor_.GetStoredGroup(GetDisk(group.members.front()), group.id).byte_count == 0) {
        continue;
      }
      if (std::optional<GroupInfo> next = PlanGroupDemotion(group)) {
        moves.push_back(std::move(*next));
        for (const GroupMember& member : group.members) crowded_disks.erase(member.disk);
      }
    }
    return moves;
  }

  std::optional<GroupInfo> PlanMoveFromDisk(const GroupInfo& group, DiskId leaving) {
    std::vector<GroupMember> kept = group.members;
    std::erase_if(kept, [&](const GroupMember& member) { return member.disk == leaving; });
    const std::optional<DiskId> target = GetPlacement().ChooseAllowedTarget(UnpinIfDrained(group), kept);
    if (!target) return std::nullopt;
    GroupInfo next = group;
    StartMove(next, leaving, disks_[target->value]);
    return next;
  }

  // Moves a group off each of `full_disks_`, unless one is already leaving it.
  std::vector<GroupInfo> PlanEvictions() {
    for (const GroupInfo& group : map_.groups) {
      for (const GroupMember& member : group.members) {
        if (member.is_leaving && !group.is_merging) full_disks_.erase(member.disk);
      }
    }
    const uint64_t max_bytes = GetPlacement().GetMaxCopyBytes();
    std::vector<GroupInfo> moves;
    for (const GroupInfo& group : map_.groups) {
      for (const GroupMember& member : group.members) {
        if (!full_disks_.contains(member.disk) || !IsSettled(group)) continue;
        const uint64_t byte_count = monitor_.GetStoredGroup(GetDisk(member), group.id).byte_count;
        if (byte_count == 0 || byte_count > max_bytes) continue;
        if (std::optional<GroupInfo> next = PlanMoveFromDisk(group, member.disk)) {
          moves.push_back(std::move(*next));
          full_disks_.erase(member.disk);
          break;
        }
      }
    }
    return moves;
  }

  std::optional<GroupInfo> PlanGroup(GroupInfo group) {
    repair_times_.try_emplace(group.id, RepairTimes{.start_time = monitor_.GetClock()});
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

  // A past member counts as synced only if it has logged the membership's last epoch as complete, because
  // only then can it restore a lost page by itself.
  void MarkCompletePastMembers(const GroupInfo& previous, GroupInfo& next) const {
    for (PastMembership& membership : next.past_memberships) {
      if (membership.last_epoch < previous.epoch && !previous.past_memberships.empty()) continue;
      for (GroupMember& member : membership.members) {
        member.is_synced =
            monitor_.GetStoredGroup(GetDisk(member), next.id).complete_epoch >= membership.last_epoch;
      }
    }
  }

  bool RecordIncompleteDisks(GroupInfo& group) const {
    if (incomplete_disks_.empty()) return false;
    const size_t old_count = group.incomplete_disks.size();
    for (const DiskId disk : ListHolders(group)) {
      if (incomplete_disks_.contains(disk) && std::ranges::count(group.incomplete_disks, disk) == 0)
        group.incomplete_disks.push_back(disk);
    }
    return group.incomplete_disks.size() != old_count;
  }

  // For the primary of a merging group, this means that the epoch is active.
  bool HasReportedBackfill(const GroupInfo& group, const GroupMember& member) const {
    const DiskReport* report = monitor_.FindReport(GetDisk(member));
    return !HasRestarted(member) && report != nullptr && ContainsEpoch(report->backfilled_groups, group);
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
      RecordReport(disks_[member.disk.value]);
      is_changed = true;
    }
    if ((is_changed || !group.past_memberships.empty()) && HasTwoFullCopies(disks_, group)) {
      is_changed = true;
      group.past_memberships.clear();
      group.incomplete_disks.clear();
    }
    return is_changed;
  }

  std::optional<GroupInfo> PlanNextEpoch(const GroupInfo& group) {
    if (IsWaiting(disks_, group)) return PlanRecovery(group);
    if (group.is_merging) return std::nullopt;
    GroupInfo next = group;
    bool is_changed = false;
    if (!std::ranges::all_of(group.members,
                             [&](const GroupMember& member) { return IsHealthy(group, member); })) {
      const Survivor survivor = FindSurvivor(group);
      if (survivor == Survivor::kUnconfirmed) return std::nullopt;
      const auto is_restarted_copy = [&](const GroupMember& member) {
        return member.is_synced && GetDisk(member).is_up && HasRestarted(member);
      };
      // The restarted copy must stay synced, because the survivor cannot backfill the damaged objects.
      if (survivor == Survivor::kDamaged && std::ranges::any_of(group.members, is_restarted_copy))
        return PlanRecovery(group);
      is_changed = HandleFailedMembers(next, survivor == Survivor::kIntact);
    }
    if (!HasTwoFullCopies(disks_, next)) RecordPastMembership(group, next);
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
      const DiskInfo& disk = disks_[id.value];
      if (!disk.is_up) continue;
      // It is about to report or to be declared down.
      if (!monitor_.IsConfirmedAfter(disk, {})) return std::nullopt;
      copies.push_back(monitor_.GetOnlineCopy(disk, group.id));
    }
    return PlanMerge(group, std::move(copies));
  }

  // Returns the best synced member that has kept running. It must have reported since the failure, because
  // it may have failed at the same moment.
  Survivor FindSurvivor(const GroupInfo& group) const {
    Duration failure_time{};
    for (const GroupMember& member : group.members) {
      if (HasRestarted(member)) {
        failure_time = std::max(failure_time, monitor_.GetRegistrationTime(GetDisk(member)));
      } else if (IsDamaged(group, member)) {
        failure_time = std::max(failure_time, monitor_.GetDamageTime(GetDisk(member)));
      }
    }
    Survivor survivor = Survivor::kUnconfirmed;
    for (const GroupMember& member : group.members) {
      if (member.is_synced && !HasRestarted(member) &&
          monitor_.IsConfirmedAfter(GetDisk(member), failure_time))
        survivor = std::max(survivor, IsDamaged(group, member) ? Survivor::kDamaged : Survivor::kIntact);
    }
    return survivor;
  }

  bool HandleFailedMembers(GroupInfo& group, bool has_intact_survivor) const {
    bool is_changed =
        std::erase_if(group.members, [&](const GroupMember& member) { return !GetDisk(member).is_up; }) != 0;
    bool has_source = has_intact_survivor;
    for (GroupMember& member : group.members) {
      if (!HasRestarted(member) && !IsDamaged(group, member)) continue;
      // Without an intact survivor, the first damaged member backfills the others, which keep the objects
      // that it has lost. It is demoted when one of them is synced.
      if (!HasRestarted(member) && !std::exchange(has_source, true)) continue;
      member.incarnation = GetDisk(member).incarnation;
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
        if (member.is_synced == is_synced && CanStay(member) && kept.size() < kReplicaCount &&
            IsInNewDomain(GetDisk(member), kept)) {
          kept.push_back(member);
        }
      }
    }
    return kept;
  }

  bool IsInNewDomain(const DiskInfo& disk, const std::vector<GroupMember>& members) const {
    return std::ranges::none_of(members, [&](const GroupMember& member) {
      return GetDisk(member).failure_domain == disk.failure_domain;
    });
  }

  bool AdjustMembers(GroupInfo& group) {
    std::vector<GroupMember> kept = SelectKeptMembers(group);
    if (kept.size() < kReplicaCount) {
      if (CancelMoves(group, kept.size())) return true;
      if (group.members.size() >= kMaxMemberCount) return RemoveSurplusMember(group, kept);
      const std::optional<DiskId> target = GetPlacement().ChooseTarget(UnpinIfDrained(group), kept);
      if (!target) return false;
      AddMember(group, *target);
      if (ShouldDeferBackfill(group)) group.deferred_disks.push_back(*target);
      return true;
    }
    if (!kept.back().is_synced) return ReviseTarget(group, std::move(kept));
    const auto is_confirmed = [&](const GroupMember& member) {
      return monitor_.IsConfirmedAfter(GetDisk(member), {});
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
      if (member.is_synced && copies.size() < kReplicaCount && IsHealthy(group, member) &&
          monitor_.IsConfirmedAfter(GetDisk(member), {}) && IsInNewDomain(GetDisk(member), copies)) {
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
    if (group.members.size() < kMaxMemberCount) disk = GetPlacement().ChooseReturnedDisk(group, kept, target);
    // A target that has begun to copy stays beside the returned disk, and may finish first.
    bool keeps_target = std::ranges::count(group.deferred_disks, target) == 0;
    if (!disk && monitor_.GetClock() >= repair_times_.at(group.id).choice_time + kMinChoiceInterval) {
      disk = GetPlacement().ChooseEmptierDisk(UnpinIfDrained(group), kept, target);
      if (!disk && GetPlacement().IsOverfilled(target)) return CancelMoveTo(group, target);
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
    group.members.push_back({disk, disks_[disk.value].incarnation});
    repair_times_.at(group.id).choice_time = monitor_.GetClock();
  }

  bool ShouldDeferBackfill(const GroupInfo& group) {
    return (monitor_.GetClock() < repair_times_.at(group.id).start_time + kBackfillDeferralTime ||
            WaitsOnlyForMaintenance(group)) &&
           GetPlacement().MayMemberReturn(group);
  }

  // A flash group is copied regardless, because it cannot evict migrated data until it has two full copies.
  bool WaitsOnlyForMaintenance(const GroupInfo& group) const {
    return !IsFlashPool(map_, group.pool) && group.incomplete_disks.empty() &&
           std::ranges::all_of(ListOfflineHolders(disks_, group),
                               [&](DiskId id) { return disks_[id.value].maintenance_end_time.has_value(); });
  }

  const ClusterMap& map_;
  DiskMonitor& monitor_;
  std::map<GroupId, RepairTimes>& repair_times_;
  std::vector<DiskInfo> disks_;
  std::vector<PoolInfo> pools_;
  std::vector<bool> is_disk_used_;
  std::vector<DiskSummary> summaries_;        // Built on demand, once `disks_` is final.
  std::map<GroupId, DiskId> old_copies_;      // On disks that have just returned.
  std::optional<RepairPlacement> placement_;  // Built on demand, once `disks_` is final.
  std::set<DiskId> changed_disks_;
  std::set<DiskId> incomplete_disks_;
  std::set<DiskId> full_disks_;  // They refuse the overwrites of a group that cannot move.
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
  ClusterMapUpdate update =
      MapPlanner(map, monitor_, repair_times_).Plan(records_sequences, checks_flash, settled_version_);
  if (update.empty()) update.groups = rebalancer_.PlanChanges(map, monitor_);
  slow_disks_.PlanChanges(
      map, [this](const DiskInfo& disk) { return monitor_.FindReport(disk); }, now, update);
  return update;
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
  const bool has_full_copy = std::ranges::any_of(group.members, [&](const GroupMember& member) {
    return member.is_synced && map.disks[member.disk.value].is_up;
  });
  GroupInfo next = ForceMerge(group, std::move(copies));
  if (!has_full_copy) next.lost_version = map.version;
  return next;
}

}  // namespace fairfs
