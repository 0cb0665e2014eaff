#include "replication/code_table_builder.h"

#include <spdlog/spdlog.h>

#include "erasure/set_health.h"

namespace fairfs {
namespace {

// Disks register one by one, so a table is adapted once its pool has been unchanged for this long.
constexpr Duration kUnusedTableDelay = 1s;
constexpr Duration kUsedTableDelay = 30s;
constexpr uint32_t kMaxMovesPerDisk = 2;
constexpr double kMinFreeFraction = 0.1;  // Of the target of a move.
constexpr size_t kMaxCodeTableCount = 256;

uint64_t ComputeDigest(std::span<const PoolDisk> disks) {
  uint64_t digest = 1;
  for (const PoolDisk& disk : disks) {
    digest = MixBits(MixBits(digest + disk.id.value) + disk.capacity_bytes);
    digest = MixBits(digest + MakeJobId(disk.failure_domain).value);
  }
  return digest;
}

template <typename T>
bool IsReady(const std::future<T>& future) {
  return future.wait_for(0s) != std::future_status::timeout;
}

}  // namespace

Result<ClusterMapUpdate> PlanPoolCode(const ClusterMap& map, const PoolInfo& pool, ErasureCode code,
                                      std::span<const PoolDisk> disks, bool is_default) {
  FAIRFS_RETURN_IF_ERROR(PoolShares::Compute(code, disks));
  const auto existing = std::ranges::find_if(map.code_tables, [&](const CodeSetTable& table) {
    return table.pool == pool.id && table.code == code;
  });
  if (existing == map.code_tables.end() && map.code_tables.size() == kMaxCodeTableCount) {
    return MakeError(ErrorCode::kLimitExceeded,
                     "the cluster has the maximum of {} pairs of a pool and a code", kMaxCodeTableCount);
  }
  CodeTableUpdate update =
      existing != map.code_tables.end()
          ? CodeTableUpdate::CopyHeader(*existing)
          : CodeTableUpdate{{CodeTableId{static_cast<uint8_t>(map.code_tables.size())}, pool.id, code}};
  update.table.is_default = is_default;
  ClusterMapUpdate changes{.pools = {pool}, .code_tables = {update}};
  changes.pools.front().code_table = update.table.id;
  spdlog::info("pool {} has the erasure code {}", pool.id, FormatErasureCode(code));
  return changes;
}

const CodeTableBuilder::PoolState& CodeTableBuilder::UpdatePool(const ClusterMap& map, PoolId id) {
  PoolState& pool = pools_[id];
  const bool has_down_disk = !std::ranges::all_of(map.disks, &DiskInfo::is_up);
  if (std::exchange(pool.map_version, map.version) == map.version && !has_down_disk) return pool;
  pool.disks = disks_.ListPoolDisks(id);
  if (const uint64_t digest = ComputeDigest(pool.disks); std::exchange(pool.digest, digest) != digest)
    pool.change_time = disks_.monitor().GetClock();
  return pool;
}

ClusterMapUpdate CodeTableBuilder::PlanDefaultCode(const ClusterMap& map) {
  for (const PoolInfo& pool : map.pools) {
    const CodeSetTable* table = pool.code_table ? map.FindCodeTable(*pool.code_table) : nullptr;
    if (table != nullptr && !table->is_default) continue;
    const PoolState& state = UpdatePool(map, pool.id);
    if (disks_.monitor().GetClock() < state.change_time + kUnusedTableDelay) continue;
    const ErasureCode code = ChooseDefaultCode(state.disks);
    if (table != nullptr && code == table->code) continue;
    // A failure must not reduce the redundancy or the efficiency of a pool that is in use.
    if (table != nullptr && table->is_used && code.GetWidth() < table->code.GetWidth() &&
        CountActiveDomains(map, {&pool.id, 1}) >= table->code.GetWidth())
      continue;
    if (Result<ClusterMapUpdate> changes = PlanPoolCode(map, pool, code, state.disks, /*is_default=*/true))
      return std::move(*changes);
  }
  return {};
}

template <typename Function>
auto CodeTableBuilder::StartComputation(Function function) const {
  return std::async(has_thread_ ? std::launch::async : std::launch::deferred, std::move(function));
}

void CodeTableBuilder::PlanTable(const CodeSetTable& table, CodeTableEditor& editor) {
  const ClusterMap& map = editor.map();
  const PoolInfo* owner = map.FindPool(table.pool);
  if (!table.is_used && (owner == nullptr || owner->code_table != table.id)) return;
  // Members stay where they are while their disks are in several pools, as halfway through a renaming.
  const std::span<const PoolId> pools = disks_.GetTablePools(table.id);
  if (pools.size() != 1) return;
  const PoolState& pool = UpdatePool(map, pools.front());
  Adaptation& adaptation = adaptations_[table.id];
  // Destroying an unfinished future would block.
  if ((adaptation.planned_moves.valid() && !IsReady(adaptation.planned_moves)) ||
      (adaptation.extended_table.valid() && !IsReady(adaptation.extended_table)))
    return;
  if (adaptation.digest != pool.digest || adaptation.is_table_used != table.is_used)
    adaptation = {pool.digest, table.is_used};
  const Duration delay = table.is_used ? kUsedTableDelay : table.sets.empty() ? 0s : kUnusedTableDelay;
  if (table.disk_digest == pool.digest || disks_.monitor().GetClock() < pool.change_time + delay) return;

  if (table.is_used && !adaptation.moves) {
    if (!adaptation.planned_moves.valid()) {
      adaptation.planned_moves = StartComputation([table, disks = pool.disks] {
        // With too few failure domains nothing can be balanced, which DescribeStripes reports.
        std::vector<Move> moves;
        for (const auto& [set, index, disk] :
             PlanMemberReplacements(table, disks).value_or(std::vector<MemberReplacement>()))
          moves.push_back({{{table.id, set}, index}, table.sets[set].members[index].disk, disk});
        return moves;
      });
      return;
    }
    adaptation.moves = adaptation.planned_moves.get();
  }
  if (!adaptation.extended_table.valid()) {
    if (table.is_used && !StartMoves(*adaptation.moves, editor)) return;
    // Sets are never removed, so an unused table is built with at least as many as it has.
    adaptation.extended_table = StartComputation(
        [next = table.is_used ? table : CodeTableUpdate::CopyHeader(table).table,
         set_count = table.sets.size(), disks = pool.disks]() mutable -> Result<CodeSetTable> {
          FAIRFS_RETURN_IF_ERROR(ExtendCodeSetTable(next, disks, set_count));
          return std::move(next);
        });
    return;
  }
  if (Result<CodeSetTable> next = adaptation.extended_table.get()) {
    for (auto index = static_cast<uint32_t>(table.is_used ? table.sets.size() : 0); index < next->sets.size();
         ++index)
      editor.PutSet({table.id, index}, std::move(next->sets[index]));
  }
  editor.EditHeader(table.id).disk_digest = pool.digest;
  adaptations_.erase(table.id);
}

bool CodeTableBuilder::IsBalanced(const ClusterMap& map, const CodeSetTable& table) const {
  if (!table.is_used) return true;
  const std::vector<PoolId> pools = ListTablePools(map, table, ListMemberDisks(table));
  if (pools.size() != 1) return true;
  const auto pool = pools_.find(pools.front());
  return pool != pools_.end() && pool->second.digest == table.disk_digest &&
         std::ranges::all_of(map.disks, [&](const DiskInfo& disk) {
           return disk.modified_version <= pool->second.map_version;
         });
}

bool CodeTableBuilder::StartMoves(std::vector<Move>& moves, CodeTableEditor& editor) {
  const ClusterMap& map = editor.map();
  bool is_waiting = false;
  std::erase_if(moves, [&](const Move& move) {
    const CodeSet& set = editor.GetSet(move.member.set);
    const DiskInfo& target = map.disks[move.target.value];
    if (set.members[move.member.index].disk != move.source) return true;
    MemberCounts& source_counts = disks_.GetCounts(move.source);
    MemberCounts& target_counts = disks_.GetCounts(move.target);
    const uint64_t byte_count = disks_.EstimateMemberBytes(set, move.member.set);
    const bool is_busy = byte_count != 0 && std::max(source_counts.leaving_count,
                                                     target_counts.incomplete_count) >= kMaxMovesPerDisk;
    const bool is_allowed = editor.GetJoinRule(move.member).Allows(target);
    // The target's failure domain may be free once another member has left it.
    const bool is_blocked = !is_allowed && std::ranges::any_of(set.members, &CodeSetMember::is_incomplete);
    if (is_busy || is_blocked || !target.IsPlaceable() || CountUnavailableMembers(map, set) != 0) {
      is_waiting = true;
      return false;
    }
    const auto min_free_bytes =
        static_cast<uint64_t>(kMinFreeFraction * static_cast<double>(target.capacity_bytes));
    if (!is_allowed || disks_.monitor().GetFreeBytes(target) <
                           (target_counts.incomplete_count + 1) * byte_count + min_free_bytes)
      return false;  // An earlier move may yet make it possible.
    BeginMemberReplacement(editor.InvalidateMember(move.member), move.target);
    ++source_counts.leaving_count;
    ++target_counts.incomplete_count;
    is_waiting = true;
    return true;
  });
  return !is_waiting;
}

}  // namespace fairfs
