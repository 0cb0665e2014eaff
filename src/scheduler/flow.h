// The state of one job on one disk.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cmath>

#include "protocol/scheduling_messages.h"
#include "scheduler/job_pacer.h"
#include "scheduler/job_weights.h"

namespace fairfs {

// A job's work that the disk could start now.
struct Backlog {
  TimePoint oldest_arrival_time;
  // Of the request that the job would serve next.
  WallTime ordering_key;
  uint32_t fragment_count = 1;
  // The work is only a few small reads. Such a job preempts others while it is under its share.
  bool is_short = false;
  Duration write_time{};   // The transfer time of the queued writes.
  bool is_cached = false;  // Some of the work needs no disk time.
};

// Returns the factor by which an exponential average with `time_constant` decays in `elapsed`.
inline double ComputeDecay(Duration elapsed, Duration time_constant) {
  return std::exp(-ConvertToSeconds(elapsed) / ConvertToSeconds(time_constant));
}

// Consumes each service note of one job at most once.
class NoteLedger {
 public:
  // Returns the cost in `note` that no earlier note of its client reported.
  double ConsumeNote(const ServiceNote& note);

 private:
  // The highest total_cost of each client. Replacing the older generation bounds the memory.
  absl::flat_hash_map<ClientId, uint64_t> totals_;
  absl::flat_hash_map<ClientId, uint64_t> older_totals_;
};

// Sums since the last refresh.
struct FlowInterval {
  double cost = 0;
  double bytes = 0;
  double seconds = 0;
  double read_seconds = 0;
  double displaced_seconds = 0;  // The seeks back to the log that follow this job's isolated reads.
  double note_cost = 0;
  Duration backlog_time{};
};

// Cluster-wide cost. The two differ where the bound on debt has cut a charge.
struct TagCost {
  double weight_cost = 0;
  double rate_cost = 0;  // For the reservation and limit tags.
};

// Sums over one round of the counters.
struct FlowRound {
  double cost = 0;
  double bytes = 0;
  TagCost predicted;
};

// The rates of a flow, as exponential averages. The first samples are not diluted by the time before them.
struct FlowAverages {
  double cost_per_s = 0;
  double bytes_per_s = 0;
  double time_fraction = 0;
  double read_fraction = 0;
  double displaced_fraction = 0;
  double backlog_fraction = 0;
  double cluster_cost_per_s = 0;
  double sample_weight = 0;

  void AddSample(const FlowInterval& interval, double cluster_cost, Duration elapsed, Duration time_constant);
};

struct Flow {
  JobId job;
  JobShare share;
  std::optional<Backlog> backlog;
  TimePoint backlog_time;   // Since when `backlog` has been present and not counted in `interval`.
  TimePoint start_time;     // The first activity after the job was idle everywhere.
  TimePoint active_time;    // The latest activity.
  bool is_starting = true;  // The counters and notes do not cover the job yet.
  bool is_reading = false;  // As of the latest charge.

  // dmClock's tags. The weight tag is cluster-wide cost per weight; the floor tag is local time per weight.
  double weight_tag = 0;
  double floor_tag = 0;
  TimePoint reservation_tag;
  TimePoint limit_tag;

  NoteLedger notes;
  double multiplier = 1;  // Cluster-wide cost per local cost, on average.
  // A slice is charged at once as if the job's other disks served it too, with this multiplier. The next
  // round of the counters replaces that prediction with the real service.
  double charge_multiplier = 1;
  FlowRound open_round;
  FlowRound reported_round;  // Its sum over the cluster has not arrived yet.
  TagCost uncharged;         // Real less predicted service, which the tags absorb gradually.
  JobUsage cluster_usage;    // The latest counters; `disk_count` is 0 without them.

  // The guaranteed part of the job's per-server share, and the disk time for which it can still be raised.
  double floor_fraction = 0;
  double transition_seconds = 0;

  JobPacer pacer;
  // The arrival of the latest request that had waited in its client, and the time from which its deadline
  // counts.
  TimePoint delayed_arrival_time = TimePoint::min();
  TimePoint delayed_start_time;

  FlowInterval interval;
  FlowAverages fast;
  FlowAverages slow;     // For placement and entitlements.
  FlowAverages slowest;  // For the placement of writers around this job, if it reads.
  // Averages over the recent slices.
  double slice_cost = 0;
  double slice_bytes = 0;
  double slice_seconds = 0;
  // The fraction of the disk's time that the job gets if it is backlogged, and its recent average.
  double entitled_fraction = 1;
  double admitted_fraction = 0;
  double tag_per_s = 0;  // The rate of `weight_tag` at `entitled_fraction`.

  // Returns the flow's weight in the competition for disk time.
  double GetTimeWeight() const { return share.weight * slice_seconds / (multiplier * slice_cost); }
  // Returns the cluster-wide rate that this disk's other jobs leave to the job, and the part of it in use.
  double GetShareCostPerSecond() const { return share.weight * tag_per_s; }
  double GetShareRatio() const { return slow.cluster_cost_per_s / GetShareCostPerSecond(); }
  double GetDiskBytesPerSecond() const { return slice_bytes / slice_seconds; }
  // Returns true if the job has no more outstanding in the whole cluster than its share covers. Its deadline
  // then applies from end to end.
  bool IsWithinShare() const;
  void RecordClientWait(Duration client_wait, TimePoint now);
  // Returns when the oldest request must be served, whatever the job's share.
  TimePoint GetDeadline() const;
  bool IsSeekBound() const { return is_reading && slice_cost > 2 * slice_bytes; }
  bool IsMostlyBacklogged() const { return fast.backlog_fraction > 0.7; }
};

}  // namespace fairfs
