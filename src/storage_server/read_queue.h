// The chunks that one job waits for or prefetches on one disk, and their order of service.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "storage_server/read_cache.h"

namespace fairfs {

// A circular elevator: it sweeps upwards through the disk addresses, then returns to the lowest. A chunk
// may be in the queues of several jobs; the first to reach it reads it, and the others skip it.
class ReadQueue {
 public:
  // Adds a queued chunk. `is_demanded` means that a request waits for it.
  void Push(const std::shared_ptr<Chunk>& chunk, bool is_demanded, TimePoint now);
  // Discards chunks that no longer need reading, as far as necessary to answer.
  bool HasChunks();
  // Returns the chunk that has been demanded for the longest time, or nullptr.
  const Chunk* GetOldestDemand();
  // Returns the time at which the oldest demanded chunk was queued, or TimePoint::max().
  TimePoint GetOldestDemandTime();
  uint64_t queued_bytes() const { return queued_bytes_; }
  size_t size() const { return chunks_.size(); }

  // Removes the next chunks, which are ascending, span at most `max_length` bytes (unless there is only
  // one) and are at most `max_gap` apart. Requires HasChunks. Unless `is_sorted`, it starts at the oldest.
  // With `has_deadline`, it also does so if the oldest has waited for long.
  ChunkList PopBatch(TimePoint now, uint64_t max_length, uint64_t max_gap, bool is_sorted, bool has_deadline);
  // Returns the first queued chunk that starts in `range`, or nullptr.
  const Chunk* FindQueued(DiskRange range);
  // As PopBatch, from the first queued chunk at or after `address`.
  ChunkList PopBatchAt(uint64_t address, uint64_t max_length, uint64_t max_gap);

 private:
  using ChunkMap = absl::btree_multimap<uint64_t, std::shared_ptr<Chunk>>;

  void RewindSweep(TimePoint now);
  ChunkMap::iterator EraseEntry(ChunkMap::iterator entry);
  // Returns the first entry from `entry` on whose chunk is still queued.
  ChunkMap::iterator SkipFinished(ChunkMap::iterator entry);

  ChunkMap chunks_;  // By address.
  std::deque<std::pair<TimePoint, std::shared_ptr<Chunk>>> demands_;
  uint64_t queued_bytes_ = 0;
  uint64_t sweep_address_ = 0;
  TimePoint restart_time_;
  TimePoint jump_time_;
  TimePoint rewind_time_;
};

}  // namespace fairfs
