// The successive files of one group of processes: their rotation, and the verification of samples.
#pragma once

#include "bench/job_context.h"
#include "bench/overwrite_history.h"

namespace fairfs {

// When every writer has completed the files up to i, a background task verifies a sample of file i - 1 and
// deletes it. Readers and overwriters use only file 0. Thread-safe.
class FileSeries {
 public:
  // `writer_count` counts this worker's processes. Blocking calls on `client` run on `background`.
  FileSeries(JobContext& job, Client& client, ThreadPool& background, uint32_t series_index,
             uint32_t writer_count);

  std::string GetPath(uint32_t file_index) const;
  OverwriteHistory& history() { return history_; }

  // Runs `task` at once or, if too many older files still exist, later on the job's timer thread.
  void RunWhenWritable(uint32_t file_index, Task task);
  // Offers an acknowledged write as a sample.
  void RecordWrite(const PlannedRequest& request);
  // Called once by each writer.
  void CompleteFile(uint32_t file_index);
  // Verifies the samples of all remaining files. Blocks.
  void VerifyRemainingFiles();

 private:
  struct FileState {
    uint32_t completed_writer_count = 0;
    uint64_t write_count = 0;
    std::vector<PlannedRequest> samples;  // A uniform sample of the writes.
  };

  void RetirePredecessor(uint32_t file_index);
  void VerifyFile(uint32_t file_index, size_t max_sample_count);
  Result<void> VerifySamples(uint32_t file_index, std::span<const PlannedRequest> samples,
                             JobMeasurements& totals);
  // Returns whether all workers completed the file before the job stopped.
  Result<bool> WaitForOtherWorkers(uint32_t file_index);
  Result<void> DeleteFile(uint32_t file_index);
  void RecordError(const Error& error);

  JobContext& job_;
  Client& client_;
  ThreadPool& background_;
  const uint32_t series_index_;
  const uint32_t writer_count_;
  const uint32_t worker_count_;
  OverwriteHistory history_;

  std::mutex mutex_;
  SplitMixRandom random_;
  std::map<uint32_t, FileState> files_;
  uint32_t completed_end_ = 0;  // Every writer has completed each file below this index.
  std::atomic<uint32_t> writable_end_;
  std::multimap<uint32_t, Task> waiters_;
};

}  // namespace fairfs
