// Chooses the job that one disk serves next. docs/fairness.md describes the algorithm.
#pragma once

#include <absl/container/node_hash_map.h>

#include <optional>

#include "common/executor.h"
#include "protocol/code_set_table.h"
#include "scheduler/flow.h"
#include "scheduler/max_min_allocation.h"
#include "scheduler/scheduler_options.h"

namespace fairfs {

// What the caller has learned from the disk's completions.
struct DiskCosts {
  double streaming_bytes_per_s = 200.0 * kMiB;
  Duration seek_time{};
  Duration slice_time = 2ms;

  // Returns the time of a seek away from the log and back.
  Duration GetDetourTime() const { return 2 * seek_time; }
};

// A job's work that the disk could start now.
struct Backlog {
  TimePoint oldest_arrival_time;
  // Of the request that the job would serve next.
  WallTime ordering_key;
  uint32_t fragment_count = 1;
  bool is_short = false;  // The work is only a few small requests.
  uint64_t write_bytes = 0;
  uint64_t read_bytes = 0;  // Without read-ahead.
  uint64_t read_count = 0;
};

// One device operation, or one batch of cache hits.
struct Slice {
  bool is_write = false;
  uint64_t bytes = 0;  // Application bytes. Read-ahead has none, and is charged when it is requested.
  Duration device_time{};
  bool has_stalled_writes = false;  // A write to this disk is overdue, and waits for the store to free space.
  Duration latency{};  // The sum over the job's requests that have completed here since its previous slice.
};

struct Pick {
  std::optional<JobId> job;
  TurnReason reason = TurnReason::kTag;
  bool is_interrupting_reads = false;
  // Without `job`: when to ask again, or TimePoint::max() if no job is backlogged.
  TimePoint retry_time = TimePoint::max();
};

// In bytes of requests like the one that is being admitted.
struct ByteAllowance {
  double allowed_bytes = 0;  // Negative while the job's debt alone is too long a wait.
  double queued_bytes = 0;
  double bytes_per_s = 1;
  double overdraft_bytes = 0;  // If positive, what the job may have queued whatever its debt.
  // The lowest ServiceReceipt::window_bytes. A request that a window holds back has no deadline.
  double min_window_bytes = 0;
};

struct TurnCounters {
  uint64_t turn_count = 0;
  uint64_t deadline_turn_count = 0;
};

// Connects a TagQueue, a ServiceEstimator for each job and the disk's costs. Holds no requests: the caller
// reports each job's backlog, calls PickNext before each slice and charges the slice. Not thread-safe.
class FairQueue {
 public:
  explicit FairQueue(Executor& executor, const SchedulerOptions& options = {});

  // `wake` is invoked when PickNext may return a job before the last `retry_time`.
  void SetWakeCallback(Task wake) { wake_ = std::move(wake); }
  void SetDiskCosts(const DiskCosts& costs);

  // Call for each admitted request, replica writes included. The call must not precede the time that
  // Backlog::oldest_arrival_time reports for the request.
  void RecordArrival(const RequestTag& tag, bool is_write, uint64_t bytes);
  // Call whenever the backlog changes; std::nullopt means that the job has nothing to start.
  void SetBacklog(JobId job, const std::optional<Backlog>& backlog);
  // Returns the same job until its quantum ends or it is preempted. Only Charge consumes the turn.
  Pick PickNext();
  // Returns true if work of `job` that needs no disk time may be served now.
  bool IsDue(JobId job);
  // Charges a slice when it is submitted. Returns the cost for ServiceReceipt::cost.
  uint64_t Charge(JobId job, const Slice& slice);
  const TurnCounters& counters() const { return counters_; }

  // For AdmissionController. Returns the queue behind which the request would wait for `wait_seconds`.
  ByteAllowance ComputeAllowance(const RequestTag& tag, bool is_write, uint64_t bytes, double wait_seconds);
  // Returns the time for which a request of `bytes` must have waited in its client before it is admitted.
  Duration ComputeLimitDelay(JobId job, uint64_t bytes) const;
  // These follow ComputeAllowance. The second requires the first, and returns whether an urgent write may
  // pass the requests that wait for the limit. It is charged as usual, so those wait longer.
  bool IsAtLimit(JobId job) const;
  bool AdmitUrgentWrite(JobId job, uint64_t bytes);
  // Counts `bytes` as queued until they arrive or the round ends. A negative value takes that back.
  void ReserveBytes(JobId job, bool is_write, int64_t bytes);
  // `deferred_bytes` covers all requests of the job that are expected to return.
  void RecordDeferral(JobId job, Duration client_wait, Duration retry_delay, uint64_t deferred_bytes);
  // These are for ServiceReceipt::is_bottleneck and ServiceReceipt::min_latency.
  bool IsBottleneck(JobId job) const;
  Duration GetMinLatency(JobId job) const;
  // Returns the disk time of all queued requests, except those of background jobs.
  double GetQueuedSeconds() const { return queued_seconds_; }
  // Returns the disk time that the disk has recently shown that it can take on.
  double GetCapacitySeconds() const;

  // Only the service on the disks of this pool counts against a job here.
  void SetPool(PoolId pool) { pool_ = pool; }
  PoolId pool() const { return pool_; }
  double GetJobWeight(JobId job) const { return weights_->GetShare(job).weight; }

  // For CounterExchange. `weights` must outlive this object.
  void SetJobWeights(const JobWeights& weights) { weights_ = &weights; }
  // Ends the round and returns its usage.
  UsageList CloseRound();
  void SetClusterUsage(const UsageList& usage, uint32_t cluster_disk_count);
  // A job's limit covers all pools. `usage` is that of another pool in the last round.
  void ChargeLimits(const UsageList& usage);
  // For DiskReport::load.
  DiskLoad GetLoad() const;
  size_t GetActiveJobCount() const { return active_flows_.size(); }

 private:
  struct Turn {
    Flow* flow = nullptr;
    TurnReason reason = TurnReason::kTag;
    Duration remaining_time{};
  };

  // Returns the flow of `job` and adds it to the active flows.
  Flow& ListFlow(JobId job, TimePoint now);
  // The same for activity on this disk.
  Flow& TouchFlow(JobId job, TimePoint now);
  bool HasCounters(TimePoint now) const { return now < usage_expiry_time_; }
  bool IsLocal(const Flow& flow) const;
  double EstimateCost(bool is_write, double bytes, double request_count) const;
  void RecordRequestSize(Flow& flow, bool is_write, uint64_t bytes) const;
  void UpdateQueuedTime(Flow& flow);
  Duration ComputeQuantum(const Flow& flow, TurnReason reason) const;
  double ComputePenaltySeconds(const Flow& flow, uint64_t write_bytes) const;
  QueueHead BuildHead(const Flow& flow, const Backlog& backlog) const;
  double ComputeFloorCostPerSecond(const Flow& flow, double weight, double cost_per_s) const;
  void UpdateEntitlement(Flow& flow, TimePoint now);
  void UpdateAllocation(TimePoint now);
  void RemoveIdleFlows(TimePoint now);
  void PlanSuspensions(TimePoint now);
  // Suspends and resumes jobs as the plan requires at `now`.
  void UpdateSuspensions(TimePoint now);
  // Returns the cost for ByteAllowance::overdraft_bytes.
  double ComputeOverdraftAllowance(const Flow& flow) const;
  void UpdateInFlightEstimate(Flow& flow, TimePoint now) const;
  void UpdateOverdrafts(TimePoint now);

  Executor& executor_;
  const SchedulerOptions options_;
  const JobWeights default_weights_;
  const JobWeights* weights_ = &default_weights_;
  PoolId pool_;
  Task wake_;
  DiskCosts costs_;
  double streamed_seconds_ = 0;    // The disk time from which the caller could learn the streaming rate.
  double served_seconds_ = 0;      // Since the start.
  uint64_t read_slice_count_ = 0;  // Since the start.
  TagQueue tags_;
  absl::node_hash_map<JobId, Flow> flows_;
  std::vector<Flow*> active_flows_;  // Those with recent activity on any disk.
  double queued_seconds_ = 0;
  double utilization_ = 0;
  double excess_wait_s_ = 0;  // See DiskLoad.
  Turn turn_;
  const Flow* preempting_flow_ = nullptr;  // As of the latest PickNext.
  const Flow* anticipated_flow_ = nullptr;
  TimePoint anticipation_end_time_;
  TurnCounters counters_;
  TimePoint suspension_update_time_ = TimePoint::max();  // When UpdateSuspensions is next due.

  TimePoint round_start_time_;
  TimePoint removal_time_ = round_start_time_;
  Duration closed_round_time_ = kRoundTime;
  TimePoint usage_expiry_time_ = TimePoint::min();
  uint32_t cluster_disk_count_ = 1;
  // The multiplier that makes a job compete with this disk's other jobs by weight alone.
  double typical_multiplier_ = 1;
  MaxMinAllocation allocation_;
  double arrived_time_weight_ =
      0;  // Of the jobs that have become active here since `allocation_` was computed.
  // Sums over the jobs that would use more of this disk.
  double claimed_weight_ = 0;
  double claimed_weight_per_disk_ = 0;
};

}  // namespace fairfs
