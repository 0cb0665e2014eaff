// Moves the writes of minority jobs from memory to a zone for each job. See journal/lifetimes.md.
#pragma once

#include "store/cleaner.h"
#include "store/minority_writes.h"
#include "store/stream_zones.h"

namespace fairfs::store {

// The log stays the only place that a commit writes to, and a move is recorded as the cleaner's are. Writing
// data twice pays only if the cleaner would have to move it, so that starts when the cleaner is needed.
class LifetimeSeparator {
 public:
  LifetimeSeparator(Context& context, ZoneTable& zones, LogWriter& log, Index& index,
                    Cleaner::Controller& controller)
      : context_(context),
        zones_(zones),
        log_(log),
        index_(index),
        controller_(controller),
        writes_(context, zones, index),
        destinations_(context, zones, /*max_stream_count=*/1) {}

  // Precedes Index::EnqueueFrame.
  void AddWrite(JobId job, const Frame& frame, const Buffer& payload) {
    writes_.AddWrite(job, frame, payload);
  }
  // Reports the zone that must be cleaned next for lack of space.
  void RecordVictim(uint32_t zone);
  // Moves the writes that memory would soon lose. The ends of the zones may take up to `spare_bytes`.
  void Update(uint64_t spare_bytes);
  // Starts to move writes out of `zone`. Returns true if the caller should wait for NotifyCleanerProgress,
  // and false if it must read the zone.
  bool VacateZone(uint32_t zone);
  void CloseStreams() { destinations_.CloseStreams(); }

  // Returns true if it will soon need zones.
  bool IsSeparating() const { return IsActive() && !writes_.empty(); }
  bool is_running() const { return pending_count_ != 0; }

 private:
  bool IsActive() const { return log_.head_position() < active_end_position_; }
  void MoveStream(MinorityWrites::StreamId stream);
  std::optional<StreamZones::Allocation> Allocate(MinorityWrites::StreamId stream, uint64_t max_length);
  void AppendBatch(const MinorityWrites::Batch& batch, const StreamZones::Allocation& destination,
                   const Buffer& data);
  void CompleteStep();

  Context& context_;
  ZoneTable& zones_;
  LogWriter& log_;
  Index& index_;
  Cleaner::Controller& controller_;
  MinorityWrites writes_;
  StreamZones destinations_;

  uint64_t active_end_position_ = 0;
  int64_t interval_index_ = 0;
  size_t pending_count_ = 0;  // The batch that is being written, and its frames until they are applied.
};

}  // namespace fairfs::store
