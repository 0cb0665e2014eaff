// The wait of an application's thread for one blocking call.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

namespace fairfs {

class CompletionEvent {
 public:
  void Set();
  // Busy-polls first if this thread's last wait was short and few others wait, because a wake-up would add a
  // third to the latency of a write to flash. The event may be destroyed once this has returned.
  void Wait();

 private:
  std::atomic<bool> is_set_ = false;
  std::mutex mutex_;
  std::condition_variable changed_;
};

}  // namespace fairfs
