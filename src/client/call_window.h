// Limits the metadata calls that wait for a client's link, so that they cannot age there until they time out.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "rpc/typed_rpc.h"

namespace fairfs {

enum class CallClass : uint8_t {
  kOrdinary,
  kRecovery,  // Sent for every open file at once, after an election or a partition.
  kFinal,     // Follows the queued calls of every flow.
  kExempt,    // Never queued.
};

// The calls of a flow are sent in order, and flows get equal shares of the bytes.
struct CallFlow {
  CallClass call_class = CallClass::kOrdinary;
  uint32_t uid = 0;
  std::string job;

  auto operator<=>(const CallFlow&) const = default;
};

// A connection delivers in order, so the end of an attempt acknowledges every earlier one. A request that
// waits at the leader therefore takes no room: the leader shares its time by the weights of jobs, and a
// request that waits for this client's write-back cannot hold that up.
//
// The owner sends a probe whenever calls wait. The leader answers it ahead of its queue, so its round trip
// shows the delay on the link, which sets the size of the window.
class CallWindow {
 public:
  static constexpr uint64_t kMinBytes = 16 * kKiB;
  static constexpr uint64_t kInitialBytes = 64 * kKiB;

  struct Probe {
    TimePoint send_time;
    uint64_t position = 0;
    uint64_t unacknowledged_bytes = 0;  // Zero unless the window was full.
  };

  bool HasRoom(TimePoint now);
  bool HasQueuedCalls() const { return !queues_.empty(); }
  void Enqueue(CallFlow flow, uint64_t call_id);
  // Needs a queued call. The next RecordSend is charged to its flow.
  uint64_t Dequeue();

  // Charges a request and its expected reply.
  void RecordSend(MessageType type, size_t request_size);
  void RecordReplySize(MessageType type, size_t reply_size);
  // The position of the next attempt.
  uint64_t GetPosition() const { return sent_bytes_; }
  // The attempt at `position` has ended.
  void Acknowledge(uint64_t position);

  Probe StartProbe(TimePoint now) const;
  void EndProbe(const Probe& probe, bool is_answered, TimePoint now);

 private:
  struct Queue {
    std::deque<uint64_t> call_ids;
    uint64_t served_bytes = 0;
  };

  std::map<CallFlow, Queue> queues_;
  Queue* charged_queue_ = nullptr;
  uint64_t served_bytes_ = 0;  // Of the flow that was served last. A new flow starts there.
  uint64_t window_bytes_ = kInitialBytes;
  uint64_t sent_bytes_ = 0;
  std::deque<uint64_t> attempt_ends_;  // Of the unacknowledged attempts.
  uint64_t acknowledged_bytes_ = 0;
  absl::flat_hash_map<MessageType, size_t> mean_reply_sizes_;
  TimePoint measurement_time_;
  std::optional<Duration> min_round_trip_;
};

}  // namespace fairfs
