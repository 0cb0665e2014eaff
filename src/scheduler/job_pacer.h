// Spreads the wait of a striped job over all its requests. journal/pacing.md has the measurements.
#pragma once

#include "protocol/scheduling_messages.h"
#include "scheduler/job_usage.h"

namespace fairfs {

// A striped job runs at the rate of its most contended disk, and all its outstanding requests gather there.
// That disk asks the others, through the counters, to complete no request in less than a fraction of the
// job's mean latency. The rate stays the same and the queue shrinks. One for each job on each disk. Not
// thread-safe.
class JobPacer {
 public:
  // Call for each request, whether admitted, deferred or a replica write.
  void RecordArrival(const RequestTag& tag, bool is_deferred, TimePoint now);
  // Returns how long to delay the completion of a request that has taken `latency` from end to end.
  Duration PaceCompletion(uint64_t bytes, uint32_t stripe_width, Duration latency);

  // Ends a round of the counters and sets the pacing fields of `usage`. `queue_time` is the wait of the
  // oldest request here, and `share_ratio` is the job's cluster-wide rate over the rate that this disk allows
  // it.
  void ReportRound(Duration queue_time, double share_ratio, Duration round_time, TimePoint now,
                   JobUsage& usage);
  // Takes the round's sum over the cluster.
  void SetClusterUsage(const JobUsage& usage, Duration round_time);

  // Returns true if this disk holds up the whole job: new requests keep arriving from layouts that cover most
  // of the job's disks.
  bool is_coupled() const { return is_coupled_; }
  // Returns the recent average over the whole cluster.
  double outstanding_bytes() const { return outstanding_bytes_; }

 private:
  // Sums since the last ReportRound.
  struct Round {
    double completed_bytes = 0;
    double latency_byte_seconds = 0;
    Duration max_deferred_wait{};
  };

  bool CoversJob(double stripe_width) const;
  double GetMeanLatencySeconds() const;

  Round round_;
  double stripe_width_ = 1;   // The average over the recent requests.
  double arrival_gap_s_ = 0;  // Likewise, between the starts of operations.
  TimePoint newest_start_time_;
  double peak_wait_s_ = 0;
  bool is_coupled_ = false;

  // From the counters.
  Duration observed_time_{};
  double outstanding_bytes_ = 0;
  double completed_bytes_per_s_ = 0;
  double paced_fraction_ = 0;
  uint32_t disk_count_ = 0;
};

}  // namespace fairfs
