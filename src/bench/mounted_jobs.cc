#include "bench/mounted_jobs.h"

#include <sys/stat.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "bench/job_runner.h"
#include "common/codec.h"
#include "common/file_io.h"

namespace fairfs {
namespace {

constexpr Duration kMountTimeout = 60s;
constexpr Duration kPollInterval = 10ms;

struct MountedJobResults {
  JobMeasurements totals;
  std::vector<TraceRow> rows;
};

template <typename T>
Result<T> ReadEncodedFile(const std::string& path) {
  const Result<std::string> bytes = ReadSmallFile(path, SIZE_MAX);
  return bytes ? Decode<T>(*bytes) : ForwardError(bytes);
}

bool IsMountPoint(const std::string& directory) {
  struct stat status {};
  return stat(directory.c_str(), &status) == 0 && status.st_ino == kRootInode;
}

}  // namespace

MountedJobs::~MountedJobs() {
  for (const std::vector<Process>* processes : {&jobs_, &mounts_}) {
    for (const Process& process : *processes) process.SendSignal(SIGTERM);
    for (const Process& process : *processes) process.WaitForExit(kMountTimeout);
  }
}

Result<Process> MountedJobs::StartChild(const std::string& name, const std::string& job,
                                        const std::vector<std::string>& arguments) const {
  std::vector<std::string> command = {
      "setpriv", "--pdeathsig",       "TERM",
      "env",     "FAIRFS_JOB=" + job, std::filesystem::read_symlink("/proc/self/exe")};
  command.insert(command.end(), arguments.begin(), arguments.end());
  return Process::StartDaemon(command, GetPath(name + ".log"), GetPath(name + ".pid"),
                              DaemonSession::kInherited);
}

Result<void> MountedJobs::StartMounts(const std::string& config_path, uint32_t mount_count) {
  for (uint32_t index = 0; index < mount_count; ++index) {
    const std::string name = fmt::format("mount-{}", index);
    FAIRFS_RETURN_IF_ERROR(CreateDirectories(mount_directories_.emplace_back(GetPath(name))));
    Result<Process> mount =
        StartChild(name, "", {"--config", config_path, "mount", "--foreground", GetPath(name)});
    if (!mount) return ForwardError(mount);
    mounts_.push_back(std::move(*mount));
  }
  const TimePoint deadline = GetMonotonicTime() + kMountTimeout;
  for (uint32_t index = 0; index < mount_count; ++index) {
    while (!IsMountPoint(mount_directories_[index])) {
      if (mounts_[index].WaitForExit(kPollInterval) || GetMonotonicTime() > deadline)
        return MakeError(ErrorCode::kIoError, "{0} was not mounted; see {0}.log", mount_directories_[index]);
    }
  }
  return {};
}

Result<void> MountedJobs::StartJob(MountedJobPlan plan, TimePoint start_time) {
  const std::string name = fmt::format("job-{}", jobs_.size());
  plan.start_time = start_time;
  plan.mount_directories = mount_directories_;
  FAIRFS_RETURN_IF_ERROR(ReplaceFile(GetPath(name), Encode(plan)));
  Result<Process> job = StartChild(name, plan.spec.name, {"bench", "job", GetPath(name)});
  if (!job) return ForwardError(job);
  jobs_.push_back(std::move(*job));
  return {};
}

std::vector<pid_t> MountedJobs::ListProcessIds() const {
  std::vector<pid_t> ids;
  for (const std::vector<Process>* processes : {&jobs_, &mounts_})
    std::ranges::transform(*processes, std::back_inserter(ids), &Process::pid);
  return ids;
}

Result<JobMeasurements> MountedJobs::CollectResults(size_t index, std::vector<TraceRow>& rows) {
  while (!jobs_[index].WaitForExit(kMountTimeout)) continue;
  const std::string path = GetPath(fmt::format("job-{}", index));
  Result<MountedJobResults> results = ReadEncodedFile<MountedJobResults>(path);
  if (!results) return MakeError(ErrorCode::kIoError, "the process of a job failed; see {}.log", path);
  unlink(path.c_str());
  rows.insert(rows.end(), results->rows.begin(), results->rows.end());
  return std::move(results->totals);
}

Result<void> RunMountedJob(const std::string& path) {
  const Result<MountedJobPlan> plan = ReadEncodedFile<MountedJobPlan>(path);
  if (!plan) return ForwardError(plan);
  const Result<std::unique_ptr<Client>> client = Client::Connect(plan->client_options);
  if (!client) return ForwardError(client);
  JobRunner runner(plan->spec, plan->assignment, **client);
  FAIRFS_RETURN_IF_ERROR(runner.Open(plan->client_options, plan->mount_directories));
  if (GetMonotonicTime() > plan->start_time) {
    return MakeError(ErrorCode::kDeadlineExceeded, "job {} opened its files {:.1f} s after the start",
                     plan->spec.name, ConvertToSeconds(GetMonotonicTime() - plan->start_time));
  }
  runner.Start(plan->start_time);
  std::this_thread::sleep_until(plan->start_time + plan->duration);
  runner.Stop();
  runner.Drain();
  runner.VerifyFiles();
  MountedJobResults results;
  results.totals = runner.CollectResults(results.rows);
  return ReplaceFile(path, Encode(results));
}

}  // namespace fairfs
