// Runs a workload's jobs through mounts. Each job is a process, because a mount finds a job in its
// environment.
#pragma once

#include "bench/job_context.h"
#include "bench/trace.h"
#include "cluster/process.h"

namespace fairfs {

struct MountedJobPlan {
  JobSpec spec;
  JobAssignment assignment;
  ClientOptions client_options;  // For the verification and deletion of files.
  Duration duration{};
  // StartJob sets these.
  TimePoint start_time;
  std::vector<std::string> mount_directories;
};

// The child processes end with the thread that started them, also if that crashes.
class MountedJobs {
 public:
  // Keeps the mount points, the plans and the logs in `directory`.
  explicit MountedJobs(std::string directory) : directory_(std::move(directory)) {}
  ~MountedJobs();

  Result<void> StartMounts(const std::string& config_path, uint32_t mount_count);
  Result<void> StartJob(MountedJobPlan plan, TimePoint start_time);
  // Waits for the job that was started as number `index`, and appends its requests to `rows`.
  Result<JobMeasurements> CollectResults(size_t index, std::vector<TraceRow>& rows);
  // Of the mounts and the jobs.
  std::vector<pid_t> ListProcessIds() const;

 private:
  Result<Process> StartChild(const std::string& name, const std::string& job,
                             const std::vector<std::string>& arguments) const;
  std::string GetPath(std::string_view name) const { return fmt::format("{}/{}", directory_, name); }

  const std::string directory_;
  std::vector<std::string> mount_directories_;
  std::vector<Process> mounts_;
  std::vector<Process> jobs_;
};

// The body of a job's process. Replaces the MountedJobPlan in the file `path` with its results.
Result<void> RunMountedJob(const std::string& path);

}  // namespace fairfs
