// The log-structured store of one disk. The format is in docs/disk-format.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <vector>

#include "common/buffer.h"
#include "common/executor.h"
#include "disk/block_device.h"
#include "protocol/storage_messages.h"
#include "store/record.h"

namespace fairfs {

class ChunkStore;

struct DiskRange {
  uint64_t address = 0;
  uint64_t length = 0;

  friend bool operator==(const DiskRange&, const DiskRange&) = default;
};

// A stored extent, clipped to the range of a read.
struct PlannedExtent {
  Extent extent;
  // The rest is empty for a hole or a lost piece. `blocks` is not aligned: it is the whole checksum blocks
  // that contain the extent, whose first byte is `skip_length` bytes into it.
  DiskRange blocks;
  uint32_t skip_length = 0;
  absl::InlinedVector<uint32_t, 4> checksums;

  bool is_lost() const { return !extent.is_hole && blocks.length == 0; }
};

// A snapshot of one range of an object. The planned disk ranges are not reused while `pin` is held.
struct ReadPlan {
  ObjectId object;
  uint64_t offset = 0;
  uint64_t length = 0;
  std::vector<PlannedExtent> extents;  // In order of offset. Ranges that were never written have none.
  std::shared_ptr<void> pin;
  bool may_be_stale = false;  // Nothing pins the ranges, so a checksum mismatch does not imply damage.
  // The highest base of the range's eviction records. A gap in `extents` is no hole to a reader that lacks
  // it.
  BaseId required_base;
};

inline uint64_t CountDataBytes(const ReadPlan& plan) {
  uint64_t byte_count = 0;
  for (const PlannedExtent& planned : plan.extents)
    byte_count += planned.extent.is_hole ? 0 : planned.extent.length;
  return byte_count;
}

// Returns the data of `planned`, given the bytes at `planned.blocks`, or kCorrupt.
Result<Buffer> VerifyExtent(const PlannedExtent& planned, const Buffer& blocks);

enum class Durability : uint8_t {
  kVolatile,  // Until the next flush.
  kFlushed,   // So is every write that had completed before it was scheduled.
};

// Lets the store's own work (index pages, checkpoints, cleaning) share the disk with client jobs.
class StoreScheduler {
 public:
  virtual ~StoreScheduler() = default;

  // Reads `range`, which need not be aligned, in `job`'s turn.
  virtual void ScheduleRead(JobId job, DiskRange range, Callback<Buffer> done) = 0;
  // Writes the aligned `data` outside the log in `job`'s turns. Writes may be reordered. With empty `data` it
  // only flushes, perhaps together with other such calls.
  virtual void ScheduleWrite(JobId job, uint64_t address, Buffer data, Durability durability,
                             Callback<void> done) = 0;
  // Runs `append`, which appends about `size` bytes to the log, in `job`'s turn. The scheduler then
  // writes and flushes the log as it does after Store::Append.
  virtual void ScheduleAppend(JobId job, uint64_t size, Task append) = 0;
  // Reports that `range` will be overwritten, so cached copies of it are invalid.
  virtual void InvalidateRange(DiskRange range) = 0;
  // Reports that Store::CanAppend may have become true, or that the log has bytes to write.
  virtual void NotifyLogChanged() = 0;
};

struct StoreOptions {
  uint64_t index_cache_bytes = 32 * kMiB;
  uint64_t zone_size = 0;                  // Used at format time; 0 derives it from the disk size.
  uint64_t checkpoint_interval_bytes = 0;  // 0 derives it from the size of the index.
};

struct StoreUsage {
  uint64_t capacity_bytes = 0;  // For client data: the disk less its overhead and reserve.
  uint64_t free_bytes = 0;      // `capacity_bytes` less live data, or 0. Includes space to be cleaned.
  // What is left of a further reserve for writes that cannot move to another disk, such as overwrites.
  uint64_t overwrite_bytes = 0;
};

struct RequestStatus {
  bool is_abandoned = false;       // The sequence is below the client's `completed_below`.
  std::optional<Version> version;  // Present if a durable record has this request.
};

// The caller decides when the log is written and flushed; the store decides where. The index shows only
// durable records. Not thread-safe.
class Store {
 public:
  // Recovers the store on `device`, or formats it if it is blank. Refuses any other content.
  static void Open(Executor& executor, BlockDevice& device, const StoreOptions& options,
                   Callback<std::unique_ptr<Store>> done);

  virtual ~Store() = default;

  // Starts background work. Must be called once, before any of the following.
  virtual void Start(StoreScheduler& scheduler) = 0;

  // While the disk has spare time, the store cleans ahead of need.
  virtual void SetSpareTime(bool has_spare_time) = 0;
  // No tombstone expires in the next 10 minutes. Open has the same effect.
  virtual void RetainTombstones() = 0;

  virtual uint64_t GetUuid() const = 0;
  // Returns the last such record, or zeros.
  virtual JoinFileSystemRecord GetFileSystem() const = 0;
  virtual WitnessLogRecord GetWitnessedLog() const = 0;
  // Increases with each flush that makes a record durable, and never decreases across a crash.
  virtual uint64_t GetDurableSequence() const = 0;
  // The sequence of the last visible record. The store's own frames, which every Open appends, do not raise
  // it, so it reveals an old image however often that is opened.
  virtual uint64_t GetRecordSequence() const = 0;
  // True if recovery found damage before the end of the log. Persists until an AcknowledgeLossRecord.
  virtual bool HasLostRecords() const = 0;
  // Records for good that the cluster has removed this disk, which a restored cluster map may not know. May
  // do nothing while the store is busy, so the caller repeats it until IsRetired.
  virtual void Retire() = 0;
  // True once that is durable.
  virtual bool IsRetired() const = 0;
  // Present after a failed write or flush. All later appends fail.
  virtual const std::optional<Error>& GetFailure() const = 0;
  virtual StoreUsage GetUsage() const = 0;

  // Chunks share the disk's space with the objects, and appear in none of the queries below.
  virtual ChunkStore& GetChunks() = 0;

  // Returns true if Append can proceed, false if the caller must wait for NotifyLogChanged while the
  // cleaner frees a zone, and kNoSpace if the reserve is used up too. Records without a payload have a
  // reserve of their own. Client writes are refused earlier, by StoreUsage::free_bytes.
  virtual Result<bool> CanAppend(uint64_t payload_size) = 0;
  // Adds the record to the tail of the log. Requires CanAppend. Invokes `done` when the record is
  // durable and visible in the index. With `job`, the store may write the payload twice to save seeks later.
  virtual void Append(Record record, const Buffer& payload, Callback<void> done,
                      std::optional<JobId> job = std::nullopt) = 0;

  // Returns the appended bytes that have not been submitted to the device.
  virtual uint64_t GetUnwrittenBytes() const = 0;
  // Returns the appended bytes that no submitted flush covers.
  virtual uint64_t GetUnflushedBytes() const = 0;
  // Submits one contiguous write of at most `max_length` (a multiple of the block size) unwritten bytes
  // and returns its range. A final partial block is padded if `is_last`, and is otherwise held back; if
  // that leaves nothing to write, the length is 0 and `done` is not invoked.
  virtual DiskRange WriteSlice(uint64_t max_length, bool is_last, Task done) = 0;
  // Submits a flush, which commits every record that lies wholly in the slices submitted so far.
  virtual void Flush(Task done) = 0;

  // These use only memory. A summary's data end and digest include the object's eviction records.
  virtual std::optional<ObjectSummary> FindObject(const ObjectId& object) const = 0;
  // Returns up to `max_count` objects of `first.group`, in order, starting at `first`.
  virtual std::vector<ObjectSummary> ListObjects(const ObjectId& first, size_t max_count) const = 0;
  virtual std::vector<GroupId> ListGroups() const = 0;
  virtual std::vector<EvictionRecord> ListEvictions(const ObjectId& object) const = 0;
  virtual std::optional<EvictionRecord> FindEviction(const ObjectId& object, uint64_t offset) const = 0;
  // Returns the epoch of the group's CompleteEpochRecord, or epoch 0.
  virtual Epoch GetCompleteEpoch(GroupId group) const = 0;
  // Returns the epoch of the group's last CompleteEpochRecord, or epoch 0, unless a DiscardRecord or
  // DropObjectRecord may have changed `object` since. Those of other objects do not withdraw it.
  virtual std::optional<Epoch> FindCompleteEpoch(const ObjectId& object) const = 0;
  // Returns the epoch of the EmptyJoinRecord that applies to `object`, or epoch 0.
  virtual Epoch GetEmptyJoinEpoch(const ObjectId& object) const = 0;
  // Returns the bounds of the group's CommittedVersionsRecord, or none.
  virtual std::vector<Version> GetCommittedBounds(GroupId group) const = 0;
  // Returns the group's record, or one with `lost_version` 0.
  virtual LostEpochsRecord GetLostEpochs(GroupId group) const = 0;
  virtual bool IsFileDeleted(FileId file) const = 0;
  // The stamp of the first restore after the file's deletion, or zero if there is no such tombstone.
  virtual uint64_t GetUndeletionStamp(FileId file) const = 0;
  virtual RequestStatus FindRequest(GroupId group, const RequestId& id) const = 0;
  // Returns up to `max_count` entries that follow `after` in order of client and sequence. Each carries its
  // client's `completed_below`.
  virtual std::vector<RequestEntry> ListRequests(GroupId group, const RequestId& after = {},
                                                 size_t max_count = SIZE_MAX) const = 0;

  // Returns std::nullopt if the object's index page must be loaded first. An absent object has no extents.
  // If the range has more than `max_extent_count` extents, the plan ends where the next one begins.
  virtual std::optional<ReadPlan> PlanRead(const ObjectId& object, uint64_t offset, uint64_t length,
                                           size_t max_extent_count = SIZE_MAX) = 0;
  // Loads the object's index page, so that PlanRead succeeds inside `done`. Fails with kCorrupt if the
  // page is damaged.
  virtual void LoadObject(const ObjectId& object, Callback<void> done) = 0;
  // Returns true while the load of an index page of `group` is being retried after a read error.
  virtual bool HasUnreadablePage(GroupId group) const = 0;
  // Returns the objects whose ObjectSummary has `damage`, in order. `damage` must not be kNone.
  virtual std::vector<ObjectId> ListDamagedObjects(ObjectDamage damage) const = 0;
};

}  // namespace fairfs
