#include "replication/code_set_controller.h"

#include "erasure/set_health.h"
#include "protocol/pools.h"
#include "replication/member_replacer.h"

namespace fairfs {
namespace {

// A plan reads every disk's report, so a larger cluster plans less often.
constexpr Duration kMinPlanInterval = 100ms;
constexpr Duration kPlanIntervalPerDisk = 100us;

const MemberRepair* FindRepair(const ChunkReport& report, MemberId id) {
  const auto repair = std::ranges::find(report.repairs, id, &MemberRepair::id);
  return repair == report.repairs.end() ? nullptr : &*repair;
}

void AddSetHealth(const ClusterMap& map, const ChunkDisks& disks, CodeSetId id, StripeHealth& health) {
  const CodeSetTable& table = map.code_tables[id.table.value];
  const CodeSet& set = table.sets[id.index];
  uint64_t stripe_count = 0;
  uint64_t lost_count = 0;
  for (size_t index = 0; index < set.members.size(); ++index) {
    const MemberId member{id, static_cast<uint8_t>(index)};
    for (const DiskId holder : set.members[index].ListHolders())
      stripe_count = std::max<uint64_t>(stripe_count, disks.GetStoredMember(holder, member).chunk_count);
  }
  // Members are repaired in the same order of bases, so the chunks that they lack overlap.
  std::vector<uint64_t> missing_counts;
  for (size_t index = 0; index < set.members.size(); ++index) {
    const CodeSetMember& member = set.members[index];
    const MemberRepair* repair =
        map.disks[member.disk.value].is_up
            ? FindRepair(disks.GetReport(member.disk), {id, static_cast<uint8_t>(index)})
            : nullptr;
    const bool is_available = IsMemberAvailable(map, member);
    health.incomplete_member_count += member.is_incomplete;
    if (repair != nullptr) {
      health.remaining_bytes += repair->missing_bytes;
      lost_count = std::max<uint64_t>(lost_count, repair->lost_count);
      // A loss counts only once a second pass has confirmed it.
      const bool may_be_lossy =
          repair->lost_count != 0 || (!member.is_incomplete && repair->missing_count != 0);
      if (may_be_lossy && CountUnavailableMembers(map, set) <= table.code.parity_count)
        health.lossy_members.push_back(repair->id);
      if (!is_available || !member.is_incomplete) missing_counts.push_back(repair->missing_count);
    } else if (!is_available || member.is_incomplete) {
      health.remaining_bytes += disks.EstimateMemberBytes(set, id);
      if (!is_available) missing_counts.push_back(stripe_count);
    }
  }
  const size_t parity_count = table.code.parity_count;
  std::ranges::sort(missing_counts, std::greater());
  missing_counts.resize(parity_count + 1);
  lost_count = std::max(lost_count, missing_counts[parity_count]);
  // The disks that are up then know nothing of the set's bases, or only of the large ones.
  if (!HasAvailableWitness(map, set, table.code)) lost_count = std::max<uint64_t>(lost_count, 1);
  health.stripe_count += std::max({stripe_count, missing_counts.front(), lost_count});
  health.lost_count += lost_count;
  health.degraded_count += std::max(missing_counts.front(), lost_count) - lost_count;
  health.critical_count += std::max(missing_counts[parity_count - 1], lost_count) - lost_count;
}

}  // namespace

void CodeSetController::AddRegistrationChanges(ClusterMapUpdate& changes) const {
  std::set<DiskId> damaged_disks;
  for (const DiskInfo& disk : changes.disks) {
    const DiskInfo* old = map_.FindDisk(disk.id);
    if (old != nullptr && old->incarnation != disk.incarnation && disk.has_lost_records)
      damaged_disks.insert(disk.id);
  }
  if (damaged_disks.empty()) return;
  CodeTableEditor editor(map_);
  RecordLostChunks(damaged_disks, /*is_given_up=*/false, editor);
  changes.code_tables = editor.TakeUpdates();
}

ClusterMapUpdate CodeSetController::PlanChanges(bool uses_default_codes) {
  const Duration now = disks_.monitor().GetClock();
  if (now < next_plan_time_) return {};
  next_plan_time_ = now + std::max<Duration>(kMinPlanInterval, map_.disks.size() * kPlanIntervalPerDisk);
  disks_.Update();
  ClusterMapUpdate changes = uses_default_codes ? builder_.PlanDefaultCode(map_) : ClusterMapUpdate();
  if (!changes.empty()) return changes;
  CodeTableEditor editor(map_);
  PlanMemberChanges(disks_, editor, changes.disks);
  changes.code_tables = editor.TakeUpdates();
  if (!changes.empty()) return changes;
  for (const CodeSetTable& table : map_.code_tables) PlanRelease(table, editor);
  changes.code_tables = editor.TakeUpdates();
  if (!changes.empty()) return changes;
  for (const CodeSetTable& table : map_.code_tables) builder_.PlanTable(table, editor);
  return {.code_tables = editor.TakeUpdates()};
}

void CodeSetController::PlanRelease(const CodeSetTable& table, CodeTableEditor& editor) {
  if (!table.is_used) return;
  bool is_needed = map_.FindPool(table.pool)->code_table != table.id;
  uint64_t counted_version = UINT64_MAX;
  for (const DiskInfo& disk : map_.disks) {
    const MemberCounts& counts = disks_.GetCounts(disk.id);
    if (counts.member_count + counts.leaving_count == 0 || IsAbandoned(disk)) continue;
    const ChunkReport& report = disks_.GetReport(disk.id);
    const auto get_table = [](const StoredMember& member) { return member.id.set.table; };
    if (!disk.is_up || std::ranges::binary_search(report.stored_members, table.id, {}, get_table)) return;
    is_needed |=
        disk.mode == DiskMode::kDraining &&
        (disk.pool == table.pool || std::ranges::binary_search(disks_.GetMemberDisks(table.id), disk.id));
    counted_version = std::min(counted_version, report.counted_version);
  }
  if (!is_needed || counted_version == 0) return;
  const auto [fence, is_new] = fence_versions_.try_emplace(table.id, map_.version + 1);
  if (!is_new && counted_version < fence->second) return;
  for (uint32_t index = 0; index < table.sets.size(); ++index) {
    CodeSet set = table.sets[index];
    if (!is_new) {
      for (CodeSetMember& member : set.members) member = {member.disk};
    }
    editor.PutSet({table.id, index}, std::move(set));
  }
  if (is_new) return;
  editor.EditHeader(table.id).is_used = false;
  editor.EditHeader(table.id).disk_digest = 0;
  fence_versions_.erase(fence);
}

ClusterMapUpdate CodeSetController::MarkTableUsed(CodeTableId id) {
  fence_versions_.erase(id);
  const CodeSetTable* table = map_.FindCodeTable(id);
  if (table == nullptr || table->is_used) return {};
  CodeTableEditor editor(map_);
  editor.EditHeader(id).is_used = true;
  return {.code_tables = editor.TakeUpdates()};
}

Result<ClusterMapUpdate> CodeSetController::SetPoolCode(std::string_view pool_name, ErasureCode code) {
  const Result<PoolId> pool = FindPoolByName(map_, pool_name);
  FAIRFS_RETURN_IF_ERROR(pool);
  if (map_.FindPool(*pool) == nullptr)
    return MakeError(ErrorCode::kUnavailable, "no disk has registered yet");
  disks_.Update();
  return PlanPoolCode(map_, *map_.FindPool(*pool), code, disks_.ListPoolDisks(*pool), /*is_default=*/false);
}

Result<ClusterMapUpdate> CodeSetController::AcceptLoss(const std::vector<DiskId>& lost_disks) const {
  for (const DiskId id : lost_disks) {
    const DiskInfo* disk = map_.FindDisk(id);
    if (disk == nullptr) return MakeError(ErrorCode::kNotFound, "disk {} does not exist", id);
    if (disk->is_up) return MakeError(ErrorCode::kAlreadyExists, "disk {} is up", id);
  }
  CodeTableEditor editor(map_);
  RecordLostChunks({lost_disks.begin(), lost_disks.end()}, /*is_given_up=*/true, editor);
  ClusterMapUpdate update{.code_tables = editor.TakeUpdates()};
  for (const DiskId id : std::set(lost_disks.begin(), lost_disks.end()))
    update.disks.emplace_back(map_.disks[id.value]).is_given_up = true;
  return update;
}

StripeHealth CodeSetController::GetHealth() const {
  StripeHealth health;
  for (const CodeSetTable& table : map_.code_tables) {
    std::vector<uint64_t>& member_bytes = health.member_bytes.emplace_back();
    for (uint32_t index = 0; table.is_used && index < table.sets.size(); ++index) {
      AddSetHealth(map_, disks_, {table.id, index}, health);
      member_bytes.push_back(disks_.EstimateMemberBytes(table.sets[index], {table.id, index}));
    }
    health.has_pending_moves |= !builder_.IsBalanced(map_, table);
  }
  const std::vector<uint32_t> member_counts = CountHeldMembers(map_);
  for (const DiskInfo& disk : map_.disks) {
    const ChunkReport& report = disks_.GetReport(disk.id);
    health.disk_chunk_bytes.push_back(report.CountStoredBytes());
    health.repaired_bytes += report.repaired_bytes;
    health.unaudited_disk_count += disk.is_up && member_counts[disk.id.value] != 0 && !report.is_audited;
  }
  return health;
}

}  // namespace fairfs
