// Virtual time for many simulated processes on one thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <queue>
#include <string>
#include <vector>

#include "common/executor.h"
#include "history/random.h"

namespace fairfs {

class ProcessExecutor;

// Runs the tasks of all processes in order of true time. Deterministic for a given seed.
class EventScheduler {
 public:
  explicit EventScheduler(uint64_t seed) : random_(seed) {}

  // True time, which starts at zero. No process can read it.
  TimePoint GetTime() const { return time_; }
  Random& random() { return random_; }
  uint64_t event_count() const { return event_count_; }
  // The name of the process whose task is running, or "simulator".
  std::string_view GetRunningName() const;

  // Two runs that behave differently are all but certain to end with different digests.
  uint64_t digest() const { return digest_; }
  void AddToDigest(uint64_t value);

  // Runs tasks until `condition`, which is evaluated between them, holds. Returns false after `timeout`.
  bool RunUntil(const std::function<bool()>& condition, Duration timeout);
  void RunFor(Duration duration);

 private:
  friend class ProcessExecutor;

  TimePoint time_;
  Random random_;
  std::vector<ProcessExecutor*> executors_;
  const ProcessExecutor* running_executor_ = nullptr;
  uint64_t event_count_ = 0;
  uint64_t digest_ = 0;
};

// One process's view of time. Destroying it, outside its own tasks, kills the process.
class ProcessExecutor final : public Executor {
 public:
  // The clock has a random origin and advances `clock_rate` times as fast as true time.
  ProcessExecutor(EventScheduler& scheduler, std::string name, double clock_rate = 1);
  ~ProcessExecutor() override;
  ProcessExecutor(const ProcessExecutor&) = delete;
  ProcessExecutor& operator=(const ProcessExecutor&) = delete;

  // A paused process runs no task, but its clock advances.
  void SetPaused(bool is_paused);
  bool IsPaused() const { return is_paused_; }

  TimePoint GetTime() const override;
  WallTime GetWallTime() const override;
  uint64_t GenerateRandom() override { return scheduler_.random().DrawBits(); }
  void Post(Task task) override { ScheduleAt(GetTime(), std::move(task)); }
  TimerId ScheduleAt(TimePoint time, Task task) override;
  void CancelTimer(TimerId timer) override { tasks_.erase(timer); }

 private:
  friend class EventScheduler;
  using Entry = std::pair<TimePoint, TimerId>;

  void UpdateDueTime();
  void RunNextTask();

  EventScheduler& scheduler_;
  const std::string name_;
  const double clock_rate_;
  const Duration clock_origin_;
  const Duration wall_clock_error_;
  bool is_paused_ = false;
  TimePoint last_task_time_;               // Keeps rounding from making a timer fire early.
  TimePoint due_time_ = TimePoint::max();  // The true time of the first entry in `queue_`.
  TimerId last_timer_ = 0;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue_;
  absl::flat_hash_map<TimerId, Task> tasks_;
};

}  // namespace fairfs
