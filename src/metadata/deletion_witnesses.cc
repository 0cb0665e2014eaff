#include "metadata/deletion_witnesses.h"

#include <algorithm>

#include "metadata/inodes.h"

namespace fairfs {

void StoreDeletionWitnesses(Transaction& transaction, const ClusterMap& map,
                            const MembershipController& controller, const std::vector<GroupInfo>& groups) {
  const uint64_t known_stamp = LoadCounters(transaction).attached_restore_stamp;
  const bool has_missed_restore = std::ranges::any_of(map.disks, [&](const DiskInfo& disk) {
    const DiskReport* report = controller.FindReport(disk);
    return report != nullptr && report->file_system.restore_stamp > known_stamp;
  });
  for (const GroupInfo& group : groups) {
    const GroupInfo* restored = map.FindGroup(group.id);
    if (restored == nullptr) continue;  // No layout names it.
    std::vector<DiskId> witnesses;
    for (const GroupMember& member : group.members) {
      if (!has_missed_restore && restored->FindMember(member.disk) != nullptr)
        witnesses.push_back(member.disk);
    }
    transaction.Put(MakeKey(Table::kDeletionWitnesses, group.id), witnesses);
  }
}

void RecordAttachment(Transaction& transaction, const ClusterMap& map) {
  Counters counters = LoadCounters(transaction);
  counters.attached_restore_stamp = map.GetIdentity().restore_stamp;
  transaction.Put(MakeKey(Table::kCounters), counters);
}

std::vector<DiskId> LoadDeletionWitnesses(Transaction& transaction, GroupId group) {
  return transaction.Get<std::vector<DiskId>>(MakeKey(Table::kDeletionWitnesses, group))
      .value_or(std::vector<DiskId>());
}

}  // namespace fairfs
