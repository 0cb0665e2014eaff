#include "simulation/event_scheduler.h"

#include <algorithm>

#include "common/ids.h"

namespace fairfs {
namespace {

// More tasks than this at one instant mean that a component is in a loop that never waits.
constexpr uint64_t kMaxEventsPerInstant = 1'000'000;

}  // namespace

std::string_view EventScheduler::GetRunningName() const {
  return running_executor_ == nullptr ? std::string_view("simulator") : running_executor_->name_;
}

void EventScheduler::AddToDigest(uint64_t value) { digest_ = MixBits(digest_ + value); }

bool EventScheduler::RunUntil(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = time_ + timeout;
  uint64_t instant_event_count = 0;
  while (!condition()) {
    const auto next = std::ranges::min_element(executors_, {}, &ProcessExecutor::due_time_);
    if (next == executors_.end() || (*next)->due_time_ > deadline) {
      time_ = deadline;
      return false;
    }
    ProcessExecutor& executor = **next;
    instant_event_count = executor.due_time_ > time_ ? 0 : instant_event_count + 1;
    FAIRFS_CHECK(instant_event_count < kMaxEventsPerInstant);
    time_ = std::max(time_, executor.due_time_);
    ++event_count_;
    AddToDigest(time_.time_since_epoch().count());
    running_executor_ = &executor;
    executor.RunNextTask();
    running_executor_ = nullptr;
  }
  return true;
}

void EventScheduler::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

ProcessExecutor::ProcessExecutor(EventScheduler& scheduler, std::string name, double clock_rate)
    : scheduler_(scheduler),
      name_(std::move(name)),
      clock_rate_(clock_rate),
      clock_origin_(scheduler.random().DrawDuration(1s, 1000h)),
      wall_clock_error_(scheduler.random().DrawDuration(1ms, 2s)) {
  scheduler_.executors_.push_back(this);
}

ProcessExecutor::~ProcessExecutor() {
  FAIRFS_CHECK(scheduler_.running_executor_ != this);
  std::erase(scheduler_.executors_, this);
}

void ProcessExecutor::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  UpdateDueTime();
}

TimePoint ProcessExecutor::GetTime() const {
  const auto elapsed =
      std::chrono::duration_cast<Duration>(scheduler_.GetTime().time_since_epoch() * clock_rate_);
  return std::max(last_task_time_, TimePoint(clock_origin_ + elapsed));
}

WallTime ProcessExecutor::GetWallTime() const {
  return WallTime(1'800'000'000s) + wall_clock_error_ + scheduler_.GetTime().time_since_epoch();
}

TimerId ProcessExecutor::ScheduleAt(TimePoint time, Task task) {
  queue_.emplace(std::max(time, GetTime()), ++last_timer_);
  tasks_.emplace(last_timer_, std::move(task));
  if (queue_.top().second == last_timer_) UpdateDueTime();
  return last_timer_;
}

void ProcessExecutor::UpdateDueTime() {
  if (is_paused_ || queue_.empty() || queue_.top().first == TimePoint::max()) {
    due_time_ = TimePoint::max();
    return;
  }
  const Duration elapsed = queue_.top().first.time_since_epoch() - clock_origin_;
  due_time_ = TimePoint(std::chrono::duration_cast<Duration>(elapsed / clock_rate_));
}

void ProcessExecutor::RunNextTask() {
  const auto [time, timer] = queue_.top();
  queue_.pop();
  last_task_time_ = time;
  if (auto node = tasks_.extract(timer)) node.mapped()();
  while (!queue_.empty() && !tasks_.contains(queue_.top().second)) queue_.pop();
  UpdateDueTime();
}

}  // namespace fairfs
