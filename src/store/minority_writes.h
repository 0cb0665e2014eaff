// Keeps the recent payloads of the jobs that write little, so that moving them takes no reads.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>

#include "store/index.h"
#include "store/relocation_batch.h"

namespace fairfs::store {

// The log interleaves such writes with those of the majority. If they outlive those, every zone keeps a few
// pieces that each cost a seek to read. Each job is a stream, but the smallest share one.
class MinorityWrites {
 public:
  using StreamId = uint64_t;

  struct Batch {
    std::vector<ObjectMove> moves;
    std::vector<std::shared_ptr<void>> source_pins;
  };

  MinorityWrites(Context& context, ZoneTable& zones, Index& index);

  // Counts `payload` for `job`, and keeps a copy if that is a minority. `frame` must have a WriteRecord.
  void AddWrite(JobId job, const Frame& frame, const Buffer& payload);

  bool empty() const { return memory_bytes_ == 0; }
  // Returns the largest stream if there is enough to move or, with `is_deferrable`, if it would soon be lost.
  std::optional<StreamId> FindLargeStream(bool is_deferrable) const;
  std::optional<StreamId> FindStreamInZone(uint32_t zone) const;
  // Discards those of the stream's applied writes that are no longer live, and returns the bytes of the rest.
  uint64_t CountLiveBytes(StreamId stream);
  // Removes up to `max_bytes`, a multiple of the block size, of the bytes that CountLiveBytes has just
  // counted.
  Batch TakeBatch(StreamId stream, uint64_t max_bytes);

 private:
  struct Write {
    ObjectMove element;
    uint64_t sequence = 0;
    std::weak_ptr<void> source_pin;  // Expires when the zone becomes free.
  };
  struct Stream {
    std::deque<Write> writes;  // In log order.
    uint64_t memory_bytes = 0;
  };

  void ClassifyJobs();
  StreamId GetLargestStream() const;
  bool IsApplied(const Write& write) const { return write.sequence <= index_.applied_cursor().sequence; }
  bool IsLive(const Write& write);
  void AddMemory(Stream& stream, const Write& write, int64_t sign);

  Context& context_;
  ZoneTable& zones_;
  Index& index_;
  const uint64_t run_bytes_;  // The unit of all limits.

  absl::btree_map<JobId, uint64_t> recent_bytes_;  // Decays with each classification.
  uint64_t unclassified_bytes_ = 0;
  uint64_t max_recent_bytes_ = 0;
  absl::btree_set<JobId> majority_jobs_;  // If it is empty, no job is a minority.

  absl::btree_map<StreamId, Stream> streams_;
  uint64_t memory_bytes_ = 0;
};

}  // namespace fairfs::store
