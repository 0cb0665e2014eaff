#include "admin/interval.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <span>

#include "common/escape_text.h"

namespace fairfs {
namespace {

constexpr double kPromisedShareFraction = 0.8;
constexpr double kMinBackloggedTimeFraction = 0.8;

double Divide(double dividend, double divisor) { return divisor > 0 ? dividend / divisor : 0; }

uint64_t CountRequests(const JobInterval& job) {
  return std::accumulate(job.latencies.begin(), job.latencies.end(), uint64_t{0});
}

double ComputeP99Milliseconds(const JobInterval& job) {
  const uint64_t request_count = CountRequests(job);
  uint64_t count = 0;
  for (size_t bucket = 0; bucket < job.latencies.size() && request_count != 0; ++bucket) {
    count += job.latencies[bucket];
    if (100 * count >= 99 * request_count) return 1e3 * GetBucketLimitSeconds(bucket);
  }
  return 0;
}

// By Little's law, this total queue time means one queued request for each of the job's disks.
double ComputeBacklogQueueTime(const JobInterval& job, double duration_s) {
  return duration_s * std::max(job.disk_count, 1U);
}

// Returns why `job` receives less than its weight would give it, or an empty string if it does not.
std::string_view ExplainShortfall(const JobInterval& job, double duration_s) {
  if (job.delivered_cost >= kPromisedShareFraction * job.weighted_cost) return "";
  if (job.limit_bytes_per_s > 0 && job.bytes >= kPromisedShareFraction * job.limit_bytes_per_s * duration_s)
    return "limit";
  if (job.entitled_cost >= kPromisedShareFraction * job.weighted_cost &&
      job.delivered_cost < kPromisedShareFraction * job.entitled_cost) {
    return "below_entitlement";
  }
  // Without the excess, one stall of a server does not count as a backlog throughout the interval.
  const bool is_backlogged = job.queue_time_s - job.excess_queue_time_s >=
                             kMinBackloggedTimeFraction * ComputeBacklogQueueTime(job, duration_s);
  const bool has_unused_server = std::ranges::count(job.server_bytes, 0) != 0;
  return is_backlogged && has_unused_server ? "layout" : "in_flight";
}

}  // namespace

void JobInterval::Append(const JobInterval& later) {
  if (!later.name.empty()) name = later.name;
  if (later.node_count != 0) {
    user = later.user;
    node_count = later.node_count;
  }
  if (later.weight) {
    weight = later.weight;
    limit_bytes_per_s = later.limit_bytes_per_s;
    disk_count = later.disk_count;
  }
  bytes += later.bytes;
  std::ranges::transform(latencies, later.latencies, latencies.begin(), std::plus());
  metadata_request_count += later.metadata_request_count;
  reply_count += later.reply_count;
  overdue_count += later.overdue_count;
  client_wait_s += later.client_wait_s;
  queue_time_s += later.queue_time_s;
  excess_queue_time_s += later.excess_queue_time_s;
  disk_time_s += later.disk_time_s;
  server_bytes.resize(std::max(server_bytes.size(), later.server_bytes.size()));
  std::ranges::transform(later.server_bytes, server_bytes, server_bytes.begin(), std::plus());
  delivered_cost += later.delivered_cost;
  entitled_cost += later.entitled_cost;
  weighted_cost += later.weighted_cost;
}

void Interval::ComputeExcessQueueTimes() {
  for (auto& [id, job] : jobs)
    job.excess_queue_time_s = std::max(0.0, job.queue_time_s - ComputeBacklogQueueTime(job, duration_s));
}

void Interval::Append(const Interval& later) {
  end_time = later.end_time;
  duration_s += later.duration_s;
  total_cost += later.total_cost;
  for (const auto& [id, job] : later.jobs) jobs[id].Append(job);
}

Json DescribeJob(const Interval& interval, JobId id) {
  const JobInterval& job = interval.jobs.at(id);
  const auto compute_rate = [&](double sum) { return Divide(sum, interval.duration_s); };
  Json server_rates = Json::array();
  for (const uint64_t bytes : job.server_bytes) server_rates.push_back(std::llround(compute_rate(bytes)));
  return {{"name", job.name.empty() ? fmt::format("#{:016x}", id) : EscapeText(job.name)},
          {"user", EscapeText(job.user)},
          {"node_count", job.node_count},
          {"weight", job.weight ? Json(*job.weight) : Json()},
          {"weight_share", Divide(job.weighted_cost, interval.total_cost)},
          {"entitled_share", Divide(job.entitled_cost, interval.total_cost)},
          {"delivered_share", Divide(job.delivered_cost, interval.total_cost)},
          {"shortfall_cause", ExplainShortfall(job, interval.duration_s)},
          {"bytes_per_s", compute_rate(job.bytes)},
          {"requests_per_s", compute_rate(CountRequests(job))},
          {"metadata_requests_per_s", compute_rate(job.metadata_request_count)},
          {"overdue_requests_per_s", compute_rate(job.overdue_count)},
          {"in_flight_request_count", compute_rate(job.queue_time_s + job.disk_time_s)},
          {"p99_ms", ComputeP99Milliseconds(job)},
          {"client_wait_ms", Divide(1e3 * job.client_wait_s, job.reply_count)},
          {"queue_wait_ms", Divide(1e3 * job.queue_time_s, job.reply_count)},
          {"disk_wait_ms", Divide(1e3 * job.disk_time_s, job.reply_count)},
          {"server_bytes_per_s", std::move(server_rates)}};
}

std::vector<JobId> SelectJobs(const Interval& interval, size_t max_count) {
  struct Candidate {
    JobId id;
    uint64_t bytes = 0;
    double latency_ms = 0;
  };
  std::vector<Candidate> candidates;
  for (const auto& [id, job] : interval.jobs) {
    const bool is_starved = job.bytes == 0 && job.entitled_cost > job.delivered_cost;
    candidates.push_back(
        {id, job.bytes, is_starved ? std::numeric_limits<double>::infinity() : ComputeP99Milliseconds(job)});
  }
  std::ranges::stable_sort(candidates, std::greater(), &Candidate::bytes);
  if (candidates.size() > max_count) {
    std::ranges::stable_sort(std::span(candidates).subspan(max_count / 4), std::greater(),
                             &Candidate::latency_ms);
    candidates.resize(max_count);
    std::ranges::stable_sort(candidates, std::greater(), &Candidate::bytes);
  }
  std::vector<JobId> ids(candidates.size());
  std::ranges::transform(candidates, ids.begin(), &Candidate::id);
  return ids;
}

Json DescribeJobs(const Interval& interval, size_t max_count) {
  Json jobs = Json::array();
  for (const JobId id : SelectJobs(interval, max_count)) jobs.push_back(DescribeJob(interval, id));
  return jobs;
}

}  // namespace fairfs
