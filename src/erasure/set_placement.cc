#include "erasure/set_placement.h"

#include <set>

#include "protocol/pools.h"

namespace fairfs {

DomainCounts CountMembersByDomain(const ClusterMap& map, const CodeSet& set, HolderFilter filter,
                                  std::optional<size_t> omitted_index) {
  DomainCounts counts;
  std::vector<std::string_view> domains;
  for (size_t index = 0; index < set.members.size(); ++index) {
    if (index == omitted_index) continue;
    const CodeSetMember& member = set.members[index];
    domains.assign(1, map.disks[member.disk.value].failure_domain);
    for (const DiskId id : member.previous_disks) {
      const DiskInfo& disk = map.disks[id.value];
      const bool is_counted =
          filter == HolderFilter::kAll || (filter == HolderFilter::kCurrentAndUp && disk.is_up);
      if (is_counted && std::ranges::count(domains, disk.failure_domain) == 0)
        domains.emplace_back(disk.failure_domain);
    }
    for (const std::string_view domain : domains) ++counts[domain];
  }
  return counts;
}

uint32_t GetMaxMembersPerDomain(const ClusterMap& map, const CodeSet& set, HolderFilter filter) {
  uint32_t max_count = 0;
  for (const auto& [domain, count] : CountMembersByDomain(map, set, filter))
    max_count = std::max(max_count, count);
  return max_count;
}

std::vector<DiskId> ListMemberDisks(const CodeSetTable& table) {
  std::vector<bool> is_member;
  for (const CodeSet& set : table.sets) {
    for (const CodeSetMember& member : set.members) {
      if (member.disk.value >= is_member.size()) is_member.resize(size_t{member.disk.value} + 1);
      is_member[member.disk.value] = true;
    }
  }
  std::vector<DiskId> disks;
  for (DiskId disk; disk.value < is_member.size(); ++disk.value) {
    if (is_member[disk.value]) disks.push_back(disk);
  }
  return disks;
}

std::vector<PoolId> ListTablePools(const ClusterMap& map, const CodeSetTable& table,
                                   std::span<const DiskId> member_disks) {
  std::set<PoolId> pools;
  for (const DiskId disk : member_disks) pools.insert(map.disks[disk.value].pool);
  if (!table.is_used || pools.size() == pools.count(table.pool)) return {table.pool};
  std::set<std::string_view> remaining_domains;
  for (const DiskInfo& disk : map.disks) {
    if (disk.pool == table.pool && disk.IsPlaceable()) remaining_domains.insert(disk.failure_domain);
  }
  const PoolId capacity_pool = GetCapacityPool(map);
  if (remaining_domains.size() >= table.code.GetWidth() &&
      (table.pool == capacity_pool || !pools.contains(capacity_pool)))
    return {table.pool};
  return {pools.begin(), pools.end()};
}

size_t CountActiveDomains(const ClusterMap& map, std::span<const PoolId> pools) {
  std::set<std::string_view> domains;
  for (const DiskInfo& disk : map.disks) {
    if (disk.mode == DiskMode::kActive && std::ranges::count(pools, disk.pool) != 0)
      domains.insert(disk.failure_domain);
  }
  return domains.size();
}

}  // namespace fairfs
