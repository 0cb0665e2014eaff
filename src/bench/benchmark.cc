#include "bench/benchmark.h"

#include <sys/resource.h>

#include <future>
#include <iostream>
#include <thread>

#include "admin/monitor.h"
#include "bench/disk_files.h"
#include "bench/fault_injection.h"
#include "bench/job_runner.h"
#include "bench/report_page.h"
#include "client/threaded_client.h"
#include "common/available_memory.h"
#include "common/parallel_tasks.h"
#include "common/parse.h"
#include "migration/blocking_migration.h"

namespace fairfs {
namespace {

constexpr size_t kParallelJobCount = 32;
// Lets the job table reach the servers, and the load of the preparation decay in their reports.
constexpr Duration kSettlingTime = 1s;
// Also lets the jobs' processes start their threads and open their files.
constexpr Duration kMountedStartDelay = 10s;
constexpr char kInputPrefix[] = "input";

Result<void> RemoveTree(Client& client, const std::string& path) {
  const Result<std::vector<DirectoryEntry>> entries = client.List(path);
  if (!entries) return entries.error().code == ErrorCode::kNotFound ? Result<void>() : ForwardError(entries);
  for (const DirectoryEntry& entry : *entries) {
    const std::string child = path + "/" + entry.name;
    FAIRFS_RETURN_IF_ERROR(entry.attributes.type == FileType::kDirectory ? RemoveTree(client, child)
                                                                         : client.Unlink(child));
  }
  return client.RemoveDirectory(path);
}

// Input files stand for old data, which has left the write pool.
Result<void> MigrateDirectory(Client& client, const std::string& path) {
  const Result<std::vector<DirectoryEntry>> entries = client.List(path);
  FAIRFS_RETURN_IF_ERROR(entries);
  std::vector<FileId> files;
  for (const DirectoryEntry& entry : *entries) files.push_back(FileId{entry.attributes.inode});
  for (const Result<void>& result : MigrateFiles(GetRuntime(client), files, [](uint64_t) {}))
    FAIRFS_RETURN_IF_ERROR(result);
  return {};
}

Result<void> CheckBuffersFit(const JobSpec& job, uint32_t process_count) {
  const uint64_t available_bytes = GetAvailableMemory();
  const uint64_t buffer_bytes = CountBufferBytes(job, process_count);
  if (buffer_bytes <= available_bytes) return {};
  return MakeError(ErrorCode::kLimitExceeded,
                   "job {}: processes x queue_depth x request_size is {}, and {} of memory is available",
                   job.name, FormatSize(buffer_bytes), FormatSize(available_bytes));
}

// Runs `function` for all runners in parallel.
void VisitRunners(std::deque<JobRunner>& runners, void (JobRunner::*function)()) {
  std::ignore = RunInParallel(runners.size(), kParallelJobCount, [&](size_t index) {
    (runners[index].*function)();
    return Result<void>();
  });
}

// Runs the measured time, and waits for the requests in flight. `monitor_client` may be null.
Result<void> RunJobs(const Workload& workload, std::deque<JobRunner>& runners, TimePoint start_time,
                     const LocalCluster* cluster, const std::vector<pid_t>& child_ids,
                     std::unique_ptr<AdminClient> monitor_client, RunResults& results,
                     std::optional<History>& history) {
  for (JobRunner& runner : runners) runner.Start(start_time);
  std::future<Result<void>> faults = std::async(std::launch::async, [&] {
    return cluster != nullptr ? InjectFaults(*cluster, workload.faults, start_time) : Result<void>();
  });
  std::this_thread::sleep_until(start_time);
  std::optional<Monitor> monitor;
  if (monitor_client) monitor.emplace(std::move(monitor_client), /*retention=*/std::nullopt);
  // A restarted daemon's counters start again from zero.
  const bool is_usage_measured = cluster != nullptr && workload.faults.empty();
  const ResourceUsage initial_totals =
      is_usage_measured ? SampleResourceTotals(*cluster, child_ids) : ResourceUsage();
  std::this_thread::sleep_until(start_time + workload.duration);
  std::ranges::for_each(runners, &JobRunner::Stop);
  if (is_usage_measured) {
    results.usage =
        ComputeResourceUsage(initial_totals, SampleResourceTotals(*cluster, child_ids), workload.duration);
  }
  if (monitor) history = monitor->StopSampling();
  Result<void> injected = faults.get();
  VisitRunners(runners, &JobRunner::Drain);
  return injected;
}

}  // namespace

ProcessRange AssignProcesses(const JobSpec& job, size_t job_index, WorkerId worker) {
  const bool is_indivisible = job.barrier_every != 0 || (job.OverwritesFiles() && !job.has_file_per_process);
  const uint64_t worker_count = is_indivisible ? 1 : std::min(worker.count, job.process_count);
  // Each job starts at another worker, so that small jobs spread out.
  const uint64_t rank = (worker.index + worker.count - job_index % worker.count) % worker.count;
  if (rank >= worker_count) return {};
  const auto first = static_cast<uint32_t>(rank * job.process_count / worker_count);
  const auto end = static_cast<uint32_t>((rank + 1) * job.process_count / worker_count);
  return {first, end - first, static_cast<uint32_t>(worker_count)};
}

Benchmark::Benchmark(const Workload& workload, ClientOptions options, std::unique_ptr<Client> client,
                     std::string remote_directory)
    : workload_(workload),
      options_(std::move(options)),
      client_(std::move(client)),
      remote_directory_(std::move(remote_directory)) {}

Result<Benchmark> Benchmark::Connect(const Workload& workload, const std::string& config_path,
                                     std::string remote_directory) {
  ClientOptions options{
      .config_path = config_path, .job = "bench.verify", .timeout = workload.request_timeout};
  Result<std::unique_ptr<Client>> client = Client::Connect(options);
  if (!client) return ForwardError(client);
  return Benchmark(workload, std::move(options), std::move(*client), std::move(remote_directory));
}

JobAssignment Benchmark::BuildAssignment(size_t job_index, ProcessRange range,
                                         std::string file_prefix) const {
  return {.job_index = static_cast<uint16_t>(job_index),
          .first_process = range.first,
          .process_count = range.count,
          .worker_count = range.worker_count,
          .seed = MixBits(MixBits(workload_.seed) + job_index),
          .directory = fmt::format("{}/job-{}", remote_directory_, job_index),
          .file_prefix = std::move(file_prefix)};
}

Result<void> Benchmark::Prepare() {
  FAIRFS_RETURN_IF_ERROR(RemoveFiles());
  FAIRFS_RETURN_IF_ERROR(client_->MakeDirectory(remote_directory_));
  return RunInParallel(workload_.jobs.size(), kParallelJobCount,
                       [&](size_t index) { return PrepareJob(index); });
}

Result<void> Benchmark::PrepareJob(size_t job_index) {
  const JobSpec& job = workload_.jobs[job_index];
  const JobSpec preparation = job.BuildPreparation();
  JobAssignment assignment = BuildAssignment(job_index, {.count = preparation.process_count}, kInputPrefix);
  FAIRFS_RETURN_IF_ERROR(client_->SetJob(job.name, {.weight = job.weight}));
  FAIRFS_RETURN_IF_ERROR(client_->MakeDirectory(assignment.directory));
  FAIRFS_RETURN_IF_ERROR(client_->SetLayout(assignment.directory, job.layout));
  if (job.CreatesFiles()) return {};
  FAIRFS_RETURN_IF_ERROR(CheckBuffersFit(preparation, preparation.process_count));
  JobRunner runner(preparation, assignment, *client_);
  FAIRFS_RETURN_IF_ERROR(runner.Open(options_));
  runner.Start(GetMonotonicTime());
  FAIRFS_RETURN_IF_ERROR(runner.WaitUntilFinished());
  if (!workload_.MigratesInputs() || !job.layout.servers.empty()) return {};
  return MigrateDirectory(*client_, assignment.directory);
}

Result<RunResults> Benchmark::Run(WorkerId worker, std::optional<WallTime> start_time,
                                  const LocalCluster* local_cluster, MountedJobs* mounted_jobs) {
  const std::string output_prefix =
      fmt::format("output{}", start_time.value_or(WallTime()).time_since_epoch() / 1ms);
  std::deque<JobRunner> runners;
  std::vector<MountedJobPlan> plans;
  std::vector<size_t> job_indexes;
  for (size_t index = 0; index < workload_.jobs.size(); ++index) {
    const JobSpec& job = workload_.jobs[index];
    const ProcessRange range = AssignProcesses(job, index, worker);
    if (range.count == 0) continue;
    FAIRFS_RETURN_IF_ERROR(CheckBuffersFit(job, range.count));
    JobAssignment assignment =
        BuildAssignment(index, range, job.CreatesFiles() ? output_prefix : kInputPrefix);
    job_indexes.push_back(index);
    if (mounted_jobs != nullptr) {
      plans.push_back({job, std::move(assignment), options_, workload_.duration});
    } else {
      FAIRFS_RETURN_IF_ERROR(runners.emplace_back(job, std::move(assignment), *client_).Open(options_));
    }
  }
  Result<std::unique_ptr<AdminClient>> monitor_client;
  if (!start_time) monitor_client = AdminClient::Connect(options_.config_path);
  if (!monitor_client) return ForwardError(monitor_client);
  const WallTime now = std::chrono::system_clock::now();
  const Duration delay =
      start_time.value_or(now + (plans.empty() ? kSettlingTime : kMountedStartDelay)) - now;
  const TimePoint run_start_time = GetMonotonicTime() + delay;
  if (delay < 0s) {
    return MakeError(ErrorCode::kDeadlineExceeded, "the worker was ready {:.1f} s after --start-time",
                     ConvertToSeconds(-delay));
  }
  for (MountedJobPlan& plan : plans)
    FAIRFS_RETURN_IF_ERROR(mounted_jobs->StartJob(std::move(plan), run_start_time));
  RunResults results{.totals = std::vector<JobMeasurements>(workload_.jobs.size()),
                     .worker_index = worker.index,
                     .worker_count = worker.count,
                     .start_unix_us = (now + delay).time_since_epoch() / 1us};
  std::cerr << fmt::format("Running {} for {:g} s\n", workload_.name, ConvertToSeconds(workload_.duration));
  std::optional<History> history;
  FAIRFS_RETURN_IF_ERROR(
      RunJobs(workload_, runners, run_start_time, local_cluster,
              mounted_jobs != nullptr ? mounted_jobs->ListProcessIds() : std::vector<pid_t>(),
              std::move(*monitor_client), results, history));
  VisitRunners(runners, &JobRunner::VerifyFiles);
  for (size_t index = 0; index < runners.size(); ++index) {
    results.totals[job_indexes[index]] = runners[index].CollectResults(results.rows);
  }
  for (size_t index = 0; index < plans.size(); ++index) {
    Result<JobMeasurements> totals = mounted_jobs->CollectResults(index, results.rows);
    if (!totals) return ForwardError(totals);
    results.totals[job_indexes[index]] = std::move(*totals);
  }
  if (history) {
    results.segment_move_count = history->health().value("segment_move_count", uint64_t{0});
    results.dashboard = RenderReportPage(workload_, results, std::move(*history));
  }
  return results;
}

Result<void> Benchmark::RemoveFiles() { return RemoveTree(*client_, remote_directory_); }

}  // namespace fairfs
