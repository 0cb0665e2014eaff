#include "fuse/short_read_tracker.h"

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

}  // namespace

bool ShortReadTracker::RecordPoll(uint32_t thread_id, uint32_t events) {
  const auto previous = retries_.extract(thread_id);
  if (const auto refusal = last_refusals_.extract(thread_id); refusal && events == kArmingEvents) {
    if (refused_reads_.size() >= kMaxRefusedReadCount) refused_reads_.pop_front();
    refused_reads_.emplace_back(refusal.mapped().offset, refusal.mapped().size);
  }
  if (events == kArmingEvents) retries_[thread_id] = RingRetryState::kArmed;
  if (events == kWokenEvents) retries_[thread_id] = RingRetryState::kWoken;
  if (events == POLLIN && previous && previous.mapped() == RingRetryState::kWoken)
    retries_[thread_id] = RingRetryState::kPolled;
  return events == kArmingEvents;
}

bool ShortReadTracker::RecordRead(const Read& read, bool (*is_ring_worker)(uint32_t)) {
  last_refusals_.erase(read.thread_id);
  const auto previous = retries_.extract(read.thread_id);
  if (!previous) return false;
  // With IORING_SETUP_DEFER_TASKRUN, a thread can call pread before its retry.
  if (previous.mapped() == RingRetryState::kArmed && !is_ring_worker(read.thread_id)) return false;
  const auto refused = std::ranges::find(refused_reads_, std::pair(read.offset, read.size));
  if (refused == refused_reads_.end()) return true;
  refused_reads_.erase(refused);
  return false;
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
