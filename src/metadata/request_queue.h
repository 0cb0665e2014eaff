// Queues client requests on the leader, and shares execution and log space equally between jobs.
#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <memory>

#include "protocol/metadata_context.h"

namespace fairfs {

struct ClientRequest {
  Peer peer;
  Message message;
  RequestContext context;
  JobId job;
  TimePoint arrival_time;
  uint32_t prefetch_count = 0;
  Callback<Message> done;
};

// Serves jobs in round-robin order. A job that has filled its part of the open batch waits for the next
// batch, so batches stay short and another job's request is in the next one.
class RequestQueue {
 public:
  static constexpr size_t kMaxBatchBytesPerJob = 320 * kKiB;

  // Returns kUnavailable if the queue has no room for a new request of this job and size.
  Result<void> CheckCapacity(JobId job, size_t size) const;
  void PushBack(std::unique_ptr<ClientRequest> request);
  void PushFront(std::unique_ptr<ClientRequest> request);
  // Returns nullptr if no job may run.
  std::unique_ptr<ClientRequest> Pop();
  bool HasReadyJob() const { return !ready_jobs_.empty(); }

  void ChargeBatchBytes(JobId job, size_t byte_count);
  void StartNextBatch();

 private:
  struct JobQueue {
    std::deque<std::unique_ptr<ClientRequest>> requests;
    size_t byte_count = 0;
  };

  JobQueue& ChargeQueuedBytes(const ClientRequest& request);

  // A job with requests is in exactly one of `ready_jobs_` and `blocked_jobs_`.
  absl::node_hash_map<JobId, JobQueue> queues_;
  std::deque<JobId> ready_jobs_;
  std::vector<JobId> blocked_jobs_;
  absl::flat_hash_map<JobId, size_t> batch_bytes_;
  size_t byte_count_ = 0;
};

}  // namespace fairfs
