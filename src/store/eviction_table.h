// The eviction records of all objects, and their effect on the extents.
#pragma once

#include "store/object_index.h"

namespace fairfs::store {

// Each row belongs to an object in the directory. The methods that apply a record require that the object's
// page needs no load.
class EvictionTable {
 public:
  using Table = CheckpointedTable<ObjectId, std::vector<EvictionRecord>>;

  explicit EvictionTable(ObjectIndex& objects) : objects_(objects) {}

  // Drops a bounded number of extents from `offset` on, and advances `offset`. Returns false once none
  // remain. The first call stores the record, so no reader takes the dropped extents for holes.
  bool ApplyPartOfEviction(const EvictExtentsRecord& record, uint64_t& offset);
  // Needs no page.
  void ApplyExpiry(const ExpireEvictionsRecord& record);
  // Must follow the application of each write.
  void HandleWrite(const WriteRecord& record);
  // Removes the rows from `first` to `last` inclusive.
  void DropObjects(const ObjectId& first, const ObjectId& last);

  std::span<const EvictionRecord> ListRecords(const ObjectId& object) const;
  // Adds the object's records to the data end and the digest.
  void AdjustSummary(ObjectSummary& summary) const;
  // See ReadPlan::required_base.
  BaseId GetRequiredBase(const ObjectId& object, ByteRange range) const;

  Table& table() { return table_; }
  Result<void> FinishRestore();
  uint64_t GetEncodedBytes() const;

 private:
  // Drops up to `max_count` extents of `range` up to `version`, and returns where it stopped.
  uint64_t DropExtents(const ObjectId& object, ByteRange range, Version version, size_t max_count);
  // Resets each data end whose last byte a later hole covers.
  void ResetTruncatedDataEnds(const ObjectId& object, std::vector<EvictionRecord>& records);

  ObjectIndex& objects_;
  Table table_;
  uint64_t record_count_ = 0;
};

}  // namespace fairfs::store
