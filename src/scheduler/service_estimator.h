// Estimates the service that one job receives in the whole cluster, as seen from one disk.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/scheduling_messages.h"

namespace fairfs {

// Consumes each service note of one job at most once.
class NoteLedger {
 public:
  // Returns the cost in `note` that no earlier note of its client reported. If that took the client longer
  // than `max_span`, only the corresponding part counts.
  double ConsumeNote(const ServiceNote& note, Duration max_span);

 private:
  struct Entry {
    uint64_t total_cost = 0;
    Duration age{};
  };

  // Replacing the older generation bounds the memory.
  absl::flat_hash_map<ClientId, Entry> entries_;
  absl::flat_hash_map<ClientId, Entry> older_entries_;
};

// Time is divided into rounds. The service in the open round is the larger of what the notes report and what
// the service on this disk implies. The counters' sum for a round arrives during the next one, and replaces
// that estimate. If it does not arrive, the notes stand. Has no clock.
class ServiceEstimator {
 public:
  // Forgets the averages. Until the counters arrive, the job is assumed to use `disk_count` disks evenly.
  void Restart(double disk_count);
  // The other disks are assumed to serve the job in the usual proportion, but by no more than `max_cost`.
  void RecordLocalService(double cost, double max_cost);
  // The counters cover everything up to `uncounted_time` ago. Returns true if the estimate has changed.
  bool RecordNote(const ServiceNote& note, Duration uncounted_time, double max_round_cost);

  // These return cost that is now confirmed, and no longer part of GetEstimatedCost.
  double CloseRound();
  // `cluster_cost` is the sum for the latest closed round, over `disk_count` disks.
  double ApplyCounters(double cluster_cost, double disk_count);

  double GetEstimatedCost() const { return open_round_.GetCost() + closed_round_.GetCost(); }
  double GetClosedLocalCost() const { return closed_round_.local_cost; }
  // Returns the recent cluster-wide cost for each unit of cost on this disk.
  double GetMultiplier() const;
  double disk_count() const { return disk_count_; }

 private:
  struct Round {
    double local_cost = 0;
    double predicted_cost = 0;
    double noted_cost = 0;

    double GetCost() const { return std::max(predicted_cost, noted_cost); }
  };

  double ConfirmClosedRound(double cluster_cost);

  NoteLedger notes_;
  Round open_round_;
  Round closed_round_;
  bool is_closed_round_pending_ = false;
  double disk_count_ = 1;
  // Decaying sums over the confirmed rounds.
  double local_cost_ = 0;
  double cluster_cost_ = 0;
};

}  // namespace fairfs
