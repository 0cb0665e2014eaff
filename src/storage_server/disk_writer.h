// The write path of a DiskEngine: appends, log slices and group commit.
#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "storage_server/commit_delay.h"
#include "storage_server/device_pipeline.h"
#include "storage_server/job_state.h"

namespace fairfs {

// Records are appended only as their slice is submitted, so the order of the log is decided as late as
// possible. A commit writes out what has been appended, and flushes.
class DiskWriter {
 public:
  // `on_completion` runs after each device operation.
  DiskWriter(Executor& executor, BlockDevice& device, Store& store, DevicePipeline& pipeline,
             const DiskEngineOptions& options, Task on_completion);

  void Submit(JobState& job, std::unique_ptr<QueuedWrite> write);
  // False also while the job's next record waits for the cleaner.
  bool CanServe(const JobState& job) const { return !job.writes.empty() && !blocked_jobs_.contains(job.id); }
  const absl::btree_set<JobId>& blocked_jobs() const { return blocked_jobs_; }
  // Returns the jobs that waited for the cleaner, which may now try again.
  absl::btree_set<JobId> UnblockJobs() { return std::exchange(blocked_jobs_, {}); }
  // Appends about one slice of the job's records, and submits a slice. Requires CanServe.
  Service ServeJob(JobState& job);

  // True if the log must have the device before any more records are appended.
  bool IsBehind();
  // True if the open commit must finish before a read of at most one slice, or a longer turn of reads.
  bool MustCommitBeforeRead(bool is_short);
  // Returns the time at which an otherwise idle device should commit, or TimePoint::max() if it need not.
  TimePoint GetIdleCommitTime();
  // Submits a slice of the appended bytes or, if all have been written, a flush.
  void ContinueCommit();

  void CancelGroup(JobState& job, GroupId group);
  // Invokes `done` once the records that have been appended so far have completed.
  void WaitForAppends(Task done);
  uint64_t GetPendingCount() const { return queued_count_ + appended_sequences_.size(); }

 private:
  // Appends or fails the job's next record and returns its size. Returns std::nullopt if it must wait.
  std::optional<uint64_t> AppendNext(JobState& job);
  void AppendRecord(JobState& job, QueuedWrite& write);
  void FailWrite(std::unique_ptr<QueuedWrite> write, Error error);
  void CompleteFences();
  // These return the predicted positioning time.
  Duration SubmitSlice(bool is_last, JobState* job);
  Duration SubmitBaselineSeek(const QueuedWrite& write);
  bool HasOpenCommit();
  bool IsCommitDue();

  Executor& executor_;
  BlockDevice& device_;
  Store& store_;
  DevicePipeline& pipeline_;
  const DiskEngineOptions& options_;
  Task on_completion_;
  CommitDelay commit_delay_;
  uint64_t queued_count_ = 0;
  absl::btree_set<JobId> blocked_jobs_;

  // The open commit: what has been appended since the last flush was submitted.
  std::optional<TimePoint> commit_start_time_;
  uint64_t commit_record_count_ = 0;
  bool is_commit_urgent_ = false;

  uint64_t next_append_sequence_ = 0;
  std::deque<uint64_t> appended_sequences_;       // Appended and not yet completed. Sorted.
  std::deque<std::pair<uint64_t, Task>> fences_;  // Each waits for all lower sequences.

  Duration uncharged_time_{};
  uint64_t log_end_address_ = 0;
  std::pair<FileId, uint64_t> baseline_position_;  // The end of the previous write.
};

}  // namespace fairfs
