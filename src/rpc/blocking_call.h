// Waits for one asynchronous operation, in programs that have nothing else to do meanwhile.
#pragma once

#include "rpc/event_loop.h"

namespace fairfs {

// Calls `start` with a Callback<T>, and runs `loop` until that callback is invoked. Returns kCancelled if
// something else stops the loop first.
template <typename T, typename Start>
Result<T> RunUntilComplete(EventLoop& loop, Start start) {
  auto result = std::make_shared<Result<T>>(MakeError(ErrorCode::kCancelled, "the call was interrupted"));
  start(Callback<T>([&loop, result](Result<T> value) {
    *result = std::move(value);
    loop.Stop();
  }));
  loop.Run();
  return std::move(*result);
}

}  // namespace fairfs
