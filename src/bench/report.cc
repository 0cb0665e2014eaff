#include "bench/report.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "bench/summary_table.h"
#include "common/file_io.h"

namespace fairfs {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobMeasurements, fragment_count, retry_count, client_wait_us,
                                   queue_time_us, disk_time_us, striped_operation_count, stretch_sum,
                                   rotation_wait_us, unissued_count, sample_count, sample_mismatch_count,
                                   sample_error_count, first_error)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ResourceUsage, benchmark_cores, storage_cores, metadata_cores,
                                   disk_busy_fraction, seeks_per_disk_s, flushes_per_disk_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RelayResult, mib_s, cpu_s_per_gib)

namespace {

using Json = nlohmann::json;

constexpr int kReportVersion = 1;

struct JobSummary {
  uint64_t bytes = 0;  // Of the successful requests that ended within the measured time.
  std::vector<uint64_t> bytes_by_second;
  std::array<uint64_t, 4> status_counts{};
  std::vector<int64_t> latencies_us;  // Sorted.

  uint64_t CountStatus(TraceStatus status) const { return status_counts.at(static_cast<size_t>(status)); }

  double GetLatencyMs(double quantile) const {
    if (latencies_us.empty()) return 0;
    const auto rank = static_cast<size_t>(std::ceil(quantile * static_cast<double>(latencies_us.size())));
    return static_cast<double>(latencies_us[rank - 1]) / 1000;
  }
};

std::vector<JobSummary> SummarizeTrace(const Workload& workload, const std::vector<TraceRow>& rows) {
  const size_t second_count = std::chrono::ceil<std::chrono::seconds>(workload.duration).count();
  std::vector<JobSummary> summaries(workload.jobs.size(),
                                    {.bytes_by_second = std::vector<uint64_t>(second_count)});
  for (const TraceRow& row : rows) {
    JobSummary& summary = summaries[row.job];
    ++summary.status_counts.at(static_cast<size_t>(row.status));
    summary.latencies_us.push_back(row.end_us - row.start_us);
    if (row.status != TraceStatus::kOk || row.end_us >= workload.duration / 1us) continue;
    summary.bytes += row.bytes;
    summary.bytes_by_second[row.end_us / 1'000'000] += row.bytes;
  }
  for (JobSummary& summary : summaries) std::ranges::sort(summary.latencies_us);
  return summaries;
}

double Divide(double dividend, double divisor) { return divisor == 0 ? 0 : dividend / divisor; }

Json BuildJobReport(const JobSpec& job, const JobSummary& summary, const JobMeasurements& totals,
                    uint64_t all_bytes) {
  const double active_seconds = ConvertToSeconds(job.schedule.GetActiveDuration());
  const auto get_mean_ms = [&](uint64_t total_us) {
    return Divide(total_us / 1000.0, totals.fragment_count);
  };
  const double latency_sum_us =
      std::accumulate(summary.latencies_us.begin(), summary.latencies_us.end(), 0.0);
  return {{"name", job.name},
          {"weight", job.weight},
          {"bytes", summary.bytes},
          {"bytes_by_second", summary.bytes_by_second},
          {"mib_s", Divide(summary.bytes, active_seconds) / kMiB},
          {"limit_mib_s", nullptr},
          {"share", Divide(summary.bytes, all_bytes)},
          {"requests",
           {{"ok", summary.CountStatus(TraceStatus::kOk)},
            {"retryable", summary.CountStatus(TraceStatus::kRetryable)},
            {"error", summary.CountStatus(TraceStatus::kError)},
            {"mismatch", summary.CountStatus(TraceStatus::kMismatch)}}},
          {"latency_ms",
           {{"mean", Divide(latency_sum_us / 1000, summary.latencies_us.size())},
            {"p50", summary.GetLatencyMs(0.5)},
            {"p99", summary.GetLatencyMs(0.99)},
            {"p999", summary.GetLatencyMs(0.999)},
            {"max", summary.GetLatencyMs(1)}}},
          {"mean_wait_ms",
           {{"client", get_mean_ms(totals.client_wait_us)},
            {"queue", get_mean_ms(totals.queue_time_us)},
            {"disk", get_mean_ms(totals.disk_time_us)}}},
          {"stretch", totals.striped_operation_count == 0
                          ? Json(nullptr)
                          : Json(Divide(totals.stretch_sum, totals.striped_operation_count))},
          {"totals", totals}};
}

Json BuildReport(const Workload& workload, const RunResults& results) {
  const std::vector<JobSummary> summaries = SummarizeTrace(workload, results.rows);
  uint64_t all_bytes = 0;
  for (const JobSummary& summary : summaries) all_bytes += summary.bytes;
  Json report = {{"version", kReportVersion},
                 {"name", workload.name},
                 {"seed", workload.seed},
                 {"duration_s", ConvertToSeconds(workload.duration)},
                 {"worker_index", results.worker_index},
                 {"worker_count", results.worker_count},
                 {"start_unix_us", results.start_unix_us},
                 {"mib_s", Divide(all_bytes, ConvertToSeconds(workload.duration)) / kMiB}};
  report["segment_move_count"] = results.segment_move_count;
  if (const std::optional<ResourceUsage>& usage = results.usage) {
    report["usage"] = *usage;
    report["cpu_s_per_gib"] = Divide(usage->benchmark_cores + usage->storage_cores + usage->metadata_cores,
                                     report["mib_s"].get<double>() * kMiB / kGiB);
  }
  if (results.relay) report["relay"] = *results.relay;
  for (size_t index = 0; index < summaries.size(); ++index) {
    Json job = BuildJobReport(workload.jobs[index], summaries[index], results.totals[index], all_bytes);
    if (!results.limits.empty()) job["limit_mib_s"] = results.limits[index] / kMiB;
    report["jobs"].push_back(std::move(job));
  }
  return report;
}

Result<void> CheckCorrectness(const RunResults& results) {
  JobMeasurements totals;
  for (const JobMeasurements& job_totals : results.totals) totals.Add(job_totals);
  const auto count_status = [&](TraceStatus status) -> uint64_t {
    return std::ranges::count(results.rows, status, &TraceRow::status);
  };
  const uint64_t mismatch_count = count_status(TraceStatus::kMismatch) + totals.sample_mismatch_count;
  const uint64_t error_count = count_status(TraceStatus::kError) + totals.sample_error_count;
  fmt::print("{} requests and {} read-back samples: {} mismatches, {} errors, {} retryable errors\n",
             results.rows.size(), totals.sample_count, mismatch_count, error_count,
             count_status(TraceStatus::kRetryable));
  if (!results.cluster_failure.empty())
    return MakeError(ErrorCode::kUnavailable, "{}", results.cluster_failure);
  if (mismatch_count + error_count == 0) return {};
  return MakeError(mismatch_count != 0 ? ErrorCode::kCorrupt : ErrorCode::kIoError,
                   "the run had {} mismatches and {} errors", mismatch_count, error_count);
}

// Reads everything but the trace.
Result<RunResults> ReadReport(const std::string& path, const Workload& workload) {
  const Result<std::string> text = ReadSmallFile(path, kGiB);
  if (!text) return ForwardError(text);
  try {
    const Json report = Json::parse(*text);
    if (report.at("version") != kReportVersion || report.at("name") != workload.name ||
        report.at("jobs").size() != workload.jobs.size() ||
        report.at("duration_s") != ConvertToSeconds(workload.duration)) {
      return MakeError(ErrorCode::kInvalidArgument, "{} is not a report of workload {} with duration_s = {}",
                       path, workload.name, ConvertToSeconds(workload.duration));
    }
    RunResults results{.worker_index = report.at("worker_index"),
                       .worker_count = report.at("worker_count"),
                       .start_unix_us = report.at("start_unix_us")};
    for (const Json& job : report.at("jobs")) {
      results.totals.push_back(job.at("totals").get<JobMeasurements>());
      results.limits.push_back(job.at("limit_mib_s").is_null() ? 0
                                                               : job.at("limit_mib_s").get<double>() * kMiB);
    }
    return results;
  } catch (const Json::exception& error) {
    return MakeError(ErrorCode::kInvalidArgument, "{}: {}", path, error.what());
  }
}

}  // namespace

Result<void> PublishResults(const Workload& workload, RunResults& results, const std::string& directory) {
  const Json report = BuildReport(workload, results);
  PrintSummary(workload, results, report);
  Result<void> correctness = CheckCorrectness(results);
  FAIRFS_RETURN_IF_ERROR(WriteTrace(directory + "/trace.csv", workload, results.rows));
  FAIRFS_RETURN_IF_ERROR(ReplaceFile(directory + "/report.json",
                                     report.dump(2, ' ', false, Json::error_handler_t::replace) + "\n"));
  if (!results.dashboard.empty())
    FAIRFS_RETURN_IF_ERROR(ReplaceFile(directory + "/report.html", results.dashboard));
  return correctness;
}

Result<RunResults> MergeResults(const Workload& workload, const std::vector<std::string>& directories) {
  RunResults merged{.totals = std::vector<JobMeasurements>(workload.jobs.size())};
  std::set<uint32_t> worker_indexes;
  for (const std::string& directory : directories) {
    const Result<RunResults> part = ReadReport(directory + "/report.json", workload);
    if (!part) return ForwardError(part);
    if (part->worker_count != directories.size() || !worker_indexes.insert(part->worker_index).second) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "{} is from worker {}/{}; pass each worker's directory once", directory,
                       part->worker_index, part->worker_count);
    }
    if (worker_indexes.size() > 1 && part->start_unix_us != merged.start_unix_us) {
      return MakeError(ErrorCode::kInvalidArgument, "{} and {} have different start times", directory,
                       directories[0]);
    }
    merged.start_unix_us = part->start_unix_us;
    merged.limits = part->limits;
    for (size_t job = 0; job < workload.jobs.size(); ++job) merged.totals[job].Add(part->totals[job]);
    FAIRFS_RETURN_IF_ERROR(ReadTrace(directory + "/trace.csv", workload, merged.rows));
  }
  return merged;
}

}  // namespace fairfs
