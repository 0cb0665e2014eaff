#include "erasure/set_health.h"

namespace fairfs {

const CodeSet* FindCodeSet(const ClusterMap& map, CodeSetId id) {
  const CodeSetTable* table = map.FindCodeTable(id.table);
  return table != nullptr && id.index < table->sets.size() ? &table->sets[id.index] : nullptr;
}

bool IsMemberAvailable(const ClusterMap& map, const CodeSetMember& member) {
  const auto is_up = [&](DiskId disk) { return map.disks[disk.value].is_up; };
  return !member.has_lost_chunks && is_up(member.disk) && std::ranges::all_of(member.previous_disks, is_up);
}

uint32_t CountUnavailableMembers(const ClusterMap& map, const CodeSet& set) {
  return std::ranges::count_if(set.members,
                               [&](const CodeSetMember& member) { return !IsMemberAvailable(map, member); });
}

bool HasAvailableWitness(const ClusterMap& map, const CodeSet& set, ErasureCode code) {
  for (size_t index = 0; index < set.members.size(); ++index) {
    if (IsWitness(code, index) && IsMemberAvailable(map, set.members[index])) return true;
  }
  return false;
}

std::set<DiskId> ListAwaitedDisks(const ClusterMap& map) {
  std::set<DiskId> disks;
  for (const CodeSetTable& table : map.code_tables) {
    for (const CodeSet& set : table.sets) {
      if (!table.is_used || CountUnavailableMembers(map, set) <= table.code.parity_count) continue;
      for (const CodeSetMember& member : set.members) {
        for (const DiskId disk : member.ListHolders()) {
          if (!map.disks[disk.value].is_up && !IsAbandoned(map.disks[disk.value])) disks.insert(disk);
        }
      }
    }
  }
  return disks;
}

std::vector<uint32_t> CountHeldMembers(const ClusterMap& map) {
  std::vector<uint32_t> counts(map.disks.size());
  for (const CodeSetTable& table : map.code_tables) {
    if (!table.is_used) continue;
    for (const CodeSet& set : table.sets) {
      for (const CodeSetMember& member : set.members) {
        ++counts[member.disk.value];
        for (const DiskId disk : member.previous_disks) ++counts[disk.value];
      }
    }
  }
  return counts;
}

}  // namespace fairfs
