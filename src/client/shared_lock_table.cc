#include "client/shared_lock_table.h"

#include <algorithm>

namespace fairfs {

void SharedLockTable::SetEntry(ClientId client, const std::optional<Entry>& entry) {
  const std::scoped_lock lock(mutex_);
  if (entry) {
    entries_[client] = *entry;
  } else {
    entries_.erase(client);
  }
  entry_count_ = entries_.size();
}

SharedLockTable::Summary SharedLockTable::SummarizeOthers(ClientId client) const {
  Summary summary;
  if (IsEmpty()) return summary;
  const std::scoped_lock lock(mutex_);
  for (const auto& [other, entry] : entries_) {
    if (other == client) continue;
    summary.handles.push_back({other, entry.handle});
    summary.has_lost_lock |= entry.has_lost_lock;
    summary.confirmed_until = std::min(summary.confirmed_until, entry.confirmed_until);
  }
  return summary;
}

}  // namespace fairfs
