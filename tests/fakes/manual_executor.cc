#include "fakes/manual_executor.h"

#include <algorithm>

namespace fairfs {

TimerId ManualExecutor::ScheduleAt(TimePoint time, Task task) {
  queue_.emplace(std::max(time, time_), ++last_timer_);
  tasks_.emplace(last_timer_, std::move(task));
  return last_timer_;
}

void ManualExecutor::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

bool ManualExecutor::RunUntil(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = time_ + timeout;
  while (!condition()) {
    if (queue_.empty() || queue_.top().first > deadline) {
      time_ = deadline;
      return false;
    }
    const auto [time, timer] = queue_.top();
    queue_.pop();
    if (auto node = tasks_.extract(timer)) {
      time_ = time;
      node.mapped()();
    }
  }
  return true;
}

}  // namespace fairfs
