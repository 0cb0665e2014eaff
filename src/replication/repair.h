// Restores damaged blocks from another copy, and scrubbing.
#pragma once

#include <memory>

#include "common/coroutine.h"
#include "replication/group_context.h"

namespace fairfs {

// Finds the damaged blocks in `range` and rewrites them with the same versions from other members. Fails
// with kCorrupt if no member has a good copy of some block, and with another code if a retry may succeed.
Coroutine RepairRange(std::shared_ptr<GroupContext> group, ObjectId object, ByteRange range,
                      Callback<void> done);

// Reads a bounded part of this disk's copy of `object` as kScrubJob, and repairs what is damaged.
Coroutine ScrubObject(std::shared_ptr<GroupContext> group, ObjectId object, uint64_t offset,
                      Callback<ScrubReply> done);

// Reads this disk's copy of the group as kRepairJob, and repairs what is damaged. Succeeds once every block
// that a peer has is readable on this disk. Advances `cursor`, which must outlive the call, so that a retry
// skips the verified objects. Fails with kCorrupt if an index page is lost.
Coroutine VerifyCopy(std::shared_ptr<GroupContext> group, ObjectId& cursor, Callback<void> done);

// Answers `request`. For a backfill, it first tries to repair the damage that it finds.
Coroutine FetchWithRepair(std::shared_ptr<GroupContext> group, FetchRequest request,
                          ReplyCallback<FetchRequest> done);

// Restores those of the group's lost pieces that `source`, a former member, has.
Coroutine RestoreLostPieces(std::shared_ptr<GroupContext> group, DiskId source, Callback<EmptyReply> done);

}  // namespace fairfs
