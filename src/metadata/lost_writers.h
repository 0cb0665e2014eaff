// Makes the size of a file exact again after a writer's session has ended or a write was abandoned.
//
// A client sends a write only while its session is certain to exist, and a shard accepts it for kMaxWriteAge.
// So the leader waits for kAbandonedWriteLifetime, and then until every shard has answered the writes that it
// had accepted by then. The objects' data ends are then final, unless a handle that the leader knows writes.
// The generation stays, so a writer that returns can reopen the file and continue.
#pragma once

#include <map>
#include <set>

#include "metadata/cluster_state.h"
#include "metadata/log_trimmer.h"
#include "metadata/writer_fences.h"

namespace fairfs {

// The caller stores `inode`.
void RecordLostWriter(Transaction& transaction, Inode& inode);

// Exists for one term. Each leader begins the wait again.
class LostWriterSettler {
 public:
  LostWriterSettler(SpeculativeState& state, Transport& transport, const ClusterState& cluster,
                    const LogTrimmer& trimmer, WriterFences& fences);

  void HandleCommit(const WriteSet& writes);

 private:
  struct Loss {
    FileTime loss_time;      // Inode::writer_loss_time.
    TimePoint refusal_time;  // From then on, the shards refuse the writes that this loss has left in flight.
  };

  // One attempt. It walks backwards over the segments that reach past the size, until one has data.
  struct Query {
    FileId file;
    Loss loss;
    uint64_t generation = 0;
    uint64_t end_index = uint64_t{1} << 32;  // The segments from this index on have been queried.
    uint64_t data_end = 0;
  };

  void AddLoss(FileId file, FileTime loss_time);
  void ScheduleStep();
  void RunStep();
  // Reads one page of the losses that earlier leaders have recorded.
  void LoadEarlierLosses();
  // Adds one page of the inodes from before format 6 to Table::kLostWriter.
  void IndexOldInodes();
  void StartQueries();
  void ContinueQuery(const std::shared_ptr<Query>& query);
  void QuerySegment(const std::shared_ptr<Query>& query, const SegmentLayout& layout);
  void EndQuery(FileId file, bool is_settled);

  SpeculativeState& state_;
  Executor& executor_;
  Transport& transport_;
  const ClusterState& cluster_;
  const LogTrimmer& trimmer_;
  WriterFences& fences_;
  std::optional<KeyRange> unloaded_losses_ = MakePrefixRange(MakeKey(Table::kLostWriter));
  bool has_unindexed_inodes_ = true;
  std::map<FileId, Loss> losses_;                 // Each file is in `queue_` or has a query in progress.
  std::set<std::pair<TimePoint, FileId>> queue_;  // By the time of the next attempt.
  size_t query_count_ = 0;
  bool is_step_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace fairfs
