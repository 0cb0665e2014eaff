// Decides when an unanswered read is also sent to the other replica, or decoded. See journal/hedge-budget.md.
#pragma once

#include <algorithm>
#include <optional>

#include "common/units.h"

namespace fairfs {

// Learns the usual latency of one class of reads, and the part of it that their replies spend in the network.
// Budgets limit the extra reads, so that they cannot add much to an overload. Performs no I/O.
class HedgingPolicy {
 public:
  // A healthy disk answers every read within this time.
  static constexpr Duration kMaxDelay = 2s;

  struct StartedRead {
    TimePoint send_time;
    uint64_t length = 0;
    uint64_t delivered_bytes = 0;  // Of all reads, at `send_time`.
  };

  struct LateRead {
    Duration silence{};  // Of its disk, since the read was sent.
    // A read that has waited long in the client is probably waiting for its job's share, which an extra read
    // would consume.
    Duration client_wait{};
    size_t extra_read_count = 1;  // That a hedge sends or makes useless.
    bool is_disk_suspect = false;
  };

  HedgingPolicy(Duration min_delay, Duration initial_delay)
      : min_delay_(min_delay), mean_latency_(initial_delay / kLatencyMultiple) {}

  StartedRead StartRead(uint64_t length, TimePoint now) {
    in_flight_bytes_ += length;
    return {now, length, delivered_bytes_};
  }

  // `server_time` is the time that the read has spent in its server. It is absent unless the reply has data.
  void FinishRead(const StartedRead& read, std::optional<Duration> server_time, TimePoint now) {
    in_flight_bytes_ -= read.length;
    if (!server_time) return;
    const Duration latency = now - read.send_time;
    // The bound keeps the late replies of one paused server from hiding the usual latency.
    mean_latency_ += (std::min(latency, GetDelay()) - mean_latency_) / 8;
    const Duration transit_time = latency - std::clamp<Duration>(*server_time, 0s, latency);
    mean_transit_time_ += (transit_time - mean_transit_time_) / 4;
    delivered_bytes_ += std::max<uint64_t>(read.length, 1);
    const auto bytes = static_cast<double>(delivered_bytes_ - read.delivered_bytes);
    seconds_per_byte_ += (ConvertToSeconds(transit_time) / bytes - seconds_per_byte_) / 4;
    delivery_time_ = now;
    budget_ = std::min(budget_ + kMaxHedgedFraction, kInitialBudget);
    failure_budget_ = std::min(
        failure_budget_ + (transit_time < kMaxIdleTransitTime ? 1 : kMaxHedgedFraction), kMaxFailureBudget);
  }

  // Returns true, and charges a budget, if a hedge of `read` is due.
  bool TryHedge(const LateRead& read, TimePoint now) {
    if (MayWaitForLink(read.silence, now)) return false;
    const bool is_throttled = read.client_wait >= kMinThrottledWait;
    const auto cost = static_cast<double>(read.extra_read_count);
    if (!is_throttled && !read.is_disk_suspect && read.silence >= GetDelay() && budget_ >= cost) {
      budget_ -= cost;
      return true;
    }
    const Duration failure_delay = is_throttled ? kMaxDelay : std::max(kMinFailureDelay, GetDelay());
    if (!read.is_disk_suspect && read.silence < failure_delay) return false;
    // Without replies the budget does not grow, so one read at a time may still leave a disk that hangs.
    if (failure_budget_ < 1 && now - failure_hedge_time_ < kMaxDelay) return false;
    failure_budget_ = std::max(failure_budget_ - cost, -kInitialBudget);
    failure_hedge_time_ = now;
    return true;
  }

 private:
  static constexpr Duration kMinFailureDelay = 1s;
  static constexpr Duration kMinThrottledWait = 100ms;
  // A reply that takes longer in the network has waited for a link.
  static constexpr Duration kMaxIdleTransitTime = 100ms;
  static constexpr int kLatencyMultiple = 4;
  static constexpr double kMaxHedgedFraction = 0.05;
  static constexpr double kInitialBudget = 32;
  static constexpr double kMaxFailureBudget = 512;

  Duration GetDelay() const { return std::clamp(kLatencyMultiple * mean_latency_, min_delay_, kMaxDelay); }

  // True if other replies are about as late, unless the link has had the time to deliver everything in flight
  // since the last one.
  bool MayWaitForLink(Duration silence, TimePoint now) const {
    return silence < kLatencyMultiple * mean_transit_time_ &&
           ConvertToSeconds(std::min(silence, now - delivery_time_)) <
               2 * seconds_per_byte_ * static_cast<double>(in_flight_bytes_);
  }

  const Duration min_delay_;
  Duration mean_latency_;
  Duration mean_transit_time_{};
  double seconds_per_byte_ = 0;  // Of the network.
  uint64_t in_flight_bytes_ = 0;
  uint64_t delivered_bytes_ = 0;
  TimePoint delivery_time_;
  // Both count reads. The second is for disks that seem to have failed. While the network is idle, the
  // replies to its hedges refill it.
  double budget_ = kInitialBudget;
  double failure_budget_ = kInitialBudget;
  TimePoint failure_hedge_time_;
};

}  // namespace fairfs
