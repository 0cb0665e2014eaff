// Empties one zone at a time by copying its live data to the relocation zone or, if space is short, the log.
#pragma once

#include "store/index.h"
#include "store/log_writer.h"
#include "store/relocation_batch.h"
#include "store/relocation_zone.h"

namespace fairfs::store {

// Data is copied with its original checksums, and a copy replaces only the extents that still refer to its
// source. So a concurrent overwrite is never undone, and damage stays detectable.
class Cleaner {
 public:
  class Controller {
   public:
    virtual ~Controller() = default;

    virtual JobId GetCleanerJob() const = 0;
    // Returns the available bytes that the cleaner must leave.
    virtual uint64_t GetCleanerReserve() const = 0;
    // Returns true while changes to the index must wait for a checkpoint.
    virtual bool IsCheckpointOverdue() const = 0;
    // Returns true while a free zone may still be in use according to the superblock on the disk.
    virtual bool IsWritingSuperblock() const = 0;
    virtual void NotifyCleanerProgress() = 0;
  };

  Cleaner(Context& context, ZoneTable& zones, LogWriter& log, Index& index, Controller& controller)
      : context_(context),
        zones_(zones),
        log_(log),
        index_(index),
        controller_(controller),
        destination_(context, zones) {}

  // Stops early if the log runs out of space.
  void CleanZone(uint32_t zone);
  bool is_running() const { return victim_pin_ != nullptr; }
  // Returns the length of the part of the victim zone whose live data has been copied.
  uint64_t GetCleanedBytes() const;
  // Returns the bytes that it can copy without taking space from the log.
  uint64_t GetDestinationBytes() const { return destination_.remaining_bytes(); }

 private:
  // Runs `step` soon, or once no checkpoint is overdue or being committed.
  void ScheduleStep(void (Cleaner::*step)());
  void ScanDirectory();
  bool OccupiesVictim(const DirectoryEntry& entry) const;
  // Scans a bounded part of `object` from `offset` on, and returns where that ends.
  uint64_t CollectMoves(const ObjectId& object, uint64_t offset);
  // Takes the next moves into `batch_`, chooses their destination and reads them.
  void StartBatch();
  // Reads `moves`, which are in order of source address, with one request.
  void ReadMoves(std::span<ObjectMove> moves);
  // Reads a move that has an unreadable block, and keeps its other blocks.
  void SalvageMove(ObjectMove& element);
  void WriteBatch();
  // Without `destination_address`, the frames carry the data.
  void AppendBatch(std::optional<uint64_t> destination_address, std::string_view data);
  bool AppendEntry(LogEntry entry, std::string_view payload);
  void FinishIfIdle();

  Context& context_;
  ZoneTable& zones_;
  LogWriter& log_;
  Index& index_;
  Controller& controller_;
  RelocationZone destination_;

  uint32_t victim_ = 0;
  std::shared_ptr<void> victim_pin_;
  ObjectId scan_object_;
  uint64_t scan_offset_ = 0;       // The scan has passed `scan_object_` up to here.
  std::vector<ObjectMove> moves_;  // In order of source address after the scan.
  size_t next_move_index_ = 0;
  std::vector<ObjectMove> batch_;
  uint64_t batch_bytes_ = 0;
  size_t pending_read_count_ = 0;
  uint64_t cleaned_bytes_ = 0;
  size_t pending_frame_count_ = 0;
  bool is_copying_ = false;
};

}  // namespace fairfs::store
