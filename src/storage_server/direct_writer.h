// Submits the store's writes outside the log, in preemptible slices.
#pragma once

#include "storage_server/device_pipeline.h"
#include "storage_server/job_state.h"

namespace fairfs {

class DirectWriter {
 public:
  // `on_completion` runs after each device operation.
  DirectWriter(BlockDevice& device, DevicePipeline& pipeline, const DiskEngineOptions& options,
               Task on_completion)
      : device_(device), pipeline_(pipeline), options_(options), on_completion_(std::move(on_completion)) {}

  static void Submit(JobState& job, DirectWrite write);
  // Requires JobState::HasDirectWork.
  static TimePoint GetOldestArrivalTime(const JobState& job);
  // True if the job's next direct write needs no seek.
  bool IsInRun(JobState& job) const;
  // Submits a slice of one of the job's direct writes, and after its last slice the flush that it asks for.
  // Or submits one flush for all its `direct_flushes`.
  Service ServeJob(JobState& job, TimePoint now);

 private:
  bool IsFlushDue(const JobState& job, TimePoint now) const;
  Service SubmitFlush(JobState& job, TimePoint now);
  // Returns the callback for the next operation that the pipeline begins.
  Callback<void> TrackOperation(const std::shared_ptr<DirectWrite>& write);

  BlockDevice& device_;
  DevicePipeline& pipeline_;
  const DiskEngineOptions& options_;
  Task on_completion_;
};

}  // namespace fairfs
