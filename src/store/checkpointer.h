// Writes checkpoints of the index, and the superblock.
#pragma once

#include <deque>

#include "store/index.h"
#include "store/log_writer.h"

namespace fairfs::store {

// The part of the available space that the log lists as its own. The rest is left to zones outside the log.
enum class LogShare : uint8_t { kQuarter, kThreeQuarters, kAll };

// A checkpoint is a snapshot of the changes at one log position, appended to the log in the background.
// It takes effect when both copies of the superblock refer to it. Errors become the log's failure.
class Checkpointer {
 public:
  // `on_update` runs after each superblock update.
  Checkpointer(Context& context, ZoneTable& zones, LogWriter& log, Index& index, uint64_t interval_bytes,
               Superblock superblock, Task on_update);

  // Adopts the manifest that the superblock refers to, and frees the zones that it does not need.
  void RestoreManifest(Manifest manifest);

  // If `is_full`, saves every row, so that no earlier checkpoint occupies a zone afterwards.
  void StartCheckpoint(bool is_full, Task done);
  // The log may only enter zones that the superblock lists. Lists more if the head has passed them.
  void ExtendLogIfNeeded();
  void SetLogShare(LogShare share) { log_share_ = share; }
  // Frees most of the zones that the log has yet to enter, and leaves as many free from then on. They are
  // usable once no superblock is being written. Does nothing while one is, so the caller repeats it.
  void ShortenLog();
  // Does nothing while a superblock is being written, so the caller repeats it until `is_retired`.
  void Retire();

  bool is_retired() const { return superblock_.is_retired && !is_retiring_; }
  bool is_running() const { return snapshot_.has_value(); }
  bool is_writing_superblock() const { return is_writing_superblock_; }
  const Superblock& superblock() const { return superblock_; }

 private:
  struct WrittenPage {
    ObjectId object;
    bool is_delta = false;
    BlobAddress address;
  };

  struct Snapshot {
    LogCursor replay_start;
    std::vector<uint32_t> empty_zones;
    TableChunk rows;
    std::vector<WrittenPage> pages;
    MirroredBlob manifest_address;
    bool is_appending_manifest = false;
    bool is_durable = false;
    Task done;
  };

  struct QueuedBlob {
    std::shared_ptr<const std::string> bytes;
    absl::AnyInvocable<void(BlobAddress)> on_appended;
    std::shared_ptr<std::string> parity;  // If not null, is computed as the bytes are appended.
    uint64_t appended_length = 0;
    BlobAddress address;
  };

  void EnqueueBlob(std::shared_ptr<const std::string> bytes,
                   absl::AnyInvocable<void(BlobAddress)> on_appended,
                   std::shared_ptr<std::string> parity = nullptr);
  // Keeps the blobs before it and those after it from sharing a disk block.
  void EnqueuePadding();
  // Runs `task` once the blobs that are queued now have been appended.
  void EnqueueTask(Task task);
  // Stores the addresses in `blobs`, which has an element for each of `contents`.
  void EnqueueMirroredBlobs(std::vector<std::string> contents, std::span<MirroredBlob> blobs);
  void ScheduleBlobs(uint64_t estimated_size);
  void AppendBlobs();
  void RecordCheckpointFrames(SequenceRange frames);

  void EnqueuePages(Snapshot& snapshot);
  void EnqueueTables(Snapshot& snapshot);
  void AwaitDurability(Snapshot& snapshot);
  void CommitSnapshotIfDurable();
  void ReleaseZones(std::span<const uint32_t> empty_zones);
  // Returns the log position up to which the next superblock lists zones.
  uint64_t GetLogTarget() const;
  void WriteSuperblock(Task done);
  void WriteSuperblockCopy(uint32_t copy_index, const Buffer& block, Task done);

  Context& context_;
  ZoneTable& zones_;
  LogWriter& log_;
  Index& index_;
  const uint64_t interval_bytes_;
  Superblock superblock_;
  Task on_update_;

  Manifest manifest_;
  std::optional<Snapshot> snapshot_;
  std::deque<QueuedBlob> queued_blobs_;
  uint64_t queued_bytes_ = 0;
  LogShare log_share_ = LogShare::kAll;
  bool has_shortened_log_ = false;
  bool is_retiring_ = false;
  bool is_writing_superblock_ = false;
};

}  // namespace fairfs::store
