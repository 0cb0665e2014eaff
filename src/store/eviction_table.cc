#include "store/eviction_table.h"

#include <algorithm>

namespace fairfs::store {
namespace {

constexpr uint64_t kEncodedRowSize = 21;  // Without records.
constexpr uint64_t kEncodedRecordSize = 44;

ByteRange IntersectRanges(ByteRange first, ByteRange second) {
  return {std::max(first.begin, second.begin), std::min(first.end, second.end)};
}

}  // namespace

bool EvictionTable::ApplyPartOfEviction(const EvictExtentsRecord& record, uint64_t& offset) {
  const auto& [object, eviction] = record;
  if (!objects_.directory().rows().contains(object)) FAIRFS_CHECK(objects_.ApplyWrite({object}, {}));
  std::vector<EvictionRecord>& records = table_.rows()[object];
  record_count_ -= records.size();
  MergeEviction(records, eviction);
  record_count_ += records.size();
  table_.MarkChanged(object);
  ResetTruncatedDataEnds(object, records);
  offset = DropExtents(object, {std::max(offset, eviction.range.begin), eviction.range.end}, eviction.version,
                       kMaxExtentsPerTask);
  return offset < eviction.range.end;
}

void EvictionTable::ApplyExpiry(const ExpireEvictionsRecord& record) {
  for (const ObjectExpiry& expiry : record.objects) {
    const ObjectId object{record.group, expiry.file, expiry.segment};
    const auto row = table_.rows().find(object);
    if (row == table_.rows().end()) continue;
    const DirectoryEntry& entry = objects_.directory().rows().at(object);
    // Another disk restores a lost page by its digest, which must not change.
    if (entry.is_page_lost()) continue;
    record_count_ -= std::erase_if(
        row->second, [&](const EvictionRecord& eviction) { return eviction.base == expiry.base; });
    table_.MarkChanged(object);
    if (!row->second.empty()) continue;
    table_.rows().erase(row);
    if (entry.generation == 0 && entry.data_bytes == 0 && entry.digest == 0)
      objects_.DropObjects(object, object);
  }
}

void EvictionTable::HandleWrite(const WriteRecord& record) {
  const auto row = table_.rows().find(record.object);
  if (row == table_.rows().end()) return;
  for (const Piece& piece : record.pieces) {
    const Extent& extent = piece.extent;
    for (const EvictionRecord& eviction : row->second) {
      if (extent.version <= eviction.version)
        DropExtents(record.object, IntersectRanges(eviction.range, {extent.offset, extent.end()}),
                    extent.version, SIZE_MAX);
    }
    if (extent.is_hole) ResetTruncatedDataEnds(record.object, row->second);
  }
}

uint64_t EvictionTable::DropExtents(const ObjectId& object, ByteRange range, Version version,
                                    size_t max_count) {
  const ExtentMap* extents = objects_.FindExtents(object);
  if (extents == nullptr) return range.end;
  DiscardRecord discard{object};
  const uint64_t end =
      extents->VisitExtents(range.begin, range.end, max_count, [&](const StoredExtent& stored) {
        const ByteRange part = IntersectRanges(range, {stored.offset, stored.end()});
        if (stored.version <= version)
          discard.extents.push_back({part.begin, part.end - part.begin, stored.version});
      });
  if (!discard.extents.empty()) FAIRFS_CHECK(objects_.ApplyDiscard(discard, /*is_eviction=*/true));
  return end;
}

void EvictionTable::ResetTruncatedDataEnds(const ObjectId& object, std::vector<EvictionRecord>& records) {
  const ExtentMap* extents = objects_.FindExtents(object);
  for (EvictionRecord& record : records) {
    if (extents == nullptr || record.data_end == 0) continue;
    extents->VisitExtents(record.data_end - 1, record.data_end, 1, [&](const StoredExtent& stored) {
      if (!stored.is_hole() || stored.version <= record.version || IsLostPageVersion(stored.version)) return;
      record.data_end = 0;
      table_.MarkChanged(object);
    });
  }
}

void EvictionTable::DropObjects(const ObjectId& first, const ObjectId& last) {
  auto& rows = table_.rows();
  for (auto row = rows.lower_bound(first); row != rows.end() && row->first <= last; row = rows.erase(row)) {
    record_count_ -= row->second.size();
    table_.MarkChanged(row->first);
  }
}

std::span<const EvictionRecord> EvictionTable::ListRecords(const ObjectId& object) const {
  const auto row = table_.rows().find(object);
  return row == table_.rows().end() ? std::span<const EvictionRecord>() : row->second;
}

void EvictionTable::AdjustSummary(ObjectSummary& summary) const {
  const std::span<const EvictionRecord> records = ListRecords(summary.object);
  for (const auto& [range, version, base, data_end] : records) {
    summary.data_end = std::max(summary.data_end, data_end);
    const uint64_t hash = MixBits(MixBits(MixBits(base.value) + version.epoch.value) + version.sequence);
    summary.digest += (hash | 1) * (MixBits(range.end) - MixBits(range.begin));
  }
  // Discarding a hole does not restore the data end that it reset. The records' own data ends are not hashed,
  // because they depend on the order of holes and later writes.
  if (!records.empty()) summary.digest += MixBits(summary.data_end);
}

BaseId EvictionTable::GetRequiredBase(const ObjectId& object, ByteRange range) const {
  BaseId base;
  for (const EvictionRecord& record : ListRecords(object)) {
    if (const ByteRange part = IntersectRanges(range, record.range); part.begin < part.end)
      base = std::max(base, record.base);
  }
  return base;
}

Result<void> EvictionTable::FinishRestore() {
  for (const auto& [object, records] : table_.rows()) {
    uint64_t previous_end = 0;
    for (const EvictionRecord& record : records) {
      if (!ValidateEviction(record) || record.range.begin < std::exchange(previous_end, record.range.end)) {
        return MakeError(ErrorCode::kCorrupt, "invalid eviction record of group {} file {} segment {}",
                         object.group, object.file, object.segment);
      }
    }
    record_count_ += records.size();
  }
  return {};
}

uint64_t EvictionTable::GetEncodedBytes() const {
  return (table_.rows().size() + table_.GetChangedCount()) * kEncodedRowSize +
         record_count_ * kEncodedRecordSize;
}

}  // namespace fairfs::store
