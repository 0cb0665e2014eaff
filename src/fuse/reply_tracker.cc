#include "fuse/reply_tracker.h"

#include "fuse/process_inspector.h"

namespace fairfs {
namespace {

// A thread has applied its reply once it blocks or has run for this long.
constexpr Duration kMaxApplyCpuTime = 5ms;
constexpr Duration kCheckInterval = 1ms;
constexpr size_t kMaxUncheckedReplyCount = 256;

}  // namespace

void ReplyTracker::RecordReply(uint32_t thread_id, bool is_unconditional) {
  last_reply_time_ = executor_.GetTime();
  if (!replies_.insert_or_assign(thread_id, Reply{last_reply_time_, is_unconditional}).second) return;
  if (is_unconditional && replies_.size() > kMaxUncheckedReplyCount) {
    auto own_reply = replies_.extract(thread_id);
    ForgetAppliedReplies();
    replies_.insert(std::move(own_reply));
  }
  std::erase_if(replies_, [&](const auto& entry) {
    return !entry.second.is_unconditional && last_reply_time_ - entry.second.time > kMaxReplyDelay;
  });
}

bool ReplyTracker::ForgetAppliedReplies() {
  size_t waiting_count = 0;
  for (auto entry = replies_.begin(); entry != replies_.end();) {
    Reply& reply = entry->second;
    std::optional<Duration> cpu_time;
    const bool is_recent = executor_.GetTime() - reply.time <= kMaxReplyDelay;
    if (is_recent || reply.is_unconditional) cpu_time = ReadCpuTimeIfRunnable(entry->first);
    // A kernel without CONFIG_SCHED_INFO reports no CPU time, so only kMaxReplyDelay can end the wait.
    if (!is_recent && cpu_time == 0s) cpu_time.reset();
    if (is_recent && !cpu_time && written_inode_ && IsWaitingUninterruptibly(entry->first) &&
        MayBeWriting(entry->first, *written_inode_)) {
      ++waiting_count;
      ++entry;
      continue;
    }
    if (!reply.cpu_time) reply.cpu_time = cpu_time;
    const bool is_applied =
        !cpu_time || *cpu_time - reply.cpu_time.value_or(0s) > (is_recent ? kMaxApplyCpuTime : 0s);
    entry = is_applied ? replies_.erase(entry) : std::next(entry);
  }
  return replies_.size() == waiting_count;
}

void ReplyTracker::WaitUntilApplied(Task done) {
  if (ForgetAppliedReplies()) return done();
  executor_.ScheduleAfter(kCheckInterval, [self = shared_from_this(), done = std::move(done)]() mutable {
    self->WaitUntilApplied(std::move(done));
  });
}

}  // namespace fairfs
