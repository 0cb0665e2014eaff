#include "client/completion_event.h"

#include "common/thread_pool.h"
#include "rpc/poll_budget.h"

namespace fairfs {
namespace {

constexpr Duration kMaxPollTime = 400us;
constexpr uint32_t kMaxPolledWaiterCount = 2;

std::atomic<uint32_t> process_waiter_count = 0;
thread_local Duration last_wait = Duration::max();
thread_local PollBudget poll_budget;

}  // namespace

void CompletionEvent::Set() {
  const std::lock_guard lock(mutex_);
  is_set_ = true;
  changed_.notify_one();
}

void CompletionEvent::Wait() {
  const TimePoint start_time = GetMonotonicTime();
  if (++process_waiter_count <= kMaxPolledWaiterCount && last_wait < kMaxPollTime) {
    TimePoint now = start_time;
    while (!is_set_ && now - start_time < kMaxPollTime && poll_budget.AllowsPolling(now))
      now = poll_budget.YieldCore(GetMonotonicTime);
  }
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return is_set_.load(); });
  --process_waiter_count;
  last_wait = GetMonotonicTime() - start_time;
}

}  // namespace fairfs
