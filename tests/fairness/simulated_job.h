// The application processes of one job, on the production client.
#pragma once

#include <random>

#include "fairness/scenario.h"
#include "model_cluster.h"

namespace fairfs {

// What a rank of a closed loop does between two requests.
struct RankPacing {
  bool has_barrier = false;  // It waits for the other ranks.
  Duration think_time{};     // The mean of a random pause. It replaces the barrier.
};

class SimulatedJob {
 public:
  static constexpr Duration kBinTime = 100ms;

  // `spec.disk_count` must not be 0.
  SimulatedJob(Executor& executor, ModelCluster& cluster, FairnessJob spec, uint32_t cluster_disk_count);

  // Starts to write the input files of a reader, of `size` bytes in all. IsIdle reports the end.
  void PrepareInput(uint64_t size);
  bool IsIdle() const { return preparing_count_ == 0; }
  // Starts the processes, with new clients. Times count from `origin`.
  void Start(TimePoint origin);
  void SetPacing(RankPacing pacing) { pacing_ = pacing; }
  void Stop() { ++run_index_; }
  // Makes a striped writer continue in a new file.
  void RotateFile() { ++output_index_; }

  // Returns the application bytes per second that completed between two times.
  double GetRate(Duration begin, Duration end) const;
  std::vector<Duration>& latencies() { return latencies_; }
  const std::vector<Duration>& latencies() const { return latencies_; }

 private:
  // Has the handles of one operating system process. Several ranks share it in a large job.
  struct Process {
    ClientCore* client = nullptr;
    absl::btree_map<uint64_t, std::shared_ptr<FileHandle>> handles;  // By file index.
    absl::btree_map<uint64_t, std::vector<Task>> open_waiters;
  };
  struct Rank {
    uint64_t run_index = 0;
    uint32_t index = 0;
    Process* process = nullptr;
    uint64_t file_index = 0;
    uint64_t request_index = 0;  // In the file.
  };
  struct InputFile {
    uint64_t size = 0;
    uint64_t next_offset = 0;
    uint32_t active_slot_count = 0;  // The chains of writes that still prepare the file.
  };

  ClientCore& AddClient();
  OpenRequest BuildOpenRequest(uint64_t file_index) const;
  void WriteInput(const std::shared_ptr<FileHandle>& handle, size_t file_index);
  void ScheduleArrival(uint64_t run_index);
  void StartRequest(Rank rank);
  void IssueRequest(Rank rank, TimePoint start_time);
  // Starts the next request of `rank`, after its think time or the barrier.
  void ContinueRank(Rank rank);

  Executor& executor_;
  ModelCluster& cluster_;
  const FairnessJob spec_;
  const uint32_t cluster_disk_count_;
  std::mt19937_64 random_;
  std::discrete_distribution<uint32_t> input_distribution_;
  std::vector<InputFile> inputs_;
  std::vector<std::unique_ptr<Transport>> transports_;
  std::deque<Process> processes_;
  RankPacing pacing_;
  std::vector<Rank> barrier_ranks_;
  uint64_t preparing_count_ = 0;  // Of input files.
  uint64_t run_index_ = 0;        // Increases when the job stops, which ends its ranks.
  uint64_t output_index_ = 0;
  TimePoint origin_;
  std::vector<uint64_t> binned_bytes_;
  std::vector<Duration> latencies_;
};

}  // namespace fairfs
