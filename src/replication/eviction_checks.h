// What an object's eviction records mean for requests and for the comparison of copies.
#pragma once

#include <span>

#include "common/coroutine.h"
#include "replication/group_context.h"

namespace fairfs {

// Returns kStaleGeneration unless the sender has the base that supplies the gaps of `plan`.
Result<void> CheckReadBase(const GroupInfo& group, const ObjectTarget& target, const ReadPlan& plan);
// Removes the extents of `plan` for which MayPrecedeBase holds. Returns true if any of them has data.
bool RemoveExtentsBeforeBase(const GroupInfo& group, const ObjectTarget& target, ReadPlan& plan);
// True if only a reader with the segment's current bases can tell whether the extents of `plan` are valid.
bool HasExtentFromLostEpoch(const GroupInfo& group, const ReadPlan& plan);
// For a write that has not taken effect. `eviction` is the object's record at its offset. Returns
// kStaleGeneration if the write names an older base, or if an evicted write may exceed its `version_limit`.
Result<void> CheckWriteBase(const GroupInfo& group, const WriteRequest& request,
                            const std::optional<EvictionRecord>& eviction);
// The same for a record that may have expired. These two require the object's page.
Result<void> CheckWriteFloor(const GroupContext& group, const WriteRequest& request, uint64_t length);
// For the retry of a write that has `version`. True if it has migrated, and its record has expired.
bool HasExpired(const GroupContext& group, const WriteRequest& request, uint64_t length, Version version);

// See ReadReply::unwritten_ranges.
std::vector<ByteRange> ListUnwrittenRanges(const ReadPlan& plan);
// Appends ranges that cover the object's evicted data. `last_plan` ends at kMaxFileSize.
void AppendEvictedRanges(const Store& store, const ReadPlan& last_plan, std::vector<ByteRange>& ranges);

// True if `records` give some byte a higher base or version than `other` does.
bool HasNewerEviction(std::span<const EvictionRecord> records, const std::vector<EvictionRecord>& other);
// Returns the parts of the sorted `extents` that `records` do not drop.
std::vector<Extent> RemoveEvictedExtents(const std::vector<Extent>& extents,
                                         std::span<const EvictionRecord> records);

// Loads the object's index page, and then appends `record`. Fails with kCorrupt if the page is lost.
Coroutine AppendEviction(std::shared_ptr<GroupContext> group, JobId job, EvictExtentsRecord record,
                         Callback<void> done);

}  // namespace fairfs
