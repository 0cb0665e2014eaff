#include "fuse/reply_tracker.h"

#include "fuse/process_inspector.h"

namespace fairfs {
namespace {

// A thread has applied its reply once it blocks or has run for this long.
constexpr Duration kMaxApplyCpuTime = 5ms;
constexpr Duration kCheckInterval = 1ms;
constexpr size_t kMaxUncheckedReplyCount = 256;

}  // namespace

bool HasAppliedReply(uint32_t thread_id, std::optional<Duration>& first_cpu_time) {
  const std::optional<Duration> cpu_time = ReadCpuTimeIfRunnable(thread_id);
  if (!first_cpu_time) first_cpu_time = cpu_time;
  return !cpu_time || *cpu_time - first_cpu_time.value_or(0s) > kMaxApplyCpuTime;
}

void ReplyTracker::RecordReply(uint32_t thread_id, std::function<void(Task)> wait_for_lock,
                               std::function<bool()> may_delay_lock_holder) {
  last_reply_time_ = executor_.GetTime();
  const bool is_locked = wait_for_lock != nullptr;
  if (!is_locked && HasLockedReplyOfUnknownThread(thread_id)) return;
  if (!replies_
           .insert_or_assign(
               thread_id, Reply{last_reply_time_, std::move(wait_for_lock), std::move(may_delay_lock_holder)})
           .second)
    return;
  if (is_locked && replies_.size() > kMaxUncheckedReplyCount) {
    auto own_reply = replies_.extract(thread_id);
    ForgetAppliedReplies();
    replies_.insert(std::move(own_reply));
  }
  std::erase_if(replies_, [&](const auto& entry) {
    return !entry.second.wait_for_lock && last_reply_time_ - entry.second.time > kMaxReplyDelay;
  });
}

bool ReplyTracker::HasLockedReplyOfUnknownThread(uint32_t thread_id) const {
  const auto entry = thread_id == 0 ? replies_.find(thread_id) : replies_.end();
  return entry != replies_.end() && entry->second.wait_for_lock;
}

bool ReplyTracker::IsLockedReplyApplied(uint32_t thread_id, Reply& reply) const {
  if (!reply.has_released_lock) {
    reply.has_released_lock = std::make_shared<bool>(false);
    reply.wait_for_lock([has_released_lock = reply.has_released_lock] { *has_released_lock = true; });
  }
  // A thread in another PID namespace has no readable state.
  return *reply.has_released_lock || (thread_id != 0 && HasAppliedReply(thread_id, reply.cpu_time));
}

bool ReplyTracker::ForgetAppliedReplies() {
  size_t waiting_count = 0;
  for (auto entry = replies_.begin(); entry != replies_.end();) {
    Reply& reply = entry->second;
    if (reply.wait_for_lock) {
      if (IsLockedReplyApplied(entry->first, reply)) {
        entry = replies_.erase(entry);
        continue;
      }
      // The reply stays recorded after its timeout, for a later wait that cannot deadlock.
      if (entry->first == 0 && executor_.GetTime() - reply.time > kMaxReplyDelay &&
          (!reply.may_delay_lock_holder || reply.may_delay_lock_holder()))
        ++waiting_count;
      ++entry;
      continue;
    }
    const bool is_recent = executor_.GetTime() - reply.time <= kMaxReplyDelay;
    const std::optional<Duration> cpu_time = is_recent ? ReadCpuTimeIfRunnable(entry->first) : std::nullopt;
    if (is_recent && !cpu_time && written_inode_ && IsWaitingUninterruptibly(entry->first) &&
        MayBeWriting(entry->first, *written_inode_)) {
      ++waiting_count;
      ++entry;
      continue;
    }
    if (!reply.cpu_time) reply.cpu_time = cpu_time;
    const bool is_applied = !cpu_time || *cpu_time - reply.cpu_time.value_or(0s) > kMaxApplyCpuTime;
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
