#include "fuse/short_read_tracker.h"

#include <fcntl.h>
#include <poll.h>

#include <algorithm>

namespace fairfs {
namespace {

// Those of io_arm_poll_handler for a read. poll, select and epoll always add POLLHUP.
constexpr uint32_t kArmingEvents = POLLIN | POLLRDNORM | POLLPRI | POLLERR;
// Those of io_poll_check_events after a wake-up. select adds POLLRDBAND, and programs do not request
// POLLNVAL.
constexpr uint32_t kWokenEvents = kArmingEvents | POLLHUP | POLLNVAL | POLLRDHUP;
constexpr size_t kMaxRefusedReadCount = 4096;
constexpr size_t kMaxShortReadCount = 4096;
// The continuation of a call that needs several requests can have at least this size instead of the missing
// one.
constexpr uint64_t kMinFullRequestSize = 1016 << 10;

}  // namespace

PollAnswer ShortReadTracker::RecordPoll(uint32_t thread_id, uint32_t events) {
  // io_uring does not poll for POLLIN with O_NONBLOCK.
  if (thread_id == 0 && events == POLLIN) {
    is_nonblocking_ = false;
    retries_.erase(thread_id);
    return PollAnswer::kNotReady;
  }
  if (thread_id == 0 && !is_nonblocking_) return PollAnswer::kReady;
  const auto previous = retries_.extract(thread_id);
  if (const auto refusal = last_refusals_.extract(thread_id); refusal && events == kArmingEvents) {
    if (refused_reads_.size() >= kMaxRefusedReadCount) refused_reads_.pop_front();
    refused_reads_.emplace_back(refusal.mapped().offset, refusal.mapped().size);
  }
  if (events == kArmingEvents) retries_[thread_id] = RingRetryState::kArmed;
  if (events == kWokenEvents) retries_[thread_id] = RingRetryState::kWoken;
  if (events == POLLIN && previous && previous.mapped() == RingRetryState::kWoken)
    retries_[thread_id] = RingRetryState::kPolled;
  return events == kArmingEvents ? PollAnswer::kWakeUp : PollAnswer::kReady;
}

bool ShortReadTracker::RecordRead(uint32_t thread_id, const TransferSample& read) {
  is_nonblocking_ = (read.open_flags & O_NONBLOCK) != 0;
  last_refusals_.erase(thread_id);
  const auto previous = retries_.extract(thread_id);
  if (!previous) return false;
  // With IORING_SETUP_DEFER_TASKRUN, a thread can call pread before its retry.
  if (previous.mapped() == RingRetryState::kArmed && !IsBlockingRingWorker(thread_id)) return false;
  const auto refused = std::ranges::find(refused_reads_, std::pair(read.offset, read.length));
  if (refused != refused_reads_.end()) {
    refused_reads_.erase(refused);
    return false;
  }
  if (const auto missing = std::ranges::find(missing_lengths_, read.length);
      missing != missing_lengths_.end()) {
    missing_lengths_.erase(missing);
    return true;
  }
  // After a truncation the kernel sends the polls, but no continuation.
  return read.length >= kMinFullRequestSize || !IsInReadCall(thread_id, read);
}

void ShortReadTracker::RecordReply(const Read& read, uint64_t count) {
  if (count == 0 || count == read.size) return;
  if (missing_lengths_.size() >= kMaxShortReadCount) missing_lengths_.pop_front();
  missing_lengths_.push_back(read.size - count);
}

void ShortReadTracker::RecordRefusal(const Read& read) { last_refusals_[read.thread_id] = read; }

std::vector<SavedRingRetry> ShortReadTracker::SaveRetries() const {
  std::vector<SavedRingRetry> retries;
  retries.reserve(retries_.size());
  for (const auto& [thread_id, state] : retries_) retries.push_back({thread_id, state});
  return retries;
}

void ShortReadTracker::RestoreRetries(const std::vector<SavedRingRetry>& retries) {
  for (const SavedRingRetry& retry : retries) retries_[retry.thread_id] = retry.state;
}

}  // namespace fairfs
