// The state of one job on one disk.
#pragma once

#include "scheduler/coscheduler.h"
#include "scheduler/service_estimator.h"
#include "scheduler/tag_queue.h"
#include "scheduler/tuning.h"

namespace fairfs {

// A job's use of one disk: sums over one round, or rates per second.
struct FlowUse {
  double cost = 0;
  double bytes = 0;
  double seconds = 0;
  double read_seconds = 0;
  double displaced_seconds = 0;  // The seeks back to the log that follow this job's isolated reads.
  double backlog_seconds = 0;    // With queued or deferred requests.
};

// An exponential average of rates, whose first samples are not diluted by the time before them.
struct FlowAverage : FlowUse {
  double sample_weight = 0;

  void AddRound(const FlowUse& sums, double round_seconds, double decay) {
    sample_weight = sample_weight * decay + (1 - decay);
    for (const auto member : {&FlowUse::cost, &FlowUse::bytes, &FlowUse::seconds, &FlowUse::read_seconds,
                              &FlowUse::displaced_seconds, &FlowUse::backlog_seconds}) {
      this->*member += (1 - decay) / sample_weight * (sums.*member / round_seconds - this->*member);
    }
  }
};

// The application bytes that a job has requested and not yet received. A copy of a write counts half.
struct InFlightEstimate {
  // For this disk.
  double queued_bytes = 0;
  double deferred_bytes = 0;             // Valid until Flow::deferral_end_time.
  double round_client_byte_seconds = 0;  // The sizes of the open round's arrivals, times their client waits.
  double client_bytes = 0;               // The recent mean of what waits in the clients.
  double pending_bytes = 0;              // See JobUsage.
  // For the cluster. The first two are the counters of the latest round.
  double cluster_pending_bytes = 0;
  double cluster_bytes_per_s = 0;
  double total_bytes = 0;  // Rises at once, and falls gradually.
};

// A job whose requests gather at this disk has them admitted whatever its debt, and the deadline serves them.
// Its clients then delay its other requests. See fair_queue_bottleneck.cc.
struct GatheringState {
  // The disk time that slow requests have recently taken beyond the job's share.
  double overdraft_seconds = 0;
  bool may_overdraw = false;
  TimePoint overdraft_time = TimePoint::min();  // The latest round with `may_overdraw`.
  double round_slow_seconds = 0;                // The disk time of slow requests in the open round.
  // The first and the latest service of a slow request, in a period without a long gap.
  TimePoint slow_start_time;
  TimePoint slow_end_time = TimePoint::min();
  double peak_share_cost_per_s = 0;  // A decaying maximum of JobTags::GetShareCostPerSecond.
  // The job has little in flight for its limit, or had for a share that has just fallen.
  bool is_throttled = false;
  bool has_end_to_end_deadline = false;    // See QueueHead.
  double min_latency_seconds = 0;          // What this disk asks for.
  double cluster_min_latency_seconds = 0;  // The highest that any disk asks for.
};

struct Flow : JobTags {
  using JobTags::JobTags;

  ServiceEstimator estimator;
  CoscheduledJob coscheduling;
  bool is_suspended = false;
  bool is_listed = false;                            // Among the flows that each round updates.
  TimePoint active_time = TimePoint::min();          // The latest activity on this disk.
  TimePoint cluster_active_time = TimePoint::min();  // The same on any disk.
  TimePoint backlog_time;  // Since when the job has had a head that `round` does not count.
  TimePoint deferral_end_time;
  Duration max_deferred_wait{};  // The age of the oldest request among those deferred recently.
  TimePoint max_deferred_wait_expiry_time;
  // The queued requests of a background job count as having arrived no earlier than this.
  TimePoint aging_start_time;
  // The arrival and start times of the recent requests that waited in their clients. Both increase, because a
  // request hides the earlier arrivals that started later.
  std::vector<std::pair<TimePoint, TimePoint>> delayed_requests;

  // The next request is assumed to be like the latest one.
  double request_cost = 0;
  double request_seconds = 0;
  double request_bytes = 0;  // A copy of a write counts half.
  // What is left of a request that found its job below its limit and without a queue. If it waited for the
  // limit after its first slice, other disks would not learn of the rest and would admit more.
  double exempt_bytes = 0;
  TimePoint next_urgent_time = TimePoint::min();  // See FairQueue::AdmitUrgentWrite.
  double queued_cost = 0;
  double reserved_cost = 0;   // Admitted in this round, and not yet in the engine.
  double queued_seconds = 0;  // The disk time of both.
  double seek_cost = 0;       // Charged for the latest seek beyond the bytes that have been read since.
  bool is_reading = false;
  double disk_phase = 0;  // See Entitlement.

  double round_wait_cost = 0;  // See JobUsage::wait_cost_per_s.
  // Decaying sums of the counters.
  double cluster_cost = 0;
  double cluster_bytes = 0;
  double cluster_wait_cost = 0;
  double cluster_disk_count = 0;
  double cluster_contended_disk_count = 0;
  double cluster_sample_weight = 0;

  InFlightEstimate in_flight;
  GatheringState gathering;

  FlowUse round;
  FlowAverage average;
  double entitled_fraction = 1;  // Of the disk's time, if the job is backlogged.

  // Returns the first entry of `delayed_requests` that arrived at `arrival_time` or later.
  auto FindDelayedRequest(TimePoint arrival_time) const {
    return std::ranges::lower_bound(delayed_requests, std::pair(arrival_time, TimePoint::min()));
  }
  // Returns by how much the start of the oldest queued request precedes `arrival_time`.
  Duration GetClientWait(TimePoint arrival_time) const {
    const auto entry = FindDelayedRequest(arrival_time);
    return entry == delayed_requests.end() ? 0s : std::max<Duration>(arrival_time - entry->second, 0s);
  }
  // Returns the wait of the oldest queued request, including at most `max_client_wait` in its client.
  double GetWaitSeconds(TimePoint now, Duration max_client_wait = kMaxClientAge) const {
    if (!head()) return 0;
    const TimePoint arrival_time = head()->arrival_time;
    return ConvertToSeconds(now - arrival_time + std::min(GetClientWait(arrival_time), max_client_wait));
  }
  // Returns the wait of the oldest request that is queued or deferred here.
  double GetMaxWaitSeconds(TimePoint now) const {
    return std::max(ConvertToSeconds(max_deferred_wait), GetWaitSeconds(now, Duration::max()));
  }
  double GetMeanWaitSeconds() const { return cluster_wait_cost / (cluster_cost + 1); }
  // Returns the lower of the ratios here and in the cluster. An estimate of service that is too high would
  // stop a job below its limit, whereas the counters correct one that is too low.
  double GetBytesPerCost() const {
    const double local_ratio = average.cost > 1 ? average.bytes / average.cost : 1;
    return cluster_cost > 1 ? std::min(local_ratio, cluster_bytes / cluster_cost) : local_ratio;
  }
  double GetSecondsPerCost() const {
    return (average.seconds * average.sample_weight + request_seconds) /
           (average.cost * average.sample_weight + request_cost);
  }
  // Returns the flow's weight in the competition for disk time, given its weight for cost.
  double GetTimeWeight(double weight) const {
    return weight * GetSecondsPerCost() / estimator.GetMultiplier();
  }
};

}  // namespace fairfs
