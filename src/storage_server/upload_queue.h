// Orders the uploads of chunks to the disks of one shard. See journal/sustained-writes.md.
#pragma once

#include <map>

#include "common/lifetime.h"
#include "protocol/upload_messages.h"

namespace fairfs {

// A disk takes a few ranges of each job at a time, the oldest base first. Otherwise admission would defer
// single pieces of every chunk. That costs seeks, and all bases would complete together, with flash full
// before and the hard disks idle after.
class UploadQueue {
 public:
  explicit UploadQueue(Executor& executor);

  // `request.range` must not be empty. `done` may run before this returns.
  void RequestGrant(JobId job, const ChunkId& chunk, const UploadGrantRequest& request,
                    Callback<UploadGrantReply> done);
  // Call this when a piece arrives, with a `written_bytes` of 0, and again when it has been written.
  void RecordPiece(JobId job, const UploadTarget& target, uint64_t offset, uint64_t written_bytes);

 private:
  struct Waiter {
    UploadGrantRequest request;
    TimePoint deadline;
    Callback<UploadGrantReply> done;
  };

  struct Grant {
    uint64_t upload_id = 0;
    ByteRange range;
    uint64_t remaining_bytes = 0;
    TimePoint expiry_time;
  };

  struct Queue {
    std::multimap<std::tuple<BaseId, CodeSetId, uint64_t>, Waiter> waiters;  // The last is the offset.
    std::vector<Grant> grants;
  };

  void GrantWaiters(Queue& queue);
  void ExpireEntries();

  Executor& executor_;
  std::map<std::pair<DiskId, JobId>, Queue> queues_;
  bool is_expiry_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace fairfs
