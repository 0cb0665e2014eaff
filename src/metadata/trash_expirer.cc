#include "metadata/trash_expirer.h"

#include "metadata/trash.h"

namespace fairfs {
namespace {

constexpr Duration kPassInterval = 1s;
constexpr Duration kPageInterval = 1ms;
constexpr size_t kPageSize = 128;

}  // namespace

TrashExpirer::TrashExpirer(SpeculativeState& state, const ClusterState& cluster)
    : state_(state), cluster_(cluster) {
  lifetime_.SchedulePeriodically(state_.executor(), kPassInterval, [this] {
    // Until then, the administrator may still restore a later backup.
    if (is_pass_running_ || cluster_.is_awaiting_attachment()) return;
    Transaction transaction(state_);
    if (LoadCounters(transaction).trash_count != 0) DiscardPage(MakeKey(Table::kTrashExpiry));
  });
}

void TrashExpirer::DiscardPage(std::string first_key) {
  Transaction transaction(state_);
  const auto rows = ScanTrashByExpiry(transaction, std::move(first_key), kPageSize);
  size_t count = 0;
  for (; count < rows.size(); ++count) {
    const std::optional<TrashRecord> record = transaction.Get<TrashRecord>(MakeTrashKey(rows[count].record));
    if (!record || record->expiry_time > transaction.time()) break;
    DiscardTrash(transaction, *record);
  }
  if (!transaction.IsAborted()) transaction.Submit();
  is_pass_running_ = count == kPageSize && !transaction.IsAborted();
  if (!is_pass_running_) return;
  state_.WaitUntilConfirmed(
      transaction.required_batch(),
      lifetime_.Guard([this, next_key = rows.back().key + '\0'](const Result<void>& confirmed) {
        if (confirmed)
          state_.executor().ScheduleAfter(kPageInterval,
                                          lifetime_.Guard([this, next_key] { DiscardPage(next_key); }));
      }));
}

}  // namespace fairfs
