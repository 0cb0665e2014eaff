// Empties one zone at a time by copying its live data to the head of the log.
#pragma once

#include "store/index.h"
#include "store/log_writer.h"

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
    virtual void NotifyCleanerProgress() = 0;
  };

  Cleaner(Context& context, ZoneTable& zones, LogWriter& log, Index& index, Controller& controller)
      : context_(context), zones_(zones), log_(log), index_(index), controller_(controller) {}

  // Stops early if the log runs out of space.
  void CleanZone(uint32_t zone);
  bool is_running() const { return victim_pin_ != nullptr; }
  // Returns the length of the part of the victim zone whose live data has been copied.
  uint64_t GetCleanedBytes() const;

 private:
  struct ObjectMove {
    ObjectId object;
    Move move;
  };

  // Runs `step` soon, or once no checkpoint is overdue.
  void ScheduleStep(void (Cleaner::*step)());
  void ScanDirectory();
  bool OccupiesVictim(const DirectoryEntry& entry) const;
  void CollectMoves(const ObjectId& object);
  // Reads the next moves with one disk access.
  void ReadWindow();
  void AppendWindow(size_t end_index, DiskRange window, const Buffer& data);
  bool AppendRelocation(Relocation relocation, std::string_view payload);
  void FinishIfIdle();

  Context& context_;
  ZoneTable& zones_;
  LogWriter& log_;
  Index& index_;
  Controller& controller_;

  uint32_t victim_ = 0;
  std::shared_ptr<void> victim_pin_;
  std::optional<ObjectId> last_scanned_object_;
  std::vector<ObjectMove> moves_;  // In order of source address after the scan.
  size_t next_move_index_ = 0;
  size_t single_read_end_index_ = 0;  // The moves before this index are read one by one, after an error.
  uint64_t cleaned_bytes_ = 0;
  size_t pending_frame_count_ = 0;
  bool is_copying_ = false;
};

}  // namespace fairfs::store
