// Decides when an unanswered read is also sent to the other replica.
#pragma once

#include <algorithm>

#include "common/units.h"

namespace fairfs {

// Learns the usual latency of one class of reads. A budget limits the extra reads, so that they cannot add
// much to an overload. Performs no I/O.
class HedgingPolicy {
 public:
  // A healthy disk answers every read within this time.
  static constexpr Duration kMaxDelay = 2s;

  HedgingPolicy(Duration min_delay, Duration initial_delay)
      : min_delay_(min_delay), mean_latency_(initial_delay / kLatencyMultiple) {}

  void RecordLatency(Duration latency) {
    // The bound keeps the late replies of one paused server from hiding the usual latency.
    mean_latency_ += (std::min(latency, GetDelay()) - mean_latency_) / 8;
    budget_ = std::min(budget_ + kMaxHedgedFraction, kMaxBudget);
  }

  // Returns true, and counts an extra read, if one is due after `wait_time`. A read that has waited in the
  // client for `client_wait` is probably waiting for its job's share, which an extra read would consume.
  bool TryHedge(Duration wait_time, Duration client_wait) {
    if (client_wait >= kMinThrottledWait) return wait_time >= kMaxDelay;
    if (wait_time >= std::max(kUnbudgetedDelay, GetDelay())) return true;
    if (wait_time < GetDelay() || budget_ < 1) return false;
    --budget_;
    return true;
  }

 private:
  static constexpr Duration kUnbudgetedDelay = 1s;
  static constexpr Duration kMinThrottledWait = 100ms;
  static constexpr int kLatencyMultiple = 4;
  static constexpr double kMaxHedgedFraction = 0.05;
  static constexpr double kMaxBudget = 32;

  Duration GetDelay() const { return std::clamp(kLatencyMultiple * mean_latency_, min_delay_, kMaxDelay); }

  const Duration min_delay_;
  Duration mean_latency_;
  double budget_ = kMaxBudget;
};

}  // namespace fairfs
