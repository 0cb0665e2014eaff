#include "bench/summary_table.h"

#include <nlohmann/json.hpp>

#include "common/escape_text.h"

namespace fairfs {
namespace {

using Json = nlohmann::json;

void PrintJobRow(const Json& job, size_t name_width) {
  const double rate = job["mib_s"];
  const double limit = job["limit_mib_s"].is_null() ? 0 : job["limit_mib_s"].get<double>();
  const Json& latency = job["latency_ms"];
  const Json& wait = job["mean_wait_ms"];
  fmt::print(
      "{:<{}} {:>6g} {:>9.2f} {:>9} {:>8} {:>5.1f}% {:>7.1f} {:>7.1f} {:>7.1f} {:>7.1f} {:>7.1f} {:>7.1f} "
      "{:>7}\n",
      EscapeText(job["name"].get<std::string>()), name_width, job["weight"].get<double>(), rate,
      limit > 0 ? fmt::format("{:.2f}", limit) : "-",
      limit > 0 ? fmt::format("{:.1f}%", 100 * rate / limit) : "-", 100 * job["share"].get<double>(),
      latency["p50"].get<double>(), latency["p99"].get<double>(), latency["max"].get<double>(),
      wait["client"].get<double>(), wait["queue"].get<double>(), wait["disk"].get<double>(),
      job["stretch"].is_null() ? "-" : fmt::format("{:.2f}", job["stretch"].get<double>()));
}

}  // namespace

void PrintSummary(const Workload& workload, const RunResults& results, const Json& report) {
  size_t name_width = 3;
  for (const JobSpec& job : workload.jobs) name_width = std::max(name_width, EscapeText(job.name).size());
  fmt::print("\n{:<{}} {:^23} {:^23}\n", "", name_width + 43, "latency (ms)", "mean wait (ms)");
  fmt::print(
      "{:<{}} weight     MiB/s     limit of limit  share     p50     p99     max  client   queue    disk "
      "stretch\n",
      "job", name_width);
  for (const Json& job : report["jobs"]) PrintJobRow(job, name_width);
  fmt::print("\n{}: {:.1f} MiB/s in all over {:g} s\n", EscapeText(workload.name),
             report["mib_s"].get<double>(), ConvertToSeconds(workload.duration));
  if (const std::optional<ResourceUsage>& usage = results.usage) {
    fmt::print(
        "CPU cores: {:.1f} benchmark and clients, {:.1f} storage, {:.1f} metadata and etcd; {:.2f} s for "
        "each GiB\n",
        usage->benchmark_cores, usage->storage_cores, usage->metadata_cores,
        report["cpu_s_per_gib"].get<double>());
    if (usage->disk_busy_fraction > 0) {
      fmt::print("Each disk: {:.1f}% busy, {:.1f} seeks/s, {:.1f} flushes/s\n",
                 100 * usage->disk_busy_fraction, usage->seeks_per_disk_s, usage->flushes_per_disk_s);
    }
  }
  if (results.relay) {
    fmt::print("Plain TCP relay: {:.1f} MiB/s, {:.2f} s of CPU time for each GiB\n", results.relay->mib_s,
               results.relay->cpu_s_per_gib);
  }
  if (results.segment_move_count != 0) fmt::print("Segment moves: {}\n", results.segment_move_count);
  for (size_t index = 0; index < workload.jobs.size(); ++index) {
    const JobSpec& job = workload.jobs[index];
    const JobMeasurements& totals = results.totals[index];
    const double rotation_fraction = totals.rotation_wait_us / 1e6 / job.process_count / job.queue_depth /
                                     ConvertToSeconds(workload.duration);
    if (rotation_fraction >= 0.01) {
      fmt::print("{}: writers waited {:.0f}% of the time for older files\n", EscapeText(job.name),
                 100 * rotation_fraction);
    }
    if (totals.unissued_count != 0) {
      fmt::print("{}: {} arrivals found no free process in time\n", EscapeText(job.name),
                 totals.unissued_count);
    }
    if (!totals.first_error.empty())
      fmt::print("{}: first error: {}\n", EscapeText(job.name), EscapeText(totals.first_error));
  }
}

}  // namespace fairfs
