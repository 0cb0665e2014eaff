#include "metadata/trash_reclaimer.h"

#include "metadata/trash.h"

namespace fairfs {
namespace {

constexpr Duration kPassInterval = 1s;
constexpr Duration kPageInterval = 1ms;
constexpr size_t kPageSize = 128;
// Trash may not use the last twentieth of the space, which repairs and migrations need.
constexpr uint64_t kFreeSpaceDivisor = 20;
// Each refusal discards a hundredth of the capacity.
constexpr uint64_t kRefusalDivisor = 100;
constexpr uint64_t kGrowthFactor = 4;
// Other disks may have filled since a pass found nothing to discard.
constexpr Duration kExhaustionValidity = 10s;
// Steady removals elsewhere must not delay ENOSPC for ever.
constexpr uint32_t kMaxExhaustedPassCount = 4;
constexpr Duration kReportDelay = 2s;
// A disk that is down confirms no deletion.
constexpr Duration kMaxDeletionTime = 30s;
constexpr size_t kMaxTrackedFileCount = 1024;

// A disk that is down or has not reported says nothing about the free space.
std::optional<uint64_t> FindFreeBytes(const ClusterState& cluster, const DiskInfo& disk) {
  const std::span<const PlacementDisk> statuses = cluster.disk_statuses();
  return disk.IsPlaceable() && disk.id.value < statuses.size() ? statuses[disk.id.value].free_bytes
                                                               : std::nullopt;
}

// Of the disks that have reported, halved because a file has about two copies.
FileSystemUsage MeasureSpace(const ClusterState& cluster) {
  FileSystemUsage space;
  for (const DiskInfo& disk : cluster.map().disks) {
    if (const std::optional<uint64_t> free_bytes = FindFreeBytes(cluster, disk)) {
      space.capacity_bytes += disk.capacity_bytes / 2;
      space.free_bytes += *free_bytes / 2;
    }
  }
  return space;
}

// Whether the deletion of `file` may give space to a disk that is nearly full.
bool MayUseFullDisk(Transaction& transaction, const ClusterState& cluster, FileId file) {
  const Result<Inode> inode = LoadInode(transaction, file);
  if (!inode || !inode->IsDormant()) return false;
  const ClusterMap& map = cluster.map();
  const auto is_full = [&](const DiskInfo& disk) {
    const std::optional<uint64_t> free_bytes = FindFreeBytes(cluster, disk);
    return free_bytes && (*free_bytes < disk.capacity_bytes / kFreeSpaceDivisor ||
                          cluster.disk_statuses()[disk.id.value].IsFull());
  };
  // Chunks are spread over their whole pool.
  const PoolId pool = GetCapacityPool(map, inode->pools);
  if (inode->has_bases && std::ranges::any_of(map.disks, [&](const DiskInfo& disk) {
        return disk.pool == pool && is_full(disk);
      }))
    return true;
  auto groups = transaction.Get<std::vector<GroupId>>(MakeKey(Table::kFileGroups, file))
                    .value_or(std::vector<GroupId>());
  if (inode->first_segment) {
    for (const StripeTarget& target : inode->first_segment->targets) groups.push_back(target.group);
  }
  return std::ranges::any_of(groups, [&](GroupId id) {
    const GroupInfo* group = map.FindGroup(id);
    return group != nullptr && std::ranges::any_of(group->members, [&](const GroupMember& member) {
             return is_full(map.disks[member.disk.value]);
           });
  });
}

}  // namespace

TrashReclaimer::TrashReclaimer(SpeculativeState& state, const ClusterState& cluster)
    : state_(state), cluster_(cluster) {
  lifetime_.SchedulePeriodically(state_.executor(), kPassInterval, [this] { StartPass(); });
}

bool TrashReclaimer::ReclaimForRequest(Transaction& transaction) {
  if (!IsSettled(transaction)) return true;
  const Counters counters = LoadCounters(transaction);
  const bool may_have_new_trash =
      counters.last_trash_sequence != scanned_sequence_ && exhausted_pass_count_ < kMaxExhaustedPassCount;
  const bool is_exhausted =
      !may_have_new_trash && state_.executor().GetTime() < exhaustion_time_ + kExhaustionValidity;
  has_refused_request_ = counters.trash_count != 0 && !is_exhausted;
  return has_refused_request_;
}

bool TrashReclaimer::IsSettled(Transaction& transaction) {
  const TimePoint now = state_.executor().GetTime();
  if (!deleted_files_.empty()) settle_time_ = now + kReportDelay;
  if (now > deletion_time_ + kMaxDeletionTime) deleted_files_.clear();
  while (!deleted_files_.empty() &&
         !transaction.Get<DeletionRecord>(MakeKey(Table::kDeletion, deleted_files_.back())) &&
         !transaction.IsAborted())
    deleted_files_.pop_back();
  return needed_bytes_ == 0 && now >= settle_time_;
}

void TrashReclaimer::StartPass() {
  // Until then, the administrator may still restore a later backup.
  if (is_pass_running_ || cluster_.is_awaiting_attachment()) return;
  Transaction transaction(state_);
  const bool is_settled = IsSettled(transaction);
  const bool has_refused_request = std::exchange(has_refused_request_, false);
  const Counters counters = LoadCounters(transaction);
  if (counters.trash_count == 0) return;
  if (is_settled) {
    const FileSystemUsage space = MeasureSpace(cluster_);
    const uint64_t min_free_bytes = space.capacity_bytes / kFreeSpaceDivisor;
    const uint64_t missing_bytes = min_free_bytes - std::min(min_free_bytes, space.free_bytes);
    if (std::exchange(is_selective_, missing_bytes == 0) != (missing_bytes == 0)) previous_needed_bytes_ = 0;
    const uint64_t byte_count =
        std::max(missing_bytes, has_refused_request ? space.capacity_bytes / kRefusalDivisor : 0);
    // Sparse files free less than their size, so the amount grows while the passes gain under half of theirs.
    const bool has_gained = space.free_bytes >= previous_free_bytes_ + previous_needed_bytes_ / 2;
    needed_bytes_ =
        byte_count == 0 || has_gained
            ? byte_count
            : std::max(byte_count, std::min(previous_needed_bytes_, kMaxFileSize) * kGrowthFactor);
    previous_needed_bytes_ = needed_bytes_;
    previous_free_bytes_ = space.free_bytes;
    if (needed_bytes_ != 0) {
      scanned_sequence_ = counters.last_trash_sequence;
      if (state_.executor().GetTime() >= exhaustion_time_ + kExhaustionValidity) exhausted_pass_count_ = 0;
      exhaustion_time_ = TimePoint::min();
    }
  }
  is_pass_running_ = true;
  DiscardPage(MakeKey(Table::kTrashExpiry));
}

void TrashReclaimer::DiscardPage(std::string first_key) {
  Transaction transaction(state_);
  const auto rows = transaction.Scan<TrashKey>(
      {std::move(first_key), MakePrefixRange(MakeKey(Table::kTrashExpiry)).end}, kPageSize);
  size_t count = 0;
  for (; count < rows.size(); ++count) {
    const std::optional<TrashRecord> record = transaction.Get<TrashRecord>(MakeTrashKey(rows[count].record));
    if (!record || (needed_bytes_ == 0 && record->expiry_time > transaction.time())) break;
    if (is_selective_ && record->expiry_time > transaction.time() &&
        !MayUseFullDisk(transaction, cluster_, record->file))
      continue;
    const std::optional<Inode> inode = DiscardTrash(transaction, *record);
    if (!inode || inode->attributes.type != FileType::kRegular) continue;
    needed_bytes_ -= std::min(needed_bytes_, inode->attributes.size);
    if (deleted_files_.size() == kMaxTrackedFileCount) deleted_files_.erase(deleted_files_.begin());
    deleted_files_.push_back(inode->GetId());
    deletion_time_ = state_.executor().GetTime();
  }
  if (!transaction.IsAborted()) transaction.Submit();
  if (count < kPageSize || transaction.IsAborted()) {
    if (std::exchange(needed_bytes_, 0) != 0) {
      exhaustion_time_ = state_.executor().GetTime();
      ++exhausted_pass_count_;
      previous_needed_bytes_ = 0;
    }
    is_pass_running_ = false;
    return;
  }
  state_.WaitUntilConfirmed(
      transaction.required_batch(),
      lifetime_.Guard([this, next_key = rows.back().key + '\0'](const Result<void>& confirmed) {
        if (confirmed)
          state_.executor().ScheduleAfter(kPageInterval,
                                          lifetime_.Guard([this, next_key] { DiscardPage(next_key); }));
      }));
}

}  // namespace fairfs
