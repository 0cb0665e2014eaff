// Recognizes the request with which io_uring continues a short read at the wrong offset.
//
// Without FUSE_ASYNC_DIO, fuse_direct_IO completes a read without advancing its position. io_uring then asks
// for the rest of its buffer at the call's first offset, and would return the same bytes twice. After an
// error for that request, it returns the count that it has.
//
// Before it retries a read, io_uring arms a poll on the file, which gets a wake-up before its reply. A worker
// then sends the read at once. Otherwise the thread later sends three consecutive requests: the armed poll
// again, a poll for POLLIN (not with O_NONBLOCK), and the read.
//
// All threads outside the mount's PID namespace have id 0. Their poll for POLLIN gets no events, so io_uring
// leaves the read to a blocking worker, which never continues it.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "fuse/process_inspector.h"
#include "fuse/saved_mount.h"

namespace fairfs {

enum class PollAnswer : uint8_t { kReady, kWakeUp, kNotReady };

// For the direct reads of one handle.
class ShortReadTracker {
 public:
  struct Read {
    uint32_t thread_id = 0;
    uint64_t offset = 0;
    uint64_t size = 0;
  };

  PollAnswer RecordPoll(uint32_t thread_id, uint32_t events);
  // Returns whether `read` continues a short read.
  bool RecordRead(uint32_t thread_id, const TransferSample& read);
  // Precedes a reply with `count` bytes.
  void RecordReply(const Read& read, uint64_t count);
  // Precedes an error reply. io_uring retries after EAGAIN and EOPNOTSUPP, and that is no continuation.
  void RecordRefusal(const Read& read);

  std::vector<SavedRingRetry> SaveRetries() const;
  void RestoreRetries(const std::vector<SavedRingRetry>& retries);

 private:
  std::deque<uint64_t> missing_lengths_;        // Of the latest short reads that have had no continuation.
  bool is_nonblocking_ = false;                 // At the last read.
  std::map<uint32_t, RingRetryState> retries_;  // By thread.
  std::deque<std::pair<uint64_t, uint64_t>>
      refused_reads_;                       // Offsets and sizes of those that io_uring will retry.
  std::map<uint32_t, Read> last_refusals_;  // By thread, until its next request.
};

}  // namespace fairfs
