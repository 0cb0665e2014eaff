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
constexpr Duration kReportDelay = 2s;
// A disk that is down confirms no deletion.
constexpr Duration kMaxDeletionTime = 30s;
constexpr size_t kMaxTrackedFileCount = 1024;

// A disk that is down or has not reported says nothing about the free space.
uint64_t ComputeNeededBytes(const ClusterState& cluster, bool has_refused_request) {
  const std::span<const PlacementDisk> statuses = cluster.disk_statuses();
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
  for (const DiskInfo& disk : cluster.map().disks) {
    if (!disk.IsPlaceable() || disk.id.value >= statuses.size() || !statuses[disk.id.value].free_bytes)
      continue;
    capacity_bytes += disk.capacity_bytes;
    free_bytes += statuses[disk.id.value].free_bytes.value_or(0);
  }
  const uint64_t min_free_bytes = capacity_bytes / kFreeSpaceDivisor;
  const uint64_t disk_bytes = std::max(min_free_bytes - std::min(min_free_bytes, free_bytes),
                                       has_refused_request ? capacity_bytes / kRefusalDivisor : 0);
  return DivideRoundingUp(disk_bytes, uint64_t{2});  // A file has about two copies.
}

}  // namespace

TrashReclaimer::TrashReclaimer(SpeculativeState& state, const ClusterState& cluster)
    : state_(state), cluster_(cluster) {
  lifetime_.SchedulePeriodically(state_.executor(), kPassInterval, [this] { StartPass(); });
}

bool TrashReclaimer::ReclaimForRequest(Transaction& transaction) {
  if (!IsSettled(transaction)) return true;
  has_refused_request_ = LoadCounters(transaction).trash_count != 0;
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
  if (LoadCounters(transaction).trash_count == 0) return;
  if (is_settled) needed_bytes_ = ComputeNeededBytes(cluster_, has_refused_request);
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
    const std::optional<Inode> inode = DiscardTrash(transaction, *record);
    if (!inode || inode->attributes.type != FileType::kRegular) continue;
    needed_bytes_ -= std::min(needed_bytes_, inode->attributes.size);
    if (deleted_files_.size() == kMaxTrackedFileCount) deleted_files_.erase(deleted_files_.begin());
    deleted_files_.push_back(inode->GetId());
    deletion_time_ = state_.executor().GetTime();
  }
  if (!transaction.IsAborted()) transaction.Submit();
  if (count < kPageSize || transaction.IsAborted()) {
    needed_bytes_ = 0;
    is_pass_running_ = false;
    return;
  }
  state_.WaitUntilConfirmed(
      transaction.required_batch(),
      lifetime_.Guard([this, next_key = rows.back().key](const Result<void>& confirmed) {
        if (confirmed)
          state_.executor().ScheduleAfter(kPageInterval,
                                          lifetime_.Guard([this, next_key] { DiscardPage(next_key); }));
      }));
}

}  // namespace fairfs
