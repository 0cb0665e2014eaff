// Without a backup's digests, only a tombstone tells a deleted object from one that was never written.
//
// A disk is a *witness* of a group if it would have that tombstone: it was a member in the restored metadata,
// and still holds the group at the attachment. A catch-up copies no tombstones, so later members are none.
// No disk is one if the metadata has missed another restore, after which each disk deletes orphans by itself
// and lets their tombstones expire.
#pragma once

#include "metadata/transaction.h"
#include "replication/membership_controller.h"

namespace fairfs {

// `groups` is the result of PlanAttachment for `map`. Must commit no later than they do.
void StoreDeletionWitnesses(Transaction& transaction, const ClusterMap& map,
                            const MembershipController& controller, const std::vector<GroupInfo>& groups);
// Must commit no earlier than the attached groups.
void RecordAttachment(Transaction& transaction, const ClusterMap& map);

std::vector<DiskId> LoadDeletionWitnesses(Transaction& transaction, GroupId group);

}  // namespace fairfs
