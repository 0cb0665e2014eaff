#include "replication/disk_changes.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/pool_names.h"
#include "erasure/set_health.h"
#include "protocol/pools.h"
#include "replication/attachment.h"
#include "replication/disk_succession.h"
#include "replication/group_recovery.h"

namespace fairfs {
namespace {

class DiskPlanner {
 public:
  explicit DiskPlanner(MapDraft& draft) : draft_(draft), pools_(draft.map.pools) {}

  std::vector<PoolInfo> Plan(bool records_sequences) {
    for (const DiskMonitor::Registration& registration : draft_.monitor.TakeRegistrations())
      RegisterDisk(registration);
    for (DiskInfo& disk : draft_.disks) {
      UpdateDisk(disk);
      if (records_sequences && disk.sequence_floor != draft_.monitor.GetHighestSequence(disk))
        draft_.RecordReport(disk);
    }
    return ListChangedPools();
  }

 private:
  std::vector<PoolInfo> ListChangedPools() {
    if (draft_.changed_disks.empty()) return {};
    UpdatePoolKinds(draft_.disks, pools_);
    std::vector<PoolInfo> changed;
    std::ranges::copy_if(pools_, std::back_inserter(changed), [&](const PoolInfo& pool) {
      const PoolInfo* known = draft_.map.FindPool(pool.id);
      return known == nullptr || known->is_flash != pool.is_flash;
    });
    return changed;
  }

  // `known` is null for a new disk. A known disk changes its pool only if the cluster file names another.
  PoolId ChoosePool(const DiskMonitor::Registration& registration, const DiskInfo* known) {
    const DiskReport& report = registration.report;
    if (IsValidPoolName(report.pool)) return FindOrAddPool(report.pool, pools_);
    FindOrAddPool(kCapacityPoolName, pools_);
    return known != nullptr ? known->pool : ChooseDefaultPool(draft_.disks, report.is_flash, pools_);
  }

  // Requires that there is no pool yet. Releases without pools have not recorded the kinds of their disks.
  bool HasDiskOfUnknownKind() const {
    return std::ranges::any_of(draft_.disks,
                               [](const DiskInfo& disk) { return disk.mode != DiskMode::kRemoved; });
  }

  // Each disk corrects this when it registers. One that has failed for good must not decide its pool's kind.
  void AssumeFlashDrives() {
    for (DiskInfo& disk : draft_.disks) {
      disk.is_flash = true;
      draft_.changed_disks.insert(disk.id);
    }
  }

  void RegisterDisk(const DiskMonitor::Registration& registration) {
    const DiskReport& report = registration.report;
    auto disk = std::ranges::find(draft_.disks, report.uuid, &DiskInfo::uuid);
    if (report.replaced_incarnation != (disk == draft_.disks.end() ? 0 : disk->incarnation)) return;
    if (pools_.empty() && HasDiskOfUnknownKind()) {
      // A new flash drive would form a pool of its own beside others of its kind. Its next heartbeat retries.
      if (disk == draft_.disks.end() && report.is_flash && !IsValidPoolName(report.pool)) return;
      if (disk != draft_.disks.end() && report.is_flash) AssumeFlashDrives();
    }
    const PoolId pool = ChoosePool(registration, disk == draft_.disks.end() ? nullptr : &*disk);
    if (disk == draft_.disks.end()) {
      disk = draft_.disks.insert(
          disk, {.id = DiskId{static_cast<uint32_t>(draft_.disks.size())}, .uuid = report.uuid});
    } else if (report.has_lost_records || report.opened_sequence < draft_.monitor.GetHighestSequence(*disk)) {
      spdlog::warn("disk {} has lost records: it opened at log sequence {} and had reached {}", disk->id,
                   report.opened_sequence, draft_.monitor.GetHighestSequence(*disk));
      draft_.incomplete_disks.insert(disk->id);
      disk->has_lost_records = true;
    }
    // Otherwise the groups of a disk that has just been swapped out would look healthy until its timeout.
    for (const DiskInfo& other : draft_.disks) {
      if (other.server == registration.server && other.slot == report.slot && other.id != disk->id)
        draft_.monitor.ExpireReport(other);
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
    draft_.monitor.RecordRegistration(report);
    RecordOldCopies(*disk);
    draft_.changed_disks.insert(disk->id);
  }

  // The disk drops these copies as soon as it sees a version of the map in which it is no member.
  void RecordOldCopies(const DiskInfo& disk) {
    if (draft_.monitor.WasSuspended(disk)) return;
    for (const StoredGroup& stored : draft_.monitor.FindReport(disk)->stored_groups) {
      if (stored.byte_count != 0) draft_.old_copies[stored.group] = disk.id;
    }
  }

  bool IsUsed(DiskId disk) {
    if (is_disk_used_.empty()) FindUsedDisks();
    return is_disk_used_[disk.value];
  }

  void FindUsedDisks() {
    for (const uint32_t member_count : CountHeldMembers(draft_.map))
      is_disk_used_.push_back(member_count != 0);
    is_disk_used_.resize(draft_.disks.size());
    for (const GroupInfo& group : draft_.map.groups) {
      for (const GroupMember& member : group.members) is_disk_used_[member.disk.value] = true;
      for (const PastMembership& membership : group.past_memberships) {
        for (const GroupMember& member : membership.members) is_disk_used_[member.disk.value] = true;
      }
    }
  }

  // The partitions of a drive are removed together, so that `disk keep` gets the whole drive back.
  bool IsDriveInUse(const DiskInfo& disk) {
    if (const DiskReport* report = draft_.monitor.FindReport(disk); report != nullptr && report->is_retired)
      return false;
    return std::ranges::any_of(draft_.disks, [&](const DiskInfo& other) {
      return other.is_up && other.server == disk.server && other.slot != disk.slot &&
             GetDiskIndex(other.slot) == GetDiskIndex(disk.slot) &&
             (other.mode == DiskMode::kActive || IsUsed(other.id));
    });
  }

  // A restart of the disk's server forgets a failure, so the map keeps it for
  // GroupReplica::WouldDisplaceCopy.
  void UpdateFailureFlag(DiskInfo& disk) {
    const DiskReport* report = draft_.monitor.FindReport(disk);
    const auto is_awaiting_copy = [&](const GroupInfo& group) {
      return !group.past_memberships.empty() && std::ranges::count(ListHolders(group), disk.id) != 0;
    };
    const bool has_failed =
        (report != nullptr && !report->failure.empty()) ||
        (disk.has_failed && (!disk.is_up || std::ranges::any_of(draft_.map.groups, is_awaiting_copy)));
    if (std::exchange(disk.has_failed, has_failed) != has_failed) draft_.changed_disks.insert(disk.id);
  }

  void UpdateDisk(DiskInfo& disk) {
    if (const bool is_up = draft_.monitor.IsUp(disk); is_up != disk.is_up) {
      spdlog::info("disk {} (server {}, slot {}) is {}", disk.id, disk.server, disk.slot,
                   is_up ? "up" : "down");
      disk.is_up = is_up;
      disk.is_given_up = false;
      draft_.RecordReport(disk);
      if (is_up) RecordOldCopies(disk);
    }
    UpdateFailureFlag(disk);
    if (disk.is_replaced && disk.is_up) {
      disk.is_replaced = false;
      disk.mode = DiskMode::kActive;
      draft_.changed_disks.insert(disk.id);
    }
    if (const DiskReport* report = draft_.monitor.FindReport(disk);
        disk.mode == DiskMode::kActive && report != nullptr && report->is_retired) {
      spdlog::info("disk {} was removed after the restored backup was made, so it is drained again", disk.id);
      disk.mode = DiskMode::kDraining;
      draft_.changed_disks.insert(disk.id);
    }
    if (disk.mode == DiskMode::kRemoved || disk.IsPlaceable() || IsUsed(disk.id)) return;
    const auto is_successor = [&](const DiskInfo& other) { return IsSuccessor(other, disk); };
    if (disk.mode != DiskMode::kDraining && std::ranges::none_of(draft_.disks, is_successor)) return;
    if (disk.is_up && IsDriveInUse(disk)) return;
    // A restored map does not know which disks hold data.
    if (!draft_.may_remove_disks || std::ranges::any_of(draft_.map.groups, IsDetached)) return;
    disk.is_replaced = disk.mode != DiskMode::kDraining;
    disk.mode = DiskMode::kRemoved;
    draft_.changed_disks.insert(disk.id);
  }

  MapDraft& draft_;
  std::vector<PoolInfo> pools_;
  std::vector<bool> is_disk_used_;
};

}  // namespace

std::vector<PoolInfo> PlanDiskChanges(MapDraft& draft, bool records_sequences) {
  return DiskPlanner(draft).Plan(records_sequences);
}

}  // namespace fairfs
