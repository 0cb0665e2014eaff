// The state that the durable records produce, and its form in a checkpoint.
#pragma once

#include <deque>

#include "store/eviction_table.h"
#include "store/object_index.h"
#include "store/request_table.h"

namespace fairfs::store {

// Maps each deleted file to the store's uptime at its deletion, or to Duration::max() after a restore.
using TombstoneTable = CheckpointedTable<FileId, Duration>;

struct TableChunk {
  static constexpr size_t kRequiredFieldCount = 3;

  std::vector<ObjectIndex::Directory::Row> objects;
  std::vector<RequestTable::Table::Row> clients;
  std::vector<TombstoneTable::Row> tombstones;
  std::vector<EvictionTable::Table::Row> evictions;
};

// The progress of a pass; see CheckpointedTable. A cursor is absent once its table is complete.
struct PassState {
  uint32_t step_count = 0;
  uint32_t completed_step_count = 0;
  uint32_t first_chunk_index = 0;
  std::optional<ObjectId> object_cursor;
  std::optional<ClientKey> client_cursor;
  std::optional<FileId> tombstone_cursor;
};

// The objects from which extents were removed since the last CompleteEpochRecord of `group`.
struct GroupRemovals {
  GroupId group;
  Epoch complete_epoch;           // That of the withdrawn record, or 0.
  std::vector<ObjectId> objects;  // Sorted. Empty if there are too many, which stands for all objects.
};

// The effect of the EmptyJoinRecord and the StaleObjectRecords of `group`.
struct EmptyJoin {
  GroupId group;
  Epoch epoch;
  std::vector<ObjectId> stale_objects;  // Sorted. A full list stands for all objects.
};

struct Manifest {
  static constexpr size_t kRequiredFieldCount = 5;

  std::vector<MirroredBlob> chunks;  // Encoded TableChunks, oldest first.
  PassState pass;
  Duration uptime{};
  bool has_lost_records = false;
  uint64_t record_sequence = 0;
  std::vector<CompleteEpochRecord> complete_epochs;
  // The frames of this checkpoint, which have no effect in replay. Empty before format 3.
  std::vector<SequenceRange> checkpoint_frames;
  JoinFileSystemRecord file_system;
  std::vector<GroupRemovals> removals;
  WitnessLogRecord witnessed_log;
  std::vector<CommittedVersionsRecord> committed_versions;
  std::vector<EmptyJoin> empty_joins;
  std::optional<ObjectId> eviction_cursor;  // Belongs to `pass`, which cannot gain a field.
  std::vector<LostEpochsRecord> lost_epochs;
};

// Applies frames in log order. A frame whose object needs a page load delays those after it.
class Index {
 public:
  // `on_progress` runs after each series of applied frames.
  Index(Context& context, ZoneTable& zones, const StoreOptions& options, LogCursor replay_start,
        Task on_progress);

  // Invokes `done`, which may be empty, once the frame is durable and applied.
  void EnqueueFrame(Frame frame, Callback<void> done);
  void ApplyFrames(uint64_t durable_sequence);
  void FailFrames(const Error& error);
  size_t GetPendingCount() const { return pending_frames_.size(); }
  LogCursor applied_cursor() const { return applied_cursor_; }
  // Requires that no frame is pending.
  void SkipTo(LogCursor cursor);

  ObjectIndex& objects() { return objects_; }
  const ObjectIndex& objects() const { return objects_; }
  const EvictionTable& evictions() const { return evictions_; }
  const RequestTable& requests() const { return requests_; }
  bool IsFileDeleted(FileId file) const;
  uint64_t GetUndeletionStamp(FileId file) const;
  void RetainTombstones();
  JoinFileSystemRecord file_system() const { return file_system_; }
  WitnessLogRecord witnessed_log() const { return witnessed_log_; }
  std::vector<GroupId> ListGroups() const;
  uint64_t record_sequence() const { return record_sequence_; }
  bool has_lost_records() const { return has_lost_records_; }
  void MarkRecordsLost();
  Epoch GetCompleteEpoch(GroupId group) const;
  std::optional<Epoch> FindCompleteEpoch(const ObjectId& object) const;
  Epoch GetEmptyJoinEpoch(const ObjectId& object) const;
  std::vector<Version> GetCommittedBounds(GroupId group) const;
  LostEpochsRecord GetLostEpochs(GroupId group) const;

  // Performs one step of `manifest.pass`, updates `manifest` except its chunks, and returns the rows to
  // save. Rows expire only here, so that replay sees the same tombstones as the first application.
  TableChunk TakeChanges(Manifest& manifest);
  void RestoreChunk(TableChunk chunk);
  Result<void> FinishRestore(const Manifest& manifest);
  // Returns an upper bound of the encoded size of the tables.
  uint64_t GetTableBytes() const;

 private:
  struct PendingFrame {
    Frame frame;
    Callback<void> done;
    uint64_t applied_offset = 0;  // See ApplyPartOfFrame.
  };

  // Advances a record that removes very many extents. Returns false once ApplyFrame can complete it quickly.
  bool ApplyPartOfFrame(PendingFrame& pending);
  Result<void> ApplyFrame(const Frame& frame);
  Result<void> ApplyRecord(const Record& record, std::span<const DiskRange> ranges);
  void DropObjects(const ObjectId& first, const ObjectId& last);
  void RecordRemoval(const ObjectId& object);
  void DeleteFiles(const std::vector<FileId>& files);
  void JoinFileSystem(const JoinFileSystemRecord& record);
  // Expiry uses the time for which the store has been open, since the wall clock can jump.
  Duration GetUptime() const { return context_.executor.GetTime() - uptime_origin_; }

  Context& context_;
  ZoneTable& zones_;
  ObjectIndex objects_;
  EvictionTable evictions_{objects_};
  RequestTable requests_;
  TombstoneTable tombstones_;
  absl::btree_map<GroupId, Epoch> complete_epochs_;
  absl::btree_map<GroupId, GroupRemovals> removals_;
  absl::btree_map<GroupId, std::vector<Version>> committed_bounds_;
  absl::btree_map<GroupId, EmptyJoin> empty_joins_;
  absl::btree_map<GroupId, LostEpochsRecord> lost_epochs_;
  JoinFileSystemRecord file_system_;
  WitnessLogRecord witnessed_log_;
  bool has_lost_records_ = false;
  uint64_t record_sequence_ = 0;  // Of the last frame with a Record.
  TimePoint uptime_origin_;
  Duration retention_end_{};  // The uptime until which no tombstone expires.

  std::deque<PendingFrame> pending_frames_;
  LogCursor applied_cursor_;
  uint64_t durable_sequence_ = 0;
  bool is_waiting_ = false;
  Task on_progress_;
};

}  // namespace fairfs::store
