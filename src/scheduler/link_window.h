// Finds how many bytes one direction of a server's link can have in transit without a long queue.
#pragma once

#include <vector>

#include "common/units.h"

namespace fairfs {

// A link is *limited* once payloads are delayed. The window then follows their latency, so that about
// kTargetQueueTime of them waits in the network. The rest waits where it can be ordered. Performs no I/O.
// journal/link-scheduling.md has the reasons for the constants.
class LinkWindow {
 public:
  static constexpr Duration kTargetQueueTime = 4ms;
  static constexpr uint64_t kMinBytes = 256 * kKiB;

  bool is_limited() const { return is_limited_; }
  // Before the link is limited, this only paces senders that know nothing about it.
  uint64_t GetBytes(double bytes_per_s) const;
  // Of the fast payloads in the last interval.
  Duration latency() const { return latency_; }
  TimePoint shortage_time() const { return shortage_time_; }

  // A payload that was due at `start_time` has arrived at `now`. `bytes_per_s` is the link's recent rate.
  void RecordLatency(TimePoint start_time, TimePoint now, double bytes_per_s);
  // A large payload shows a rate that the link can reach, whatever delays the others.
  void RecordTransferRate(uint64_t size, Duration latency, TimePoint now);
  // Whether a payload with `latency` is as late as after a retransmission timeout.
  bool IsLate(Duration latency) const;
  // A payload is late although its sender's last one was not.
  void RecordLoss() { ++late_count_; }
  // Limits the link without waiting for a measurement.
  void Limit(TimePoint now, double bytes_per_s);
  // A payload waits for the window.
  void RecordShortage(TimePoint now) { shortage_time_ = now; }
  // Ends the limit if no payload has waited for a time, which doubles whenever the limit soon returns.
  void LiftUnusedLimit(TimePoint now);

 private:
  bool IsIntervalComplete(TimePoint now) const;
  void AdjustWindow(TimePoint now, double bytes_per_s);

  bool is_limited_ = false;
  // The window is a quarter for this interval, so that the latency without the queue can be measured.
  bool is_draining_ = false;
  double bytes_ = 0;
  Duration latency_{};
  Duration base_latency_{};  // The lowest since the last drain.
  double late_fraction_ =
      0;                     // Of recent payloads, those that were as late as after a retransmission timeout.
  uint64_t late_count_ = 0;  // In this interval.
  TimePoint loss_end_time_;  // Until then, the link counts as one that drops packets.
  double proven_bytes_per_s_ = 0;  // By one payload, until `proof_end_time_`.
  TimePoint proof_end_time_;
  double peak_bytes_per_s_ = 0;
  std::vector<Duration> samples_;
  TimePoint interval_start_time_;
  TimePoint drain_time_;  // Of the next one.
  TimePoint shortage_time_;
  Duration unused_limit_timeout_{};
  TimePoint lift_time_ = TimePoint::min();
};

}  // namespace fairfs
