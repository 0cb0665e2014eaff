// Chooses the job that one disk serves next. docs/fairness.md describes the algorithm.
#pragma once

#include <map>
#include <optional>

#include "common/executor.h"
#include "scheduler/flow.h"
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

// How long a job's new request would wait: `delay` plus the bytes ahead of it at `bytes_per_s`.
struct ServiceForecast {
  Duration delay{};
  double bytes_per_s = 0;
};

// Holds no requests: the caller reports each job's backlog, calls PickNext before each slice (at most a few
// milliseconds of disk time) and charges the slice. Not thread-safe.
class FairQueue {
 public:
  explicit FairQueue(Executor& executor, const SchedulerOptions& options = {});

  // `wake` is invoked when PickNext may return a job before the last `retry_time`.
  void SetWakeCallback(Task wake) { wake_ = std::move(wake); }
  void SetDiskCosts(const DiskCosts& costs);

  // Call for each request, replica writes included.
  void ConsumeNote(const RequestTag& tag);
  // Call whenever the backlog changes; std::nullopt means that the job has nothing to start.
  void SetBacklog(JobId job, const std::optional<Backlog>& backlog);
  // Returns the same job until its quantum ends or it is preempted. Only Charge consumes the turn.
  Pick PickNext();
  // Charges a slice when it is submitted, read-ahead included. Returns the cost for ServiceReceipt::cost.
  uint64_t Charge(JobId job, bool is_write, uint64_t bytes, Duration device_time);

  // For DiskReport::load.
  DiskLoad GetLoad();
  // For AdmissionController.
  ServiceForecast ForecastService(JobId job);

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
  struct Candidates;

  Flow& GetFlow(JobId job);
  double GetStartMultiplier() const;
  bool HasCounters(const Flow& flow, TimePoint now) const;
  Candidates FindCandidates(TimePoint now) const;
  Turn ChooseTurn(const Candidates& candidates) const;
  Duration ComputeQuantum(const Flow& flow) const;
  void AdvanceTags(Flow& flow, TurnReason reason, double cost, Duration device_time);
  void ClampCredit(Flow& flow, TimePoint now) const;
  // Updates the averages and entitlements, if they are older than the refresh interval.
  void Refresh(TimePoint now);
  void RefreshFlow(Flow& flow, TimePoint now, Duration elapsed);
  void RefreshEntitlement(Flow& flow) const;

  Executor& executor_;
  const SchedulerOptions options_;
  const JobWeights* weights_;
  Task wake_;
  DiskCosts costs_;
  bool has_costs_ = false;
  std::map<JobId, Flow> flows_;
  std::vector<Flow*> backlogged_flows_;
  Turn turn_;
  Turn burst_turn_;
  double virtual_time_ = 0;  // The weight tag at the start of the latest turn by weight.
  double floor_time_ = 0;    // Disk time per weight under per-server fairness.
  TimePoint refresh_time_;
  TimePoint usage_time_ = TimePoint::min();
  uint32_t cluster_disk_count_ = 1;
  // Sums over the flows at the last refresh.
  double backlogged_time_weight_ = 0;
  double backlogged_weight_ = 0;
  double unbacklogged_fraction_ = 0;
};

}  // namespace fairfs
