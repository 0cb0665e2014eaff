// Runs the production scheduler, admission, counters, notes and placement in virtual time.
#pragma once

#include <random>

#include "common/manual_executor.h"
#include "fairness/scenario.h"
#include "fairness/simulated_server.h"
#include "scheduler/load_planner.h"
#include "scheduler/note_tracker.h"

namespace fairfs {

// Jobs are identified by their index in the scenario, and all start at time 0.
class Simulation {
 public:
  static constexpr Duration kBinTime = 100ms;

  explicit Simulation(Scenario scenario);

  void RunFor(Duration duration) { executor_.RunFor(duration); }
  // A job that is started again has new clients.
  void StopJob(size_t job_index);
  void StartJob(size_t job_index);
  // Makes each striped writer continue in a new file, as when checkpoints rotate.
  void RotateFiles();
  void UpdateSettings(size_t job_index, const JobSettings& settings);
  // A server that is started again has lost all scheduling state.
  void StopServer(size_t disk_index) { servers_[disk_index]->Stop(); }
  void StartServer(size_t disk_index);

  const Scenario& scenario() const { return scenario_; }
  SimulatedServer& GetServer(size_t disk_index) { return *servers_[disk_index]; }
  // Returns the application bytes per second that completed between two times since the start.
  double GetRate(size_t job_index, Duration begin, Duration end) const;
  Duration GetLatencyPercentile(size_t job_index, double fraction) const;
  // Forgets the latencies, queue times and disk totals so far.
  void ResetStatistics();
  Duration GetMaxQueueTime() const;
  // Returns the bytes that each disk transferred per second of busy time, which excludes the loss to seeks.
  std::vector<double> GetCapacities() const;

 private:
  struct Job {
    uint64_t run_index = 0;  // Increases when the job stops, which ends its processes.
    std::discrete_distribution<uint32_t> read_disks;
    uint64_t segment_size = 0;
    uint64_t next_offset = 0;
    uint64_t segment_index = 0;
    std::vector<WeightedPair> pairs;
    std::optional<StripeMap> stripe_map;
    std::vector<uint64_t> binned_bytes;
    std::vector<Duration> latencies;
  };
  struct Process {
    size_t job_index = 0;
    uint64_t run_index = 0;
    uint32_t rank = 0;
    NoteTracker notes;
    std::vector<uint32_t> disks;  // Of the current request; the primary is first.
    TimePoint start_time;
    WallTime ordering_key;
    size_t pending_count = 0;
    std::optional<uint64_t> cost;
  };
  using ProcessPointer = std::shared_ptr<Process>;

  void PublishJobTable();
  void StartProcess(size_t job_index, uint32_t rank);
  void ScheduleArrival(size_t job_index, uint64_t run_index);
  std::vector<uint32_t> ChooseDisks(const Process& process);
  void PlaceNextSegment(size_t job_index, uint64_t segment_index);
  void StartRequest(const ProcessPointer& process);
  uint32_t GetStripeWidth(size_t job_index) const;
  RequestTag BuildTag(const Process& process);
  void SendAttempt(const ProcessPointer& process);
  void PaceRequest(const ProcessPointer& process, uint64_t cost);
  void FinishRequest(const ProcessPointer& process, uint64_t cost);

  Scenario scenario_;
  ManualExecutor executor_;
  const TimePoint start_time_;
  std::mt19937_64 random_;
  MemoryNetwork network_;
  ClusterMap map_;
  JobTable job_table_;
  std::vector<PlacementDisk> placement_disks_;
  LoadPlanner planner_;
  std::vector<std::unique_ptr<SimulatedServer>> servers_;
  std::vector<std::unique_ptr<SimulatedServer>> stopped_servers_;
  std::vector<Job> jobs_;
};

struct MixResult {
  // The lowest ratio of a job's rate to its ideal rate in any 10 s window.
  double min_share = 0;
  size_t worst_job_index = 0;
  // Jobs whose ideal rate is under 50 requests in a window, so that one request is a large error.
  size_t unmeasured_job_count = 0;
  double throughput_ratio = 0;  // Of all jobs, to the ideal.
  Duration max_queue_time{};
};

// Runs `simulation` for `warmup` and then measures it for `duration`. Files rotate `rotation_count` times
// during the warmup; without that, a slow writer keeps the segment that it got before any load was known.
MixResult MeasureMix(Simulation& simulation, Duration warmup, Duration duration, int rotation_count = 2);

}  // namespace fairfs
