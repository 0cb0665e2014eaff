#include "migration_model/group.h"

namespace fairfs::migration_model {

uint64_t Group::GetDataEnd(ByteRange range) const {
  const Object object = GetObject();
  uint64_t data_end = 0;
  for (uint32_t cell = 0; cell < kCellCount; ++cell) {
    const uint64_t cell_end = (cell + 1) * kCellSize;
    const EvictionRecord* eviction = FindEviction(object.evictions, cell * kCellSize);
    const bool is_evicted_end =
        eviction != nullptr && eviction->data_end == cell_end && HasRule(Rule::kEvictionKeepsDataEnd);
    const std::optional<Extent>& extent = object.extents[cell];
    if (ContainsCell(range, cell) && (extent ? extent->value != kHole : is_evicted_end)) data_end = cell_end;
  }
  return data_end;
}

bool Group::IsCurrent(const Layout& layout) const {
  const Object object = GetObject();
  return layout.position >= object.floor.position && layout.generation >= object.generation;
}

bool Group::KnowsEvictedBase(const Layout& layout, uint32_t cell) const {
  const EvictionRecord* eviction = object_ ? FindEviction(object_->evictions, cell * kCellSize) : nullptr;
  return eviction == nullptr || GetKnownBase(layout.segment, cell * kCellSize) >= eviction->base;
}

bool Group::IsReadable(const Layout& layout, uint32_t cell) const {
  return IsCurrent(layout) && (KnowsEvictedBase(layout, cell) || !HasRule(Rule::kReadNamesBase));
}

WriteStatus Group::CheckNewWrite(const Layout& layout, const CellWrite& write) const {
  if (!IsCurrent(layout)) return WriteStatus::kStaleLayout;
  if (!write.requires_hole && !write.sequence_limit) return WriteStatus::kPending;
  if (write.requires_hole && HasRule(Rule::kConditionalWriteNamesBase) &&
      !KnowsEvictedBase(layout, write.cell))
    return WriteStatus::kStaleLayout;
  for (const auto& [id, pending] : pending_writes_) {
    if (pending.cell == write.cell) return WriteStatus::kConditionFailed;
  }
  const Object object = GetObject();
  const std::optional<Extent>& extent = object.extents[write.cell];
  if (!write.sequence_limit)
    return extent && extent->value != kHole ? WriteStatus::kConditionFailed : WriteStatus::kPending;
  // A base has no versions, so the cell may have had any that the eviction covered.
  uint64_t max_sequence = extent ? extent->sequence : 0;
  if (!extent && HasRule(Rule::kVersionLimitSeesEvictions)) {
    const EvictionRecord* eviction = FindEviction(object.evictions, write.cell * kCellSize);
    max_sequence = eviction != nullptr ? eviction->version.sequence : 0;
    if (object.floor.sequence > *write.sequence_limit) return WriteStatus::kConditionFailed;
  }
  return max_sequence >= *write.sequence_limit ? WriteStatus::kConditionFailed : WriteStatus::kPending;
}

WriteStatus Group::StartWrite(const Layout& layout, const CellWrite& write) {
  if (pending_writes_.contains(write.id)) return WriteStatus::kPending;
  if (failed_writes_.contains(write.id)) return WriteStatus::kConditionFailed;
  const WriteStatus status = CheckNewWrite(layout, write);
  if (const auto known = request_table_.find(write.id); known != request_table_.end()) {
    if (status == WriteStatus::kPending || HasRule(Rule::kRequestTablePrecedesRefusals)) {
      if (!HasRule(Rule::kRetryIsNotStoredAgain)) StoreExtent(write.cell, {known->second, write.id});
      return WriteStatus::kAcknowledged;
    }
    reference_.RecordViolation(fmt::format("write {} was refused after it had taken effect", write.id));
  }
  // The client checks the base again under a new id, so no delayed attempt may use this one.
  if (status == WriteStatus::kConditionFailed || (status == WriteStatus::kStaleLayout && write.requires_hole))
    failed_writes_.insert(write.id);
  if (status != WriteStatus::kPending) return status;
  if ((write.requires_hole && reference_.contents[write.cell] != kHole) ||
      (write.sequence_limit && reference_.sequences[write.cell] >= *write.sequence_limit)) {
    reference_.RecordViolation(fmt::format("conditional write {} replaces other data", write.id));
  }
  pending_writes_[write.id] = {write.cell, next_sequence_++};
  CreateObject();
  return WriteStatus::kPending;
}

void Group::CommitWrite(WriteId id) {
  const auto pending = pending_writes_.extract(id);
  if (pending.empty()) return;
  const auto [cell, sequence] = pending.mapped();
  request_table_[id] = sequence;
  StoreExtent(cell, {sequence, id});
  if (sequence < reference_.sequences[cell]) return;
  reference_.contents[cell] = id;
  reference_.sequences[cell] = sequence;
}

void Group::CommitAllWrites() {
  while (!pending_writes_.empty()) CommitWrite(pending_writes_.begin()->first);
}

ObjectSnapshot Group::TakeSnapshot(ByteRange range) const {
  uint64_t first_uncommitted = next_sequence_;
  for (const auto& [id, pending] : pending_writes_) {
    if (HasRule(Rule::kSnapshotExcludesPendingWrites))
      first_uncommitted = std::min(first_uncommitted, pending.sequence);
  }
  return {GroupId{index_}, {Epoch{}, first_uncommitted - 1}, GetDataEnd(range)};
}

Object& Group::CreateObject() {
  if (!object_) object_ = Object{.floor = HasRule(Rule::kNewObjectInheritsFloor) ? floor_ : Floor()};
  return *object_;
}

void Group::StoreExtent(uint32_t cell, Extent extent) {
  Object& object = CreateObject();
  const EvictionRecord* eviction = FindEviction(object.evictions, cell * kCellSize);
  if (eviction != nullptr && extent.sequence <= eviction->version.sequence) return;
  std::optional<Extent>& stored = object.extents[cell];
  if (!stored || stored->sequence < extent.sequence) stored = extent;
}

bool Group::Truncate(LogPosition position, uint64_t generation, uint64_t size) {
  if (position < GetObject().floor.position && HasRule(Rule::kFloorFencesLeaderRequests)) return false;
  if (generation <= CreateObject().generation) return true;
  CommitAllWrites();  // A truncation waits for the object's earlier writes.
  object_->generation = generation;
  const uint64_t sequence = next_sequence_++;
  const bool is_first_delivery = generation > reference_generation_;
  reference_generation_ = std::max(reference_generation_, generation);
  for (uint32_t cell = size / kCellSize; cell < kCellCount; ++cell) {
    if (GetGroupIndex(cell) != index_) continue;
    StoreExtent(cell, {sequence, kHole});
    if (!is_first_delivery) continue;
    reference_.contents[cell] = kHole;
    reference_.sequences[cell] = sequence;
  }
  return true;
}

bool Group::Evict(LogPosition position, const EvictionRecord& record) {
  if (position < GetObject().floor.position && HasRule(Rule::kFloorFencesLeaderRequests)) return false;
  ApplyEviction(record);
  return true;
}

void Group::ApplyEviction(const EvictionRecord& record) {
  Object& object = CreateObject();
  MergeEviction(object.evictions, record);
  for (uint32_t cell = 0; cell < kCellCount; ++cell) {
    std::optional<Extent>& extent = object.extents[cell];
    if (ContainsCell(record.range, cell) && extent && extent->sequence <= record.version.sequence)
      extent.reset();
  }
}

bool Group::Expire(const Object& expected, LogPosition position) {
  if (object_ != expected || !pending_writes_.empty() || position < floor_.position) return false;
  if (past_member_copy_ && HasRule(Rule::kExpiryAwaitsPastMembers)) return false;
  for (const std::optional<Extent>& extent : expected.extents) {
    if (extent && (extent->value != kHole || HasRule(Rule::kExpiryKeepsHoles))) return false;
  }
  if (HasRule(Rule::kExpiryRaisesFloor)) floor_ = {position, next_sequence_};
  object_.reset();
  return true;
}

void Group::ToggleMember() {
  if (!past_member_copy_) {
    past_member_copy_ = GetObject();
    return;
  }
  const Object copy = *std::exchange(past_member_copy_, std::nullopt);
  for (const EvictionRecord& record : copy.evictions) ApplyEviction(record);
  for (uint32_t cell = 0; cell < kCellCount; ++cell) {
    if (!copy.extents[cell]) continue;
    StoreExtent(cell, *copy.extents[cell]);
    if (!object_->extents[cell] && !HasRule(Rule::kMergeAppliesEvictions))
      object_->extents[cell] = copy.extents[cell];
  }
}

}  // namespace fairfs::migration_model
