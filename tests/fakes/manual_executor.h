// An executor with virtual time, for tests and simulations.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <queue>
#include <random>
#include <vector>

#include "common/executor.h"

namespace fairfs {

// Deterministic for a given seed. Tasks with equal times run in the order in which they were scheduled.
class ManualExecutor final : public Executor {
 public:
  explicit ManualExecutor(uint64_t seed = 1) : random_(seed) {}

  TimePoint GetTime() const override { return time_; }
  WallTime GetWallTime() const override { return wall_clock_origin_ + time_.time_since_epoch(); }
  void StepWallClock(Duration step) { wall_clock_origin_ += step; }
  uint64_t GenerateRandom() override { return random_(); }
  void Post(Task task) override { ScheduleAt(time_, std::move(task)); }
  TimerId ScheduleAt(TimePoint time, Task task) override;
  void CancelTimer(TimerId timer) override { tasks_.erase(timer); }

  // Runs every task that is due within `duration`, and advances the time by `duration`.
  void RunFor(Duration duration);
  // Runs tasks until `condition` holds. Returns false if `timeout` of virtual time passes first.
  bool RunUntil(const std::function<bool()>& condition, Duration timeout = 60s);

 private:
  WallTime wall_clock_origin_{1'800'000'000s};
  using Entry = std::pair<TimePoint, TimerId>;

  TimePoint time_ = TimePoint(1h);
  TimerId last_timer_ = 0;
  std::mt19937_64 random_;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue_;
  absl::flat_hash_map<TimerId, Task> tasks_;
};

}  // namespace fairfs
