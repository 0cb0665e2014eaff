// fairfs bench run|check|prepare|clean|merge
#include <absl/random/random.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <filesystem>
#include <iostream>

#include "bench/benchmark.h"
#include "bench/fault_injection.h"
#include "bench/physical_limit.h"
#include "bench/temporary_cluster.h"
#include "cli/commands.h"
#include "common/file_io.h"
#include "protocol/object.h"

namespace fairfs {
namespace {

constexpr uint32_t kMaxWorkerCount = 100'000;
constexpr uint32_t kMaxMountCount = 1000;
constexpr uint64_t kMaxRelayStreamCount = 1024;
constexpr Duration kRelayDuration = 3s;
constexpr double kMaxStartDelaySeconds = 86'400;

struct BenchArguments {
  std::string workload_path;
  std::vector<std::string> settings;
  std::string cluster_path;
  std::string output_directory;
  std::string disk_directory;
  std::optional<std::string> worker;
  std::optional<double> start_time;
  uint32_t mount_count = 0;
  bool runs_relay = false;
  std::vector<std::string> worker_directories;
};

struct Inputs {
  Workload workload;
  std::optional<ClusterConfig> cluster;
};

Result<Inputs> LoadInputs(const BenchArguments& arguments) {
  Inputs inputs;
  if (!arguments.cluster_path.empty()) {
    Result<ClusterConfig> cluster = LoadClusterConfig(arguments.cluster_path);
    if (!cluster) return ForwardError(cluster);
    inputs.cluster = std::move(*cluster);
  }
  Result<Workload> workload =
      LoadWorkload(arguments.workload_path, arguments.settings, inputs.cluster ? &*inputs.cluster : nullptr);
  if (!workload) return ForwardError(workload);
  inputs.workload = std::move(*workload);
  return inputs;
}

// The steps of a distributed run find each other's files by the workload's name.
std::string GetSharedDirectory(const Workload& workload) {
  return fmt::format("/fairfs-bench-{:016x}", MakeJobId(workload.name));
}

Result<WorkerId> ParseWorkerId(const std::string& text) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits('/', 1));
  WorkerId worker;
  if (absl::SimpleAtoi(parts.first, &worker.index) && absl::SimpleAtoi(parts.second, &worker.count) &&
      worker.index < worker.count && worker.count <= kMaxWorkerCount) {
    return worker;
  }
  return MakeError(ErrorCode::kInvalidArgument, "--worker {}: expected I/N with 0 <= I < N <= {}", text,
                   kMaxWorkerCount);
}

Result<RunResults> RunBenchmark(const BenchArguments& arguments, Benchmark& benchmark,
                                const std::string& config_path, WorkerId worker,
                                const LocalCluster* cluster) {
  if (arguments.mount_count > kMaxMountCount)
    return MakeError(ErrorCode::kInvalidArgument, "--mounts {} exceeds {}", arguments.mount_count,
                     kMaxMountCount);
  MountedJobs mounted_jobs(std::filesystem::absolute(arguments.output_directory) / "mounts");
  FAIRFS_RETURN_IF_ERROR(mounted_jobs.StartMounts(config_path, arguments.mount_count));
  std::optional<WallTime> start_time;
  if (arguments.start_time) start_time = WallTime(ConvertFromSeconds(*arguments.start_time));
  return benchmark.Run(worker, start_time, cluster, arguments.mount_count == 0 ? nullptr : &mounted_jobs);
}

Result<RunResults> RunWorker(const BenchArguments& arguments, const Inputs& inputs) {
  if (!arguments.worker || !arguments.start_time || !inputs.cluster) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a worker needs all of --worker, --start-time and --cluster");
  }
  const Result<WorkerId> worker = ParseWorkerId(*arguments.worker);
  if (!worker) return ForwardError(worker);
  const double now = ConvertToSeconds(std::chrono::system_clock::now().time_since_epoch());
  if (!(*arguments.start_time > now && *arguments.start_time < now + kMaxStartDelaySeconds)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--start-time {}: expected a Unix time within a day after {:.0f}", *arguments.start_time,
                     now);
  }
  const Workload& workload = inputs.workload;
  if (!workload.faults.empty()) spdlog::warn("workers do not inject the workload's faults");
  Result<Benchmark> benchmark =
      Benchmark::Connect(workload, arguments.cluster_path, GetSharedDirectory(workload));
  if (!benchmark) return ForwardError(benchmark);
  Result<RunResults> results = RunBenchmark(arguments, *benchmark, arguments.cluster_path, *worker, nullptr);
  if (results) results->limits = ComputePhysicalLimits(workload, *inputs.cluster);
  return results;
}

Result<RunResults> RunOnExistingCluster(const BenchArguments& arguments, const Inputs& inputs) {
  const std::string& config_path = arguments.cluster_path;
  const Workload& workload = inputs.workload;
  const Result<LocalCluster> cluster = LocalCluster::Open(std::filesystem::path(config_path).parent_path());
  const bool is_local = cluster && cluster->config().name == inputs.cluster->name &&
                        cluster->FindProcess({DaemonKind::kStorage, 0});
  if (!workload.faults.empty() && !is_local) {
    return MakeError(ErrorCode::kUnsupported,
                     "faults need a running cluster from 'fairfs cluster up', not {}", config_path);
  }
  if (!workload.disk_model &&
      std::ranges::count(workload.faults, FaultAction::kPowerLoss, &FaultSpec::action) != 0) {
    return MakeError(ErrorCode::kUnsupported, "power_loss needs modelled disks, which {} lacks", config_path);
  }
  Result<Benchmark> benchmark = Benchmark::Connect(
      workload, config_path, fmt::format("/fairfs-bench-{:016x}", absl::Uniform<uint64_t>(absl::BitGen())));
  if (!benchmark) return ForwardError(benchmark);
  const Result<void> prepared = benchmark->Prepare();
  Result<RunResults> results =
      prepared ? RunBenchmark(arguments, *benchmark, config_path, {}, is_local ? &*cluster : nullptr)
               : ForwardError(prepared);
  if (results) results->limits = ComputePhysicalLimits(workload, *inputs.cluster);
  if (const Result<void> removed = benchmark->RemoveFiles(); !removed) {
    spdlog::warn("cannot remove the benchmark's files: {}", removed.error().message);
  }
  return results;
}

Result<RunResults> RunOnTemporaryCluster(const BenchArguments& arguments, const Workload& workload) {
  const auto temporary =
      TemporaryCluster::Start(workload, arguments.output_directory, arguments.disk_directory);
  if (!temporary) return ForwardError(temporary);
  const LocalCluster& cluster = (*temporary)->cluster();
  Result<Benchmark> benchmark =
      Benchmark::Connect(workload, cluster.GetConfigPath(), GetSharedDirectory(workload));
  if (!benchmark) return ForwardError(benchmark);
  std::cerr << fmt::format("Preparing input files\n");
  FAIRFS_RETURN_IF_ERROR(benchmark->Prepare());
  Result<RunResults> results = RunBenchmark(arguments, *benchmark, cluster.GetConfigPath(), {}, &cluster);
  if (!results) return results;
  if (workload.disk_model) results->limits = ComputePhysicalLimits(workload, cluster.config());
  results->cluster_failure = FindUnexpectedExit(cluster, workload.faults);
  return results;
}

RelayOptions ChooseRelayOptions(const JobSpec& job) {
  const uint64_t payload_size = std::min<uint64_t>(job.request_size, kMaxStripeUnit);
  const uint64_t stream_count =
      DivideRoundingUp(job.request_size, payload_size) * job.process_count * job.queue_depth;
  return {static_cast<uint32_t>(std::min(stream_count, kMaxRelayStreamCount)), payload_size,
          job.GetWriteFraction() >= 0.5, kRelayDuration};
}

Result<void> RunWorkload(const BenchArguments& arguments, const Inputs& inputs) {
  FAIRFS_RETURN_IF_ERROR(CreateDirectories(arguments.output_directory));
  if (inputs.cluster && inputs.workload.scheduler != SchedulerConfig() &&
      inputs.workload.scheduler != inputs.cluster->scheduler) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the scheduler settings in [cluster] differ from those in {}", arguments.cluster_path);
  }
  Result<RunResults> results = arguments.worker || arguments.start_time ? RunWorker(arguments, inputs)
                               : inputs.cluster ? RunOnExistingCluster(arguments, inputs)
                                                : RunOnTemporaryCluster(arguments, inputs.workload);
  if (!results) return ForwardError(results);
  if (arguments.runs_relay) {
    const Result<RelayResult> relay = RunTcpRelay(ChooseRelayOptions(inputs.workload.jobs.front()));
    if (relay) results->relay = *relay;
    if (!relay) spdlog::warn("the report has no relay: {}", relay.error().message);
  }
  return PublishResults(inputs.workload, *results, arguments.output_directory);
}

Result<void> CheckWorkload(const BenchArguments&, const Inputs& inputs) {
  const Workload& workload = inputs.workload;
  fmt::print("{}: {:g} s, {} servers, {} faults\n", workload.name, ConvertToSeconds(workload.duration),
             workload.server_count, workload.faults.size());
  for (const JobSpec& job : workload.jobs) {
    fmt::print("{}: weight {:g}, {} processes, requests of {} bytes ({:g}% writes), files of {} bytes\n",
               job.name, job.weight, job.process_count, job.request_size, 100 * job.GetWriteFraction(),
               job.file_size);
  }
  return {};
}

template <Result<void> (Benchmark::*Step)()>
Result<void> RunStep(const BenchArguments& arguments, const Inputs& inputs) {
  Result<Benchmark> benchmark =
      Benchmark::Connect(inputs.workload, arguments.cluster_path, GetSharedDirectory(inputs.workload));
  if (!benchmark) return ForwardError(benchmark);
  return ((*benchmark).*Step)();
}

Result<void> MergeWorkers(const BenchArguments& arguments, const Inputs& inputs) {
  Result<RunResults> results = MergeResults(inputs.workload, arguments.worker_directories);
  if (!results) return ForwardError(results);
  FAIRFS_RETURN_IF_ERROR(CreateDirectories(arguments.output_directory));
  return PublishResults(inputs.workload, *results, arguments.output_directory);
}

void RegisterCommands(Command root) {
  const Command bench = root.AddSubcommand("bench", "Run a workload file, and verify and measure it");
  auto arguments = std::make_shared<BenchArguments>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               Result<void> (*action)(const BenchArguments&, const Inputs&)) {
    const Command command = bench.AddSubcommand(name, description);
    command.AddRequiredOption("WORKLOAD", arguments->workload_path, "The workload file")
        .AddOption("--set", arguments->settings,
                   "Override a key: duration_s=5, cluster.policy=arrival, job.0.weight=2")
        .SetAction([arguments, action](const GlobalOptions&) -> Result<void> {
          const Result<Inputs> inputs = LoadInputs(*arguments);
          return inputs ? action(*arguments, *inputs) : ForwardError(inputs);
        });
    return command;
  };
  const std::string cluster_help = "The cluster file of a running cluster";
  const std::string output_help = "The directory for trace.csv and report.json";
  add_command("run", "Run the workload, on a cluster of its own unless --cluster is given", RunWorkload)
      .AddRequiredOption("-o,--output", arguments->output_directory, output_help)
      .AddOption("--cluster", arguments->cluster_path, cluster_help)
      .AddOption("--disk-dir", arguments->disk_directory,
                 "The directory for disk files (default /dev/shm if modelled)")
      // Both are off because they need more than the default run. Use --mounts, which needs FUSE and a thread
      // for each request, to include the kernel's cost (journal/burst-profile.md). Use --relay, which adds a
      // second run, to tell the cost of TCP from that of fairfs (journal/io-threads.md).
      .AddOption("--mounts", arguments->mount_count, "Run the jobs with system calls on this many new mounts")
      .AddOption("--relay", arguments->runs_relay,
                 "Afterwards pass the first job's messages through a plain TCP relay")
      .AddOption("--worker", arguments->worker, "Run only part I/N of the workload, after 'bench prepare'")
      .AddOption("--start-time", arguments->start_time, "The Unix time at which all workers start");
  add_command("check", "Validate the workload file and list its jobs", CheckWorkload)
      .AddOption("--cluster", arguments->cluster_path, cluster_help);
  add_command("prepare", "Set the weights and write the input files for workers",
              RunStep<&Benchmark::Prepare>)
      .AddRequiredOption("--cluster", arguments->cluster_path, cluster_help);
  add_command("clean", "Remove the files that workers used", RunStep<&Benchmark::RemoveFiles>)
      .AddRequiredOption("--cluster", arguments->cluster_path, cluster_help);
  add_command("merge", "Combine the output of all workers", MergeWorkers)
      .AddRequiredOption("DIRECTORY", arguments->worker_directories, "The output directory of each worker")
      .AddRequiredOption("-o,--output", arguments->output_directory, output_help)
      .AddOption("--cluster", arguments->cluster_path, "The cluster file that the workers used");
  auto plan_path = std::make_shared<std::string>();
  bench.AddSubcommand("job", "Run one job on mounts; 'bench run --mounts' starts this")
      .AddRequiredOption("PLAN", *plan_path, "The file with the job's plan")
      .SetAction([plan_path](const GlobalOptions&) { return RunMountedJob(*plan_path); });
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
