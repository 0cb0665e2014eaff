#include "replication/repair_placement.h"

#include <algorithm>

namespace fairfs {
namespace {

// The fraction of a disk that copies leave to clients if they can. A copy moves on when half of it is gone.
constexpr double kHeadroomFraction = 0.04;
// A successor takes about a minute of copying. Many disks together restore the rest sooner, and the
// rebalancer fills the successor afterwards.
constexpr int64_t kMaxSuccessorWorkBytes = 8 * kGiB;
constexpr int64_t kWorkBytesPerGroup = kMiB;  // Spreads empty groups too.
// The failure of a server needs a choice for thousands of groups, so each compares only this many disks.
constexpr size_t kMaxSuitableCount = 64;

// The synced members from the time when the group last had two.
std::span<const GroupMember> ListFormerCopies(const GroupInfo& group) {
  if (group.past_memberships.empty()) return {};
  return group.past_memberships.front().members;
}

std::pair<uint32_t, uint32_t> GetSlotKey(const DiskInfo& disk) { return {disk.server.value, disk.slot}; }

}  // namespace

RepairPlacement::RepairPlacement(std::span<const DiskInfo> disks, std::span<const GroupInfo> groups,
                                 const DiskMonitor& monitor, PoolId capacity_pool)
    : disks_(disks), monitor_(monitor), capacity_pool_(capacity_pool) {
  for (const DiskInfo& disk : disks) {
    states_.push_back({.spare_bytes = static_cast<int64_t>(monitor.GetFreeBytes(disk))});
    if (!disk.IsPlaceable() || !monitor.IsConfirmedAfter(disk, {})) continue;
    candidates_.push_back(disk.id);
    candidates_by_slot_[GetSlotKey(disk)] = disk.id;
  }
  for (const GroupInfo& group : groups) {
    bool needs_copy = group.members.size() < 2;
    for (const GroupMember& member : group.members) {
      if (!member.is_synced) AddCopy(member.disk, GetMissingBytes(group, member.disk));
      needs_copy |= !member.is_synced || !disks[member.disk.value].IsPlaceable();
    }
    if (!needs_copy) continue;
    if (const std::optional<DiskId> source = FindSource(group))
      states_[source->value].work_bytes += GetGroupBytes(group) + kWorkBytesPerGroup;
  }
}

std::optional<DiskId> RepairPlacement::ChooseTarget(const GroupInfo& group,
                                                    const std::vector<GroupMember>& kept) {
  const std::optional<Candidate> best = SearchCluster(group, kept);
  // A drain waits for space, because filling the disk would make writes fail.
  if (!best || (best->fit == Fit::kNone && HasTwoFullCopies(disks_, group))) return std::nullopt;
  AddCopy(best->disk, best->missing_bytes);
  return best->disk;
}

std::optional<DiskId> RepairPlacement::ChooseAllowedTarget(const GroupInfo& group,
                                                           const std::vector<GroupMember>& kept) {
  if (group.is_pinned && group.allowed_servers.empty()) return std::nullopt;
  const std::optional<Candidate> best = SearchCluster(group, kept);
  if (!best || best->fit != Fit::kLeavesHeadroom || disks_[best->disk.value].pool != group.pool ||
      !group.IsServerAllowed(disks_[best->disk.value].server))
    return std::nullopt;
  AddCopy(best->disk, best->missing_bytes);
  return best->disk;
}

std::optional<DiskId> RepairPlacement::ChooseReturnedDisk(const GroupInfo& group,
                                                          const std::vector<GroupMember>& kept,
                                                          DiskId target) {
  const std::optional<Candidate> best = FindBestCandidate(group, kept, ListSuccessors(group));
  if (!best) return std::nullopt;
  const bool is_deferred = std::ranges::count(group.deferred_disks, target) != 0;
  if (!best->is_returned && !(is_deferred && best->is_successor && best->fit != Fit::kNone))
    return std::nullopt;
  AddCopy(best->disk, best->missing_bytes);
  return best->disk;
}

std::optional<DiskId> RepairPlacement::ChooseEmptierDisk(const GroupInfo& group,
                                                         const std::vector<GroupMember>& kept,
                                                         DiskId target) {
  const int64_t spare_bytes = states_[target.value].spare_bytes;
  const int64_t missing_bytes = GetMissingBytes(group, target);
  const auto min_spare_bytes =
      static_cast<int64_t>(kHeadroomFraction / 2 * disks_[target.value].capacity_bytes);
  // Giving up a copy that is nearly complete costs more than the headroom is worth.
  if (spare_bytes >= (2 * missing_bytes > GetGroupBytes(group) ? min_spare_bytes : 0) || missing_bytes == 0)
    return std::nullopt;
  const std::optional<Candidate> best = SearchCluster(group, kept);
  if (!best || best->fit < (spare_bytes < 0 ? Fit::kTight : Fit::kLeavesHeadroom)) return std::nullopt;
  if (spare_bytes >= 0 && group.IsServerAllowed(disks_[target.value].server) &&
      !group.IsServerAllowed(disks_[best->disk.value].server)) {
    return std::nullopt;
  }
  AddCopy(target, missing_bytes, /*sign=*/-1);
  AddCopy(best->disk, best->missing_bytes);
  return best->disk;
}

bool RepairPlacement::ReserveCopy(const GroupInfo& group, DiskId disk) {
  const int64_t missing_bytes = GetMissingBytes(group, disk);
  if (!std::ranges::binary_search(candidates_, disk) || missing_bytes > states_[disk.value].spare_bytes)
    return false;
  AddCopy(disk, missing_bytes);
  return true;
}

uint64_t RepairPlacement::GetMaxCopyBytes() const {
  int64_t max_bytes = 0;
  for (const DiskId id : candidates_) {
    const auto headroom_bytes = static_cast<int64_t>(kHeadroomFraction * disks_[id.value].capacity_bytes);
    max_bytes = std::max(max_bytes, states_[id.value].spare_bytes - headroom_bytes);
  }
  return max_bytes;
}

bool RepairPlacement::MayMemberReturn(const GroupInfo& group) const {
  return std::ranges::any_of(ListFormerCopies(group), [&](const GroupMember& member) {
    const DiskInfo& disk = disks_[member.disk.value];
    const DiskReport* report = monitor_.FindReport(disk);
    return !disk.is_up && disk.mode == DiskMode::kActive && (report == nullptr || report->failure.empty()) &&
           !monitor_.WasSuspended(disk) && !candidates_by_slot_.contains(GetSlotKey(disk));
  });
}

std::optional<DiskId> RepairPlacement::FindSource(const GroupInfo& group) const {
  for (const GroupMember& member : group.members) {
    if (member.is_synced && IsRunning(disks_, member)) return member.disk;
  }
  return std::nullopt;
}

int64_t RepairPlacement::GetGroupBytes(const GroupInfo& group) const {
  const std::optional<DiskId> source = FindSource(group);
  return source ? static_cast<int64_t>(monitor_.GetStoredGroup(disks_[source->value], group.id).byte_count)
                : 0;
}

int64_t RepairPlacement::GetMissingBytes(const GroupInfo& group, DiskId disk) const {
  const auto stored_bytes =
      static_cast<int64_t>(monitor_.GetStoredGroup(disks_[disk.value], group.id).byte_count);
  return std::max<int64_t>(GetGroupBytes(group) - stored_bytes, 0);
}

std::vector<DiskId> RepairPlacement::ListSuccessors(const GroupInfo& group) const {
  std::vector<DiskId> candidates;
  for (const GroupMember& former : ListFormerCopies(group)) {
    if (const auto entry = candidates_by_slot_.find(GetSlotKey(disks_[former.disk.value]));
        entry != candidates_by_slot_.end())
      candidates.push_back(entry->second);
  }
  return candidates;
}

std::optional<RepairPlacement::Candidate> RepairPlacement::SearchCluster(
    const GroupInfo& group, const std::vector<GroupMember>& kept) const {
  if (candidates_.size() <= kMaxSuitableCount) return FindBestCandidate(group, kept, candidates_);
  std::vector<DiskId> preferred = ListSuccessors(group);
  for (const DiskId holder : ListHolders(group)) {
    if (std::ranges::binary_search(candidates_, holder)) preferred.push_back(holder);
  }
  return FindBestCandidate(group, kept, preferred, candidates_);
}

std::optional<RepairPlacement::Candidate> RepairPlacement::FindBestCandidate(
    const GroupInfo& group, const std::vector<GroupMember>& kept, std::span<const DiskId> candidates,
    std::span<const DiskId> others) const {
  const int64_t group_bytes = GetGroupBytes(group);
  const std::vector<DiskId> holders = ListHolders(group);
  std::optional<Candidate> best;
  std::tuple<bool, bool, bool, Fit, bool, bool, bool, int64_t, double> best_score;
  const size_t first_other = MixBits(group.id.value) >> 32;
  size_t suitable_count = 0;
  for (size_t index = 0; index < candidates.size() + others.size(); ++index) {
    const bool is_other = index >= candidates.size();
    if (is_other && suitable_count >= kMaxSuitableCount) break;
    const DiskInfo& disk =
        disks_[(is_other ? others[(first_other + index) % others.size()] : candidates[index]).value];
    const DiskState& state = states_[disk.id.value];
    Candidate candidate{.disk = disk.id, .missing_bytes = group_bytes};
    for (const GroupMember& former : ListFormerCopies(group)) {
      candidate.is_returned |= former.disk == disk.id;
      candidate.is_successor |= GetSlotKey(disks_[former.disk.value]) == GetSlotKey(disk);
    }
    const auto is_in_same_domain = [&](const GroupMember& member) {
      return disks_[member.disk.value].failure_domain == disk.failure_domain;
    };
    if (group.FindMember(disk.id) != nullptr || std::ranges::any_of(kept, is_in_same_domain)) {
      continue;
    }
    if (std::ranges::count(holders, disk.id) != 0) candidate.missing_bytes = GetMissingBytes(group, disk.id);
    const int64_t spare_bytes = state.spare_bytes - candidate.missing_bytes;
    const double spare_fraction =
        static_cast<double>(spare_bytes) / std::max<uint64_t>(disk.capacity_bytes, 1);
    if (spare_bytes >= 0)
      candidate.fit = spare_fraction >= kHeadroomFraction ? Fit::kLeavesHeadroom : Fit::kTight;
    candidate.is_returned &= candidate.fit != Fit::kNone;
    candidate.is_successor &= state.work_bytes < kMaxSuccessorWorkBytes;
    suitable_count += candidate.fit == Fit::kLeavesHeadroom && disk.pool == group.pool && !disk.is_slow &&
                      group.IsServerAllowed(disk.server);
    // The busiest disk sets the duration of a repair, so the work counts before the space.
    const std::tuple score(
        candidate.is_returned, candidate.fit != Fit::kNone && group.IsServerAllowed(disk.server),
        candidate.fit != Fit::kNone && (disk.pool == group.pool || disk.pool == capacity_pool_),
        candidate.fit, disk.pool == group.pool, !disk.is_slow, candidate.is_successor,
        candidate.fit == Fit::kLeavesHeadroom ? -state.work_bytes : 0, spare_fraction);
    if (!best || score > best_score) std::tie(best, best_score) = std::pair(candidate, score);
  }
  return best;
}

void RepairPlacement::AddCopy(DiskId disk, int64_t missing_bytes, int64_t sign) {
  states_[disk.value].spare_bytes -= sign * missing_bytes;
  states_[disk.value].work_bytes += sign * (missing_bytes + kWorkBytesPerGroup);
}

}  // namespace fairfs
