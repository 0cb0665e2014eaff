// The kernel applies a reply in the thread that waited for it, whenever that thread next runs. This tracks
// the threads that may not have done so yet.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "common/executor.h"

namespace fairfs {

// A thread is assumed to have run within this time.
inline constexpr Duration kMaxReplyDelay = 1500ms;

class ReplyTracker : public std::enable_shared_from_this<ReplyTracker> {
 public:
  // A thread in an uninterruptible wait that may be writing `written_inode` does not delay WaitUntilApplied
  // but stays recorded.
  explicit ReplyTracker(Executor& executor, std::optional<uint64_t> written_inode = std::nullopt)
      : executor_(executor), written_inode_(written_inode) {}

  // The reply must be sent in the same task. If the kernel applies it whatever has happened since the
  // request, `is_unconditional` extends kMaxReplyDelay for as long as the thread gets no CPU time.
  void RecordReply(uint32_t thread_id, bool is_unconditional = false);
  // The thread has sent another request, so it has applied the last reply.
  void RecordRequest(uint32_t thread_id) { replies_.erase(thread_id); }
  bool IsEmpty() const { return replies_.empty(); }
  TimePoint last_reply_time() const { return last_reply_time_; }
  // Returns whether no remaining reply would delay WaitUntilApplied.
  bool ForgetAppliedReplies();
  // Runs `done` once every recorded reply has been applied; at once if that is so now.
  void WaitUntilApplied(Task done);

 private:
  struct Reply {
    TimePoint time;
    bool is_unconditional = false;
    std::optional<Duration> cpu_time;  // Of the thread, at the first check.
  };

  Executor& executor_;
  const std::optional<uint64_t> written_inode_;
  std::map<uint32_t, Reply> replies_;  // By thread.
  TimePoint last_reply_time_;
};

}  // namespace fairfs
