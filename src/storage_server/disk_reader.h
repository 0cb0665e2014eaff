// The read path of a DiskEngine: cache lookup, merged device reads and checksum verification.
#pragma once

#include <list>
#include <variant>

#include "replication/replica_storage.h"
#include "storage_server/chunk_read_ahead.h"
#include "storage_server/device_pipeline.h"
#include "storage_server/job_state.h"
#include "storage_server/read_ahead.h"

namespace fairfs {

struct PendingRead {
  JobState* job = nullptr;
  WallTime ordering_key;
  uint32_t fragment_count = 1;
  ReadPlan plan;  // For a raw read, one extent of which only `blocks` is set.
  std::variant<Callback<ServedRead>, Callback<Buffer>> done;  // The second for a raw read.
  ChunkList chunks;
  absl::InlinedVector<uint32_t, 2> chunk_ends;  // For each extent, the end of its part of `chunks`.
  uint32_t missing_count = 0;
  uint64_t unpaid_bytes = 0;
  TimePoint arrival_time;
  TimePoint dispatch_time;  // Of the last device read that it waited for.
  std::list<PendingRead>::iterator position;
};

class DiskReader {
 public:
  // `on_completion` runs after each device read.
  DiskReader(Executor& executor, BlockDevice& device, Store& store, DevicePipeline& pipeline,
             const DiskEngineOptions& options, Task on_completion);

  // Both add the chunks that must be read, including read-ahead, to `job.reads`.
  void SubmitRead(JobState& job, const RequestTag& tag, ReadPlan plan, uint32_t streaming_unit,
                  bool is_throttled, Callback<ServedRead> done);
  void SubmitRawRead(JobState& job, DiskRange range, Callback<Buffer> done);
  void AddChunkHint(JobState& job, const ChunkHint& hint);
  // Forgets idle read-ahead and cached streams. Must be called periodically.
  // Returns true if that has made room for more read-ahead.
  bool RemoveIdleState();
  // Submits one device read. Requires `job.reads.HasChunks()`.
  Service ServeJob(JobState& job);
  // Completes about one slice of `job.cache_hits`, which must not be empty.
  Service ServeCacheHits(JobState& job);
  // Returns the jobs whose `cache_hits` or read-ahead have grown.
  std::vector<JobState*> TakeChangedJobs() { return std::exchange(changed_jobs_, {}); }

  ReadCache& cache() { return cache_; }
  ReadAhead& read_ahead() { return read_ahead_; }
  const ChunkReadAhead& chunk_read_ahead() const { return chunk_read_ahead_; }
  void AddCounters(DiskCounters& counters) const;

 private:
  // Pins and queues the chunks of `request`. Returns true if it created any.
  bool StartRequest(PendingRead& request, bool is_private);
  PendingRead& AddRequest(JobState& job);
  void RefillQueues();
  void Prefetch(DiskRange range, ChunkList& chunks);
  void CompleteDeviceRead(const ChunkList& batch, DiskRange range, TimePoint dispatch_time,
                          const Result<Buffer>& data);
  // Queues `request`, whose chunks have all been read, if it has unpaid bytes. Returns whether it did.
  bool QueueIfUnpaid(PendingRead& request);
  void CompleteRequest(PendingRead& request);
  Result<Buffer> AssembleData(const PendingRead& request);
  uint64_t GetMaxChunkLength() const;

  Executor& executor_;
  BlockDevice& device_;
  DevicePipeline& pipeline_;
  const DiskEngineOptions& options_;
  Task on_completion_;
  ReadCache cache_;
  ReadAhead read_ahead_;
  ChunkReadAhead chunk_read_ahead_;
  std::list<PendingRead> requests_;
  JobState* submitting_job_ = nullptr;  // The job that read-ahead works for.
  std::vector<JobState*> changed_jobs_;
  uint64_t error_count_ = 0;
  uint64_t hit_count_ = 0;
};

}  // namespace fairfs
