// The executor of one modelled process, on the virtual time of another executor.
#pragma once

#include <random>

#include "common/executor.h"

namespace fairfs {

class HostExecutor final : public Executor {
 public:
  HostExecutor(Executor& executor, bool has_late_timers)
      : executor_(executor), has_late_timers_(has_late_timers) {}

  // Discards all pending and future tasks, as the death of the process does.
  void Stop() { is_stopped_ = true; }

  TimePoint GetTime() const override { return executor_.GetTime(); }
  WallTime GetWallTime() const override { return executor_.GetWallTime(); }
  uint64_t GenerateRandom() override { return executor_.GenerateRandom(); }
  void Post(Task task) override { executor_.Post(GuardTask(std::move(task))); }
  TimerId ScheduleAt(TimePoint time, Task task) override {
    return executor_.ScheduleAt(time + DrawLateness(), GuardTask(std::move(task)));
  }
  void CancelTimer(TimerId timer) override { executor_.CancelTimer(timer); }

 private:
  Task GuardTask(Task task) {
    return [this, task = std::move(task)]() mutable {
      if (!is_stopped_) task();
    };
  }

  // This distribution reproduces the throughput and the p99 of 64 real servers on 32 cores.
  Duration DrawLateness() {
    if (!has_late_timers_) return {};
    const double mean_seconds = random_() % 8 == 0 ? 2e-3 : 1e-4;
    return ConvertFromSeconds(mean_seconds * std::exponential_distribution<double>()(random_));
  }

  Executor& executor_;
  const bool has_late_timers_;
  std::minstd_rand random_{has_late_timers_ ? executor_.GenerateRandom() : 1};
  bool is_stopped_ = false;
};

}  // namespace fairfs
