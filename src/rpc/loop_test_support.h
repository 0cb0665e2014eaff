// Helpers for tests that run a real event loop.
#pragma once

#include <functional>

#include "common/test_support.h"
#include "rpc/event_loop.h"

namespace fairfs {

// Runs `loop` until `condition` holds. Returns false if `timeout` passes first.
inline bool RunUntil(EventLoop& loop, const std::function<bool()>& condition, Duration timeout = 60s) {
  const TimePoint deadline = loop.GetTime() + timeout;
  while (!condition()) {
    if (loop.GetTime() > deadline) return false;
    loop.ScheduleAfter(200us, [&loop] { loop.Stop(); });
    loop.Run();
  }
  return true;
}

inline void RunFor(EventLoop& loop, Duration duration) {
  RunUntil(
      loop, [] { return false; }, duration);
}

// Calls `start` with a Callback<T>, and runs `loop` until that callback is invoked.
template <typename T, typename Start>
Result<T> WaitForResult(EventLoop& loop, Start start) {
  auto result = std::make_shared<std::optional<Result<T>>>();
  start(Callback<T>([result](Result<T> value) { result->emplace(std::move(value)); }));
  RunUntil(loop, [&] { return result->has_value(); });
  return std::move(*result).value_or(MakeError(ErrorCode::kDeadlineExceeded, "the callback was not invoked"));
}

}  // namespace fairfs
