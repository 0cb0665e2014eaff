// Refuses an io_uring read or write that would repeat a range because the file position has not advanced.
//
// fuse_direct_IO advances only a local copy of ki_pos, and io_uring stores ki_pos as the file position after
// a call with offset -1. No reply can set that position.
#pragma once

#include <cstdint>
#include <utility>

#include "fuse/process_inspector.h"

namespace fairfs {

class KernelRequest;

// The bytes of the latest consecutive successful reads, or writes, of one handle.
class TransferredRange {
 public:
  // io_uring polls a file before it reads or writes it.
  void RecordRingPoll() { has_ring_poll_ = true; }
  void RecordRequest() { is_request_from_ring_ = std::exchange(has_ring_poll_, false); }
  void RecordTransfer(uint64_t offset, uint64_t count) {
    if (count == 0) return;
    if (offset != end_) has_ring_transfer_ = false;
    has_ring_transfer_ |= is_request_from_ring_;
    if (offset != end_) begin_ = offset;
    end_ = offset + count;
  }
  bool ContainsOffset(uint64_t offset) const { return offset >= begin_ && offset < end_; }
  bool has_ring_transfer() const { return has_ring_transfer_; }

 private:
  uint64_t begin_ = 0;
  uint64_t end_ = 0;
  bool has_ring_poll_ = false;  // Since the last request.
  bool is_request_from_ring_ = false;
  bool has_ring_transfer_ = false;
};

// Replies EOPNOTSUPP if `sample` starts in `previous_range` and IsRepeatedRingPosition holds. Otherwise runs
// `done`, possibly at once. `on_refusal` precedes that reply.
void VerifyRingPosition(
    const KernelRequest& request, const TransferredRange& previous_range, const TransferSample& sample,
    Task done, Task on_refusal = [] {});

}  // namespace fairfs
