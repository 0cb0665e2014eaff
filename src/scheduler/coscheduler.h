// Protects jobs of blocking ranks, for which the first position in each queue is not enough: their next
// request arrives only after the previous one has completed on all of its disks. journal/blocking-jobs.md has
// the alternatives.
#pragma once

#include <array>
#include <vector>

#include "scheduler/job_usage.h"
#include "scheduler/job_weights.h"

namespace fairfs {

// One job's state in the Coscheduler of one disk.
class CoscheduledJob {
 public:
  // `latency` is the sum over the job's requests that have completed here since the previous call.
  void RecordLatency(Duration latency) { round_latency_seconds_ += ConvertToSeconds(latency); }
  void RecordService(double cost, WallTime now);
  // Completes `usage` for a round of `round_time` that ends `now`. The job had queued or deferred requests
  // for `backlog_seconds` of it.
  void CloseRound(Duration round_time, double backlog_seconds, WallTime now, JobUsage& usage);
  // `usage` is the cluster-wide sum for the latest round.
  void ApplyCounters(const JobUsage& usage, Duration round_time, TimePoint now);

  void ClearPlan() { suspension_end_ = protection_end_ = {}; }
  bool HasSuspension() const { return suspension_end_ > 0s; }
  bool IsSuspended(WallTime now) const;
  // Returns the time until IsSuspended changes. Requires HasSuspension.
  Duration GetTimeToTransition(WallTime now) const;
  double cost_per_s() const { return cost_per_s_; }
  double bytes_per_s() const { return bytes_per_s_; }
  // Returns the part of the disk that the job can get, if weights alone give it `fraction`.
  double LimitEntitlement(double fraction) const;

 private:
  friend class Coscheduler;

  // Service in one part of the periods, as decaying sums over rounds and disks.
  struct ServiceSums {
    double cost = 0;
    double disk_seconds = 0;
  };

  // Returns the job's rate while it is protected over its rate otherwise, or std::nullopt during a trial.
  std::optional<double> GetSpeedup() const;
  // Returns the job's bytes per second while it is protected, or infinity during a trial.
  double GetProtectedRate() const;

  // The plan. The job is suspended from the start of each period until `suspension_end_`, and then runs while
  // competitors are suspended for its sake until `protection_end_`.
  Duration suspension_end_{};
  Duration protection_end_{};
  double protected_disk_fraction_ = 0;  // The time used by the jobs for which it is suspended.

  double round_latency_seconds_ = 0;
  double round_protected_cost_ = 0;
  double request_count_ = 0;  // The mean number of incomplete requests on this disk.
  // The same for each quarter of the period. A new job has not paused in any.
  std::array<double, 4> quarter_request_counts_{1, 1, 1, 1};

  // The rest follows from the counters, so the job's disks agree.
  double cost_per_s_ = 0;  // Averages that start at 0, so a new job's first requests do not put it ahead.
  double bytes_per_s_ = 0;
  double disk_count_ = 1;
  double occupancy_ = 0;  // The part of the time in which its average disk has an incomplete request.
  ServiceSums protected_service_;
  ServiceSums unprotected_service_;
  Duration trial_delay_{};
  TimePoint next_trial_time_ = TimePoint::min();
};

// A job that is active on the disk.
struct Competitor {
  CoscheduledJob* job = nullptr;
  JobShare share;
  double wait_seconds = 0;   // In the queues of its disks.
  double copy_count = 1;     // The bytes that disks transfer for each unit of its cost.
  double disk_fraction = 0;  // Of this disk's time.
};

// While a blocking job is below its share or reservation, the jobs that are ahead of it are suspended for the
// first part of each period of the wall clock. That happens on all disks at once, so the blocking job then
// runs as fast as it would alone.
class Coscheduler {
 public:
  // Long against a request on a hard disk and the error of NTP, and short against the promised wait.
  static constexpr Duration kPeriod = 400ms;

  static Duration GetPhase(WallTime now) { return now.time_since_epoch() % kPeriod; }
  // Sets the plans of the competitors' jobs. Call in each round, after their ApplyCounters and ClearPlan.
  static void Plan(std::vector<Competitor> competitors, TimePoint now);

 private:
  // A blocking job's demand for the suspension of others.
  struct Claim {
    const Competitor* competitor = nullptr;
    // Of each period.
    double share_fraction = 0;
    double reserved_fraction = 0;
  };

  static void SetReservedFractions(const std::vector<Competitor>& competitors, std::vector<Claim>& claims);
  static std::vector<Claim> ComputeClaims(const std::vector<Competitor>& competitors, double mean_level,
                                          TimePoint now);
};

}  // namespace fairfs
