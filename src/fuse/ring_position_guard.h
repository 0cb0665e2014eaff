// Refuses an io_uring read or write that would repeat a range because the file position has not advanced.
//
// fuse_direct_IO advances only a local copy of ki_pos, and io_uring stores ki_pos as the file position after
// a call with offset -1. No reply can set that position.
#pragma once

#include <cstdint>

#include "fuse/process_inspector.h"

namespace fairfs {

class KernelRequest;

// The bytes of the latest consecutive successful reads, or writes, of one handle.
class TransferredRange {
 public:
  void RecordTransfer(uint64_t offset, uint64_t count) {
    if (count == 0) return;
    if (offset != end_) begin_ = offset;
    end_ = offset + count;
  }
  bool ContainsOffset(uint64_t offset) const { return offset >= begin_ && offset < end_; }

 private:
  uint64_t begin_ = 0;
  uint64_t end_ = 0;
};

// Replies EOPNOTSUPP if `sample` starts in `previous_range` and IsRepeatedRingPosition holds. Otherwise runs
// `done`, possibly at once. `on_refusal` precedes that reply.
void VerifyRingPosition(
    const KernelRequest& request, const TransferredRange& previous_range, const TransferSample& sample,
    Task done, Task on_refusal = [] {});

}  // namespace fairfs
