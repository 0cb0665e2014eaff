// Executes the requests of one disk in the order that its fair queue chooses.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "replication/replica_storage.h"
#include "scheduler/fair_queue.h"
#include "storage_server/direct_writer.h"
#include "storage_server/disk_reader.h"
#include "storage_server/disk_writer.h"

namespace fairfs {

// The fair queue chooses a job for each slice. The job's WriteQueue and ReadQueue choose among its requests,
// DiskWriter and DiskReader submit them, and DevicePipeline decides when. Not thread-safe.
class DiskEngine final : public ReplicaStorage, public StoreScheduler {
 public:
  // Calls `store.Start`. The arguments must outlive the engine.
  DiskEngine(Executor& executor, BlockDevice& device, Store& store, FairQueue& fair_queue,
             const DiskEngineOptions& options = {});

  // Jobs that have been idle for ten minutes are removed.
  absl::btree_map<JobId, JobCounters> GetJobCounters() const;
  DiskCounters GetDiskCounters() const;
  // Returns the age of the oldest device operation in flight, or zero.
  Duration GetStallTime() const;
  Duration GetMeasuredSeekTime() const { return pipeline_.GetMeasuredSeekTime(); }
  // Returns the transfer time of the queued writes of a job.
  Duration GetWriteBacklog(JobId job_id) const;
  uint64_t GetPendingWriteCount() const { return writer_.GetPendingCount(); }
  const TurnCounters& GetTurnCounters() const { return fair_queue_.counters(); }
  const DevicePipeline& pipeline() const { return pipeline_; }
  void SetSlowdownHandler(Task handler) { pipeline_.SetSlowdownHandler(std::move(handler)); }
  const ChunkReadAhead& chunk_read_ahead() const { return reader_.chunk_read_ahead(); }
  void AddChunkHint(JobId job, const ChunkHint& hint);

  Store& GetStore() override;
  void SubmitWrite(const RequestTag& tag, bool is_replica, Record record, Buffer payload,
                   Callback<ServiceReceipt> done) override;
  void SubmitRead(const RequestTag& tag, ReadPlan plan, uint32_t streaming_unit,
                  Callback<ServedRead> done) override;
  void FenceGroup(GroupId group, Task done) override;
  void SetReplicaIndex(GroupId group, std::optional<uint32_t> index) override;

  void ScheduleRead(JobId job, DiskRange range, Callback<Buffer> done) override;
  void ScheduleWrite(JobId job, uint64_t address, Buffer data, Durability durability,
                     Callback<void> done) override;
  void ScheduleAppend(JobId job, uint64_t size, Task append) override;
  void InvalidateRange(DiskRange range) override;
  void NotifyLogChanged() override;

 private:
  JobState& GetJob(JobId id);
  // Tells the fair queue whether the job has work that can be served.
  void UpdateBacklog(JobState& job);
  bool HasOnlyShortReads(const JobState& job) const;
  void RemoveOldJobs();
  // Dispatches after the current task, so that requests which arrive together are sorted and merged.
  void RequestDispatch();
  void Dispatch();
  // Submits the next operation. If there is none, returns the time to try again, or TimePoint::max().
  std::optional<TimePoint> SubmitNextOperation();
  Duration GetDirectionTime() const;
  bool ChooseDirectWriting(JobState& job);
  bool ChooseReading(JobState& job);
  // Serves the cache hits that are within the job's share, which need not wait for the device.
  void ServeDueCacheHits(JobState& job);
  void ChargeJob(JobState& job, bool is_write, const Service& service);
  void SetTimer(TimePoint time);
  void RemoveIdleState();

  Executor& executor_;
  Store& store_;
  FairQueue& fair_queue_;
  const DiskEngineOptions options_;
  std::map<JobId, JobState> jobs_;
  std::vector<JobState*> recent_jobs_;  // Those that have `recent_device_time`.
  DevicePipeline pipeline_;
  DiskWriter writer_;
  DiskReader reader_;
  DirectWriter direct_writer_;
  Duration recent_device_time_{};  // The sum over `jobs_`. Halved at each expiry.
  bool is_dispatch_posted_ = false;
  bool is_log_changed_ = false;
  TimerId timer_ = 0;
  TimePoint timer_time_ = TimePoint::max();
};

}  // namespace fairfs
