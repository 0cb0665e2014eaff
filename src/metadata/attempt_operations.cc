// The requests that begin and commit an attempt. journal/migration-protocol.md explains each check.
#include <unistd.h>

#include <set>

#include "erasure/base_planner.h"
#include "erasure/set_placement.h"
#include "metadata/dead_bytes.h"
#include "metadata/migration_table.h"
#include "metadata/operations.h"
#include "metadata/paths.h"
#include "metadata/restore_auditor.h"
#include "protocol/pools.h"
#include "protocol/retirement.h"
#include "replication/group_recovery.h"

namespace fairfs {
namespace {

struct AttemptTarget {
  Inode inode;
  SegmentLayout layout;
};

Result<AttemptTarget> LoadTarget(Transaction& transaction, const AttemptRecord& attempt) {
  Result<Inode> inode = LoadInode(transaction, attempt.file);
  const bool is_unchanged =
      inode && inode->generation == attempt.generation && !inode->is_truncating && !inode->NeedsAudit();
  std::optional<SegmentLayout> layout =
      is_unchanged ? LoadSegment(transaction, *inode, attempt.segment) : std::nullopt;
  if (layout) return AttemptTarget{std::move(*inode), std::move(*layout)};
  return MakeError(ErrorCode::kWouldBlock, "file {} has been truncated or deleted since generation {}",
                   attempt.file, attempt.generation);
}

// Returns the bases that `base` replaces.
Result<std::vector<BaseRecord>> AddBase(SegmentBases& segment, const BaseRecord& base) {
  Result<std::vector<BaseRecord>> replaced = CommitBase(segment, base);
  // The leader's client would repeat the request after a retryable error.
  if (!replaced && replaced.error().code == ErrorCode::kStaleGeneration)
    replaced.error().code = ErrorCode::kWouldBlock;
  if (const size_t size = Encode(segment).size(); replaced && size > kMaxSegmentBaseBytes) {
    return MakeError(ErrorCode::kLimitExceeded, "the segment's bases would take {} bytes; the limit is {}",
                     size, kMaxSegmentBaseBytes);
  }
  return replaced;
}

// Returns the disk of each chunk of `base`, unless one of its code sets has changed since it was planned, or
// has two members in one failure domain.
Result<std::vector<DiskId>> ListChunkDisks(const ClusterMap& map, const BaseRecord& base) {
  const CodeSetTable* table = map.FindCodeTable(base.sets.table);
  if (table == nullptr || table->code != base.code || table->version < base.sets.table_version ||
      table->sets.size() < base.sets.ring_size) {
    return MakeError(ErrorCode::kWouldBlock, "code table {} does not have version {} with {} sets",
                     base.sets.table, base.sets.table_version, base.sets.ring_size);
  }
  std::vector<DiskId> disks;
  for (const ChunkSize& chunk : BaseMap(base).ListChunks()) {
    const CodeSet& set = table->sets[chunk.id.set.index];
    if (set.membership_version > base.sets.table_version) {
      return MakeError(ErrorCode::kWouldBlock, "the members of code set {}.{} have changed since version {}",
                       table->id, chunk.id.set.index, base.sets.table_version);
    }
    if (chunk.id.member_index == 0 && GetMaxMembersPerDomain(map, set, HolderFilter::kCurrent) > 1) {
      return MakeError(ErrorCode::kWouldBlock, "code set {}.{} has two members in one failure domain",
                       table->id, chunk.id.set.index);
    }
    disks.push_back(set.members[chunk.id.member_index].disk);
  }
  return disks;
}

// An unused table does not hold back the removal of its disks. Once it is used, it is no longer rebuilt.
Result<void> CheckTableIsCurrent(const ClusterMap& map, const CodeSetTable& table) {
  if (table.is_used) return {};
  for (const DiskId disk : ListMemberDisks(table)) {
    if (map.disks[disk.value].mode == DiskMode::kRemoved)
      return MakeError(ErrorCode::kWouldBlock, "code table {} still has the removed disk {}", table.id, disk);
  }
  return {};
}

// A new base must not pass off old bytes for a lost write, or replace one that outlives a lost group. The
// worker checks the losses of groups before its layout, and a group refuses its reads after a later one.
Result<void> CheckGroups(const ClusterMap& map, const AttemptTarget& target, const BaseRecord& base) {
  const bool has_lost_range = std::ranges::any_of(
      target.inode.lost_ranges, [&](ByteRange range) { return AreOverlapping(range, base.range); });
  for (const GroupId id : ListRangeGroups(target.layout, base.range)) {
    const GroupInfo& group = map.groups[id.value];
    if (IsWaiting(map.disks, group) || group.lost_version >= base.map_version)
      return MakeError(ErrorCode::kWouldBlock, "group {} is unavailable or has just been lost", id);
    const uint64_t lost_version = has_lost_range ? kRestoreLossVersion : 0;
    for (const BaseRecord& old : target.layout.bases.bases) {
      if (AreOverlapping(old.range, base.range) &&
          MayHaveLostWrites(old, id, old.range.end - 1, lost_version)) {
        return MakeError(ErrorCode::kUnsupported,
                         "group {} may have lost writes to file {} from offset {} on", id,
                         target.inode.GetId(), old.range.begin);
      }
    }
  }
  return {};
}

// Data from another pool must leave it whatever that costs.
Result<void> CheckGrowth(const ClusterState& cluster, const SegmentLayout& layout, const BaseRecord& base,
                         std::span<const DiskId> disks, uint64_t freed_bytes) {
  const ClusterMap& map = cluster.map();
  const uint64_t chunk_bytes = CountChunkBytes(base);
  const PoolId pool = map.FindCodeTable(base.sets.table)->pool;
  const auto is_in_pool = [&](GroupId id) {
    return map.disks[map.groups[id.value].members.front().disk.value].pool == pool;
  };
  const auto crowded = std::ranges::find_if(disks, [&](DiskId disk) { return IsDiskCrowded(cluster, disk); });
  if (chunk_bytes <= freed_bytes || crowded == disks.end() ||
      !std::ranges::all_of(ListRangeGroups(layout, base.range), is_in_pool)) {
    return {};
  }
  return MakeError(ErrorCode::kNoSpace, "{} bytes of chunks would replace {} bytes, and disk {} is 75% full",
                   chunk_bytes, freed_bytes, *crowded);
}

// A move may have added groups since the snapshots. They drop nothing, but must refuse layouts without the
// base.
void AddMissingObjects(AttemptRecord& attempt, const SegmentLayout& layout) {
  for (const GroupId group : ListRangeGroups(layout, attempt.base.range)) {
    const auto position = std::ranges::lower_bound(attempt.objects, group, {}, &ObjectSnapshot::group);
    if (position == attempt.objects.end() || position->group != group)
      attempt.objects.insert(position, {group});
  }
}

// True if the leader is about to choose the code of `pool`. The narrowest code needs two failure domains.
bool IsDefaultCodePending(Operation& operation, PoolId pool) {
  const ClusterMap& map = operation.cluster.map();
  const PoolInfo* info = map.FindPool(pool);
  if (info == nullptr || info->code_table || !LoadCounters(operation.transaction).uses_default_codes)
    return false;
  std::set<std::string_view> domains;
  for (const DiskInfo& disk : map.disks) {
    if (disk.pool == pool && disk.is_up && disk.mode == DiskMode::kActive)
      domains.insert(disk.failure_domain);
  }
  return domains.size() >= 2;
}

}  // namespace

bool IsDiskCrowded(const ClusterState& cluster, DiskId disk) {
  constexpr uint64_t kCapacityPerMinFreeByte = 4;
  return disk.value < cluster.disk_statuses().size() &&
         cluster.disk_statuses()[disk.value].free_bytes <
             cluster.map().disks[disk.value].capacity_bytes / kCapacityPerMinFreeByte;
}

Result<CodeTableId> ChooseCodeTable(const ClusterMap& map, const Inode& inode) {
  if (inode.attributes.type != FileType::kRegular)
    return MakeError(ErrorCode::kInvalidArgument, "inode {} is not a regular file", inode.GetId());
  if (!inode.policy.servers.empty())
    return MakeError(ErrorCode::kUnsupported, "the layout policy of file {} names its servers",
                     inode.GetId());
  const PoolId pool = GetCapacityPool(map, inode.pools);
  const PoolInfo* info = map.FindPool(pool);
  if (info == nullptr || !info->code_table) {
    return MakeError(ErrorCode::kUnsupported, "pool '{}' has no erasure code; set one with `fairfs pool set`",
                     GetPoolName(map, pool));
  }
  return *info->code_table;
}

Result<BaseRecord> Execute(Operation& operation, const BeginAttemptRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  Transaction& transaction = operation.transaction;
  if (!operation.auditor.MayBeginAttempts())
    return MakeError(ErrorCode::kWouldBlock, "the disks' chunks have not been listed since the restore");
  AttemptRecord attempt = request.attempt;
  Result<AttemptTarget> target = LoadTarget(transaction, attempt);
  FAIRFS_RETURN_IF_ERROR(target);
  BaseRecord& base = attempt.base;
  // A base that has committed since the listing may be the only copy of a range that was then a hole.
  // After a move, an object may have data that the worker has not attributed to it.
  PrepareLayout(operation, target->inode, target->layout);
  if (ListOverlappingBases(target->layout.bases, base.range) != request.listed_bases ||
      target->layout.generation != request.layout_generation) {
    return MakeError(ErrorCode::kWouldBlock, "the bases or groups of segment {} of file {} have changed",
                     attempt.segment, attempt.file);
  }
  attempt.state = AttemptState::kWriting;
  attempt.start_time = transaction.time();
  base.id = IssueBaseId(transaction);
  base.map_version = operation.cluster.map().version;
  if (target->inode.IsSizeExact()) base.modification_time = target->inode.attributes.modification_time;
  FAIRFS_RETURN_IF_ERROR(ValidateAttempt(attempt, target->inode.segment_size));
  const Result<std::vector<DiskId>> disks = ListChunkDisks(operation.cluster.map(), base);
  FAIRFS_RETURN_IF_ERROR(disks);
  if (request.freed_bytes)
    FAIRFS_RETURN_IF_ERROR(
        CheckGrowth(operation.cluster, target->layout, base, *disks, *request.freed_bytes));
  FAIRFS_RETURN_IF_ERROR(
      CheckTableIsCurrent(operation.cluster.map(), *operation.cluster.map().FindCodeTable(base.sets.table)));
  FAIRFS_RETURN_IF_ERROR(CheckGroups(operation.cluster.map(), *target, base));
  FAIRFS_RETURN_IF_ERROR(AddBase(target->layout.bases, base));
  const std::vector<GroupId> groups = ListLayoutGroups(target->layout);
  if (base.end != base.range.end ||
      !std::ranges::includes(groups, attempt.objects, {}, {}, &ObjectSnapshot::group)) {
    return MakeError(ErrorCode::kInvalidArgument, "end {} is not {}, or an object is not in the layout",
                     base.end, base.range.end);
  }
  // Stored zeros would stand for a hole that an append is about to fill, or for data that a restore has lost.
  if (!base.has_exact_holes &&
      (target->inode.writer_count != 0 || target->inode.append_floor || !target->inode.lost_ranges.empty())) {
    return MakeError(ErrorCode::kUnsupported,
                     "segment {} of file {} has more than {} holes, and the file has a writer or lost ranges",
                     attempt.segment, attempt.file, kMaxDataRangeCount);
  }
  // So may one that commits before this attempt does.
  const SegmentId segment{attempt.file, attempt.segment};
  for (const AttemptRecord& other : LoadAttempts(transaction, segment)) {
    if (AreOverlapping(other.base.range, base.range)) AbortAttempt(transaction, {segment, other.base.id});
  }
  operation.cluster.MarkCodeTableUsed(base.sets.table);
  StoreAttempt(transaction, attempt);
  return base;
}

Result<EmptyReply> Execute(Operation& operation, const CommitAttemptRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  Transaction& transaction = operation.transaction;
  std::optional<AttemptRecord> attempt =
      transaction.Get<AttemptRecord>(MakeAttemptKey({request.segment, request.attempt}));
  if (!attempt || attempt->state != AttemptState::kWriting)
    return MakeError(ErrorCode::kWouldBlock, "attempt {} has been aborted", request.attempt);
  Result<AttemptTarget> target = LoadTarget(transaction, *attempt);
  FAIRFS_RETURN_IF_ERROR(target);
  // No repair would look for a chunk that a restarted or replaced disk lacks.
  const ClusterMap& map = operation.cluster.map();
  const Result<std::vector<DiskId>> disks = ListChunkDisks(map, attempt->base);
  FAIRFS_RETURN_IF_ERROR(disks);
  const auto get_incarnation = [&](DiskId disk) { return map.disks[disk.value].incarnation; };
  if (!std::ranges::equal(*disks, request.incarnations, {}, get_incarnation))
    return MakeError(ErrorCode::kWouldBlock, "a disk of attempt {} has restarted", request.attempt);
  FAIRFS_RETURN_IF_ERROR(CheckGroups(map, *target, attempt->base));
  const std::vector<BaseRecord> old_bases = target->layout.bases.bases;
  Result<std::vector<BaseRecord>> replaced = AddBase(target->layout.bases, attempt->base);
  FAIRFS_RETURN_IF_ERROR(replaced);
  AccountForTruncatedBases(transaction, target->inode, old_bases, target->layout);
  // A group may have failed unnoticed, and then never confirms its eviction.
  std::ranges::find(target->layout.bases.bases, request.attempt, &BaseRecord::id)->retired_end =
      ComputeInheritedRetiredEnd(attempt->base.range.begin, *replaced);
  for (BaseRecord& base : *replaced)
    RetireBase(transaction, attempt->file, attempt->segment, std::move(base));
  attempt->state = AttemptState::kEvicting;
  AddMissingObjects(*attempt, target->layout);
  StoreAttempt(transaction, *attempt);
  StoreSegment(transaction, target->inode, target->layout);
  StoreInode(transaction, target->inode);
  return EmptyReply();
}

Result<MigratableSegments> Execute(Operation& operation, const ListMigratableSegmentsRequest& request) {
  const Result<Inode> inode = LoadReachableInode(operation, request.file);
  FAIRFS_RETURN_IF_ERROR(inode);
  FAIRFS_RETURN_IF_ERROR(CheckAccess(operation.credentials(), *inode, R_OK));
  const ClusterMap& map = operation.cluster.map();
  if (const PoolId pool = GetCapacityPool(map, inode->pools); IsDefaultCodePending(operation, pool))
    return MakeError(ErrorCode::kWouldBlock, "pool '{}' has no default erasure code yet",
                     GetPoolName(map, pool));
  FAIRFS_RETURN_IF_ERROR(ChooseCodeTable(map, *inode));
  FAIRFS_RETURN_IF_ERROR(operation.WaitForTruncation(*inode));
  MigratableSegments reply{.capability = BuildCapability(operation, {request.file, /*is_readable=*/true})};
  for (const SegmentLayout& layout :
       LoadSegments(operation.transaction, *inode, request.first_index, uint64_t{1} << 32,
                    kMaxSegmentsPerRequest, ScanOrder::kAscending)) {
    reply.indexes.push_back(layout.index);
  }
  return reply;
}

}  // namespace fairfs
