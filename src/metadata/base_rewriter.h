// Makes storage servers encode truncated bases again, and reopened ones without a later write. Runs on the
// leader.
#pragma once

#include <set>

#include "metadata/cluster_state.h"
#include "protocol/migration_messages.h"

namespace fairfs {

// It takes each RewriteRecord to its end, whichever leader has logged it. See metadata/dead_bytes.h.
class BaseRewriter {
 public:
  BaseRewriter(SpeculativeState& state, Transport& transport, const ClusterState& cluster);

  void HandleCommit(const WriteSet& writes);

 private:
  struct FileState {
    std::optional<TimePoint> due_time;  // Absent while a command is in progress.
    uint32_t command_count = 0;         // For `segment_index`.
    uint32_t segment_index = 0;
    uint64_t revision = 0;  // Of the RewriteRecord, at the last review.
    // Since then, a command has succeeded or been refused for each segment with a reopened base below this
    // index.
    uint64_t checked_end_index = 0;
  };

  void RunStep();
  void ScanEarlierRecords();
  // Does nothing if `file` is due earlier, or has a command in progress.
  void QueueFile(FileId file, Duration delay);
  void ScheduleReview(FileId file, Duration delay);
  void ReviewFile(FileId file);
  void SendCommand(const Address& address, const MigrateSegmentRequest& request);
  void StartCommand(SegmentId segment);

  SpeculativeState& state_;
  Executor& executor_;
  Transport& transport_;
  const ClusterState& cluster_;
  std::optional<KeyRange> unscanned_records_ = MakePrefixRange(MakeKey(Table::kRewrite));
  std::map<FileId, FileState> files_;
  std::set<std::pair<TimePoint, FileId>> queue_;  // By FileState::due_time.
  Lifetime lifetime_;
};

}  // namespace fairfs
