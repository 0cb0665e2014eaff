// Tells whether the groups of a segment can hold data on top of a base. See journal/retirement.md.
//
// A client writes inside the range of a base only where the leader has reopened it, and an evicted object
// refuses the clients that lack the base. So a range that the evictions have left empty is *retired*: until
// it is reopened, the base alone has its bytes, and the loss of its groups loses nothing.
//
// Each function is about the stripe unit that contains `offset` and lies on `group`.
#pragma once

#include <span>

#include "protocol/base.h"
#include "protocol/cluster_map.h"
#include "protocol/layout.h"

namespace fairfs {

// True if a client that has this copy of `segment` may write to the unit.
bool IsWritable(const SegmentBases& segment, GroupId group, uint64_t offset);
// True if `group` had no data of the unit when the leader had this copy of `segment`.
bool IsRetired(const SegmentBases& segment, GroupId group, uint64_t offset);
// True if that holds for every group and every unit of `base` that no truncation has removed.
bool IsFullyRetired(const BaseRecord& base);
// True if `group`, with this GroupInfo::lost_version, may have lost a write that the unit's `base` lacks. If
// that holds for any unit of the group, it holds for the last one of the base's range.
bool MayHaveLostWrites(const BaseRecord& base, GroupId group, uint64_t offset, uint64_t lost_version);
// True if that holds for a unit in `ranges`, which are inside `base`, with the groups' versions in `map`.
bool HasDoubtfulUnit(const ClusterMap& map, const SegmentLayout& layout, const BaseRecord& base,
                     std::span<const ByteRange> ranges);

// True if an extent with `version`, inside the range of `base`, may be an old copy of bytes that `base` has
// replaced, and so counts as unwritten. An accepted loss can keep such a copy and lose the eviction record.
// `evicted_base` is that of the object's record for the extent, or 0.
bool MayPrecedeBase(const GroupInfo& group, Version version, BaseId base, BaseId evicted_base);

// In the lost ranges of a file, every group counts as having at least this `lost_version`.
inline constexpr uint64_t kRestoreLossVersion = 1;
// Records that a restore may have lost writes that `base` lacks from `offset` on.
void DistrustBase(BaseRecord& base, uint64_t offset);

// Returns the first `retired_end` of a base that begins at `begin` and replaces the sorted `replaced`: the
// end of the bytes that were retired in them. No client can write there before it has reopened the new base.
uint64_t ComputeInheritedRetiredEnd(uint64_t begin, std::span<const BaseRecord> replaced);

// Makes the unit writable unless `group` is one of the sorted `closed_groups`. Returns whether that has
// changed `segment`. A base's first reopening begins at the unit, so appends leave the earlier data retired.
bool ReopenBase(SegmentBases& segment, GroupId group, uint64_t offset, uint64_t map_version,
                std::vector<GroupId> closed_groups);

}  // namespace fairfs
