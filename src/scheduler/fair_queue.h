// Chooses the job that one disk serves next. docs/fairness.md describes the algorithm.
#pragma once

#include <map>
#include <optional>

#include "common/executor.h"
#include "scheduler/flow.h"
#include "scheduler/max_min_allocation.h"
#include "scheduler/scheduler_options.h"

namespace fairfs {

// What the caller has learned from the disk's completions.
struct DiskCosts {
  double streaming_bytes_per_s = 200.0 * kMiB;
  Duration seek_time{};
};

enum class TurnReason : uint8_t {
  kWeight,
  kBurst,  // A short backlog under its share. The interrupted turn continues afterwards.
  kReservation,
  kFloor,
  kDeadline,     // Serve the job's oldest request first.
  kOrderingKey,  // Serve the job's lowest ordering key first.
};

struct Pick {
  std::optional<JobId> job;
  TurnReason reason = TurnReason::kWeight;
  // Without `job`: when a limited job becomes eligible, or TimePoint::max() if no job is backlogged.
  TimePoint retry_time = TimePoint::max();
};

// What the disk expects to do for a job within kAdmittedWait.
struct ServiceForecast {
  double bytes = 0;  // Negative while the job's debt lasts longer than that.
  double bytes_per_s = 0;
  // A disk that has little admitted may exceed `bytes` by this factor.
  double pooling_factor = 1;
  Duration seek_time{};  // For one turn of every backlogged job.
  double streaming_bytes_per_s = 0;
  double disk_bytes_per_s = 0;  // If the job had the disk to itself.
};

// Holds no requests: the caller reports each job's backlog, calls PickNext before each slice (at most a few
// milliseconds of disk time) and charges the slice. Not thread-safe.
class FairQueue {
 public:
  explicit FairQueue(Executor& executor, const SchedulerOptions& options = {});

  // `wake` is invoked when PickNext may return a job before the last `retry_time`.
  void SetWakeCallback(Task wake) { wake_ = std::move(wake); }
  void SetDiskCosts(const DiskCosts& costs);

  // Call for each admitted request, replica writes included.
  void RecordArrival(const RequestTag& tag);
  // Call whenever the backlog changes; std::nullopt means that the job has nothing to start.
  void SetBacklog(JobId job, const std::optional<Backlog>& backlog);
  // Returns the same job until its quantum ends or it is preempted. Only Charge consumes the turn.
  Pick PickNext();
  // Returns a job whose cached work is within its share, and otherwise the job of PickNext.
  std::optional<JobId> PickCachedJob();
  // Consumes the turn. The job is charged for the data when it requests it.
  void RecordReadAhead(JobId job, Duration device_time);
  // Charges a slice when it is submitted, read-ahead included. Returns the cost for ServiceReceipt::cost.
  uint64_t Charge(JobId job, bool is_write, uint64_t bytes, Duration device_time);

  // For DiskReport::load.
  DiskLoad GetLoad();
  // For AdmissionController.
  ServiceForecast ForecastService(JobId job);
  void RecordDeferral(const RequestTag& tag);
  // Call when a client's request succeeds, `server_time` after its admission. Returns
  // ServiceReceipt::completion_delay.
  Duration PaceCompletion(const RequestTag& tag, uint64_t bytes, Duration server_time);

  // For CounterExchange. `weights` must outlive this object.
  void SetJobWeights(const JobWeights& weights) { weights_ = &weights; }
  UsageList GetUsage();
  void SetClusterUsage(const UsageList& usage, uint32_t cluster_disk_count);

 private:
  struct Turn {
    Flow* flow = nullptr;
    TurnReason reason = TurnReason::kWeight;
    Duration remaining_time{};
  };

  // Returns the flow of `job` and marks it as active.
  Flow& TouchFlow(JobId job, TimePoint now);
  bool HasCounters(TimePoint now) const;
  Flow* FindBurstingFlow(TimePoint now) const;
  bool ShouldAnticipate(TimePoint now) const;
  Turn ChooseTurn(TimePoint now);
  Flow* FindOldestOperation(const Flow& first, TimePoint now) const;
  Duration ComputeQuantum(const Flow& flow, TurnReason reason) const;
  double SumBackloggedWeights(const Flow& flow) const;
  void AdvanceTags(Flow& flow, double cost, double seconds);
  // These take cluster-wide cost, which is negative for a refund. The first returns the part of `cost` that
  // the bound on debt let through.
  double MoveWeightTag(Flow& flow, double cost) const;
  static void MoveRateTags(Flow& flow, double cost, TimePoint now);
  double ComputeMaxDebt(const Flow& flow) const;
  void ClampCredit(Flow& flow) const;
  ServiceForecast ForecastShare(const Flow& flow, double pooling_factor, TimePoint now) const;
  // Updates the averages and entitlements, if they are older than the refresh interval.
  void Refresh(TimePoint now);
  void RefreshMultiplier(Flow& flow, TimePoint now, Duration elapsed);
  // Adds `cluster_cost` to the uncharged cost, and moves the fraction `gain` of that into the tags.
  void CorrectTags(Flow& flow, double cluster_cost, double gain, TimePoint now) const;
  void RefreshEntitlement(Flow& flow) const;
  void RefreshFloors(Duration elapsed);

  Executor& executor_;
  const SchedulerOptions options_;
  const JobWeights default_weights_;
  const JobWeights* weights_ = &default_weights_;
  Task wake_;
  DiskCosts costs_;
  double streamed_seconds_ = 0;  // The disk time from which the caller could learn the streaming rate.
  std::map<JobId, Flow> flows_;
  std::vector<Flow*> backlogged_flows_;
  Turn turn_;
  JobId anticipated_job_;
  TimePoint anticipation_end_time_;
  const Flow* bursting_flow_ = nullptr;  // As of the latest PickNext.
  double virtual_time_ = 0;              // The lowest weight tag at the start of a turn; never decreases.
  double floor_time_ = 0;                // Disk time per weight under per-server fairness.

  TimePoint refresh_time_;
  TimePoint round_start_time_ = refresh_time_;
  Duration reported_round_time_ = 1ms;
  TimePoint usage_expiry_time_ = TimePoint::min();
  uint32_t cluster_disk_count_ = 1;
  // The multiplier that makes a job compete with this disk's other jobs by weight alone.
  double typical_multiplier_ = 1;
  MaxMinAllocation allocation_;
};

}  // namespace fairfs
