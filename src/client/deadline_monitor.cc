#include "client/deadline_monitor.h"

namespace fairfs {

void DeadlineMonitor::ScheduleCheck() {
  if (is_check_scheduled_ || entries_.empty()) return;
  is_check_scheduled_ = true;
  executor_.ScheduleAfter(kDeadlineCheckInterval, [this] { CheckDeadlines(); });
}

void DeadlineMonitor::CheckDeadlines() {
  const TimePoint now = executor_.GetTime();
  // A callback may erase any other entry, so the scan rotates the list and keeps no iterator.
  for (size_t count = entries_.size(); count > 0 && !entries_.empty(); --count) {
    if (!entries_.front().deadline.HasPassed(now)) {
      entries_.splice(entries_.end(), entries_, entries_.begin());
      continue;
    }
    Entry entry = std::move(entries_.front());
    entries_.pop_front();
    entry.expire(entry.deadline);
  }
  is_check_scheduled_ = false;
  ScheduleCheck();
}

}  // namespace fairfs
