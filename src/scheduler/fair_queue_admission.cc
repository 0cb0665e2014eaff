// The part of FairQueue that AdmissionController uses: forecasts and pacing.
#include <algorithm>

#include "scheduler/fair_queue.h"
#include "scheduler/tuning.h"

namespace fairfs {
namespace {

// See ComputePoolingFactor.
constexpr double kMaxPoolingFactor = 10;
constexpr double kPoolingFactorPerDisk = 0.5;
// Bounds what a client's RequestTag::client_wait adds to the counters.
constexpr Duration kMaxCountedLatency = 60s;

// The requests of a wide job gather at one disk after another. While it has no more than its share
// outstanding in all, a disk admits this multiple of its own part, and pacing keeps the job at its share.
double ComputePoolingFactor(const Flow& flow) {
  return flow.IsWithinShare()
             ? std::clamp(kPoolingFactorPerDisk * flow.cluster_usage.disk_count, 1.0, kMaxPoolingFactor)
             : 1;
}

ServiceForecast BuildForecast(double bytes_per_s, double delay_seconds) {
  return {.bytes = bytes_per_s * (ConvertToSeconds(kAdmittedWait) - std::max(delay_seconds, 0.0)),
          .bytes_per_s = bytes_per_s};
}

}  // namespace

ServiceForecast FairQueue::ForecastService(JobId job) {
  const TimePoint now = executor_.GetTime();
  Refresh(now);
  const Flow& flow = TouchFlow(job, now);
  const bool is_fair = options_.policy != SchedulingPolicy::kArrivalOrder;
  const double pooling_factor = is_fair ? ComputePoolingFactor(flow) : 1;
  ServiceForecast forecast =
      is_fair ? ForecastShare(flow, pooling_factor, now) : BuildForecast(flow.GetDiskBytesPerSecond(), 0);
  forecast.pooling_factor = pooling_factor;
  forecast.seek_time = costs_.seek_time * std::ssize(backlogged_flows_);
  forecast.streaming_bytes_per_s = costs_.streaming_bytes_per_s;
  forecast.disk_bytes_per_s = flow.GetDiskBytesPerSecond();
  return forecast;
}

ServiceForecast FairQueue::ForecastShare(const Flow& flow, double pooling_factor, TimePoint now) const {
  const double disk_bytes_per_s = flow.GetDiskBytesPerSecond();
  // A debt delays a job only if another one is waiting, and only as far as the counters have confirmed it.
  const double predicted_cost =
      flow.open_round.predicted.weight_cost + flow.reported_round.predicted.weight_cost;
  const double debt = flow.weight_tag - predicted_cost / flow.share.weight - virtual_time_;
  const double debt_seconds = backlogged_flows_.empty() ? 0 : debt / flow.tag_per_s;
  // Aging pays for the first part of a debt. From there the allowance falls, without pooling to 0 at
  // kAdmittedDebt.
  const double aged_seconds = kAgingFactor * ConvertToSeconds(kAdmittedWait);
  const double lost_fraction = (debt_seconds - aged_seconds) /
                               (ConvertToSeconds(kAdmittedDebt) - aged_seconds) /
                               std::max(1.0, pooling_factor / 2);
  ServiceForecast forecast = BuildForecast(flow.admitted_fraction * disk_bytes_per_s,
                                           lost_fraction * ConvertToSeconds(kAdmittedWait));

  const auto include_guarantee = [&](const ServiceForecast& guarantee) {
    if (guarantee.bytes > forecast.bytes) forecast = guarantee;
  };
  const double weight_sum = SumBackloggedWeights(flow);
  include_guarantee(BuildForecast(flow.floor_fraction * flow.share.weight / weight_sum * disk_bytes_per_s,
                                  (flow.floor_tag - floor_time_) * weight_sum));
  // The tags count half of each write.
  const double local_fraction = (flow.is_reading ? 1 : 2) / flow.multiplier;
  if (const double rate = flow.share.reservation_bytes_per_s; rate > 0) {
    include_guarantee(BuildForecast(std::min(rate * local_fraction, disk_bytes_per_s),
                                    ConvertToSeconds(flow.reservation_tag - now)));
  }
  if (const double rate = flow.share.limit_bytes_per_s; rate > 0) {
    const ServiceForecast limit =
        BuildForecast(rate * local_fraction, ConvertToSeconds(flow.limit_tag - now));
    if (limit.bytes < forecast.bytes) forecast = limit;
    // Until the job's width is known, more than one request for each disk could overrun the limit at the
    // deadline.
    if (flow.is_starting && options_.policy == SchedulingPolicy::kGlobal)
      forecast.bytes = std::min(forecast.bytes, 0.0);
  }
  return forecast;
}

void FairQueue::RecordDeferral(const RequestTag& tag) {
  const TimePoint now = executor_.GetTime();
  TouchFlow(tag.job, now).pacer.RecordArrival(tag, /*is_deferred=*/true, now);
}

Duration FairQueue::PaceCompletion(const RequestTag& tag, uint64_t bytes, Duration server_time) {
  const Duration latency = std::clamp<Duration>(tag.client_wait, 0s, kMaxCountedLatency) + server_time;
  return TouchFlow(tag.job, executor_.GetTime()).pacer.PaceCompletion(bytes, tag.stripe_width, latency);
}

}  // namespace fairfs
