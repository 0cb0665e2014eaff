#include "admin/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include "admin/history.h"

namespace fairfs {
namespace {

constexpr size_t kMaxJobCount = 1000;

using Labels = std::vector<prometheus::ClientMetric::Label>;

struct MetricField {
  const char* name;
  const char* field;
  const char* help;
  double scale = 1;
};

constexpr auto kJobMetrics = std::to_array<MetricField>({
    {"job_weight", "weight", "The job's effective weight."},
    {"job_weight_share", "weight_share", "The job's fraction of the weights of all active jobs."},
    {"job_entitled_share", "entitled_share",
     "The fraction of all service that the job is owed and asks for."},
    {"job_delivered_share", "delivered_share", "The fraction of all service that the job receives."},
    {"job_bytes_per_second", "bytes_per_s", "The job's application bandwidth."},
    {"job_requests_per_second", "requests_per_s", "The job's completed requests."},
    {"job_metadata_requests_per_second", "metadata_requests_per_s",
     "The job's requests to the metadata leader."},
    {"job_in_flight_requests", "in_flight_request_count",
     "The mean number of the job's requests in storage servers."},
    {"job_nodes", "node_count", "The machines from which the job has recently sent metadata requests."},
    {"job_overdue_requests_per_second", "overdue_requests_per_s",
     "Requests that took over 2 s after admission."},
    {"job_p99_latency_seconds", "p99_ms", "The 99th percentile of the job's request latency.", 1e-3},
    {"job_client_wait_seconds", "client_wait_ms", "The mean wait of a request in its client.", 1e-3},
    {"job_queue_wait_seconds", "queue_wait_ms", "The mean wait of a request in the fair queue.", 1e-3},
    {"job_disk_wait_seconds", "disk_wait_ms", "The mean time from dispatch to reply.", 1e-3},
});

constexpr auto kDiskMetrics = std::to_array<MetricField>({
    {"disk_up", "is_up", "Whether the disk is online."},
    {"disk_slow", "is_slow", "Whether the disk is much slower than its peers."},
    {"disk_capacity_bytes", "capacity_bytes", "The disk's space for file data."},
    {"disk_free_bytes", "free_bytes", "The unused part of that space."},
    {"disk_utilization_ratio", "utilization", "The fraction of the time for which the disk is busy."},
    {"disk_read_errors_total", "read_error_count", "Reads that failed or had a bad checksum."},
});

constexpr auto kPoolMetrics = std::to_array<MetricField>({
    {"pool_disks", "disk_count", "The pool's disks that are not removed."},
    {"pool_disks_up", "up_disk_count", "Those that are online."},
    {"pool_capacity_bytes", "capacity_bytes", "The space of the pool's disks for file data."},
    {"pool_free_bytes", "free_bytes", "The unused part of that space on active disks that are up."},
    {"pool_utilization_ratio", "utilization", "The mean fraction of the time for which its disks are busy."},
    {"pool_replica_groups", "group_count", "The replica groups in the pool."},
    {"pool_spilling_jobs", "spilling_job_count", "The jobs that have used up their part of a flash drive."},
});

class MetricList {
 public:
  void AddValue(std::string_view name, const char* help, Labels labels, const Json& value, double scale = 1) {
    const std::string full_name = fmt::format("fairfs_{}", name);
    if (families_.empty() || families_.back().name != full_name) {
      families_.push_back(
          {full_name, help,
           name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge});
    }
    prometheus::ClientMetric& metric = families_.back().metric.emplace_back();
    metric.label = std::move(labels);
    metric.counter.value = metric.gauge.value =
        value.is_boolean() ? static_cast<double>(value.get<bool>()) : scale * value.get<double>();
  }

  std::string Serialize() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace

std::string FormatMetrics(const Json& sample, const Interval& interval, Duration sample_age) {
  MetricList metrics;
  metrics.AddValue("sample_age_seconds", "The time since the monitor last sampled the cluster.", {},
                   ConvertToSeconds(sample_age));
  if (sample_age > kStaleSampleAge) return metrics.Serialize();
  const Json jobs = DescribeJobs(interval, kMaxJobCount);
  metrics.AddValue("omitted_jobs", "The number of active jobs that have no series.", {},
                   interval.jobs.size() - jobs.size());
  metrics.AddValue("metadata_leader_up", "Whether a metadata leader answers.", {}, sample["has_leader"]);
  metrics.AddValue("problems", "The number of problems that fairfs status lists.", {},
                   sample["problems"].size());
  for (const MetricField& metric : kJobMetrics) {
    for (const Json& job : jobs) {
      if (job[metric.field].is_null()) continue;
      metrics.AddValue(metric.name, metric.help, {{"job_name", job["name"]}}, job[metric.field],
                       metric.scale);
    }
  }
  if (!sample["has_leader"].get<bool>()) return metrics.Serialize();
  for (const Json& server : sample["metadata_servers"]) {
    metrics.AddValue("metadata_server_up", "Whether the server answers the leader.",
                     {{"address", server["address"]}}, server["is_up"]);
  }
  for (const auto& [state, count] : sample["groups"].items()) {
    metrics.AddValue("replica_groups", "The number of replica groups in each state.", {{"state", state}},
                     count);
  }
  const Json& stripes = sample["stripes"];
  for (const char* state : {"total", "degraded", "critical", "lost"})
    metrics.AddValue("stripes", "The number of stripes of encoded data.", {{"state", state}}, stripes[state]);
  metrics.AddValue("chunk_repair_remaining_bytes", "The chunks that are yet to be rebuilt or moved.", {},
                   stripes["remaining_bytes"]);
  metrics.AddValue("chunk_repair_bytes_total", "The chunks that the running servers have rebuilt or moved.",
                   {}, stripes["repaired_bytes"]);
  metrics.AddValue("files", "The number of inodes.", {}, sample["usage"]["file_count"]);
  for (const MetricField& metric : kPoolMetrics) {
    for (const Json& pool : sample["pools"])
      metrics.AddValue(metric.name, metric.help, {{"pool", pool["name"]}}, pool[metric.field]);
  }
  for (const MetricField& metric : kDiskMetrics) {
    for (const Json& disk : sample["disks"]) {
      if (disk["mode"] == "removed" || disk[metric.field].is_null()) continue;
      metrics.AddValue(metric.name, metric.help,
                       {{"disk", disk["id"].dump()}, {"server", disk["server"].dump()}}, disk[metric.field]);
    }
  }
  return metrics.Serialize();
}

}  // namespace fairfs
