// Plans the changes of disks and pools: registrations, failures, returns and removals.
#pragma once

#include "replication/map_draft.h"

namespace fairfs {

// Updates the disks of `draft`, and returns the pools that have changed. With `records_sequences`, also
// records each disk's log sequence.
std::vector<PoolInfo> PlanDiskChanges(MapDraft& draft, bool records_sequences);

}  // namespace fairfs
