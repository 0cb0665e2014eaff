// Runs a scenario on the production clients, metadata service and storage servers, in virtual time.
#pragma once

#include "fairness/simulated_job.h"
#include "fakes/manual_executor.h"

namespace fairfs {

// Jobs are identified by their index in the scenario. All start at time 0, after the input files are written.
class Simulation {
 public:
  static constexpr Duration kBinTime = SimulatedJob::kBinTime;

  explicit Simulation(FairnessScenario scenario);

  void RunFor(Duration duration) { executor_.RunFor(duration); }
  Duration GetElapsedTime() const { return executor_.GetTime() - start_time_; }
  // A job that is started again has new clients.
  void StopJob(size_t job_index) { jobs_[job_index].Stop(); }
  void StartJob(size_t job_index) { jobs_[job_index].Start(start_time_); }
  void SetPacing(size_t job_index, RankPacing pacing) { jobs_[job_index].SetPacing(pacing); }
  // Makes each striped writer continue in a new file, as when checkpoints rotate.
  void RotateFiles();
  void UpdateSettings(const JobSettings& settings);
  void DrainDisk(uint32_t disk_index);
  // Scrubs the first page of each object, whose group must be in its first epoch. Appends to `replies` later.
  void ScrubDisk(uint32_t disk_index, std::vector<Result<ScrubReply>>& replies);
  ModelCluster& cluster() { return cluster_; }

  const FairnessScenario& scenario() const { return scenario_; }
  // Returns the application bytes per second that completed between two times since the start.
  double GetRate(size_t job_index, Duration begin, Duration end) const {
    return jobs_[job_index].GetRate(begin, end);
  }
  ShardStatistics FetchStatistics(uint32_t disk_index);
  const DiskEngine& GetEngine(uint32_t disk_index) const;
  // Returns the longest time that an admitted request, or a copy of it, has waited for a disk.
  Duration GetMaxQueueTime() const;
  Duration GetMaxQueueTime(size_t job_index) const;

  // The rest covers the time since the latest call of ResetStatistics, and requires that no server restarts.
  void ResetStatistics();
  Duration GetLatencyPercentile(size_t job_index, double fraction) const;
  double GetDeadlineFraction() const;
  Duration GetBusyTime(uint32_t disk_index) const;
  // Returns the weighted max-min allocation for the measured layouts of the readers, and for the bytes that
  // each disk delivered per second of busy time.
  std::vector<double> ComputeMeasuredIdealRates() const;

 private:
  struct DiskTotals {
    Duration busy_time{};
    TurnCounters turns;
    absl::btree_map<JobId, JobCounters> jobs;
  };

  void PrepareInputs();

  FairnessScenario scenario_;
  ManualExecutor executor_;
  ModelCluster cluster_;
  ClientCore& administrator_ = cluster_.AddClient();
  std::unique_ptr<Transport> transport_ = cluster_.network().CreateTransport(executor_);
  TimePoint start_time_;
  std::deque<SimulatedJob> jobs_;
  std::vector<DiskTotals> initial_totals_;
};

// Jobs whose rates are judged together.
struct GroupResult {
  std::vector<size_t> job_indexes;
  double owed_request_count = 0;  // In one window.
  double min_share = 0;
  double min_promised_share = 0;
};

struct MixResult {
  std::vector<GroupResult> groups;
  // The lowest ratio, in any 10 s window, of a job's rate to its max-min share. Jobs that are owed under 50
  // requests in a window are judged together with the next such jobs in the order of weights.
  double min_share = 0;
  size_t worst_job_index = 0;
  double min_individual_share = 0;  // Without those jobs.
  // The same for the smaller of the max-min share and the weighted share of the delivered bandwidth.
  double min_promised_share = 0;
  double throughput_ratio = 0;  // Of all jobs, to the ideal.
  Duration max_queue_time{};    // Includes the warmup.
  // From end to end, over the jobs that have at most one second of their share in flight.
  Duration max_latency{};
  double deadline_fraction = 0;  // Of the turns.
};

// Runs `simulation` for `warmup` and then measures it for `duration`. Files rotate `rotation_count` times
// during the warmup.
MixResult MeasureMix(Simulation& simulation, Duration warmup, Duration duration, int rotation_count = 2);

}  // namespace fairfs
