#include "common/concurrent_loop.h"

#include <memory>

namespace fairfs {
namespace {

struct Loop {
  size_t count = 0;
  size_t concurrency = 0;
  LoopStep step;
  Callback<void> done;
  size_t next_index = 0;
  size_t running_count = 0;
  bool is_starting = false;  // Prevents recursion when steps finish synchronously.
  Result<void> result;
};

void StartSteps(const std::shared_ptr<Loop>& loop) {
  if (std::exchange(loop->is_starting, true)) return;
  while (loop->result && loop->next_index < loop->count && loop->running_count < loop->concurrency) {
    ++loop->running_count;
    loop->step(loop->next_index++, [loop](Result<void> result) {
      --loop->running_count;
      if (loop->result) loop->result = std::move(result);
      StartSteps(loop);
    });
  }
  loop->is_starting = false;
  if (loop->running_count == 0) loop->done(loop->result);
}

}  // namespace

void RunConcurrentLoop(size_t count, size_t concurrency, LoopStep step, Callback<void> done) {
  StartSteps(std::make_shared<Loop>(Loop{count, concurrency, std::move(step), std::move(done)}));
}

}  // namespace fairfs
