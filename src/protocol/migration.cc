#include "protocol/migration.h"

#include <algorithm>

namespace fairfs {
namespace {

// Returns the first of the sorted, disjoint `records` that ends after `file_offset`.
template <typename Records>
auto FindFirstEndingAfter(Records& records, uint64_t file_offset) {
  return std::ranges::upper_bound(records, file_offset, {},
                                  [](const auto& record) { return record.range.end; });
}

template <typename T>
const T* FindContaining(std::span<const T> records, uint64_t file_offset) {
  const auto record = FindFirstEndingAfter(records, file_offset);
  return record != records.end() && record->range.begin <= file_offset ? &*record : nullptr;
}

bool IsDataEndInRange(uint64_t data_end, ByteRange range) {
  return range.begin < data_end && data_end <= range.end;
}

// Returns the record for `range`, which lies inside `first` and `second`. One of those may be null.
EvictionRecord CombineEvictions(ByteRange range, const EvictionRecord* first, const EvictionRecord* second) {
  EvictionRecord combined{range};
  for (const EvictionRecord* record : {first, second}) {
    if (record == nullptr) continue;
    combined.version = std::max(combined.version, record->version);
    const uint64_t data_end = IsDataEndInRange(record->data_end, range) ? record->data_end : 0;
    if (std::pair(record->base, data_end) > std::pair(combined.base, combined.data_end)) {
      combined.base = record->base;
      combined.data_end = data_end;
    }
  }
  return combined;
}

}  // namespace

Result<void> ValidateSegmentBases(const SegmentBases& segment) {
  if (segment.bases.size() > kMaxSegmentBaseCount) {
    return MakeError(ErrorCode::kInvalidArgument, "{} bases exceed the maximum {}", segment.bases.size(),
                     kMaxSegmentBaseCount);
  }
  uint64_t previous_end = 0;
  for (const BaseRecord& base : segment.bases) {
    FAIRFS_RETURN_IF_ERROR(ValidateBase(base));
    if (base.range.begin < previous_end) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "base {} begins at {}, before the previous one ends at {}", base.id, base.range.begin,
                       previous_end);
    }
    previous_end = base.range.end;
  }
  return {};
}

const BaseRecord* FindBase(const SegmentBases& segment, uint64_t file_offset) {
  return FindContaining(std::span(segment.bases), file_offset);
}

BaseId GetKnownBase(const SegmentBases& segment, uint64_t file_offset) {
  const BaseRecord* base = FindBase(segment, file_offset);
  return base == nullptr ? segment.floor : base->id;
}

bool IsBelowBaseDataEnd(const SegmentBases& segment, uint64_t file_offset) {
  const BaseRecord* base = FindBase(segment, file_offset);
  return base != nullptr && file_offset < GetBaseDataEnd(*base);
}

std::vector<BaseId> ListOverlappingBases(const SegmentBases& segment, ByteRange range) {
  std::vector<BaseId> ids;
  for (const BaseRecord& base : segment.bases) {
    if (AreOverlapping(base.range, range)) ids.push_back(base.id);
  }
  return ids;
}

Result<std::vector<BaseRecord>> CommitBase(SegmentBases& segment, BaseRecord base) {
  if (base.id <= segment.floor) {
    return MakeError(ErrorCode::kStaleGeneration, "base {} is not above the segment's floor {}", base.id,
                     segment.floor);
  }
  // A restore finds a base only by its chunks.
  if (base.data_ranges.empty())
    return MakeError(ErrorCode::kInvalidArgument, "base {} has no data_ranges", base.id);
  std::vector<BaseRecord>& bases = segment.bases;
  const auto first = FindFirstEndingAfter(bases, base.range.begin);
  auto last = first;
  for (; last != bases.end() && last->range.begin < base.range.end; ++last) {
    if (last->id >= base.id)
      return MakeError(ErrorCode::kAlreadyExists, "base {} is not newer than base {}", base.id, last->id);
    if (last->range.begin < base.range.begin || last->range.end > base.range.end) {
      return MakeError(ErrorCode::kInvalidArgument, "range [{}, {}) covers only part of base {}",
                       base.range.begin, base.range.end, last->id);
    }
  }
  if (first == last && bases.size() >= kMaxSegmentBaseCount)
    return MakeError(ErrorCode::kLimitExceeded, "the segment has the maximum of {} bases",
                     kMaxSegmentBaseCount);
  std::vector<BaseRecord> replaced(std::make_move_iterator(first), std::make_move_iterator(last));
  bases.insert(bases.erase(first, last), std::move(base));
  return replaced;
}

std::vector<BaseRecord> TruncateBases(SegmentBases& segment, uint64_t size, BaseId last_issued_id) {
  segment.floor = std::max(segment.floor, last_issued_id);
  std::vector<BaseRecord>& bases = segment.bases;
  const auto first =
      std::ranges::lower_bound(bases, size, {}, [](const auto& base) { return base.range.begin; });
  std::vector<BaseRecord> removed(std::make_move_iterator(first), std::make_move_iterator(bases.end()));
  bases.erase(first, bases.end());
  if (!bases.empty()) bases.back().end = std::min(bases.back().end, size);
  return removed;
}

Result<void> ValidateAttempt(const AttemptRecord& attempt, SegmentSize segment_size) {
  if (attempt.state > AttemptState::kDeleting)
    return MakeError(ErrorCode::kInvalidArgument, "unknown attempt state {}",
                     static_cast<int>(attempt.state));
  FAIRFS_RETURN_IF_ERROR(ValidateBase(attempt.base));
  const ByteRange range = attempt.base.range;
  if (GetSegmentIndex(range.begin, segment_size) != attempt.segment ||
      GetSegmentIndex(range.end - 1, segment_size) != attempt.segment) {
    return MakeError(ErrorCode::kInvalidArgument, "range [{}, {}) is not inside segment {}", range.begin,
                     range.end, attempt.segment);
  }
  if (attempt.objects.size() > kMaxAttemptObjectCount ||
      std::ranges::adjacent_find(attempt.objects, std::greater_equal<>(), &ObjectSnapshot::group) !=
          attempt.objects.end()) {
    return MakeError(ErrorCode::kInvalidArgument, "the {} objects are more than {} or not in order of group",
                     attempt.objects.size(), kMaxAttemptObjectCount);
  }
  for (const ObjectSnapshot& object : attempt.objects)
    FAIRFS_RETURN_IF_ERROR(ValidateEviction(BuildEviction(attempt, object)));
  return {};
}

ChunkDescription DescribeChunk(const AttemptRecord& attempt, const ChunkId& chunk) {
  return {chunk, attempt.file, attempt.segment, attempt.generation, attempt.job, attempt.base};
}

Result<void> ValidateEviction(const EvictionRecord& record) {
  FAIRFS_RETURN_IF_ERROR(ValidateBaseRange(record.base, record.range));
  if (record.data_end == 0 || IsDataEndInRange(record.data_end, record.range)) return {};
  return MakeError(ErrorCode::kInvalidArgument, "data_end {} is outside the range ({}, {}]", record.data_end,
                   record.range.begin, record.range.end);
}

EvictionRecord BuildEviction(const AttemptRecord& attempt, const ObjectSnapshot& object) {
  return {attempt.base.range, object.version, attempt.base.id, object.data_end};
}

void MergeEviction(std::vector<EvictionRecord>& records, const EvictionRecord& added) {
  std::vector<uint64_t> bounds{added.range.begin, added.range.end};
  for (const EvictionRecord& record : records)
    bounds.insert(bounds.end(), {record.range.begin, record.range.end});
  std::ranges::sort(bounds);
  std::vector<EvictionRecord> merged;
  for (size_t index = 1; index < bounds.size(); ++index) {
    const ByteRange range{bounds[index - 1], bounds[index]};
    const EvictionRecord* existing = FindEviction(records, range.begin);
    const bool is_added = added.range.begin <= range.begin && range.begin < added.range.end;
    if (range.begin == range.end || (existing == nullptr && !is_added)) continue;
    const EvictionRecord part = CombineEvictions(range, existing, is_added ? &added : nullptr);
    EvictionRecord* last = merged.empty() ? nullptr : &merged.back();
    if (last != nullptr && last->range.end == range.begin && last->base == part.base &&
        last->version == part.version) {
      last->range.end = range.end;
      last->data_end = std::max(last->data_end, part.data_end);
    } else {
      merged.push_back(part);
    }
  }
  records = std::move(merged);
}

const EvictionRecord* FindEviction(std::span<const EvictionRecord> records, uint64_t file_offset) {
  return FindContaining(records, file_offset);
}

}  // namespace fairfs
