// fairfs_simulate: runs seeded simulations in worker processes, so that a crash fails only its own seed.
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <map>

#include "simulation/random_run.h"

namespace fairfs {
namespace {

constexpr uint32_t kMaxJobCount = 256;
constexpr uint64_t kReplayPeriod = 16;  // Each seed that is a multiple of this is run twice.
constexpr unsigned kSeedTimeoutSeconds = 600;

struct Options {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  uint32_t job_count = 1;
  RunOptions run;
  spdlog::level::level_enum log_level = spdlog::level::off;
};

// In memory that the workers share.
struct Progress {
  std::atomic<uint64_t> started_count;
  std::atomic<uint64_t> failed_count;
  std::atomic<uint64_t> operation_count;
  std::atomic<uint64_t> event_count;
  std::atomic<uint64_t> base_count;
  std::atomic<uint64_t> virtual_ms;
  std::array<std::atomic<uint64_t>, kFaultNames.size()> fault_counts;
  std::array<std::atomic<uint64_t>, kMaxJobCount> running_seeds;
  // For each worker, the highest RunReport::max_healthy_latency and its seed.
  std::array<std::pair<Duration, uint64_t>, kMaxJobCount> slowest_runs;
};

void ReportFailure(Progress& progress, uint64_t seed, std::string_view description) {
  ++progress.failed_count;
  fmt::print("seed {} failed: {}\n", seed, description);
  std::fflush(stdout);
}

void RunWorker(const Options& options, uint32_t worker_index, Progress& progress) {
  for (uint64_t index = 0; (index = progress.started_count++) < options.seed_count;) {
    const uint64_t seed = options.first_seed + index;
    progress.running_seeds[worker_index] = seed;
    alarm(kSeedTimeoutSeconds);
    RunReport report = RunSimulation(seed, options.run);
    const bool is_replayed = seed % kReplayPeriod == 0 && options.log_level == spdlog::level::off;
    if (is_replayed && RunSimulation(seed, options.run).digest != report.digest) {
      report.violations.emplace_back("a second run of the seed differs from the first");
    }
    if (!report.violations.empty())
      ReportFailure(progress, seed, fmt::to_string(fmt::join(report.violations, "\n")));
    auto& slowest_run = progress.slowest_runs[worker_index];
    slowest_run = std::max(slowest_run, {report.max_healthy_latency, seed});
    progress.operation_count += report.operation_count;
    progress.event_count += report.event_count;
    progress.base_count += report.base_count;
    progress.virtual_ms += report.virtual_time / 1ms;
    for (size_t kind = 0; kind < kFaultNames.size(); ++kind)
      progress.fault_counts[kind] += report.fault_counts[kind];
  }
}

void RunWorkers(const Options& options, Progress& progress) {
  std::map<pid_t, uint32_t> workers;
  const auto start_worker = [&](uint32_t worker_index) {
    const pid_t pid = fork();
    FAIRFS_CHECK(pid >= 0);
    if (pid == 0) {
      RunWorker(options, worker_index, progress);
      std::exit(0);
    }
    workers[pid] = worker_index;
  };
  for (uint32_t worker_index = 0; worker_index < options.job_count; ++worker_index)
    start_worker(worker_index);
  while (!workers.empty()) {
    int status = 0;
    const auto worker = workers.extract(wait(&status));
    if (!worker || status == 0) continue;
    ReportFailure(progress, progress.running_seeds[worker.mapped()],
                  WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "the worker exited with an error");
    if (progress.started_count < options.seed_count) start_worker(worker.mapped());
  }
}

int RunSeeds(const Options& options) {
  spdlog::set_level(options.log_level);
  void* memory = mmap(nullptr, sizeof(Progress), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  FAIRFS_CHECK(memory != MAP_FAILED);
  Progress& progress = *new (memory) Progress();
  if (options.seed_count == 1) {
    RunWorker(options, 0, progress);  // In this process, for a debugger.
  } else {
    RunWorkers(options, progress);
  }
  fmt::print("{} of {} seeds failed; {} operations, {} events, {} bases, {} s of virtual time\nfaults:",
             progress.failed_count.load(), options.seed_count, progress.operation_count.load(),
             progress.event_count.load(), progress.base_count.load(), progress.virtual_ms / 1000);
  for (size_t kind = 0; kind < kFaultNames.size(); ++kind) {
    fmt::print(" {} {}", kFaultNames[kind], progress.fault_counts[kind].load());
  }
  const auto [latency, seed] = std::ranges::max(progress.slowest_runs);
  fmt::print("\nthe slowest operation in a healthy cluster took {} ms, with seed {}\n", latency / 1ms, seed);
  return progress.failed_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace fairfs

int main(int argc, char** argv) {
  using namespace fairfs;
  Options options;
  std::string bug_name = kPlantedBugNames.front();
  std::string log_level = "off";
  CLI::App app("Runs fairfs clusters under faults in virtual time, and checks what their clients see.");
  app.add_option("--first-seed", options.first_seed)->capture_default_str();
  app.add_option("--seed-count", options.seed_count)->capture_default_str()->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count, "Worker processes")
      ->capture_default_str()
      ->check(CLI::Range(1U, kMaxJobCount));
  app.add_option("--planted-bug", bug_name, "A bug that the checks should detect")
      ->check(CLI::IsMember(std::vector<std::string>(kPlantedBugNames.begin(), kPlantedBugNames.end())));
  app.add_flag("--move-pressure", options.run.has_move_pressure,
               "Makes the leader move segments all the time");
  app.add_flag("--flash", options.run.has_flash, "Adds flash drives, which often claim to be full");
  app.add_flag("--migration", options.run.has_migration,
               "Migrates the files to erasure-coded bases all the time");
  app.add_flag("--slow-links", options.run.has_slow_links, "Makes large payloads wait for credit");
  app.add_flag("--no-disk-return", options.run.restarts_after_disk_failure,
               "Ends each disk failure with a restart of its server");
  app.add_option("--log-level", log_level, "info: faults and membership; debug: operations; trace: messages")
      ->check(CLI::IsMember({"off", "info", "debug", "trace"}));
  CLI11_PARSE(app, argc, argv);
  options.run.bug =
      static_cast<PlantedBug>(std::ranges::find(kPlantedBugNames, bug_name) - kPlantedBugNames.begin());
  options.log_level = spdlog::level::from_str(log_level);
  return RunSeeds(options);
}
