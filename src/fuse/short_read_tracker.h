// Recognizes the request with which io_uring continues a short read at the wrong offset.
//
// Without FUSE_ASYNC_DIO, fuse_direct_IO completes a read without advancing its position. io_uring then asks
// for the rest of its buffer at the call's first offset, and would return the same bytes twice. After an
// error for that request, it returns the count that it has.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <vector>

namespace fairfs {

// For the direct reads of one handle.
class ShortReadTracker {
 public:
  struct Read {
    uint32_t thread_id = 0;
    uint64_t offset = 0;
    uint64_t size = 0;
  };

  // Precedes the reply with `count` bytes. `may_use_ring` is invoked only for a call of several requests.
  void RecordReply(const Read& read, uint64_t count, bool (*may_use_ring)(uint32_t thread_id));
  // Returns whether `read` has the offset and size of such a continuation.
  bool MayBeContinuation(const Read& read) const { return FindShortRead(read) != short_reads_.end(); }
  // Erases the short read that `read` may continue.
  void EraseShortRead(const Read& read);

 private:
  struct ShortRead {
    uint32_t thread_id = 0;
    std::vector<uint64_t> offsets;  // Ascending. The call starts at one of them.
    uint64_t min_size = 0;          // Of the continuation.
    uint64_t max_size = 0;
  };

  // Consecutive requests of the maximum size, which may be parts of one call.
  struct RequestSequence {
    std::vector<uint64_t> offsets;
    uint64_t end = 0;
  };

  std::deque<ShortRead>::const_iterator FindShortRead(const Read& read) const;

  std::deque<ShortRead> short_reads_;
  std::map<uint32_t, RequestSequence> sequences_;  // By thread.
  bool has_large_requests_ = false;
};

}  // namespace fairfs
