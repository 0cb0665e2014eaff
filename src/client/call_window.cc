#include "client/call_window.h"

#include <algorithm>

#include "protocol/timings.h"

namespace fairfs {
namespace {

constexpr Duration kTargetQueueTime = 100ms;
static_assert(2 * (kCachingPollTime + kTargetQueueTime) < kFileLeaseDuration,
              "polls behind a full window must renew the leases");
// After this long, other traffic may have taken the link.
constexpr Duration kMeasurementLifetime = 1s;
constexpr uint64_t kFrameOverheadBytes = 64;

}  // namespace

bool CallWindow::HasRoom(TimePoint now) {
  if (now - measurement_time_ > kMeasurementLifetime) window_bytes_ = std::min(window_bytes_, kInitialBytes);
  return sent_bytes_ - acknowledged_bytes_ < window_bytes_;
}

void CallWindow::Enqueue(CallFlow flow, uint64_t call_id) {
  const uint64_t served_bytes = flow.call_class == CallClass::kFinal ? UINT64_MAX / 2 : served_bytes_;
  const auto [entry, is_new] = queues_.try_emplace(std::move(flow));
  if (is_new) entry->second.served_bytes = served_bytes;
  entry->second.call_ids.push_back(call_id);
}

uint64_t CallWindow::Dequeue() {
  const auto entry =
      std::ranges::min_element(queues_, {}, [](const auto& flow) { return flow.second.served_bytes; });
  Queue& queue = entry->second;
  const uint64_t call_id = queue.call_ids.front();
  queue.call_ids.pop_front();
  if (entry->first.call_class != CallClass::kFinal) served_bytes_ = queue.served_bytes;
  charged_queue_ = queue.call_ids.empty() ? nullptr : &queue;
  if (queue.call_ids.empty()) queues_.erase(entry);
  return call_id;
}

void CallWindow::RecordSend(MessageType type, size_t request_size) {
  const uint64_t byte_count = kFrameOverheadBytes + request_size + mean_reply_sizes_[type];
  sent_bytes_ += byte_count;
  attempt_ends_.push_back(sent_bytes_);
  if (Queue* queue = std::exchange(charged_queue_, nullptr)) queue->served_bytes += byte_count;
}

void CallWindow::RecordReplySize(MessageType type, size_t reply_size) {
  size_t& mean_size = mean_reply_sizes_[type];
  mean_size = (3 * mean_size + reply_size) / 4;
}

void CallWindow::Acknowledge(uint64_t position) {
  for (; !attempt_ends_.empty() && acknowledged_bytes_ <= position; attempt_ends_.pop_front())
    acknowledged_bytes_ = attempt_ends_.front();
}

CallWindow::Probe CallWindow::StartProbe(TimePoint now) const {
  return {now, sent_bytes_, HasQueuedCalls() ? sent_bytes_ - acknowledged_bytes_ : 0};
}

void CallWindow::EndProbe(const Probe& probe, bool is_answered, TimePoint now) {
  if (probe.position != 0) Acknowledge(probe.position - 1);
  if (!is_answered) {
    window_bytes_ = kMinBytes;
    return;
  }
  const Duration round_trip = std::max<Duration>(now - probe.send_time, 1us);
  min_round_trip_ = std::min(min_round_trip_.value_or(round_trip), round_trip);
  if (probe.unacknowledged_bytes == 0) return;
  // A token bucket lets a first burst pass at once, so one probe can only double the window.
  const double factor =
      std::min(2.0, ConvertToSeconds(*min_round_trip_ + kTargetQueueTime) / ConvertToSeconds(round_trip));
  window_bytes_ =
      std::max(kMinBytes, static_cast<uint64_t>(static_cast<double>(probe.unacknowledged_bytes) * factor));
  measurement_time_ = now;
}

}  // namespace fairfs
