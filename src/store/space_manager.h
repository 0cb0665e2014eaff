// Decides when records may be appended, and when to checkpoint and to clean.
#pragma once

#include "store/checkpointer.h"
#include "store/chunk_zones.h"
#include "store/cleaner.h"
#include "store/lifetime_separator.h"

namespace fairfs::store {

// Returns the log bytes between periodic checkpoints.
uint64_t ComputeCheckpointInterval(const Geometry& geometry, const StoreOptions& options);

// Each kind of append leaves a reserve for the kinds that free space. In increasing order of the reserve
// that they leave: checkpoints, the cleaner, records without a payload, and records with one.
class SpaceManager final : private Cleaner::Controller {
 public:
  SpaceManager(Context& context, ZoneTable& zones, LogWriter& log, Index& index, Checkpointer& checkpointer,
               ChunkZones& chunk_zones, uint64_t interval_bytes);

  void Start();
  // Starts whatever background work is due, after the current task.
  void ScheduleUpdate();
  void NotifyRecordAppended(uint64_t payload_size, uint64_t frame_size);

  LifetimeSeparator& separator() { return separator_; }

  // As in Store.
  void SetSpareTime(bool has_spare_time);
  Result<bool> CanAppend(uint64_t payload_size);
  StoreUsage GetUsage() const;
  // The two halves of CanAppend, for data that is counted as used before it is written.
  Result<void> CheckCapacity(uint64_t byte_count) const;
  Result<bool> CanAppendReserved(uint64_t payload_size);
  // Gives `stream` a zone. The results are those of CanAppend, but the caller must poll.
  Result<bool> OpenChunkZone(uint64_t stream);
  // Returns the available bytes that even a record larger than CanAppend assumed must leave.
  uint64_t GetCleanerReserve() const override;

 private:
  JobId GetCleanerJob() const override { return blocked_payload_size_ ? kUrgentJob : kCleanJob; }
  bool IsCheckpointOverdue() const override;
  bool IsWritingSuperblock() const override { return checkpointer_.is_writing_superblock(); }
  void NotifyCleanerProgress() override { ScheduleUpdate(); }

  // Returns an upper bound of the size of the next checkpoint.
  uint64_t GetCheckpointBound() const;
  uint64_t GetReserve(bool has_payload) const;
  // Returns the space that must stay unused for cleaning to free more than its checkpoints take.
  uint64_t GetCleaningSlack() const;
  uint64_t GetUsedBytes(uint64_t slack_bytes) const;
  // Returns the available bytes plus those that become available without further cleaning.
  uint64_t GetProspectiveBytes() const;
  bool HasSpace(uint64_t payload_size) const;
  // Adds the claim of a waiting chunk to a nonzero `payload_size`.
  uint64_t AddZoneClaim(uint64_t payload_size) const;
  // Returns false if `payload_size` bytes must wait for `required_bytes` of space.
  Result<bool> CheckSpace(uint64_t payload_size, uint64_t required_bytes);
  bool AreAppendsPaused() const { return checkpointer_.is_writing_superblock() || IsCheckpointOverdue(); }
  // Returns true if an append or a chunk waits for space.
  bool IsBlocked() const;

  void Update();
  void StartCleanerIfNeeded();
  void StartCheckpointIfNeeded();
  void StartCheckpoint(bool is_full);
  // Returns true if cleaning has stopped because it frees nothing.
  bool IsStalled() const;
  void ResetStallDetection();
  void ScheduleIdleCheck();
  void SealLog();

  Context& context_;
  ZoneTable& zones_;
  LogWriter& log_;
  Index& index_;
  Checkpointer& checkpointer_;
  ChunkZones& chunk_zones_;
  Cleaner cleaner_;
  LifetimeSeparator separator_;

  const uint64_t interval_bytes_;
  const uint64_t batch_bytes_;  // Space for cleaning several zones between two checkpoints.
  const uint64_t index_allowance_bytes_;
  const uint64_t repair_reserve_bytes_;
  const uint64_t capacity_bytes_;

  uint64_t
      max_allocation_bytes_;  // The most that one step takes: a frame, or a zone once chunks are written.
  bool is_started_ = false;
  bool has_spare_time_ = false;
  bool is_update_scheduled_ = false;
  bool is_pin_poll_scheduled_ = false;
  bool is_idle_check_scheduled_ = false;
  bool has_deferred_append_ = false;              // CanAppend has returned false, for any reason.
  std::optional<uint64_t> blocked_payload_size_;  // The largest append that waits for space.
  // Present while a chunk waits for a zone. Appends must leave this much more space, and each adds its
  // payload to it. So they share the cleaner's progress with the chunk, and neither starve it nor wait for a
  // whole zone.
  std::optional<uint64_t> zone_claim_bytes_;
  uint64_t record_count_ = 0;
  uint64_t record_count_at_checkpoint_ = 0;
  uint64_t pending_index_growth_ = 0;  // An upper bound for the records that are not applied yet.
  std::deque<std::pair<uint64_t, uint64_t>> pending_growths_;  // The end position and growth of each.

  // The checkpoints since ResetStallDetection that did not raise the prospective bytes above their maximum.
  uint32_t unproductive_checkpoint_count_ = 0;
  uint64_t max_prospective_bytes_ = 0;
  // As of the checkpoint that completed the count.
  uint64_t stall_position_ = 0;
  uint64_t record_count_at_stall_ = 0;
  TimePoint checkpoint_end_time_;
};

}  // namespace fairfs::store
