// Fetches the data of extents from another disk.
#pragma once

#include <memory>

#include "common/coroutine.h"
#include "replication/group_context.h"
#include "replication/peer_messages.h"

namespace fairfs {

// Receives one verified reply, of at most kMaxBatchExtentCount pieces and kMaxStripeUnit bytes.
using PieceConsumer = absl::AnyInvocable<void(FetchReply, Buffer, Callback<void>)>;

// Passes what `source` now has in the ranges of `extents`, at most kMaxBatchExtentCount, to `consume`. That
// takes one reply if it fits. `lost_version` is FetchRequest::version.
Coroutine FetchExtents(std::shared_ptr<GroupContext> group, DiskId source, JobId job, ObjectId object,
                       std::vector<Extent> extents, Version lost_version, PieceConsumer consume,
                       Callback<void> done);

// Splits `extents` into batches that each fit in one reply. A batch ends inside a stripe unit window only if
// that window alone has too many extents.
std::vector<std::vector<Extent>> SplitIntoBatches(const std::vector<Extent>& extents);

}  // namespace fairfs
