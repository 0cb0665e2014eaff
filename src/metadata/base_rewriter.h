// Makes storage servers encode truncated bases again, reopened ones without a later write, and late headers.
// Runs on the leader.
#pragma once

#include <deque>
#include <functional>
#include <set>

#include "metadata/cluster_state.h"
#include "protocol/migration_messages.h"

namespace fairfs {

// It takes each RewriteRecord to its end, whichever leader has logged it. See metadata/dead_bytes.h.
class BaseRewriter {
 public:
  BaseRewriter(SpeculativeState& state, Transport& transport, const ClusterState& cluster,
               std::function<JobId(const Inode&)> get_charged_job);

  void HandleCommit(const WriteSet& writes);

 private:
  struct FileState {
    std::optional<TimePoint> due_time;  // Absent while it has or waits for a command.
    uint32_t command_count = 0;         // For `segment_index`.
    uint32_t segment_index = 0;
    uint64_t revision = 0;  // Of the RewriteRecord, at the last review.
    // Since then, a command has succeeded or been refused for each segment with a reopened base below this
    // index.
    uint64_t checked_end_index = 0;
    uint64_t handled_close_count = 0;  // The RewriteRecord::header_close_count whose command has ended.
  };

  struct JobState {
    size_t command_count = 0;  // In progress.
    std::deque<FileId> waiting_files;
  };

  void RunStep();
  // Queues as many waiting files of each job as it may start commands.
  void ResumeWaitingFiles();
  void ScanEarlierRecords();
  // Does nothing if `file` is due earlier, or has or waits for a command.
  void QueueFile(FileId file, Duration delay);
  void ScheduleReview(FileId file, Duration delay);
  void ReviewFile(FileId file);
  void SendCommand(const Address& address, const MigrateSegmentRequest& request, uint64_t close_count);
  bool IsHeaderDue(Transaction& transaction, const Inode& inode) const;
  // `close_count` is zero unless the command is for a header.
  void StartCommand(const Inode& inode, uint32_t segment_index, uint64_t close_count = 0);

  SpeculativeState& state_;
  Executor& executor_;
  Transport& transport_;
  const ClusterState& cluster_;
  const std::function<JobId(const Inode&)> get_charged_job_;
  std::optional<KeyRange> unscanned_records_ = MakePrefixRange(MakeKey(Table::kRewrite));
  std::map<FileId, FileState> files_;
  std::set<std::pair<TimePoint, FileId>> queue_;  // By FileState::due_time.
  std::map<JobId, JobState> jobs_;
  size_t command_count_ = 0;  // Of all jobs.
  Lifetime lifetime_;
};

}  // namespace fairfs
