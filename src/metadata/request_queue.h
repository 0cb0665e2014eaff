// Queues client requests on the leader, and shares execution and log space between jobs by their weights.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <memory>

#include "metadata/caller_credentials.h"
#include "metadata/path_checkpoint.h"
#include "protocol/metadata_context.h"
#include "scheduler/job_weights.h"

namespace fairfs {

struct ClientRequest {
  Peer peer;
  Message message;
  RequestContext context;
  CallerCredentials credentials;
  JobId job;
  TimePoint arrival_time;
  bool has_left_queue = false;
  uint32_t prefetch_count = 0;
  size_t missing_key_count = 0;  // Of the current prefetch.
  Callback<Message> done;
  std::vector<PathCheckpoint> path_checkpoints;
  uint64_t required_batch = 0;  // For the records that the checkpoints depend on.
  // If set, this is a storage server's request without a `message`, and `done` executes it at this cost.
  std::optional<size_t> server_access_count;
};

// Start-time fair queuing: serves the job with the lowest tag, which advances by cost divided by weight. A
// job that has filled its part of the open batch waits for the next batch, so batches stay short and another
// job's request is in the next one.
class RequestQueue {
 public:
  static constexpr size_t kMaxBatchBytesPerJob = 320 * kKiB;

  // Does nothing unless the table's version has changed.
  void SetJobTable(const JobTable& table);

  // Returns kUnavailable if the queue has no room for a new request of this job and size.
  Result<void> CheckCapacity(JobId job, size_t size) const;
  void PushBack(std::unique_ptr<ClientRequest> request);
  void PushFront(std::unique_ptr<ClientRequest> request);
  // Returns nullptr if no job may run.
  std::unique_ptr<ClientRequest> Pop();
  bool HasReadyJob() const { return !ready_jobs_.empty(); }

  // Charges the request that has just been popped for the records it has accessed and the bytes it has
  // logged.
  void Charge(JobId job, size_t access_count, size_t logged_bytes);
  void StartNextBatch();

 private:
  struct JobQueue {
    std::deque<std::unique_ptr<ClientRequest>> requests;
    size_t queued_bytes = 0;
    size_t batch_bytes = 0;
    double weight = 1;
    double tag = 0;
  };

  JobQueue& ChargeQueuedBytes(const ClientRequest& request);
  void MarkReady(JobId job, JobQueue& queue);
  void AdvanceTag(JobId job, JobQueue& queue, size_t cost);
  bool HasFilledBatch(const JobQueue& queue);
  void UpdateAccountShares();

  JobWeights weights_;
  uint64_t job_table_version_ = 0;
  // Has the jobs with requests, and those that have been served recently.
  absl::node_hash_map<JobId, JobQueue> queues_;
  absl::btree_set<std::pair<double, JobId>> ready_jobs_;
  double virtual_time_ = 0;
  double max_blocked_weight_ = 0;  // Of the jobs that have logged kMaxBatchBytesPerJob in the open batch.
  absl::btree_map<JobId, size_t> recent_costs_;
  size_t recent_total_cost_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace fairfs
