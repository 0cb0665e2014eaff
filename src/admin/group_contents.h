// Lists what the members of groups store.
#pragma once

#include "cluster/admin_client.h"
#include "protocol/storage_messages.h"

namespace fairfs {

// Returns the objects that `member` has of `group`, in order. Retries while the group activates.
Result<std::vector<ObjectSummary>> ListGroupObjects(AdminClient& client, const ClusterMap& map,
                                                    const GroupInfo& group, DiskId member,
                                                    int max_failure_count = 5);

}  // namespace fairfs
