// Reads that restore damaged data from another member, and scrubbing.
#pragma once

#include <memory>

#include "replication/group_context.h"

namespace fairfs {

// Rewrites the extents of `damaged`, a plan whose read failed, with the same versions from another member.
// Fails with kCorrupt if no member has a good copy, and with kUnavailable if one could not be asked.
void RepairRange(std::shared_ptr<GroupContext> group, const ReadPlan& damaged, Callback<void> done);

// Reads all of this disk's copy of `object` as kScrubJob, and repairs what is damaged.
void ScrubObject(std::shared_ptr<GroupContext> group, const ObjectId& object, Callback<ScrubReply> done);

}  // namespace fairfs
