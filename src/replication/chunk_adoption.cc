#include "replication/chunk_adoption.h"

#include <algorithm>
#include <map>
#include <set>

#include "replication/code_table_editor.h"

namespace fairfs {
namespace {

using FoundMembers = std::map<uint8_t, DiskId>;  // By member index.

struct TableNeeds {
  ErasureCode code;
  PoolId pool;
  size_t set_count = 0;
  std::map<uint32_t, FoundMembers> sets;
};

std::map<ChunkId, std::vector<DiskId>> GroupLocations(const FoundBase& found) {
  std::map<ChunkId, std::vector<DiskId>> disks;
  for (const auto& [chunk, disk] : found.locations) disks[chunk].push_back(disk);
  return disks;
}

// Gives the members without chunks the disks that follow `cursor`. A later pass balances the table.
CodeSet BuildSet(const ClusterMap& map, const TableNeeds& needs, const FoundMembers& found, size_t& cursor) {
  std::vector<std::optional<DiskId>> disks(needs.code.GetWidth());
  const auto has_disk = [&](DiskId disk) { return std::ranges::count(disks, disk) != 0; };
  for (const auto& [index, disk] : found) {
    if (index < disks.size() && !has_disk(disk)) disks[index] = disk;
  }
  const auto count_flaws = [&](const DiskInfo& disk) {
    const bool shares_domain = std::ranges::any_of(disks, [&](std::optional<DiskId> member) {
      return member && map.disks[member->value].failure_domain == disk.failure_domain;
    });
    return std::tuple(has_disk(disk.id), disk.pool != needs.pool, shares_domain, !disk.IsPlaceable());
  };
  CodeSet set{.membership_version = map.version + 1};
  for (std::optional<DiskId>& member : disks) {
    const DiskInfo* best = nullptr;
    for (size_t count = 0; !member && count < map.disks.size(); ++count) {
      const DiskInfo& disk = map.disks[cursor++ % map.disks.size()];
      if (best == nullptr || count_flaws(disk) < count_flaws(*best)) best = &disk;
      if (count_flaws(*best) == std::tuple(false, false, false, false)) break;
    }
    if (best != nullptr) member = best->id;
    set.members.push_back({member.value_or(DiskId{})});
  }
  return set;
}

}  // namespace

bool IsDecodable(const FoundBase& found) {
  const BaseRecord& base = found.description.base;
  const std::map<ChunkId, std::vector<DiskId>> disks = GroupLocations(found);
  std::map<CodeSetId, uint32_t> missing_counts;
  return std::ranges::all_of(BaseMap(base).ListChunks(), [&](const ChunkSize& chunk) {
    return disks.contains(chunk.id) || ++missing_counts[chunk.id.set] <= base.code.parity_count;
  });
}

ClusterMapUpdate PlanTableAdoption(const ClusterMap& map, std::span<const FoundBase* const> bases) {
  std::map<CodeTableId, TableNeeds> tables;
  for (const FoundBase* found : bases) {
    const BaseRecord& base = found->description.base;
    TableNeeds& needs = tables[base.sets.table];
    needs.code = base.code;
    needs.pool = map.disks[found->locations.front().disk.value].pool;
    needs.set_count = std::max<size_t>(needs.set_count, base.sets.ring_size);
    for (const auto& [chunk, disk] : found->locations) needs.sets[chunk.set.index][chunk.member_index] = disk;
  }
  ClusterMapUpdate changes;
  size_t table_count = map.code_tables.size();
  size_t cursor = 0;
  for (auto& [id, needs] : tables) {
    // Ids are indexes, so the tables in between are created too, without sets.
    for (; table_count < id.value; ++table_count)
      changes.code_tables.push_back(
          {{CodeTableId{static_cast<uint8_t>(table_count)}, needs.pool, needs.code}});
    table_count = std::max<size_t>(table_count, id.value + 1);
    const CodeSetTable* old = map.FindCodeTable(id);
    const size_t old_count = old == nullptr ? 0 : old->sets.size();
    const bool is_used = old != nullptr && old->is_used;
    if (is_used && (old->code != needs.code || old_count >= needs.set_count)) continue;
    CodeTableUpdate update = old != nullptr ? CodeTableUpdate::CopyHeader(*old) : CodeTableUpdate{{id}};
    const bool keeps_sets = old != nullptr && old->code == needs.code && old->pool == needs.pool;
    if (!is_used) update.table.pool = needs.pool;
    update.table.code = needs.code;
    update.table.is_used = true;
    for (auto index = static_cast<uint32_t>(is_used ? old_count : 0);
         index < std::max(old_count, needs.set_count); ++index) {
      const FoundMembers& found = needs.sets[index];
      const auto is_in_place = [&](const auto& entry) {
        const std::vector<CodeSetMember>& members = old->sets[index].members;
        return entry.first < members.size() && members[entry.first].disk == entry.second;
      };
      if (keeps_sets && index < old_count && std::ranges::all_of(found, is_in_place)) continue;
      update.AddSet(index, BuildSet(map, needs, found, cursor));
      update.table.disk_digest = 0;
    }
    for (PoolInfo pool : map.pools) {
      if (pool.code_table != id || pool.id == update.table.pool) continue;
      pool.code_table.reset();
      changes.pools.push_back(std::move(pool));
    }
    changes.code_tables.push_back(std::move(update));
  }
  return changes;
}

ClusterMapUpdate PlanChunkAdoption(const ClusterMap& map, const FoundBase& found) {
  CodeTableEditor editor(map);
  std::map<ChunkId, std::vector<DiskId>> locations = GroupLocations(found);
  for (const ChunkSize& chunk : BaseMap(found.description.base).ListChunks()) {
    const MemberId id{chunk.id.set, chunk.id.member_index};
    const CodeSetMember* current = editor.FindMember(id);
    const std::vector<DiskId>& disks = locations[chunk.id];
    if (current == nullptr || std::ranges::count(disks, current->disk) != 0) continue;
    CodeSetMember& member = editor.InvalidateMember(id);
    member.has_lost_chunks |= disks.empty();
    if (!disks.empty() && !member.IsHeldBy(disks.front())) member.previous_disks.push_back(disks.front());
  }
  return {.code_tables = editor.TakeUpdates()};
}

}  // namespace fairfs
