// The queued log records of one job on one disk, and their order of service.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>
#include <tuple>
#include <vector>

#include "protocol/scheduling_messages.h"
#include "store/store.h"

namespace fairfs {

struct QueuedWrite {
  WallTime ordering_key;
  uint32_t fragment_count = 1;
  uint64_t writer_progress = 0;  // RequestTag::written_bytes.
  bool is_replica = false;
  TimePoint arrival_time;
  uint64_t size = 0;  // The bytes that the job is charged.
  Record record;
  Buffer payload;
  Callback<ServiceReceipt> done;
  Task append;  // If set, this is the store's own work, and replaces `record`, `payload` and `done`.

  WallTime queue_key;  // Starts as `ordering_key`, and increases when the write yields its turn.

  // Returns the group that `record` changes, if it changes only one.
  std::optional<GroupId> GetGroup() const;
};

// Serves the file with the oldest operation, and in it the writer that has written least, then the lowest
// offset. Every disk thus favours the ranks that lag, so they stay together, and the log is nearly in the
// order in which the same ranks would read. There are two exceptions: the fragments of wide operations go in
// order of their key, and an overdue write goes first. See journal/write-order.md.
class WriteQueue {
 public:
  bool empty() const { return writes_.empty(); }
  uint64_t queued_bytes() const { return queued_bytes_; }
  // These require a write.
  const QueuedWrite& GetLowestKeyWrite() const { return Get(by_key_.begin()->second); }
  TimePoint GetOldestArrivalTime() const { return writes_.begin()->second->arrival_time; }

  void Push(std::unique_ptr<QueuedWrite> write);
  // Returns the sequence of the write to serve next, which is the oldest unless `is_sorted`.
  uint64_t ChooseNext(TimePoint now, bool is_sorted) const;
  const QueuedWrite& Get(uint64_t sequence) const { return *writes_.at(sequence); }
  std::unique_ptr<QueuedWrite> Remove(uint64_t sequence, TimePoint now);
  std::vector<std::unique_ptr<QueuedWrite>> RemoveGroup(GroupId group, TimePoint now);

 private:
  // File, writer's progress, offset and sequence.
  using Position = std::tuple<FileId, uint64_t, uint64_t, uint64_t>;

  static std::optional<Position> GetPosition(const QueuedWrite& write, uint64_t sequence);
  // Exchanges the queue keys of the first write and write `sequence`, which is about to overtake it.
  void YieldTurn(uint64_t sequence);

  absl::btree_map<uint64_t, std::unique_ptr<QueuedWrite>> writes_;  // By sequence, in arrival order.
  absl::btree_set<std::pair<WallTime, uint64_t>> by_key_;
  absl::btree_set<Position> by_position_;
  absl::btree_set<uint64_t> store_work_;  // The sequences of the writes that have `append`.
  uint64_t next_sequence_ = 0;
  uint64_t queued_bytes_ = 0;
  Duration mean_wait_{};
};

}  // namespace fairfs
