// The leader's record of a file's truncations, which outlasts the loss of the disks that have applied them.
#pragma once

#include "metadata/transaction.h"
#include "metadata/truncation_sender.h"

namespace fairfs {

// Call this while the truncation to `size` is unfinished. The caller stores `inode`.
void RecordPastTruncations(Transaction& transaction, Inode& inode, uint64_t size,
                           const GroupVersions& versions);

// Returns the truncations that `object` of `group` may have missed. They remove only data of lost epochs.
std::vector<ReplayedTruncation> ListMissedTruncations(Transaction& transaction, const GroupInfo& group,
                                                      const ObjectSummary& object);

}  // namespace fairfs
