#include "metadata/base_auditor.h"

#include "common/concurrent_loop.h"
#include "metadata/bases.h"
#include "protocol/retirement.h"
#include "replication/peer_messages.h"

namespace fairfs {
namespace {

constexpr size_t kQueryConcurrency = 32;
constexpr Duration kQueryTimeout = 2s;

struct Candidate {
  BaseRecord base;
  const FoundBase* found = nullptr;  // Null for a base of the layout.
};

template <typename Records>
bool HasOverlap(const Records& records, ByteRange range) {
  return std::ranges::any_of(records,
                             [&](const auto& record) { return AreOverlapping(record.range, range); });
}

// Returns the highest base to which a part of `range` has been evicted, or 0.
BaseId FindEvictedBase(const std::vector<EvictionRecord>& evictions, ByteRange range) {
  BaseId id;
  for (const EvictionRecord& record : evictions) {
    if (AreOverlapping(record.range, range)) id = std::max(id, record.base);
  }
  return id;
}

// Returns the first offset of `range` that one of `ranges` covers, or its end.
uint64_t FindFirstCovered(const std::vector<ByteRange>& ranges, ByteRange range) {
  for (const ByteRange& other : ranges) {
    if (AreOverlapping(other, range)) range.end = std::max(range.begin, other.begin);
  }
  return range.end;
}

// An eviction record proves that its base was committed. A base without one may have replaced an older one,
// whose chunks are then deleted; if it was aborted instead, it is as good as that.
bool IsAdoptable(const FoundBase& found, const SegmentBases& segment,
                 const std::vector<EvictionRecord>& evictions) {
  const BaseRecord& base = found.description.base;
  return FindEvictedBase(evictions, base.range) == base.id ||
         ((HasOverlap(evictions, base.range) || HasOverlap(segment.bases, base.range)) && IsDecodable(found));
}

// Takes the candidates from the newest down, and skips those below an eviction record or a taken one.
std::vector<Candidate> SelectBases(std::vector<Candidate> candidates,
                                   const std::vector<EvictionRecord>& evictions) {
  std::ranges::sort(candidates, std::greater(), [](const Candidate& candidate) { return candidate.base.id; });
  std::vector<Candidate> selected;
  for (Candidate& candidate : candidates) {
    const ByteRange range = candidate.base.range;
    const auto overlaps = [&](const Candidate& other) { return AreOverlapping(other.base.range, range); };
    if (FindEvictedBase(evictions, range) <= candidate.base.id && std::ranges::none_of(selected, overlaps))
      selected.push_back(std::move(candidate));
  }
  std::ranges::sort(selected, {}, [](const Candidate& candidate) { return candidate.base.range.begin; });
  return selected;
}

// Appends the parts of `range` outside the bases of `segment` to `ranges`.
void AppendUncoveredRanges(const SegmentBases& segment, ByteRange range, std::vector<ByteRange>& ranges) {
  for (const BaseRecord& base : segment.bases) {
    if (!AreOverlapping(base.range, range)) continue;
    if (range.begin < base.range.begin) ranges.push_back({range.begin, base.range.begin});
    range.begin = base.range.end;
  }
  if (range.begin < range.end) ranges.push_back(range);
}

}  // namespace

Coroutine BaseAuditor::AuditSegment(SegmentAudit audit, Callback<AuditedBases> done) {
  const auto load = [&](Transaction& transaction) -> std::optional<std::pair<Inode, SegmentLayout>> {
    Result<Inode> inode = LoadInode(transaction, audit.file);
    if (!inode || !inode->NeedsAudit() || inode->generation != audit.generation) return std::nullopt;
    std::optional<SegmentLayout> layout = LoadSegment(transaction, *inode, audit.index);
    if (!layout || transaction.IsAborted()) return std::nullopt;
    return std::pair(std::move(*inode), std::move(*layout));
  };
  std::optional<StripeMap> map;
  if (Transaction transaction(state_); auto loaded = load(transaction))
    map.emplace(std::move(loaded->second));
  // Only a move puts data where the restored layout does not look.
  std::optional<std::vector<GroupId>> groups = std::vector<GroupId>();
  if (audit.has_lost_generation) groups = chunks_.FindGroupsWithData(audit.file, audit.index);
  if (!map || !groups || !chunks_.has_bases())
    co_return done(MakeError(ErrorCode::kUnavailable,
                             "the disks have not been listed, or file {} has changed", audit.file));
  for (const GroupId group : ListLayoutGroups(map->layout())) {
    if (std::ranges::count(*groups, group) == 0) groups->push_back(group);
  }

  ObjectFindings findings;
  const auto inspect = [&](size_t index, Callback<void> inspected) {
    InspectObject({(*groups)[index], audit.file, audit.index}, *map, findings, std::move(inspected));
  };
  const Result<void> inspected = co_await AwaitCallback<void>(
      [&](auto resume) { RunConcurrentLoop(groups->size(), kQueryConcurrency, inspect, std::move(resume)); });
  if (!inspected) co_return done(ForwardError(inspected));
  Result<AuditedBases> audited = MakeError(ErrorCode::kUnavailable, "file {} has changed", audit.file);
  if (Transaction transaction(state_); auto loaded = load(transaction)) {
    audited = ApplyFindings(transaction, loaded->first, std::move(loaded->second), findings);
    transaction.Submit();
  }
  done(std::move(audited));
}

Coroutine BaseAuditor::InspectObject(ObjectId object, const StripeMap& map, ObjectFindings& findings,
                                     Callback<void> done) {
  const bool is_in_layout = std::ranges::binary_search(ListLayoutGroups(map.layout()), object.group);
  for (uint64_t offset = 0; offset < kMaxFileSize;) {
    const GroupInfo& group = cluster_.committed_map().groups[object.group.value];
    const DiskInfo& primary = cluster_.committed_map().disks[group.members.front().disk.value];
    const ListExtentsRequest request{{primary.id, group.id, group.epoch}, object, offset};
    const Result<ListExtentsReply> page = co_await AwaitCallback<ListExtentsReply>([&](auto resume) {
      SendRequest(transport_, primary.address, request, kQueryTimeout,
                  Callback<ListExtentsReply>(lifetime_.Guard(std::move(resume))));
    });
    if (!page) co_return done(ForwardError(page));
    for (const EvictionRecord& record : page->evictions) {
      if (is_in_layout) MergeEviction(findings.evictions, record);
    }
    for (const Extent& extent : page->extents) {
      // Bases begin and end at these bounds.
      const ByteRange range{AlignDown(extent.offset, kMaxStripeUnit), AlignUp(extent.end(), kMaxStripeUnit)};
      if (is_in_layout) findings.extents.push_back(range);
      if (!extent.is_hole && map.GetGroup(extent.offset) != object.group)
        findings.moved_extents.push_back(range);
    }
    for (std::vector<ByteRange>* ranges : {&findings.extents, &findings.moved_extents})
      *ranges = MergeRanges(std::move(*ranges), /*max_gap=*/0, kMaxDataRangeCount);
    offset = page->end;
  }
  done({});
}

AuditedBases BaseAuditor::ApplyFindings(Transaction& transaction, Inode& inode, SegmentLayout layout,
                                        const ObjectFindings& findings) {
  const FileId file = inode.GetId();
  const SegmentBases restored = layout.bases;
  // A truncation that the backup had left unfinished has raised the floor above every base.
  const BaseId floor = inode.has_restored_truncation ? BaseId{} : restored.floor;
  std::vector<Candidate> candidates;
  candidates.reserve(restored.bases.size());
  for (const BaseRecord& base : restored.bases) candidates.push_back({base});
  for (const FoundBase* found : chunks_.FindBases(file, layout.index)) {
    const BaseRecord& base = found->description.base;
    const CodeSetTable* table = cluster_.map().FindCodeTable(base.sets.table);
    const BaseState state = GetBaseState(transaction, base.id);
    if (base.id > floor && state != BaseState::kCommitted && state != BaseState::kDeleting &&
        table != nullptr && table->code == base.code && IsAdoptable(*found, restored, findings.evictions))
      candidates.push_back({base, found});
  }

  uint64_t lost_version = 0;
  for (const GroupId group : ListLayoutGroups(layout))
    lost_version = std::max(lost_version, cluster_.map().groups[group.value].lost_version);
  layout.bases = {GetLastBaseId(transaction)};
  for (auto& [base, found] : SelectBases(std::move(candidates), findings.evictions)) {
    if (found != nullptr) cluster_.AdoptChunks(PlanChunkAdoption(cluster_.map(), *found));
    AdoptBase(transaction, file, layout.index, base.id);
    // The disks refuse every client from before the restore, so the objects stay as empty as they are.
    const uint64_t empty_end = FindFirstCovered(findings.extents, base.range);
    if (base.retired_end == 0 && base.map_version > lost_version) base.retired_end = empty_end;
    if (empty_end < base.retired_end) base.reopenings.push_back({empty_end, cluster_.map().version});
    // The units of the backup's own bases have not moved.
    const uint64_t moved_begin = FindFirstCovered(findings.moved_extents, base.range);
    if (found != nullptr && moved_begin < base.range.end) DistrustBase(base, moved_begin);
    layout.bases.bases.push_back(std::move(base));
  }
  for (const BaseRecord& base : restored.bases) {
    if (std::ranges::count(layout.bases.bases, base.id, &BaseRecord::id) == 0)
      RetireBase(transaction, file, layout.index, base);
  }
  for (const EvictionRecord& record : findings.evictions) {
    if (record.base > restored.floor) AppendUncoveredRanges(layout.bases, record.range, inode.lost_ranges);
  }
  inode.lost_ranges = MergeRanges(std::move(inode.lost_ranges), /*max_gap=*/0, kMaxLostRangeCount);
  StoreSegment(transaction, inode, layout);
  StoreInode(transaction, inode);
  AuditedBases audited{.is_unchanged = true};
  for (const BaseRecord& base : layout.bases.bases) {
    audited.data_end = std::max(audited.data_end, GetBaseDataEnd(base));
    audited.is_unchanged &= base.modification_time == inode.attributes.modification_time;
  }
  return audited;
}

void BaseAuditor::DistrustBases(Transaction& transaction, Inode& inode, SegmentLayout layout) {
  for (BaseRecord& base : layout.bases.bases) DistrustBase(base, base.range.begin);
  StoreSegment(transaction, inode, layout);
}

}  // namespace fairfs
