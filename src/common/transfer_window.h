// Limits the bytes that background transfers have in flight. See journal/transfer-windows.md.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "common/lifetime.h"
#include "common/result.h"

namespace fairfs {

// For one direction of a link. The window grows while the transfers spend little time in the network, and
// shrinks while they queue there. Their time in a server does not count, so it also covers the disks' queues.
//
// The transfers of a flow start in order, and the flow with the fewest bytes in flight goes first. A flow
// whose peer does not answer delays the others only briefly.
class TransferWindow {
 public:
  struct Transfer {
    uint64_t flow = 0;
    uint64_t length = 0;
    TimePoint start_time;
    bool is_baseline = false;  // The window was minimal, so this transfer has not queued behind the others.
  };

  explicit TransferWindow(Executor& executor) : executor_(executor) {}

  // `done` gets no error, and may run before this returns. Its transfer must be passed to Release or Abort.
  void Acquire(uint64_t flow, uint64_t length, Callback<Transfer> done);
  // `transit_time` is the transfer's latency, less its time in the server. It is absent if no data has moved.
  void Release(const Transfer& transfer, std::optional<Duration> transit_time);
  // For a transfer that has failed.
  void Abort(const Transfer& transfer);

  uint64_t window_bytes() const { return static_cast<uint64_t>(window_bytes_); }
  Duration mean_transit_time() const { return mean_transit_time_; }

 private:
  static constexpr double kInitialWindowBytes = 2 * kMiB;

  struct Waiter {
    uint64_t sequence = 0;
    uint64_t length = 0;
    Callback<Transfer> done;
  };

  struct Flow {
    uint64_t in_flight_bytes = 0;
    std::deque<Waiter> waiters;
  };

  Transfer StartTransfer(uint64_t flow, uint64_t length);
  void StartWaiters();
  void AdaptWindow(const Transfer& transfer, Duration transit_time);

  Executor& executor_;
  std::map<uint64_t, Flow> flows_;
  size_t waiter_count_ = 0;
  uint64_t last_sequence_ = 0;
  uint64_t in_flight_bytes_ = 0;
  double window_bytes_ = kInitialWindowBytes;
  Duration base_transit_time_{};  // What remains without this window's own queue.
  Duration mean_transit_time_{};
  TimePoint progress_time_;  // When a transfer last started or ended.
  bool is_stall_check_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace fairfs
