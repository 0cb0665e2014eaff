// fairfs_inject_faults: runs a local cluster under load and faults, and checks what its clients saw.
#include <CLI/CLI.hpp>
#include <csignal>
#include <filesystem>

#include "faults/process_faults.h"
#include "faults/recorded_load.h"
#include "history/checker.h"

namespace fairfs {
namespace {

using Clock = std::chrono::steady_clock;

// Set by SIGINT and SIGTERM. The run then ends after the current fault, and stops its daemons.
volatile std::sig_atomic_t is_interrupted = 0;

struct Options {
  std::string directory;
  uint64_t seed = 1;
  size_t fault_count = kProcessFaults.size();
  uint32_t server_count = 4;
  std::vector<std::string> fault_names;
};

struct InjectedFault {
  std::string_view name;
  TimePoint begin;
  TimePoint end;
};

// Goes through the selected kinds in a new random order each time, so that all are equally frequent.
Result<void> InjectFaults(const Options& options, ProcessFaultInjector& injector, RecordedLoad& load,
                          std::vector<InjectedFault>& injected) {
  Random random(options.seed);
  std::vector<ProcessFault> remaining;
  while (injected.size() < options.fault_count) {
    if (is_interrupted != 0) return MakeError(ErrorCode::kCancelled, "interrupted by a signal");
    if (remaining.empty()) {
      std::ranges::copy_if(kProcessFaults, std::back_inserter(remaining), [&](const ProcessFault& fault) {
        return options.fault_names.empty() || std::ranges::count(options.fault_names, fault.name) != 0;
      });
    }
    std::swap(remaining.back(), remaining[random.DrawBelow(remaining.size())]);
    const ProcessFault fault = remaining.back();
    remaining.pop_back();
    const TimePoint begin = Clock::now();
    fmt::print(stderr, "time {:.3f}: fault {}, {}\n", ConvertToSeconds(begin.time_since_epoch()),
               injected.size() + 1, fault.name);
    FAIRFS_RETURN_IF_ERROR(injector.InjectFault(fault));
    load.WaitForStartedOperations();
    injected.push_back({fault.name, begin, Clock::now()});
  }
  return {};
}

void PrintStalls(const std::vector<InjectedFault>& injected, const RecordedLoad& load) {
  std::map<std::string_view, std::vector<Duration>> stalls;
  for (const InjectedFault& fault : injected) {
    const Operation slowest = load.FindSlowestOperation(fault.begin, fault.end);
    stalls[fault.name].push_back(slowest.GetLatency());
    fmt::print(stderr, "{} at time {:.3f}: {:.2f} s for {}\n", fault.name,
               ConvertToSeconds(fault.begin.time_since_epoch()), ConvertToSeconds(slowest.GetLatency()),
               DescribeOperation(slowest));
  }
  fmt::print("{:<20} {:>6} {:>15} {:>16}\n", "fault", "count", "median_stall_s", "longest_stall_s");
  for (auto& [name, durations] : stalls) {
    std::ranges::sort(durations);
    fmt::print("{:<20} {:>6} {:>15.2f} {:>16.2f}\n", name, durations.size(),
               ConvertToSeconds(durations[durations.size() / 2]), ConvertToSeconds(durations.back()));
  }
}

Result<void> RunOnCluster(const Options& options, const LocalCluster& cluster) {
  FAIRFS_RETURN_IF_ERROR(cluster.Start(cluster.ListDaemons()));
  ProcessFaultInjector injector(cluster, options.seed);
  RecordedLoad load(cluster.GetConfigPath(), options.seed);
  FAIRFS_RETURN_IF_ERROR(load.Start());
  std::vector<InjectedFault> injected;
  Result<void> result = InjectFaults(options, injector, load, injected);
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  load.Stop();
  if (result) result = load.ReadBack();
  PrintStalls(injected, load);
  const std::vector<Violation> violations = CheckHistory(load.history());
  for (const Violation& violation : violations) fmt::print("violation: {}\n", violation.description);
  fmt::print("{} faults, {} operations, {} violations\n", injected.size(), load.history().operations().size(),
             violations.size());
  if (!violations.empty())
    return MakeError(ErrorCode::kCorrupt, "the history has {} violations", violations.size());
  return result;
}

Result<void> RunTest(const Options& options) {
  Result<LocalCluster> cluster =
      LocalCluster::Create(options.directory, {.server_count = options.server_count,
                                               .disk_sizes = {256 * kMiB},
                                               .disk_model = DiskModelConfig{.seek_ms = 0.5}});
  FAIRFS_RETURN_IF_ERROR(cluster);
  cluster->SetProgram(std::filesystem::read_symlink("/proc/self/exe").replace_filename("fairfs"));
  Result<void> result = RunOnCluster(options, *cluster);
  FAIRFS_RETURN_IF_ERROR(LocalCluster::StopAll(options.directory));
  if (result) cluster->RemoveData();
  return result;
}

}  // namespace
}  // namespace fairfs

int main(int argc, char** argv) {
  using namespace fairfs;
  Options options;
  std::vector<std::string> known_names;
  known_names.reserve(kProcessFaults.size());
  for (const ProcessFault& fault : kProcessFaults) known_names.emplace_back(fault.name);
  CLI::App app("Runs a local cluster under load and faults, and checks what its clients see.");
  app.add_option("--dir", options.directory,
                 "A directory for a new cluster. Its data is kept after a failure.")
      ->required();
  app.add_option("--seed", options.seed)->capture_default_str();
  app.add_option("--fault-count", options.fault_count)->capture_default_str();
  app.add_option("--servers", options.server_count)->capture_default_str()->check(CLI::Range(3, 64));
  app.add_option("--faults", options.fault_names, "Default: all")
      ->delimiter(',')
      ->check(CLI::IsMember(known_names));
  CLI11_PARSE(app, argc, argv);
  for (const int signal_number : {SIGINT, SIGTERM})
    std::signal(signal_number, [](int) { is_interrupted = 1; });
  const Result<void> result = RunTest(options);
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  return result ? 0 : 1;
}
