// Tells whether the groups of a segment can hold data on top of a base. See journal/retirement.md.
//
// A client writes inside the range of a base only where the leader has reopened it, and an evicted object
// refuses the clients that lack the base. So a range that the evictions have left empty is *retired*: until
// it is reopened, the base alone has its bytes, and the loss of its groups loses nothing.
#pragma once

#include "protocol/base.h"

namespace fairfs {

// True if a client that has this copy of `base` may write at `offset`, which lies in its range.
bool IsReopened(const BaseRecord& base, uint64_t offset);
// True if no group had data for `range`, which lies in one stripe unit, when the leader had this copy.
bool IsRetired(const BaseRecord& base, ByteRange range);
// True if a group with this GroupInfo::lost_version may have lost a write to `range` that `base` lacks.
bool MayHaveLostWrites(const BaseRecord& base, ByteRange range, uint64_t lost_version);

// The first call reopens only the rest of the range, so that appends leave the earlier data retired.
void ReopenBase(BaseRecord& base, uint64_t offset, uint64_t map_version);

}  // namespace fairfs
