#include "store/index.h"

#include "store/chunk_index.h"

namespace fairfs::store {
namespace {

constexpr Duration kRetentionTime = 2 * kMaxRetryAge;
static_assert(kRetentionTime >= 1h, "DeleteFilesRecord promises an hour");
// Long enough for a new leader to repeat its unfinished deletions, which renews their tombstones.
constexpr Duration kTombstoneExpiryDelay = 10min;
constexpr Duration kMaxUptime = 24h * 365 * 200;
constexpr uint64_t kEncodedTombstoneSize = 17;
constexpr size_t kMaxRemovalCount = 256;      // For each group. Bounds the manifest.
constexpr size_t kMaxStaleObjectCount = 256;  // Likewise.
// A tombstone from before a restore has no effect on writes and never expires. Its time is Duration::max()
// minus that restore's stamp.
constexpr uint64_t kMaxUndeletionStamp = uint64_t{1} << 60;
constexpr Duration kMinRestoredTime = Duration::max() - Duration(kMaxUndeletionStamp);
static_assert(kMinRestoredTime > kMaxUptime);

bool IsTruncationToZero(const Piece& piece) {
  return piece.extent.is_hole && piece.extent.offset == 0 && piece.extent.end() == kMaxFileSize;
}

// Returns the object whose page `entry` changes, or nullptr.
const ObjectId* FindModifiedObject(const LogEntry& entry) {
  if (const auto* relocation = std::get_if<Relocation>(&entry)) return &relocation->object;
  if (const auto* external = std::get_if<ExternalRelocation>(&entry)) return &external->object;
  if (const auto* seal = std::get_if<ChunkSeal>(&entry))
    return HasLostPieces(*seal) ? &seal->write.object : nullptr;
  const auto* record = std::get_if<Record>(&entry);
  if (const auto* write = std::get_if<WriteRecord>(record)) return &write->object;
  if (const auto* discard = std::get_if<DiscardRecord>(record)) return &discard->object;
  if (const auto* replace = std::get_if<ReplaceExtentsRecord>(record)) return &replace->discard.object;
  if (const auto* evict = std::get_if<EvictExtentsRecord>(record)) return &evict->object;
  return nullptr;
}

// Adds the groups of `rows`, whose keys start with a group, to `groups`.
template <typename Map>
void CollectGroups(const Map& rows, absl::btree_set<GroupId>& groups) {
  for (auto row = rows.begin(); row != rows.end() && row->first.group < kFirstChunkGroup;) {
    const GroupId group = row->first.group;
    groups.insert(group);
    row = rows.lower_bound({GroupId{group.value + 1}});
  }
}

}  // namespace

Index::Index(Context& context, ZoneTable& zones, const StoreOptions& options, LogCursor replay_start,
             Task on_progress)
    : context_(context),
      zones_(zones),
      objects_(context, zones, options.index_cache_bytes),
      uptime_origin_(context.executor.GetTime()),
      applied_cursor_(replay_start),
      on_progress_(std::move(on_progress)) {}

void Index::EnqueueFrame(Frame frame, Callback<void> done) {
  // The load overlaps the write and the flush of the frame.
  const ObjectId* object = FindModifiedObject(frame.entry);
  if (object != nullptr && objects_.FindExtents(*object) == nullptr && objects_.NeedsLoad(*object)) {
    objects_.LoadPage(*object, [] {});
  }
  pending_frames_.push_back({std::move(frame), std::move(done)});
}

void Index::ApplyFrames(uint64_t durable_sequence) {
  durable_sequence_ = durable_sequence;
  while (!is_waiting_ && !pending_frames_.empty() &&
         pending_frames_.front().frame.end.sequence <= durable_sequence_) {
    const ObjectId* object = FindModifiedObject(pending_frames_.front().frame.entry);
    const auto resume = [this] {
      is_waiting_ = false;
      ApplyFrames(durable_sequence_);
    };
    if (object != nullptr && objects_.NeedsLoad(*object)) {
      is_waiting_ = true;
      objects_.LoadPage(*object, resume);
      break;
    }
    if (ApplyPartOfFrame(pending_frames_.front())) {
      is_waiting_ = true;
      context_.executor.Post(context_.lifetime.Guard(resume));
      break;
    }
    PendingFrame pending = std::move(pending_frames_.front());
    pending_frames_.pop_front();
    Result<void> result = ApplyFrame(pending.frame);
    SkipTo(pending.frame.end);
    if (pending.done) pending.done(std::move(result));
  }
  objects_.EvictPages();
  on_progress_();
}

// A replay completes the partial result. Nothing reads that of a truncation, which is not committed yet.
bool Index::ApplyPartOfFrame(PendingFrame& pending) {
  const auto* record = std::get_if<Record>(&pending.frame.entry);
  if (const auto* write = std::get_if<WriteRecord>(record))
    return objects_.ApplyPartOfHole(*write, pending.applied_offset);
  const auto* evict = std::get_if<EvictExtentsRecord>(record);
  return evict != nullptr && !IsFileDeleted(evict->object.file) &&
         evictions_.ApplyPartOfEviction(*evict, pending.applied_offset);
}

void Index::FailFrames(const Error& error) {
  for (PendingFrame& pending : std::exchange(pending_frames_, {})) {
    if (pending.done) pending.done(tl::unexpected(error));
  }
}

void Index::SkipTo(LogCursor cursor) {
  applied_cursor_ = cursor;
  zones_.CloseZonesBefore(cursor.position);
}

Result<void> Index::ApplyFrame(const Frame& frame) {
  if (const auto* record = std::get_if<Record>(&frame.entry)) {
    record_sequence_ = frame.end.sequence;
    return ApplyRecord(*record, frame.ranges);
  }
  if (const auto* seal = std::get_if<ChunkSeal>(&frame.entry)) {
    record_sequence_ = frame.end.sequence;
    return ApplyChunkSeal(objects_, context_.geometry, *seal);
  }
  if (const auto* relocation = std::get_if<Relocation>(&frame.entry)) {
    objects_.ApplyRelocation(relocation->object, relocation->moves, frame.ranges);
  } else if (const auto* external = std::get_if<ExternalRelocation>(&frame.entry)) {
    const std::vector<DiskRange> destinations = external->ListDestinations();
    if (!std::ranges::all_of(destinations,
                             [&](DiskRange range) { return context_.geometry.IsValidRange(range); })) {
      return MakeError(ErrorCode::kCorrupt, "invalid destination_address {}", external->destination_address);
    }
    objects_.ApplyRelocation(external->object, external->moves, destinations);
  }
  return {};
}

Result<void> Index::ApplyRecord(const Record& record, std::span<const DiskRange> ranges) {
  const Duration uptime = GetUptime();
  if (const auto* write = std::get_if<WriteRecord>(&record)) {
    for (const RequestEntry& entry : write->requests)
      requests_.AddRequest(write->object.group, entry, uptime);
    if (write->generation != 0 && write->generation >= file_system_.restore_stamp &&
        GetUndeletionStamp(write->object.file) != 0 &&
        std::ranges::any_of(write->pieces, IsTruncationToZero)) {
      // The file's holes no longer stand for deleted data, also after a later restore.
      tombstones_.rows().erase(write->object.file);
      tombstones_.MarkChanged(write->object.file);
    }
    if (IsFileDeleted(write->object.file)) return {};
    FAIRFS_RETURN_IF_ERROR(objects_.ApplyWrite(*write, ranges));
    evictions_.HandleWrite(*write);
  } else if (const auto* evict = std::get_if<EvictExtentsRecord>(&record)) {
    return objects_.CheckIntact(evict->object);  // ApplyPartOfFrame has done the work.
  } else if (const auto* expiry = std::get_if<ExpireEvictionsRecord>(&record)) {
    evictions_.ApplyExpiry(*expiry);
  } else if (const auto* chunk_deletion = std::get_if<DeleteChunksRecord>(&record)) {
    ApplyChunkDeletion(objects_, *chunk_deletion);
  } else if (const auto* discard = std::get_if<DiscardRecord>(&record)) {
    RecordRemoval(discard->object);
    return objects_.ApplyDiscard(*discard);
  } else if (const auto* replace = std::get_if<ReplaceExtentsRecord>(&record)) {
    WriteRecord replacement{.object = replace->discard.object};
    // No file has id 0, so each object keeps its complete epoch.
    RecordRemoval({replacement.object.group});
    FAIRFS_RETURN_IF_ERROR(objects_.ApplyDiscard(replace->discard));
    for (const Extent& extent : replace->replacements) replacement.pieces.push_back({extent});
    if (!replacement.pieces.empty()) return ApplyRecord(replacement, {});
  } else if (const auto* drop_object = std::get_if<DropObjectRecord>(&record)) {
    RecordRemoval(drop_object->object);
    DropObjects(drop_object->object, drop_object->object);
  } else if (const auto* drop_group = std::get_if<DropGroupRecord>(&record)) {
    complete_epochs_.erase(drop_group->group);
    removals_.erase(drop_group->group);
    empty_joins_.erase(drop_group->group);
    committed_bounds_.erase(drop_group->group);
    lost_epochs_.erase(drop_group->group);
    DropObjects({drop_group->group}, {drop_group->group, FileId{UINT64_MAX}, UINT32_MAX});
    requests_.DropGroup(drop_group->group);
  } else if (const auto* deletion = std::get_if<DeleteFilesRecord>(&record)) {
    DeleteFiles(deletion->files);
  } else if (const auto* update = std::get_if<RequestsRecord>(&record)) {
    requests_.DiscardRequests(update->group, update->discard_below);
    for (const RequestEntry& entry : update->requests) requests_.AddRequest(update->group, entry, uptime);
  } else if (const auto* complete = std::get_if<CompleteEpochRecord>(&record)) {
    complete_epochs_[complete->group] = complete->epoch;
    removals_.erase(complete->group);
    empty_joins_.erase(complete->group);
  } else if (const auto* join = std::get_if<JoinFileSystemRecord>(&record)) {
    JoinFileSystem(*join);
  } else if (const auto* witness = std::get_if<WitnessLogRecord>(&record)) {
    if (witness->log_id != witnessed_log_.log_id || witness->index > witnessed_log_.index)
      witnessed_log_ = *witness;
  } else if (const auto* committed = std::get_if<CommittedVersionsRecord>(&record)) {
    committed_bounds_[committed->group] = committed->bounds;
  } else if (const auto* lost = std::get_if<LostEpochsRecord>(&record)) {
    lost_epochs_[lost->group] = *lost;
  } else if (const auto* empty = std::get_if<EmptyJoinRecord>(&record)) {
    empty_joins_.try_emplace(empty->group, EmptyJoin{empty->group}).first->second.epoch = empty->epoch;
  } else if (const auto* stale = std::get_if<StaleObjectRecord>(&record)) {
    const GroupId group = stale->object.group;
    std::vector<ObjectId>& objects =
        empty_joins_.try_emplace(group, EmptyJoin{group}).first->second.stale_objects;
    const auto position = std::ranges::lower_bound(objects, stale->object);
    if (objects.size() < kMaxStaleObjectCount && (position == objects.end() || *position != stale->object))
      objects.insert(position, stale->object);
  } else {
    FAIRFS_CHECK(std::holds_alternative<AcknowledgeLossRecord>(record));
    has_lost_records_ = false;
  }
  return {};
}

void Index::DropObjects(const ObjectId& first, const ObjectId& last) {
  objects_.DropObjects(first, last);
  evictions_.DropObjects(first, last);
}

void Index::RecordRemoval(const ObjectId& object) {
  const auto [entry, is_new] =
      removals_.try_emplace(object.group, GroupRemovals{object.group, GetCompleteEpoch(object.group)});
  complete_epochs_.erase(object.group);
  std::vector<ObjectId>& objects = entry->second.objects;
  if (!is_new && objects.empty()) return;
  const auto position = std::ranges::lower_bound(objects, object);
  if (position == objects.end() || *position != object) objects.insert(position, object);
  if (objects.size() > kMaxRemovalCount) objects = {};
}

void Index::DeleteFiles(const std::vector<FileId>& files) {
  const std::vector<GroupId> groups = ListGroups();
  for (const FileId file : files) {
    tombstones_.rows()[file] = GetUptime();
    tombstones_.MarkChanged(file);
    for (const GroupId group : groups) DropObjects({group, file}, {group, file, UINT32_MAX});
  }
}

void Index::JoinFileSystem(const JoinFileSystemRecord& record) {
  if (record.restore_stamp > file_system_.restore_stamp) {
    for (auto& [file, deletion_time] : tombstones_.rows()) {
      if (deletion_time >= kMinRestoredTime) continue;
      deletion_time = Duration::max() - Duration(std::min(record.restore_stamp, kMaxUndeletionStamp));
      tombstones_.MarkChanged(file);
    }
  }
  file_system_ = record;
}

bool Index::IsFileDeleted(FileId file) const {
  const auto row = tombstones_.rows().find(file);
  return row != tombstones_.rows().end() && row->second < kMinRestoredTime;
}

uint64_t Index::GetUndeletionStamp(FileId file) const {
  const auto row = tombstones_.rows().find(file);
  if (row == tombstones_.rows().end() || row->second < kMinRestoredTime) return 0;
  return std::max<uint64_t>((Duration::max() - row->second).count(), 1);  // Earlier builds stored no stamp.
}

void Index::RetainTombstones() { retention_end_ = GetUptime() + kTombstoneExpiryDelay; }

std::vector<GroupId> Index::ListGroups() const {
  absl::btree_set<GroupId> groups;
  CollectGroups(objects_.directory().rows(), groups);
  CollectGroups(requests_.table().rows(), groups);
  for (const auto& [group, epoch] : complete_epochs_) groups.insert(group);
  for (const auto& [group, removals] : removals_) groups.insert(group);
  return {groups.begin(), groups.end()};
}

void Index::MarkRecordsLost() {
  has_lost_records_ = true;
  complete_epochs_.clear();
  for (auto& [group, join] : empty_joins_) join.epoch = {};
  for (auto& [group, removals] : removals_) removals.complete_epoch = {};
}

std::optional<Epoch> Index::FindCompleteEpoch(const ObjectId& object) const {
  const auto entry = removals_.find(object.group);
  if (entry == removals_.end()) return GetCompleteEpoch(object.group);
  const GroupRemovals& removals = entry->second;
  if (removals.objects.empty() || std::ranges::binary_search(removals.objects, object)) return std::nullopt;
  return removals.complete_epoch;
}

Epoch Index::GetCompleteEpoch(GroupId group) const {
  const auto entry = complete_epochs_.find(group);
  return entry == complete_epochs_.end() ? Epoch{} : entry->second;
}

Epoch Index::GetEmptyJoinEpoch(const ObjectId& object) const {
  const auto entry = empty_joins_.find(object.group);
  if (entry == empty_joins_.end()) return {};
  const std::vector<ObjectId>& objects = entry->second.stale_objects;
  if (objects.size() >= kMaxStaleObjectCount || std::ranges::binary_search(objects, object)) return {};
  return entry->second.epoch;
}

LostEpochsRecord Index::GetLostEpochs(GroupId group) const {
  const auto entry = lost_epochs_.find(group);
  return entry == lost_epochs_.end() ? LostEpochsRecord{group} : entry->second;
}

std::vector<Version> Index::GetCommittedBounds(GroupId group) const {
  const auto entry = committed_bounds_.find(group);
  return entry == committed_bounds_.end() ? std::vector<Version>() : entry->second;
}

TableChunk Index::TakeChanges(Manifest& manifest) {
  manifest.uptime = GetUptime();
  manifest.has_lost_records = has_lost_records_;
  manifest.record_sequence = record_sequence_;
  manifest.file_system = file_system_;
  manifest.witnessed_log = witnessed_log_;
  manifest.complete_epochs.clear();
  for (const auto& [group, epoch] : complete_epochs_) manifest.complete_epochs.push_back({group, epoch});
  manifest.removals.clear();
  for (const auto& [group, removals] : removals_) manifest.removals.push_back(removals);
  manifest.committed_versions.clear();
  for (const auto& [group, bounds] : committed_bounds_)
    manifest.committed_versions.push_back({group, bounds});
  manifest.lost_epochs.clear();
  for (const auto& [group, lost] : lost_epochs_) manifest.lost_epochs.push_back(lost);
  manifest.empty_joins.clear();
  for (const auto& [group, join] : empty_joins_) manifest.empty_joins.push_back(join);
  PassState& pass = manifest.pass;
  const bool is_last_step = ++pass.completed_step_count == pass.step_count;
  const Duration expiry_time = manifest.uptime - kRetentionTime;
  objects_.directory().AdvancePass(pass.object_cursor, pass.step_count, is_last_step,
                                   [](const DirectoryEntry&) { return false; });
  requests_.AdvancePass(pass.client_cursor, pass.step_count, is_last_step, expiry_time);
  tombstones_.AdvancePass(pass.tombstone_cursor, pass.step_count, is_last_step, [&](Duration deletion_time) {
    return deletion_time < expiry_time && manifest.uptime >= retention_end_;
  });
  evictions_.table().AdvancePass(manifest.eviction_cursor, pass.step_count, is_last_step,
                                 [](const std::vector<EvictionRecord>&) { return false; });
  return {objects_.directory().TakeChanges(), requests_.table().TakeChanges(), tombstones_.TakeChanges(),
          evictions_.table().TakeChanges()};
}

void Index::RestoreChunk(TableChunk chunk) {
  objects_.directory().RestoreRows(std::move(chunk.objects));
  requests_.table().RestoreRows(std::move(chunk.clients));
  tombstones_.RestoreRows(std::move(chunk.tombstones));
  evictions_.table().RestoreRows(std::move(chunk.evictions));
}

Result<void> Index::FinishRestore(const Manifest& manifest) {
  if (manifest.uptime < 0s || manifest.uptime > kMaxUptime) {
    return MakeError(ErrorCode::kCorrupt, "invalid uptime {} ns in the manifest", manifest.uptime.count());
  }
  uptime_origin_ = context_.executor.GetTime() - manifest.uptime;
  RetainTombstones();
  has_lost_records_ = manifest.has_lost_records;
  record_sequence_ = manifest.record_sequence;
  file_system_ = manifest.file_system;
  witnessed_log_ = manifest.witnessed_log;
  for (const auto& [group, epoch] : manifest.complete_epochs) complete_epochs_[group] = epoch;
  for (const GroupRemovals& removals : manifest.removals) removals_[removals.group] = removals;
  for (const auto& [group, bounds] : manifest.committed_versions) committed_bounds_[group] = bounds;
  for (const LostEpochsRecord& lost : manifest.lost_epochs) lost_epochs_[lost.group] = lost;
  for (const EmptyJoin& join : manifest.empty_joins) empty_joins_[join.group] = join;
  FAIRFS_RETURN_IF_ERROR(requests_.FinishRestore());
  FAIRFS_RETURN_IF_ERROR(evictions_.FinishRestore());
  return objects_.FinishRestore();
}

uint64_t Index::GetTableBytes() const {
  return objects_.GetDirectoryBytes() + requests_.GetEncodedBytes() + evictions_.GetEncodedBytes() +
         (tombstones_.rows().size() + tombstones_.GetChangedCount()) * kEncodedTombstoneSize;
}

}  // namespace fairfs::store
