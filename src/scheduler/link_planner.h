// Lowers the weights of the servers whose link or CPU limits striped writers.
#pragma once

#include <map>

#include "scheduler/placement.h"

namespace fairfs {

// A striped writer runs at the pace of the server that is most overloaded for its weight. Its requests gather
// there, so only that server shows its capacity. The planner remembers each capacity that it has seen, and
// compares it with the *level*: the typical server's rate for each of its disks. Performs no I/O. See
// journal/slow-servers.md.
class LinkPlanner {
 public:
  // The plan covers the disks of `pool`.
  explicit LinkPlanner(PoolId pool = {}) : pool_(pool) {}

  // Sets PlacementDisk::link from the load reports in `statuses`, which has an entry for each disk of `map`.
  // Returns true if a congested server's factor has fallen so far that earlier placements overload it.
  bool UpdatePlan(const ClusterMap& map, std::span<PlacementDisk> statuses, TimePoint now);

 private:
  struct Sample;
  struct Typical;
  // Rates are in bytes per second.
  struct SlowServer {
    double capacity = 0;
    double expected_level = 0;    // Once the server no longer holds the writers back.
    double announced_factor = 1;  // When UpdatePlan last returned true for it, or the highest since.
  };

  std::vector<Sample> CollectSamples(const ClusterMap& map, std::span<const PlacementDisk> statuses) const;
  static Typical FindTypical(const std::vector<Sample>& samples);
  // Returns true if the server's queue has been long for more than one heartbeat.
  bool ConfirmCongestion(const Sample& sample, const Typical& typical);
  LinkPlan UpdateServer(const Sample& sample, const Typical& typical, Duration elapsed);

  PoolId pool_;
  TimePoint update_time_;
  double peak_level_ = 0;
  std::map<ServerId, SlowServer> slow_servers_;
  std::map<ServerId, TimePoint> queue_times_;  // Each report since that time has shown a long queue.
};

}  // namespace fairfs
