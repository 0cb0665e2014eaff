// Refuses an io_uring read or write that would repeat a range because the file position has not advanced.
//
// fuse_direct_IO advances only a local copy of ki_pos, and io_uring stores ki_pos as the file position after
// a call with offset -1. No reply can set that position.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "fuse/process_inspector.h"

namespace fairfs {

class KernelRequest;

// The bytes of the latest consecutive successful reads, or writes, of one handle.
class TransferredRange {
 public:
  // io_uring polls a file before it reads or writes it.
  void RecordRingPoll() { has_ring_poll_ = true; }
  void RecordRequest() {
    is_first_ring_request_ = has_ring_poll_ && !has_ring_request_;
    has_ring_request_ |= std::exchange(has_ring_poll_, false);
    position_call_offset_.reset();
  }
  // The latest request, at `offset`, starts an io_uring call with offset -1.
  void RecordPositionCall(uint64_t offset) { position_call_offset_ = offset; }
  void RecordTransfer(uint64_t offset, uint64_t count) {
    if (count == 0) return;
    if (offset != end_) has_position_transfer_ = false;
    has_position_transfer_ |= position_call_offset_ == offset;
    if (offset != end_) begin_ = offset;
    end_ = offset + count;
  }
  bool ContainsOffset(uint64_t offset) const { return offset >= begin_ && offset < end_; }
  bool is_first_ring_request() const { return is_first_ring_request_; }
  bool has_position_transfer() const { return has_position_transfer_; }

 private:
  uint64_t begin_ = 0;
  uint64_t end_ = 0;
  bool has_ring_poll_ = false;  // Since the last request.
  bool has_ring_request_ = false;
  bool is_first_ring_request_ = false;
  bool has_position_transfer_ = false;
  std::optional<uint64_t> position_call_offset_;
};

// Replies EOPNOTSUPP if `sample` starts in `previous_range` and is a repeated call with offset -1. Otherwise
// runs `done`, possibly at once. `on_refusal` precedes that reply. `previous_range` must outlive `request`.
void VerifyRingPosition(
    const KernelRequest& request, TransferredRange& previous_range, const TransferSample& sample, Task done,
    Task on_refusal = [] {});

}  // namespace fairfs
