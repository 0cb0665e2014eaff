#include "replication/chunk_adoption.h"

#include <algorithm>
#include <numeric>

#include "erasure/set_health.h"
#include "erasure/set_placement.h"
#include "replication/code_table_editor.h"

namespace fairfs {
namespace {

struct TableNeeds {
  ErasureCode code;
  PoolId pool;
  size_t set_count = 0;
};

std::map<ChunkId, std::vector<DiskId>> GroupLocations(const FoundBase& found) {
  std::map<ChunkId, std::vector<DiskId>> disks;
  for (const auto& [chunk, disk] : found.locations) disks[chunk].push_back(disk);
  return disks;
}

// After an earlier restore, the id of `table` may have served another code or pool. The pools of the base's
// disks alone do not show that, because a disk can change its pool.
bool IsInTable(const ClusterMap& map, const FoundBase& found, const CodeSetTable& table) {
  if (found.description.base.code != table.code) return false;
  const std::vector<DiskId> member_disks = ListMemberDisks(table);
  return std::ranges::any_of(found.locations, [&](const ChunkLocation& location) {
    return map.disks[location.disk.value].pool == table.pool ||
           std::ranges::binary_search(member_disks, location.disk);
  });
}

std::map<CodeTableId, TableNeeds> ListTableNeeds(const ClusterMap& map, const ChunkInventory& inventory,
                                                 std::span<const FoundBase* const> bases) {
  std::map<CodeTableId, TableNeeds> tables;
  for (const auto& [id, holders] : inventory.members) {
    const CodeSetTable* table = map.FindCodeTable(id.set.table);
    if (table != nullptr && (table->is_used || std::ranges::any_of(holders, &HeldChunks::committed_count)))
      tables.try_emplace(table->id, TableNeeds{table->code, table->pool});
  }
  for (const bool is_orphan : {false, true}) {
    for (const FoundBase* found : bases) {
      if (found->is_orphan != is_orphan) continue;
      const BaseRecord& base = found->description.base;
      const CodeSetTable* table = map.FindCodeTable(base.sets.table);
      const TableNeeds first_needs =
          table != nullptr && (table->is_used || IsInTable(map, *found, *table))
              ? TableNeeds{table->code, table->pool}
              : TableNeeds{base.code, map.disks[found->locations.front().disk.value].pool};
      TableNeeds& needs = tables.try_emplace(base.sets.table, first_needs).first->second;
      if (needs.code == base.code) needs.set_count = std::max<size_t>(needs.set_count, base.sets.ring_size);
    }
  }
  // The disks' reports would otherwise make such a table used with the sets of the backup.
  for (const CodeTableId id : inventory.tables_with_orphans) {
    if (const CodeSetTable* table = map.FindCodeTable(id))
      tables.try_emplace(id, TableNeeds{table->code, table->pool});
  }
  return tables;
}

class SetBuilder {
 public:
  SetBuilder(const ClusterMap& map, const ChunkInventory& inventory) : map_(map), inventory_(inventory) {
    for (const auto& [id, holders] : inventory.members) {
      for (const HeldChunks& held : holders)
        holder_pools_.emplace(id.set.table, map.disks[held.disk.value].pool);
    }
  }

  // `old` is null, or the set that `table` had with the same code.
  CodeSet BuildSet(const CodeSetTable& table, uint32_t set_index, const CodeSet* old) {
    const size_t width = table.code.GetWidth();
    std::vector<MemberChunks> chunks;
    chunks.reserve(width);
    for (size_t index = 0; index < width; ++index)
      chunks.push_back(FindChunks({{table.id, set_index}, static_cast<uint8_t>(index)}, old));
    // The members that have no choice go first, and those without chunks last.
    std::vector<size_t> order(width);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](size_t index) {
      return std::pair(chunks[index].holders.empty(), chunks[index].holders.size());
    });
    CodeSet set{.members = std::vector<CodeSetMember>(width), .membership_version = map_.version + 1};
    std::vector<DiskId> chosen_disks;
    for (const size_t index : order) {
      CodeSetMember& member = set.members[index];
      member.disk = ChooseDisk(table, chunks[index].holders, old != nullptr ? &old->members[index] : nullptr,
                               chosen_disks);
      chosen_disks.push_back(member.disk);
      member.previous_disks = chunks[index].holders;
      std::erase(member.previous_disks, member.disk);
      // A base has chunks on all parity members and on the first data members of each of its sets.
      const std::span<const MemberChunks> witnesses =
          index == 0 || index >= table.code.data_count
              ? std::span(chunks)
              : std::span(chunks).subspan(index, table.code.data_count - index);
      member.has_lost_chunks = std::ranges::any_of(witnesses, [&](const MemberChunks& witness) {
        return witness.committed_count > chunks[index].committed_count;
      });
      // Only the disk's own audit can tell that it has every committed chunk.
      member.is_incomplete =
          !member.previous_disks.empty() || std::ranges::any_of(chunks, &MemberChunks::committed_count);
    }
    return set;
  }

 private:
  struct MemberChunks {
    std::vector<DiskId> holders;   // The one with the most chunks first, and those that are not listed last.
    uint64_t committed_count = 0;  // The highest of one holder.
  };

  MemberChunks FindChunks(MemberId id, const CodeSet* old) const {
    std::vector<HeldChunks> listed;
    if (const auto entry = inventory_.members.find(id); entry != inventory_.members.end())
      listed = entry->second;
    std::ranges::stable_sort(listed, std::greater(),
                             [](const HeldChunks& held) { return held.committed_count + held.found_count; });
    MemberChunks chunks;
    for (const HeldChunks& held : listed) {
      if (IsAbandoned(map_.disks[held.disk.value])) continue;
      chunks.holders.push_back(held.disk);
      chunks.committed_count = std::max(chunks.committed_count, held.committed_count);
    }
    if (old == nullptr) return chunks;
    for (const DiskId disk : old->members[id.index].ListHolders()) {
      if (!inventory_.listed_disks.contains(disk) && !IsAbandoned(map_.disks[disk.value]))
        chunks.holders.push_back(disk);
    }
    return chunks;
  }

  // A member without chunks keeps its disk or gets the next suitable one. A later pass balances the table.
  // A removed disk is better than one in a pool without chunks of `table`, which would follow it there.
  DiskId ChooseDisk(const CodeSetTable& table, const std::vector<DiskId>& holders, const CodeSetMember* old,
                    const std::vector<DiskId>& chosen_disks) {
    using Flaws = std::array<bool, 6>;  // The worst first.
    std::optional<std::pair<Flaws, DiskId>> best;
    const auto consider_disk = [&](DiskId id) {
      const DiskInfo& disk = map_.disks[id.value];
      const bool shares_domain = std::ranges::any_of(chosen_disks, [&](DiskId other) {
        return map_.disks[other.value].failure_domain == disk.failure_domain;
      });
      const bool is_in_other_pool = disk.pool != table.pool;
      const Flaws flaws{std::ranges::count(chosen_disks, id) != 0,
                        is_in_other_pool && !holder_pools_.contains({table.id, disk.pool}),
                        disk.mode == DiskMode::kRemoved,
                        is_in_other_pool,
                        shares_domain,
                        !disk.IsPlaceable()};
      if (!best || flaws < best->first) best = {flaws, id};
    };
    std::ranges::for_each(holders, consider_disk);
    if (best && !best->first.front()) return best->second;
    if (old != nullptr) consider_disk(old->disk);
    for (size_t count = 0; (!best || best->first != Flaws{}) && count < map_.disks.size(); ++count)
      consider_disk(map_.disks[cursor_++ % map_.disks.size()].id);
    return best ? best->second : DiskId{};
  }

  const ClusterMap& map_;
  const ChunkInventory& inventory_;
  std::set<std::pair<CodeTableId, PoolId>> holder_pools_;
  size_t cursor_ = 0;
};

}  // namespace

bool IsDecodable(const FoundBase& found) {
  const BaseRecord& base = found.description.base;
  const std::map<ChunkId, std::vector<DiskId>> disks = GroupLocations(found);
  std::map<CodeSetId, uint32_t> missing_counts;
  return std::ranges::all_of(BaseMap(base).ListChunks(), [&](const ChunkSize& chunk) {
    return disks.contains(chunk.id) || ++missing_counts[chunk.id.set] <= base.code.parity_count;
  });
}

ClusterMapUpdate PlanTableAdoption(const ClusterMap& map, const ChunkInventory& inventory,
                                   std::span<const FoundBase* const> bases) {
  ClusterMapUpdate changes;
  size_t table_count = map.code_tables.size();
  SetBuilder builder(map, inventory);
  for (const auto& [id, needs] : ListTableNeeds(map, inventory, bases)) {
    // Ids are indexes, so the tables in between are created too, without sets.
    for (; table_count < id.value; ++table_count)
      changes.code_tables.push_back(
          {{CodeTableId{static_cast<uint8_t>(table_count)}, needs.pool, needs.code}});
    table_count = std::max<size_t>(table_count, id.value + 1);
    const CodeSetTable* old = map.FindCodeTable(id);
    const size_t old_count = old == nullptr ? 0 : old->sets.size();
    const bool is_used = old != nullptr && old->is_used;
    if (is_used && old_count >= needs.set_count) continue;
    CodeTableUpdate update = old != nullptr ? CodeTableUpdate::CopyHeader(*old) : CodeTableUpdate{{id}};
    update.table.pool = needs.pool;
    update.table.code = needs.code;
    update.table.is_used = true;
    for (auto index = static_cast<uint32_t>(is_used ? old_count : 0);
         index < std::max(old_count, needs.set_count); ++index) {
      const CodeSet* old_set = index < old_count && old->code == needs.code ? &old->sets[index] : nullptr;
      CodeSet set = builder.BuildSet(update.table, index, old_set);
      if (old_set == nullptr ||
          !std::ranges::equal(set.members, old_set->members, {}, &CodeSetMember::disk, &CodeSetMember::disk))
        update.table.disk_digest = 0;
      update.AddSet(index, std::move(set));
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

ClusterMapUpdate PlanChunkLoss(const ClusterMap& map, const std::set<MemberId>& members) {
  CodeTableEditor editor(map);
  for (const MemberId id : members) {
    if (editor.FindMember(id) == nullptr) continue;
    editor.InvalidateMember(id).has_lost_chunks = true;
    // A restore leaves a table without any chunk unused, and no disk audits the sets of such a table.
    editor.EditHeader(id.set.table).is_used = true;
  }
  return {.code_tables = editor.TakeUpdates()};
}

}  // namespace fairfs
