#include "replication/member_replacer.h"

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>
#include <spdlog/spdlog.h>

#include "erasure/code_sets.h"
#include "erasure/set_health.h"

namespace fairfs {
namespace {

// Instead of kMemberReplacementDelay, for a set that cannot lose another member.
constexpr Duration kCriticalReplacementDelay = 15s;
constexpr Duration kUnlimitedDelay = Duration::max() / 2;
// A previous disk that takes a member back keeps this much free, so two full disks do not alternate.
constexpr uint64_t kMinFreePercent = 10;

void VisitUsedMembers(const ClusterMap& map, absl::FunctionRef<void(MemberId, const CodeSetMember&)> visit) {
  for (const CodeSetTable& table : map.code_tables) {
    for (uint32_t set_index = 0; table.is_used && set_index < table.sets.size(); ++set_index) {
      const std::vector<CodeSetMember>& members = table.sets[set_index].members;
      for (size_t index = 0; index < members.size(); ++index)
        visit({{table.id, set_index}, static_cast<uint8_t>(index)}, members[index]);
    }
  }
}

class MemberReplacer {
 public:
  MemberReplacer(ChunkDisks& disks, CodeTableEditor& editor)
      : disks_(disks), editor_(editor), map_(editor.map()) {}

  // Returns true if a member of `disk` has become complete.
  bool ApplyReport(const DiskInfo& disk) {
    const ChunkReport& report = disks_.GetReport(disk.id);
    // After a restore, the map may not know of the table's first attempt.
    for (const StoredMember& stored : report.stored_members) {
      const CodeSetTable* table = map_.FindCodeTable(stored.id.set.table);
      if (table != nullptr && !table->is_used) editor_.EditHeader(table->id).is_used = true;
    }
    for (const StrayMember& stray : report.stray_members) {
      const CodeSetMember* member = FindMember(stray.id, stray.membership_version);
      if (member == nullptr || member->IsHeldBy(disk.id)) continue;
      CodeSetMember& invalidated = editor_.InvalidateMember(stray.id);
      invalidated.previous_disks.push_back(disk.id);
      invalidated.has_lost_chunks = true;
    }
    bool is_completed = false;
    for (const MemberRepair& repair : report.repairs) {
      const CodeSetMember* member = FindMember(repair.id, repair.membership_version);
      if (member == nullptr || member->disk != disk.id || !member->is_incomplete) continue;
      if (repair.state == RepairState::kOutOfSpace) full_members_.push_back(repair.id);
      if (repair.state != RepairState::kComplete) continue;
      editor_.CompleteMember(repair.id);
      is_completed = true;
    }
    return is_completed;
  }

  // The disk lacks only the chunks that were written while it was away.
  void RestoreMembers(const DiskInfo& disk) {
    for (const StoredMember& stored : disks_.GetReport(disk.id).stored_members) {
      const CodeSetMember* member = editor_.FindMember(stored.id);
      if (member != nullptr && member->disk != disk.id && disk.IsPlaceable() &&
          std::ranges::count(disks_.GetTablePools(stored.id.set.table), disk.pool) != 0 &&
          editor_.GetJoinRule(stored.id).Allows(disk))
        ReplaceMember(stored.id, disk.id);
    }
  }

  void ReplaceUnsuitableMembers() {
    for (const MemberId id : full_members_) {
      if (const std::optional<DiskId> target = ChooseTarget(id, /*needs_space=*/true))
        ReplaceMember(id, *target);
    }
    if (std::ranges::none_of(map_.disks, [&](const DiskInfo& disk) {
          return !disk.IsPlaceable() && disks_.GetCounts(disk.id).member_count != 0;
        }))
      return;
    VisitUsedMembers(map_, [&](MemberId id, const CodeSetMember& old_member) {
      const DiskInfo& disk = map_.disks[old_member.disk.value];
      if (disk.IsPlaceable() || editor_.FindMember(id)->disk != disk.id) return;
      const auto unavailable_count = CountUnavailableMembers(map_, editor_.GetSet(id.set));
      Duration delay = unavailable_count >= GetTable(id).code.parity_count ? kCriticalReplacementDelay
                                                                           : kMemberReplacementDelay;
      if (disk.maintenance_end_time && unavailable_count == 1) delay = kUnlimitedDelay;
      if (disk.mode == DiskMode::kActive && !disks_.IsLost(disk, delay)) return;
      std::optional<DiskId> target = ChooseTarget(id, /*needs_space=*/true);
      // A partial repair is better than none, but a drain can wait.
      if (!target && !disk.is_up) target = ChooseTarget(id, /*needs_space=*/false);
      if (target) ReplaceMember(id, *target);
    });
  }

  // A set with an unavailable member waits, because its repair may need the only free failure domain.
  void SeparateMembers(CodeSetId set_id) {
    if (CountUnavailableMembers(map_, editor_.GetSet(set_id)) != 0) return;
    for (size_t index = 0; index < editor_.GetSet(set_id).members.size(); ++index) {
      const MemberId id{set_id, static_cast<uint8_t>(index)};
      JoinRule rule = editor_.GetJoinRule(id);
      if (rule.shared_count == 0 || editor_.FindMember(id)->is_incomplete) continue;
      --rule.shared_count;
      if (const std::optional<DiskId> target = FindTarget(id, rule, /*needs_space=*/true))
        ReplaceMember(id, *target);
    }
  }

 private:
  // Each incomplete member is a stream of writes, so those are spread first.
  using TargetKey = std::tuple<uint32_t, double, DiskId>;

  const CodeSetTable& GetTable(MemberId id) const { return map_.code_tables[id.set.table.value]; }

  // Returns nullptr if the report is about another membership.
  const CodeSetMember* FindMember(MemberId id, uint64_t membership_version) const {
    const CodeSetMember* member = editor_.FindMember(id);
    return member != nullptr && editor_.GetSet(id.set).membership_version == membership_version ? member
                                                                                                : nullptr;
  }

  TargetKey GetTargetKey(const DiskInfo& disk) const {
    const MemberCounts& counts = disks_.GetCounts(disk.id);
    return {counts.incomplete_count, (counts.member_count + 1.0) / static_cast<double>(disk.capacity_bytes),
            disk.id};
  }

  const absl::btree_set<TargetKey>& GetTargets(PoolId pool) {
    const auto [targets, is_new] = targets_.try_emplace(pool);
    for (size_t index = 0; is_new && index < map_.disks.size(); ++index) {
      const DiskInfo& disk = map_.disks[index];
      if (disk.pool == pool && disk.IsPlaceable() && disks_.monitor().IsConfirmedAfter(disk, {}))
        targets->second.insert(GetTargetKey(disk));
    }
    return targets->second;
  }

  // Prefers the failure domain with the fewest other members, and then the pool of the member's disk.
  std::optional<DiskId> FindTarget(MemberId id, JoinRule rule, bool needs_space) {
    const CodeSetMember& member = *editor_.FindMember(id);
    const std::span<const PoolId> table_pools = disks_.GetTablePools(id.set.table);
    std::vector<PoolId> pools(table_pools.begin(), table_pools.end());
    std::ranges::stable_partition(pools,
                                  [&](PoolId pool) { return pool == map_.disks[member.disk.value].pool; });
    const uint64_t byte_count = needs_space ? disks_.EstimateMemberBytes(editor_.GetSet(id.set), id.set) : 0;
    std::optional<DiskId> best;
    for (const PoolId pool : pools) {
      for (const auto& [incomplete_count, load, target] : GetTargets(pool)) {
        const DiskInfo& disk = map_.disks[target.value];
        if (member.IsHeldBy(target) || !rule.Allows(disk) ||
            disks_.monitor().GetFreeBytes(disk) < (incomplete_count + 1) * byte_count)
          continue;
        best = target;
        const uint32_t other_count = rule.CountOtherMembers(disk);
        if (other_count == 0) return best;
        rule.shared_count = other_count - 1;
      }
    }
    return best;
  }

  bool HasSpaceToComplete(const DiskInfo& holder, MemberId id) const {
    const uint64_t missing_bytes = disks_.EstimateMemberBytes(editor_.GetSet(id.set), id.set) -
                                   disks_.GetStoredMember(holder.id, id).byte_count;
    return disks_.monitor().GetFreeBytes(holder) >=
           missing_bytes + holder.capacity_bytes / 100 * kMinFreePercent;
  }

  std::optional<DiskId> ChooseTarget(MemberId id, bool needs_space) {
    const JoinRule rule = editor_.GetJoinRule(id);
    if (const std::optional<DiskId> target = FindTarget(id, rule, needs_space)) return target;
    // The disk that a move has left may take the member back.
    for (const DiskId previous : editor_.FindMember(id)->previous_disks) {
      const DiskInfo& disk = map_.disks[previous.value];
      if (disk.IsPlaceable() && rule.Allows(disk) && (!needs_space || HasSpaceToComplete(disk, id)))
        return previous;
    }
    disks_.PostponeSearch();
    return std::nullopt;
  }

  void ReplaceMember(MemberId id, DiskId target) {
    const DiskInfo& disk = map_.disks[target.value];
    CodeSetMember& member = editor_.InvalidateMember(id);
    spdlog::debug("disk {} replaces disk {} in code set {}.{}", target, member.disk, id.set.table,
                  id.set.index);
    BeginMemberReplacement(member, target);
    editor_.EditHeader(id.set.table).disk_digest = 0;
    const auto targets = targets_.find(disk.pool);
    const bool is_listed = targets != targets_.end() && targets->second.erase(GetTargetKey(disk)) != 0;
    ++disks_.GetCounts(target).member_count;
    ++disks_.GetCounts(target).incomplete_count;
    if (is_listed) targets->second.insert(GetTargetKey(disk));
  }

  ChunkDisks& disks_;
  CodeTableEditor& editor_;
  const ClusterMap& map_;
  std::vector<MemberId> full_members_;
  std::map<PoolId, absl::btree_set<TargetKey>> targets_;
};

}  // namespace

void PlanMemberChanges(ChunkDisks& disks, CodeTableEditor& editor, std::vector<DiskInfo>& disk_changes) {
  MemberReplacer replacer(disks, editor);
  for (const DiskInfo& disk : editor.map().disks) {
    if (!disk.is_up || !replacer.ApplyReport(disk)) continue;
    // An image from before the repair must not pass as this disk.
    disk_changes.emplace_back(disk).sequence_floor = disks.monitor().GetHighestSequence(disk);
  }
  // A table that was unused does not hold back the removal of its disks, and may be used again.
  std::set<DiskId> removed_disks;
  for (const DiskInfo& disk : editor.map().disks) {
    if (IsAbandoned(disk) && disks.GetCounts(disk.id).leaving_count != 0) removed_disks.insert(disk.id);
  }
  if (!removed_disks.empty()) RecordLostChunks(removed_disks, /*is_given_up=*/true, editor);
  for (const DiskId id : disks.TakeReturnedDisks()) replacer.RestoreMembers(editor.map().disks[id.value]);
  if (disks.IsSearchDue()) replacer.ReplaceUnsuitableMembers();
  for (const CodeSetId id : disks.TakeMisplacedSets()) replacer.SeparateMembers(id);
}

void RecordLostChunks(const std::set<DiskId>& disks, bool is_given_up, CodeTableEditor& editor) {
  const auto is_listed = [&](DiskId disk) { return disks.contains(disk); };
  VisitUsedMembers(editor.map(), [&](MemberId id, const CodeSetMember& old_member) {
    if (!is_listed(old_member.disk) && std::ranges::none_of(old_member.previous_disks, is_listed)) return;
    CodeSetMember& member = editor.InvalidateMember(id);
    member.has_lost_chunks = true;
    if (is_given_up) std::erase_if(member.previous_disks, is_listed);
  });
}

}  // namespace fairfs
