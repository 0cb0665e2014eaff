#include "client/stall_monitor.h"

#include <absl/strings/str_replace.h>

namespace fairfs {

StallMonitor::Transfer StallMonitor::StartTransfer(TimePoint now) {
  auto cancellation = std::make_shared<CancellationToken>();
  entries_.emplace_hint(entries_.end(), ++last_id_, Entry{cancellation, now});
  return {last_id_, std::move(cancellation)};
}

void StallMonitor::EndTransfer(uint64_t id, Error* error, TimePoint now) {
  const auto entry = entries_.find(id);
  if (error != nullptr && entry->second.is_stalled) {
    if (error->code == ErrorCode::kCancelled) error->code = ErrorCode::kDeadlineExceeded;
    absl::StrReplaceAll({{"cancelled", "timed out"}}, &error->message);
  }
  const TimePoint progress_time = error == nullptr ? now : entry->second.progress_time;
  if (const auto next = entries_.erase(entry); next != entries_.end())
    next->second.progress_time = std::max(next->second.progress_time, progress_time);
}

void StallMonitor::CancelStalledTransfers(TimePoint now) {
  for (auto& [id, entry] : entries_) {
    if (now - entry.progress_time < timeout_) return;
    entry.is_stalled = true;
    entry.cancellation->Cancel();
  }
}

void StallMonitor::CancelAllTransfers() {
  for (const auto& [id, entry] : entries_) entry.cancellation->Cancel();
}

}  // namespace fairfs
