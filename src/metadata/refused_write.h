// Decides what follows when a storage server has refused a write with kNoSpace.
#pragma once

#include "metadata/operation.h"

namespace fairfs {

// Succeeds if the client should repeat the write, perhaps after a move that this has started. Fails with
// kWouldBlock if it should keep repeating the write, whose refusals make the whole group move, and with
// kNoSpace and a SpaceDemand if only a deletion can help. A write that waits for a disk that is down has a
// SpaceDemand too.
Result<void> ResolveRefusedWrite(Operation& operation, const Inode& inode, const SegmentLayout& layout,
                                 const MoveSegmentRequest& request);

}  // namespace fairfs
