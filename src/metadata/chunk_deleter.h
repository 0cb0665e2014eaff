// Deletes the chunks of the bases whose attempts are kDeleting. Runs on the leader.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "metadata/bases.h"

namespace fairfs {

// Each disk has its own queue, so one that is down delays only the removal of the records.
class ChunkDeleter {
 public:
  // `map` is the committed cluster map.
  ChunkDeleter(SpeculativeState& state, Transport& transport, const ClusterMap& map)
      : state_(state), transport_(transport), map_(map) {}

  // The attempt must be kDeleting in a committed record. Does nothing if it is already in progress.
  void StartDeletion(const AttemptId& id, const BaseRecord& base);
  // Sends the next batch to each idle disk. Call this periodically.
  void SendBatches();

  size_t CountDeletions() const { return remaining_disk_counts_.size(); }

 private:
  struct DiskQueue {
    std::deque<AttemptId> attempts;
    TimePoint next_send_time = TimePoint::min();  // The maximum while a request is in flight.
    std::optional<TimePoint> down_time;
  };

  void SendBatch(const DiskInfo& disk, DiskQueue& queue);
  // Removes the first `count` attempts from the queue.
  void FinishBatch(DiskQueue& queue, size_t count);

  SpeculativeState& state_;
  Transport& transport_;
  const ClusterMap& map_;
  std::map<AttemptId, size_t> remaining_disk_counts_;
  std::map<DiskId, DiskQueue> queues_;
  Lifetime lifetime_;
};

}  // namespace fairfs
