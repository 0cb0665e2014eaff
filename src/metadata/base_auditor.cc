#include "metadata/base_auditor.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "common/concurrent_loop.h"
#include "metadata/bases.h"
#include "metadata/dead_bytes.h"
#include "protocol/retirement.h"
#include "replication/peer_messages.h"

namespace fairfs {
namespace {

constexpr size_t kQueryConcurrency = 32;
constexpr Duration kQueryTimeout = 2s;

struct Candidate {
  BaseRecord base;
  const FoundBase* found = nullptr;  // Null for a base of the layout.
  bool has_attempt = false;          // In the backup, so its evictions had not ended.

  // Any other base may lack writes that the backup has.
  bool IsAfterBackup() const { return found != nullptr && !has_attempt; }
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

// For a base whose last eviction record may have been lost with its group. One whose attempt had ended before
// the backup was aborted, and may lack writes that the backup has. The time is for a file that has awaited
// its audit since an earlier restore.
bool IsAdoptableWithoutRecord(Transaction& transaction, const Candidate& candidate,
                              const FileAttributes& attributes) {
  const std::optional<BaseId> last_backup_id = LoadCounters(transaction).last_backup_base_id;
  const std::optional<WallTime>& time = candidate.base.modification_time;
  const bool is_marked_modified = attributes.modification_time == attributes.change_time;
  const bool is_recent = (last_backup_id && candidate.base.id > *last_backup_id) ||
                         (time && (*time >= attributes.modification_time || is_marked_modified));
  return (candidate.has_attempt || is_recent) && IsDecodable(*candidate.found);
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

// Returns the parts of `range` that lie on `group`.
std::vector<ByteRange> ListGroupRanges(const StripeMap& map, GroupId group, ByteRange range) {
  std::vector<ByteRange> ranges;
  const uint64_t unit = map.layout().stripe_unit;
  for (uint64_t offset = AlignDown(range.begin, unit); offset < range.end; offset += unit) {
    if (map.GetGroup(offset) == group)
      ranges.push_back({std::max(offset, range.begin), std::min(offset + unit, range.end)});
  }
  return ranges;
}

// True if all of `range` lies on `group`. An extent of a forgotten layout can span several units of `map`.
bool IsOnGroup(const StripeMap& map, GroupId group, ByteRange range) {
  const uint64_t unit = map.layout().stripe_unit;
  for (uint64_t offset = AlignDown(range.begin, unit); offset < range.end; offset += unit) {
    if (map.GetGroup(offset) != group) return false;
  }
  return true;
}

// Returns the most bytes that the object of `group` can have given to `bases` since the backup.
uint64_t CountEvictableBytes(const BackupObjectRecord& backup, const StripeMap& map, GroupId group,
                             const std::vector<Candidate>& bases) {
  uint64_t attempt_bytes = 0;
  uint64_t later_bytes = 0;
  for (const Candidate& candidate : bases) {
    if (candidate.found == nullptr && !candidate.has_attempt) continue;
    for (const ByteRange& data_range : candidate.base.data_ranges) {
      for (const ByteRange& range : ListGroupRanges(map, group, data_range))
        (candidate.has_attempt ? attempt_bytes : later_bytes) += range.end - range.begin;
    }
  }
  return std::min(attempt_bytes, backup.evictable_bytes) + later_bytes;
}

std::string MakeBackupObjectKey(const Inode& inode, uint32_t segment, GroupId group) {
  return MakeKey(Table::kBackupObject, inode.GetId(), inode.backup_id.value_or(0), segment, group);
}

// Returns the first offset at which the objects may have had data on top of `base`.
uint64_t FindFirstOverwritable(const BaseRecord& base) {
  uint64_t offset = std::max(base.range.begin, base.retired_end);
  for (const BaseReopening& reopening : base.reopenings) offset = std::min(offset, reopening.begin);
  return offset;
}

// Without a truncation or a move, an object loses bytes only to a base or with its group's disks. The restore
// has forgotten such a loss, after which the backup's bases would serve the bytes from before an overwrite.
void RecordLostOverwrites(Transaction& transaction, Inode& inode, const SegmentLayout& layout,
                          const std::map<GroupId, uint64_t>& data_bytes, std::vector<Candidate>& bases) {
  if (!inode.backup_id) return;
  const StripeMap map(layout);
  for (const GroupId group : ListLayoutGroups(layout)) {
    const std::string key = MakeBackupObjectKey(inode, layout.index, group);
    std::optional<BackupObjectRecord> backup = transaction.Get<BackupObjectRecord>(key);
    if (!backup || backup->data_bytes <= data_bytes.at(group)) continue;
    const uint64_t missing_bytes = std::exchange(backup->data_bytes, 0) - data_bytes.at(group);
    // A repeated audit cannot tell which bases this one has adopted.
    transaction.Put(key, *backup);
    if (missing_bytes <= CountEvictableBytes(*backup, map, group, bases)) continue;
    MarkModified(inode);
    ByteRange range = GetSegmentRange(layout.index, inode.segment_size);
    range.end = std::min(range.end, std::max(inode.attributes.size, backup->data_end));
    std::ranges::copy(ListGroupRanges(map, group, range), std::back_inserter(inode.lost_ranges));
    for (Candidate& candidate : bases) {
      const uint64_t offset = FindFirstOverwritable(candidate.base);
      if (!candidate.IsAfterBackup() && offset < candidate.base.range.end)
        DistrustBase(candidate.base, offset);
    }
  }
}

// For a backup without byte counts, after the loss of an object. Only the bases are known to have its data:
// those from after the backup all of it, and the others up to their first possible overwrite.
void RecordUncoveredData(Inode& inode, uint32_t index, std::vector<Candidate>& bases) {
  SegmentBases covered;
  for (Candidate& candidate : bases) {
    ByteRange range = candidate.base.range;
    const uint64_t offset = FindFirstOverwritable(candidate.base);
    if (!candidate.IsAfterBackup() && offset < range.end) {
      DistrustBase(candidate.base, offset);
      range.end = AlignDown(offset, kMaxStripeUnit);
    }
    if (range.begin < range.end) covered.bases.emplace_back().range = range;
  }
  AppendUncoveredRanges(covered, GetSegmentRange(index, inode.segment_size), inode.lost_ranges);
}

}  // namespace

void ClearSetIdBitsAsWrite(Inode& inode) {
  uint32_t& mode = inode.attributes.mode;
  mode &= ~(S_ISUID | ((mode & S_IXGRP) != 0 ? S_ISGID : 0));
}

void MarkModified(Inode& inode) {
  inode.attributes.modification_time = inode.attributes.change_time;
  // The data may be that of another user, whose write had cleared these bits.
  ClearSetIdBitsAsWrite(inode);
}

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
  if (!audit.is_migrated && chunks_.FindBases(audit.file, audit.index).empty())
    co_return done(AuditedBases());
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
    audited = ApplyFindings(transaction, loaded->first, std::move(loaded->second), audit, findings);
    transaction.Submit();
  }
  done(std::move(audited));
}

Coroutine BaseAuditor::InspectObject(ObjectId object, const StripeMap& map, ObjectFindings& findings,
                                     Callback<void> done) {
  const bool is_in_layout = std::ranges::binary_search(ListLayoutGroups(map.layout()), object.group);
  uint64_t& data_bytes = findings.data_bytes[object.group];
  for (uint64_t offset = 0; offset < kMaxFileSize;) {
    const GroupInfo& group = cluster_.committed_map().groups[object.group.value];
    const DiskInfo& primary = cluster_.committed_map().disks[group.members.front().disk.value];
    const ListExtentsRequest request{{primary.id, group.id, group.epoch}, object, offset};
    const Result<ListExtentsReply> page = co_await AwaitCallback<ListExtentsReply>([&](auto resume) {
      SendRequest(transport_, primary.address, request, kQueryTimeout,
                  Callback<ListExtentsReply>(lifetime_.Guard(std::move(resume))));
    });
    if (!page) co_return done(ForwardError(page));
    const Epoch first_intact_epoch = cluster_.committed_map().groups[object.group.value].first_intact_epoch;
    if (is_in_layout) findings.generation = std::max(findings.generation, page->generation);
    for (const EvictionRecord& record : page->evictions) {
      if (is_in_layout) MergeEviction(findings.evictions, record);
    }
    for (const Extent& extent : page->extents) {
      // Bases begin and end at these bounds.
      const ByteRange range{AlignDown(extent.offset, kMaxStripeUnit), AlignUp(extent.end(), kMaxStripeUnit)};
      if (is_in_layout && extent.version.epoch < first_intact_epoch) {
        OldCopy& copy = findings.old_copies[object.group];
        copy.extents.push_back(range);
        copy.last_epoch = std::max(copy.last_epoch, extent.version.epoch);
      } else if (is_in_layout) {
        findings.extents.push_back(range);
      }
      if (!extent.is_hole) data_bytes += extent.length;
      if (!extent.is_hole && !IsOnGroup(map, object.group, {extent.offset, extent.end()}))
        findings.moved_extents.push_back(range);
    }
    for (std::vector<ByteRange>* ranges : {&findings.extents, &findings.moved_extents})
      *ranges = MergeRanges(std::move(*ranges), /*max_gap=*/0, kMaxDataRangeCount);
    if (const auto copy = findings.old_copies.find(object.group); copy != findings.old_copies.end())
      copy->second.extents = MergeRanges(std::move(copy->second.extents), /*max_gap=*/0, kMaxDataRangeCount);
    offset = page->end;
  }
  done({});
}

bool BaseAuditor::HasCodeOfTable(const BaseRecord& base) const {
  const CodeSetTable* table = cluster_.map().FindCodeTable(base.sets.table);
  return table != nullptr && table->code == base.code;
}

bool BaseAuditor::MayHaveLostRecords(const SegmentLayout& layout, const SegmentAudit& audit,
                                     const ObjectFindings& findings, const ChunkDescription& description,
                                     bool is_attempt_in_backup) const {
  if (audit.may_have_lost_object) return true;
  if (audit.has_tombstone || (audit.has_lost_generation && description.generation < findings.generation))
    return false;
  // An old copy can have the size, and even the extents, that the object had at the backup. In the latter
  // case it is at least as recent as an attempt of the backup.
  return std::ranges::any_of(ListRangeGroups(layout, description.base.range), [&](GroupId group) {
    return cluster_.map().groups[group.value].lost_version >= description.base.map_version &&
           !(is_attempt_in_backup && audit.unchanged_groups.contains(group));
  });
}

Result<AuditedBases> BaseAuditor::ApplyFindings(Transaction& transaction, Inode& inode, SegmentLayout layout,
                                                const SegmentAudit& audit, const ObjectFindings& findings) {
  const FileId file = inode.GetId();
  const SegmentBases restored = layout.bases;
  // A truncation that the backup had left unfinished has raised the floor above every base.
  const BaseId floor = inode.has_restored_truncation ? BaseId{} : restored.floor;
  std::vector<Candidate> candidates;
  candidates.reserve(restored.bases.size());
  // A table gets another code only if the disks have no chunk of its committed bases.
  for (const BaseRecord& base : restored.bases) {
    const std::string attempt_key = MakeAttemptKey({{file, layout.index}, base.id});
    if (HasCodeOfTable(base))
      candidates.push_back({base, nullptr, transaction.Get<AttemptRecord>(attempt_key).has_value()});
  }
  for (const FoundBase* found : chunks_.FindBases(file, layout.index)) {
    const BaseRecord& base = found->description.base;
    const BaseState state = GetBaseState(transaction, base.id);
    if (base.id <= floor || state == BaseState::kCommitted || state == BaseState::kDeleting) continue;
    Candidate candidate{base, found, state == BaseState::kWriting};
    if (IsAdoptable(*found, restored, findings.evictions) ||
        (MayHaveLostRecords(layout, audit, findings, found->description, candidate.has_attempt) &&
         IsAdoptableWithoutRecord(transaction, candidate, inode.attributes)))
      candidates.push_back(std::move(candidate));
  }
  std::vector<Candidate> selected = SelectBases(std::move(candidates), findings.evictions);
  for (const Candidate& candidate : selected) {
    if (HasCodeOfTable(candidate.base)) continue;
    // The end of the audit would let the disks delete its chunks.
    const std::string message = fmt::format(
        "file {} cannot be restored: its base {} has the code {}, and code table {} has another", file,
        candidate.base.id, FormatErasureCode(candidate.base.code), candidate.base.sets.table);
    spdlog::error("{}", message);
    return MakeError(ErrorCode::kUnavailable, "{}", message);
  }
  if (!audit.has_lost_generation && !inode.has_restored_truncation)
    RecordLostOverwrites(transaction, inode, layout, findings.data_bytes, selected);
  if (audit.may_have_lost_object && !audit.has_byte_counts)
    RecordUncoveredData(inode, layout.index, selected);

  uint64_t lost_version = 0;
  for (const GroupId group : ListLayoutGroups(layout))
    lost_version = std::max(lost_version, cluster_.map().groups[group.value].lost_version);
  layout.bases = {GetLastBaseId(transaction)};
  std::vector<ByteRange> extents = findings.extents;
  std::vector<ByteRange> recent_extents =
      findings.extents;  // Without the old copies that precede the backup.
  for (const auto& [group, copy] : findings.old_copies) {
    const auto backup = transaction.Get<BackupObjectRecord>(MakeBackupObjectKey(inode, layout.index, group));
    std::ranges::copy(copy.extents, std::back_inserter(extents));
    if (!audit.unchanged_groups.contains(group) && (!backup || copy.last_epoch >= backup->epoch))
      std::ranges::copy(copy.extents, std::back_inserter(recent_extents));
  }
  // RecordLostOverwrites has then found each lost write that the backup has.
  const bool are_byte_counts_exact =
      audit.may_have_lost_object && audit.has_byte_counts && findings.old_copies.empty();
  for (Candidate& candidate : selected) {
    auto& [base, found, has_attempt] = candidate;
    const bool is_file_unchanged = base.modification_time == inode.attributes.modification_time;
    // The objects need not show a write that has migrated, because eviction records expire.
    if (found != nullptr && !is_file_unchanged) MarkModified(inode);
    if (found != nullptr) cluster_.AdoptChunks(PlanChunkAdoption(cluster_.map(), *found));
    AdoptBase(transaction, file, layout.index, base.id);
    // The disks refuse every client from before the restore, so the objects stay as empty as they are.
    const uint64_t empty_end = FindFirstCovered(extents, base.range);
    // A lost write on top of the base is given up only if it follows the backup.
    const bool is_distrusted = base.map_version == 0;
    const bool has_backup_writes =
        has_attempt && !is_distrusted && (is_file_unchanged || are_byte_counts_exact);
    if (candidate.IsAfterBackup()) {
      base.retired_end = FindFirstCovered(recent_extents, base.range);
    } else if (base.retired_end == 0 && (has_backup_writes || base.map_version > lost_version)) {
      base.retired_end = empty_end;
    }
    if (empty_end < base.retired_end) base.reopenings.push_back({empty_end, cluster_.map().version});
    // The units of the backup's own bases have not moved.
    const uint64_t moved_begin = FindFirstCovered(findings.moved_extents, base.range);
    if (found != nullptr && moved_begin < base.range.end) DistrustBase(base, moved_begin);
    layout.bases.bases.push_back(std::move(base));
  }
  for (const BaseRecord& base : restored.bases) {
    if (std::ranges::count(layout.bases.bases, base.id, &BaseRecord::id) == 0)
      RetireBase(transaction, file, layout.index, base);
    if (!HasCodeOfTable(base)) AppendUncoveredRanges(layout.bases, base.range, inode.lost_ranges);
  }
  for (const EvictionRecord& record : findings.evictions) {
    if (record.base > restored.floor) AppendUncoveredRanges(layout.bases, record.range, inode.lost_ranges);
  }
  inode.lost_ranges = MergeRanges(std::move(inode.lost_ranges), /*max_gap=*/0, kMaxLostRangeCount);
  AccountForTruncatedBases(transaction, inode, restored.bases, layout);
  StoreSegment(transaction, inode, layout);
  StoreInode(transaction, inode);
  AuditedBases audited{.have_chunks = !layout.bases.bases.empty()};
  for (const BaseRecord& base : layout.bases.bases) {
    audited.data_end = std::max(audited.data_end, GetBaseDataEnd(base));
    audited.have_chunks &= base.data_ranges.empty() || chunks_.HasChunk(base.id);
  }
  return audited;
}

void BaseAuditor::DistrustBases(Transaction& transaction, Inode& inode, SegmentLayout layout) {
  for (BaseRecord& base : layout.bases.bases) DistrustBase(base, base.range.begin);
  StoreSegment(transaction, inode, layout);
}

}  // namespace fairfs
