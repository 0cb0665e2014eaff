// Cancels the callbacks of an object that is destroyed while its executor keeps running.
#pragma once

#include <memory>
#include <utility>

#include "common/executor.h"

namespace fairfs {

class Lifetime {
 public:
  // The token expires when this object is destroyed.
  std::weak_ptr<bool> GetToken() const { return token_; }

  // Returns a callable that invokes `function` only while this object exists.
  template <typename Function>
  auto Guard(Function function) const {
    return [token = GetToken(), function = std::move(function)](auto&&... arguments) mutable {
      if (!token.expired()) function(std::forward<decltype(arguments)>(arguments)...);
    };
  }

  // Runs `task` every `period` while this object exists.
  void SchedulePeriodically(Executor& executor, Duration period, Task task) const {
    executor.ScheduleAfter(period, Guard([this, &executor, period, task = std::move(task)]() mutable {
                             task();
                             SchedulePeriodically(executor, period, std::move(task));
                           }));
  }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace fairfs
