#include "store/log_store.h"

#include "common/checksum.h"
#include "store/chunk_index.h"

namespace fairfs {

Result<Buffer> VerifyExtent(const PlannedExtent& planned, const Buffer& blocks) {
  if (blocks.size() != planned.blocks.length || planned.skip_length + planned.extent.length > blocks.size() ||
      planned.checksums.size() != DivideRoundingUp(blocks.size(), kChecksumBlockSize)) {
    return MakeError(ErrorCode::kCorrupt, "read {} bytes at address {}, expected {}", blocks.size(),
                     planned.blocks.address, planned.blocks.length);
  }
  for (size_t index = 0; index < planned.checksums.size(); ++index) {
    const uint64_t offset = index * kChecksumBlockSize;
    if (ComputeChecksum(blocks.view().substr(offset, kChecksumBlockSize)) != planned.checksums[index]) {
      return MakeError(ErrorCode::kCorrupt, "checksum mismatch at disk address {}",
                       planned.blocks.address + offset);
    }
  }
  return blocks.Slice(planned.skip_length, planned.extent.length);
}

namespace store {
namespace {

// Returns the object whose digest `record` changes, or nullptr.
const ObjectId* FindWrittenObject(const Record& record) {
  if (const auto* write = std::get_if<WriteRecord>(&record)) return &write->object;
  const auto* evict = std::get_if<EvictExtentsRecord>(&record);
  return evict == nullptr ? nullptr : &evict->object;
}

}  // namespace

LogStore::LogStore(Executor& executor, BlockDevice& device, const StoreOptions& options,
                   const Superblock& superblock)
    : context_{executor, device, superblock.geometry},
      zones_(superblock),
      log_(context_, zones_, [this] { HandleCommit(); }),
      index_(context_, zones_, options, superblock.replay_start, [this] { space_manager_.ScheduleUpdate(); }),
      checkpointer_(context_, zones_, log_, index_, ComputeCheckpointInterval(superblock.geometry, options),
                    superblock, [this] { HandleSuperblockUpdate(); }),
      space_manager_(context_, zones_, log_, index_, checkpointer_, chunk_zones_,
                     ComputeCheckpointInterval(superblock.geometry, options)) {}

void LogStore::Start(StoreScheduler& scheduler) {
  context_.scheduler = &scheduler;
  space_manager_.Start();
}

void LogStore::Append(Record record, const Buffer& payload, Callback<void> done, std::optional<JobId> job) {
  const uint64_t start_position = log_.head_position();
  // A logged write would change the digest by which another disk restores the lost page.
  const ObjectId* object = FindWrittenObject(record);
  const Result<void> intact = object != nullptr ? index_.objects().CheckIntact(*object) : Result<void>();
  Result<Frame> frame = intact
                            ? log_.AppendFrame(std::move(record), payload, space_manager_.GetCleanerReserve())
                            : ForwardError(intact);
  if (!frame) {
    context_.executor.Post(context_.lifetime.Guard(
        [done = std::move(done), error = ForwardError(frame)]() mutable { done(error); }));
    return;
  }
  if (job && !payload.empty()) space_manager_.separator().AddWrite(*job, *frame, payload);
  index_.EnqueueFrame(std::move(*frame), std::move(done));
  space_manager_.NotifyRecordAppended(payload.size(), log_.head_position() - start_position);
}

void LogStore::HandleCommit() {
  const std::optional<Error>& failure = log_.failure();
  if (!failure) return index_.ApplyFrames(log_.durable_sequence());
  index_.FailFrames(*failure);
  context_.scheduler->NotifyLogChanged();
  if (on_failure_) on_failure_(*failure);
}

void LogStore::HandleSuperblockUpdate() {
  space_manager_.ScheduleUpdate();
  context_.scheduler->NotifyLogChanged();
}

ObjectSummary LogStore::MakeSummary(const ObjectId& object, const DirectoryEntry& entry) const {
  ObjectSummary summary{object,       entry.generation, entry.data_end, entry.data_bytes,
                        entry.digest, entry.damage,     entry.digest};
  index_.evictions().AdjustSummary(summary);
  return summary;
}

std::optional<ObjectSummary> LogStore::FindObject(const ObjectId& object) const {
  const auto& rows = index_.objects().directory().rows();
  const auto row = rows.find(object);
  return row == rows.end() ? std::nullopt : std::optional(MakeSummary(object, row->second));
}

std::vector<ObjectSummary> LogStore::ListObjects(const ObjectId& first, size_t max_count) const {
  const auto& rows = index_.objects().directory().rows();
  std::vector<ObjectSummary> summaries;
  for (auto row = rows.lower_bound(first);
       row != rows.end() && row->first.group == first.group && summaries.size() < max_count; ++row) {
    summaries.push_back(MakeSummary(row->first, row->second));
  }
  return summaries;
}

std::vector<EvictionRecord> LogStore::ListEvictions(const ObjectId& object) const {
  const std::span<const EvictionRecord> records = index_.evictions().ListRecords(object);
  return {records.begin(), records.end()};
}

std::optional<EvictionRecord> LogStore::FindEviction(const ObjectId& object, uint64_t offset) const {
  const EvictionRecord* record = fairfs::FindEviction(index_.evictions().ListRecords(object), offset);
  return record == nullptr ? std::nullopt : std::optional(*record);
}

std::vector<ObjectId> LogStore::ListDamagedObjects(ObjectDamage damage) const {
  std::vector<ObjectId> objects = index_.objects().ListDamagedObjects(damage);
  std::erase_if(objects, IsChunkObject);
  return objects;
}

std::optional<ReadPlan> LogStore::PlanRead(const ObjectId& object, uint64_t offset, uint64_t length,
                                           size_t max_extent_count) {
  std::optional<ReadPlan> plan = index_.objects().PlanRead(object, offset, length, max_extent_count);
  if (plan)
    plan->required_base = index_.evictions().GetRequiredBase(
        object, {offset, offset + std::min(plan->length, UINT64_MAX - offset)});
  return plan;
}

void LogStore::LoadObject(const ObjectId& object, Callback<void> done) {
  index_.objects().LoadPage(object, [this, object, done = std::move(done)]() mutable {
    space_manager_.ScheduleUpdate();  // The load may have made the page dirty.
    done(index_.objects().CheckIntact(object));
  });
}

}  // namespace store
}  // namespace fairfs
