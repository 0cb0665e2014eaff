// The part of the event loop that only the TCP transport uses.
#pragma once

#include <absl/functional/function_ref.h>

#include "common/file_descriptor.h"
#include "rpc/event_loop.h"

namespace fairfs {

enum class Readiness : uint8_t { kReadable, kWritable };
using ReadinessHandler = absl::AnyInvocable<void(Readiness)>;

// Owns a descriptor and reports its readiness, level-triggered, at most once in each direction for each
// turn of the loop. May be destroyed inside its own callback.
class DescriptorWatch {
 public:
  virtual ~DescriptorWatch() = default;

  virtual int GetDescriptor() const = 0;
  // Ends the watch and returns its descriptor.
  virtual FileDescriptor ReleaseDescriptor() = 0;
  // Initially there is no interest. An error on the descriptor counts as readiness.
  virtual void SetInterest(Readiness readiness, bool is_interested) = 0;
};

class Reactor : public EventLoop {
 public:
  virtual Result<std::unique_ptr<DescriptorWatch>> CreateWatch(FileDescriptor descriptor,
                                                               ReadinessHandler on_ready) = 0;
  // As WatchDescriptor, until the result is destroyed. `descriptor` must be closed at that time.
  virtual std::unique_ptr<DescriptorWatch> CreateUrgentWatch(int descriptor, Task on_readable) = 0;
  // Runs `task` after the other work of this turn, before the loop waits again.
  virtual void PostAtTurnEnd(Task task) = 0;
  // As IdlePolicy::poll_end_time.
  virtual void PollUntil(TimePoint time) = 0;
  // Runs `task` and the tasks that it posts on the calling thread, as one turn of this loop. That is possible
  // only while the loop's own thread waits inside Run. Returns false if it has spun for `max_wait` in vain.
  // The wait is not part of the busy time of the caller's loop.
  virtual bool TryRunGuestTurn(absl::FunctionRef<void()> task, Duration max_wait) = 0;
  // Runs `work` on a background thread, and then runs the task that it returns on the loop.
  virtual void RunInBackground(absl::AnyInvocable<Task()> work) = 0;
};

}  // namespace fairfs
