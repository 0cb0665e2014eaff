// The kernel applies a reply in the thread that waited for it, whenever that thread next runs. This tracks
// the threads that may not have done so yet.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "common/executor.h"

namespace fairfs {

// A thread is assumed to have run within this time.
inline constexpr Duration kMaxReplyDelay = 1500ms;

// Returns whether the thread has blocked or has run for long enough since its reply. `first_cpu_time` must be
// empty at the first call for that reply.
bool HasAppliedReply(uint32_t thread_id, std::optional<Duration>& first_cpu_time);

class ReplyTracker : public std::enable_shared_from_this<ReplyTracker> {
 public:
  // A thread in an uninterruptible wait that may be writing `written_inode` does not delay WaitUntilApplied
  // but stays recorded.
  explicit ReplyTracker(Executor& executor, std::optional<uint64_t> written_inode = std::nullopt)
      : executor_(executor), written_inode_(written_inode) {}

  // The reply must be sent in the same task. If the kernel applies it whatever has happened since the
  // request, `wait_for_lock` must be InodeLockTracker::WaitUntilApplied, which then replaces kMaxReplyDelay.
  // The thread's state still counts, because the lock's next holder may wait for the caller of
  // WaitUntilApplied. Thread id 0 has no state, so kMaxReplyDelay applies to it while `may_delay_lock_holder`
  // is null or returns true.
  void RecordReply(uint32_t thread_id, std::function<void(Task)> wait_for_lock = nullptr,
                   std::function<bool()> may_delay_lock_holder = nullptr);
  // The thread has sent another request, so it has applied the last reply. All threads outside the mount's
  // PID namespace share the id 0.
  void RecordRequest(uint32_t thread_id) {
    if (!HasLockedReplyOfUnknownThread(thread_id)) replies_.erase(thread_id);
  }
  bool IsEmpty() const { return replies_.empty(); }
  TimePoint last_reply_time() const { return last_reply_time_; }
  // Returns whether no remaining reply would delay WaitUntilApplied.
  bool ForgetAppliedReplies();
  // Runs `done` once every recorded reply has been applied; at once if that is so now.
  void WaitUntilApplied(Task done);

 private:
  struct Reply {
    TimePoint time;
    std::function<void(Task)> wait_for_lock;
    std::function<bool()> may_delay_lock_holder;
    std::shared_ptr<bool> has_released_lock;  // Null until that wait starts.
    std::optional<Duration> cpu_time;         // Of the thread, at the first check.
  };

  bool HasLockedReplyOfUnknownThread(uint32_t thread_id) const;
  bool IsLockedReplyApplied(uint32_t thread_id, Reply& reply) const;

  Executor& executor_;
  const std::optional<uint64_t> written_inode_;
  std::map<uint32_t, Reply> replies_;  // By thread.
  TimePoint last_reply_time_;
};

}  // namespace fairfs
