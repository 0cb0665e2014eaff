// The primary's procedure at the start of an epoch.
#pragma once

#include <memory>

#include "replication/group_context.h"
#include "replication/lease_table.h"

namespace fairfs {

// Fences the members, makes the synced members complete and equal, and waits until no former member can hold
// a lease. Repeats failed steps, and invokes `on_active` on success unless the epoch has ended. The primary's
// own writes of earlier epochs must have completed. `leases` must outlive the disk's replicas.
void ActivateEpoch(std::shared_ptr<GroupContext> group, LeaseTable& leases, Task on_active);

}  // namespace fairfs
