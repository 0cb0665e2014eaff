#include "common/transfer_window.h"

#include <algorithm>

namespace fairfs {
namespace {

constexpr double kMinWindowBytes = kMiB;
constexpr double kMaxWindowBytes = kGiB;
constexpr Duration kTargetQueueTime = 40ms;
// Windows that share a link take each other's queues for their base. This bounds the sum.
constexpr Duration kMaxBaseTransitTime = 100ms;
constexpr Duration kMinStallTime = 250ms;

}  // namespace

void TransferWindow::Acquire(uint64_t flow, uint64_t length, Callback<Transfer> done) {
  if (waiter_count_ == 0 && in_flight_bytes_ < window_bytes()) return done(StartTransfer(flow, length));
  flows_[flow].waiters.push_back({++last_sequence_, length, std::move(done)});
  ++waiter_count_;
  StartWaiters();
}

void TransferWindow::Release(const Transfer& transfer, std::optional<Duration> transit_time) {
  if (transit_time) AdaptWindow(transfer, std::max<Duration>(*transit_time, 0s));
  in_flight_bytes_ -= transfer.length;
  Flow& flow = flows_[transfer.flow];
  flow.in_flight_bytes -= transfer.length;
  if (flow.in_flight_bytes == 0 && flow.waiters.empty()) flows_.erase(transfer.flow);
  progress_time_ = executor_.GetTime();
  StartWaiters();
}

void TransferWindow::Abort(const Transfer& transfer) {
  // Only a late failure says something about the link.
  if (executor_.GetTime() - transfer.start_time >= kMinStallTime)
    window_bytes_ = std::max(window_bytes_ - static_cast<double>(transfer.length), kMinWindowBytes);
  Release(transfer, std::nullopt);
}

TransferWindow::Transfer TransferWindow::StartTransfer(uint64_t flow, uint64_t length) {
  in_flight_bytes_ += length;
  flows_[flow].in_flight_bytes += length;
  progress_time_ = executor_.GetTime();
  return {flow, length, progress_time_, window_bytes_ <= kMinWindowBytes};
}

void TransferWindow::StartWaiters() {
  const Duration stall_time = std::max(kMinStallTime, 2 * mean_transit_time_);
  for (; waiter_count_ != 0; --waiter_count_) {
    auto& [id, flow] = *std::ranges::min_element(flows_, {}, [](const auto& entry) {
      const Flow& other = entry.second;
      if (other.waiters.empty()) return std::pair<uint64_t, uint64_t>(UINT64_MAX, UINT64_MAX);
      return std::pair(other.in_flight_bytes, other.waiters.front().sequence);
    });
    const bool is_stalled = flow.in_flight_bytes == 0 && executor_.GetTime() - progress_time_ >= stall_time;
    if (in_flight_bytes_ >= window_bytes() && !is_stalled) break;
    Waiter waiter = std::move(flow.waiters.front());
    flow.waiters.pop_front();
    executor_.Post(lifetime_.Guard([transfer = StartTransfer(id, waiter.length),
                                    done = std::move(waiter.done)]() mutable { done(transfer); }));
  }
  if (waiter_count_ == 0 || std::exchange(is_stall_check_scheduled_, true)) return;
  executor_.ScheduleAfter(kMinStallTime / 4, lifetime_.Guard([this] {
    is_stall_check_scheduled_ = false;
    StartWaiters();
  }));
}

// In one round trip, the window at most doubles or halves.
void TransferWindow::AdaptWindow(const Transfer& transfer, Duration transit_time) {
  mean_transit_time_ += (transit_time - mean_transit_time_) / 4;
  base_transit_time_ =
      std::min(transit_time, transfer.is_baseline ? kMaxBaseTransitTime : base_transit_time_);
  const Duration queue_time = transit_time - base_transit_time_;
  // Close to the target, a round trip adds what the link moves in the missing time. More would oscillate.
  const Duration latency = std::max(executor_.GetTime() - transfer.start_time, kTargetQueueTime);
  const double gain = queue_time < kTargetQueueTime / 4
                          ? 1
                          : ConvertToSeconds(kTargetQueueTime - queue_time) / ConvertToSeconds(latency);
  // A window that is not full has not shown that the link can take more.
  if (gain > 0 && waiter_count_ == 0) return;
  window_bytes_ = std::clamp(window_bytes_ + std::max(gain, -0.5) * static_cast<double>(transfer.length),
                             kMinWindowBytes, kMaxWindowBytes);
}

}  // namespace fairfs
