// Builds the code sets of a pool, and adapts them when its disks change. See journal/code-sets.md.
#pragma once

#include "common/units.h"
#include "erasure/pool_shares.h"
#include "protocol/code_set_table.h"

namespace fairfs {

// Appends sets until the table is large enough to put each of `disks` in kMinSetsPerDisk, and moves no data.
// That builds a new table from an empty one. After disks were added, call it once the replacements are
// applied.
Result<void> ExtendCodeSetTable(CodeSetTable& table, std::span<const PoolDisk> disks,
                                size_t min_set_count = 0);

struct MemberReplacement {
  uint32_t set_index = 0;
  uint8_t member_index = 0;
  DiskId disk;
};

// Returns the replacements for all members that are not among `disks` or repeat a failure domain of their
// set, and then the fewest that it finds to balance the rest. They must be applied in order.
Result<std::vector<MemberReplacement>> PlanMemberReplacements(const CodeSetTable& table,
                                                              std::span<const PoolDisk> disks);

// Keeps every earlier disk as a source, because each has the chunks that were written in its time.
void BeginMemberReplacement(CodeSetMember& member, DiskId disk);

}  // namespace fairfs
