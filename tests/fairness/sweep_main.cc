// Measures random mixes against the ideal allocation, and prints one CSV row for each.
#include <CLI/CLI.hpp>

#include "fairness/simulation.h"

namespace fairfs {
namespace {

void PrintJobs(Simulation& simulation, Duration begin, Duration end) {
  const std::vector<FairnessJob>& jobs = simulation.scenario().jobs;
  const std::vector<double> ideal_rates = simulation.ComputeMeasuredIdealRates();
  for (size_t index = 0; index < jobs.size(); ++index) {
    const FairnessJob& job = jobs[index];
    std::vector<double> shares;
    for (Duration time = 0s; time + 3s <= end; time += 3s)
      shares.push_back(simulation.GetRate(index, time, time + 3s) / ideal_rates[index]);
    fmt::print(
        "# {} {} weight {:.1f} disks {}+{} zipf {} {}x{} KiB: {:.2f} of {:.2f} MiB/s, p50 {:.2f} s, slowest "
        "{:.2f} s, admitted {:.2f} s, each 3 s {:.2f}\n",
        index, job.IsWriter() ? "write" : "read", job.settings.weight, job.first_disk, job.disk_count,
        job.zipf_exponent, job.process_count, job.request_size / kKiB,
        simulation.GetRate(index, begin, end) / ideal_rates[index], ideal_rates[index] / kMiB,
        ConvertToSeconds(simulation.GetLatencyPercentile(index, 0.5)),
        ConvertToSeconds(simulation.GetLatencyPercentile(index, 1)),
        ConvertToSeconds(simulation.GetMaxQueueTime(index)), fmt::join(shares, " "));
  }
  fmt::print("# utilization");
  for (size_t index = 0; index < simulation.scenario().disks.size(); ++index) {
    fmt::print(" {:.2f}", ConvertToSeconds(simulation.GetBusyTime(index)) / ConvertToSeconds(end - begin));
  }
  fmt::print("\n");
}

void PrintGroups(const MixResult& result) {
  for (const GroupResult& group : result.groups) {
    fmt::print("# group of {:.0f} requests: share {:.3f}, promised {:.3f}, jobs {}\n",
               group.owed_request_count, group.min_share, group.min_promised_share,
               fmt::join(group.job_indexes, " "));
  }
}

}  // namespace
}  // namespace fairfs

int main(int argc, char** argv) {
  using namespace fairfs;
  uint64_t first_seed = 1;
  uint64_t count = 20;
  int warmup_s = 9;
  int rotation_count = 2;
  int duration_s = 20;
  MixLimits limits;
  SchedulerOptions options;
  bool is_per_server = false;
  bool is_placement_load_aware = true;
  bool is_verbose = false;
  CLI::App app("Compares the scheduler with the weighted max-min allocation on random mixes of jobs.");
  app.add_option("--first-seed", first_seed);
  app.add_option("--count", count);
  app.add_option("--warmup-s", warmup_s)->check(CLI::Range(0, 3600));
  app.add_option("--rotations", rotation_count, "New files during the warmup")->check(CLI::Range(0, 100));
  app.add_option("--duration-s", duration_s)->check(CLI::Range(10, 3600));
  app.add_option("--min-disks", limits.min_disk_count)->check(CLI::Range(2, 10000));
  app.add_option("--max-disks", limits.max_disk_count)->check(CLI::Range(2, 10000));
  app.add_option("--max-jobs", limits.max_job_count)->check(CLI::Range(2, 10000));
  const std::map<std::string, DiskModel> models = {
      {"reference", kReferenceDisk}, {"nearline", kNearlineDisk}, {"flash", kFlashDisk}};
  app.add_option_function<std::string>(
         "--disk-model", [&](const std::string& name) { limits.disk_model = models.at(name); },
         "By default, each mix draws a model")
      ->check(CLI::IsMember(models));
  app.add_option("--disk-rate", limits.disk_bytes_per_s,
                 "Replaces the disks' bandwidth, and scales their caches")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false));
  app.add_flag("--per-server", is_per_server);
  app.add_flag("!--no-notes", options.is_notes_enabled);
  app.add_flag("!--no-counters", options.is_counters_enabled);
  app.add_flag("!--no-placement", is_placement_load_aware);
  app.add_flag("!--no-aging", options.is_aging_enabled);
  app.add_flag("!--no-admission", options.is_admission_enabled);
  app.add_flag("--verbose", is_verbose, "Print each job");
  CLI11_PARSE(app, argc, argv);
  if (is_per_server) options.policy = SchedulingPolicy::kPerServer;

  fmt::print(
      "seed,disks,disk_mib_s,jobs,min_promised_share,min_share,worst_job,throughput_ratio,max_queue_s,max_"
      "latency_s,deadline_fraction,min_individual_share\n");
  for (uint64_t seed = first_seed; seed < first_seed + count; ++seed) {
    FairnessScenario scenario = GenerateMix(seed, limits);
    scenario.options = options;
    scenario.is_placement_load_aware = is_placement_load_aware;
    Simulation simulation(scenario);
    const MixResult result = MeasureMix(simulation, warmup_s * 1s, duration_s * 1s, rotation_count);
    fmt::print("{},{},{},{},{:.3f},{:.3f},{},{:.3f},{:.2f},{:.2f},{:.4f},{:.3f}\n", seed,
               scenario.disks.size(), scenario.disks[0].bandwidth_bytes_per_s / kMiB, scenario.jobs.size(),
               result.min_promised_share, result.min_share, result.worst_job_index, result.throughput_ratio,
               ConvertToSeconds(result.max_queue_time), ConvertToSeconds(result.max_latency),
               result.deadline_fraction, result.min_individual_share);
    if (is_verbose) {
      PrintJobs(simulation, warmup_s * 1s, (warmup_s + duration_s) * 1s);
      PrintGroups(result);
    }
    std::fflush(stdout);
  }
}
