// The phases of a benchmark on a running cluster.
#pragma once

#include "bench/mounted_jobs.h"
#include "bench/report.h"
#include "cluster/local_cluster.h"

namespace fairfs {

struct WorkerId {
  uint32_t index = 0;
  uint32_t count = 1;
};

struct ProcessRange {
  uint32_t first = 0;
  uint32_t count = 0;
  uint32_t worker_count = 1;  // The workers whose range is not empty.
};

// Returns the processes of job `job_index` that `worker` runs. A job whose processes must share memory, for
// a barrier or to verify overwrites of one file, runs on a single worker.
ProcessRange AssignProcesses(const JobSpec& job, size_t job_index, WorkerId worker);

class Benchmark {
 public:
  // The files are kept below `remote_directory`. `workload` must outlive the benchmark.
  static Result<Benchmark> Connect(const Workload& workload, const std::string& config_path,
                                   std::string remote_directory);

  // Sets the jobs' weights and writes their input files, after removing those of an earlier run.
  Result<void> Prepare();
  // Runs the jobs from `start_time`, or as soon as possible. `local_cluster` may be null; otherwise it gets
  // the workload's faults. The jobs use the library if `mounted_jobs` is null.
  Result<RunResults> Run(WorkerId worker, std::optional<WallTime> start_time,
                         const LocalCluster* local_cluster, MountedJobs* mounted_jobs);
  Result<void> RemoveFiles();

 private:
  Benchmark(const Workload& workload, ClientOptions options, std::unique_ptr<Client> client,
            std::string remote_directory);

  JobAssignment BuildAssignment(size_t job_index, ProcessRange range, std::string file_prefix) const;
  Result<void> PrepareJob(size_t job_index);

  const Workload& workload_;
  ClientOptions options_;
  std::unique_ptr<Client> client_;
  std::string remote_directory_;
};

}  // namespace fairfs
