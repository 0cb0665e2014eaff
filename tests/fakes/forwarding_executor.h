#pragma once

#include "common/executor.h"

namespace fairfs {

// Passes each call to `parent`. A test overrides the calls that it alters.
class ForwardingExecutor : public Executor {
 public:
  explicit ForwardingExecutor(Executor& parent) : parent_(parent) {}

  TimePoint GetTime() const override { return parent_.GetTime(); }
  WallTime GetWallTime() const override { return parent_.GetWallTime(); }
  uint64_t GenerateRandom() override { return parent_.GenerateRandom(); }
  void Post(Task task) override { parent_.Post(std::move(task)); }
  TimerId ScheduleAt(TimePoint time, Task task) override { return parent_.ScheduleAt(time, std::move(task)); }
  void CancelTimer(TimerId timer) override { parent_.CancelTimer(timer); }

 private:
  Executor& parent_;
};

}  // namespace fairfs
