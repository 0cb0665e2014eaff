// Network links of limited rate, for the delivery policy of a MemoryNetwork.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "fakes/link_queue.h"
#include "fakes/memory_transport.h"

namespace fairfs {

// A message crosses the link of its source and then that of its destination. Large messages queue without
// bound, as they do in sockets. A small one waits for the earlier messages of its own connection, but for
// those of others at most `buffer_time`, which stands for the packet queue of the link.
class ModelLinks {
 public:
  ModelLinks(Executor& executor, Duration buffer_time) : executor_(executor), buffer_time_(buffer_time) {}

  // Sets the rate of each direction. The link of any other host is unlimited.
  void SetRate(const std::string& host, double bytes_per_s) {
    Link& link = links_[host];
    link.sending.queue.SetRate(bytes_per_s);
    link.receiving.queue.SetRate(bytes_per_s);
  }

  uint64_t GetReceivedBytes(const std::string& host) const {
    return links_.at(host).receiving.queue.sent_bytes();
  }

  // The result refers to this object.
  Delivery SendMessage(const Envelope& envelope, Duration hop_time) {
    Delivery delivery{.delay = hop_time};
    if (envelope.source == envelope.destination) return delivery;
    if (const auto link = links_.find(envelope.source); link != links_.end()) {
      delivery.delay +=
          Enqueue(link->second.sending, {std::string(envelope.destination), envelope.lane, envelope.is_reply},
                  envelope.size);
    }
    if (const auto link = links_.find(envelope.destination); link != links_.end()) {
      delivery.enter_link = [this, &direction = link->second.receiving, size = envelope.size,
                             connection = Connection{envelope.source, envelope.lane, envelope.is_reply}] {
        return Enqueue(direction, connection, size);
      };
    }
    return delivery;
  }

 private:
  // The other host, the lane and Envelope::is_reply.
  using Connection = std::tuple<std::string, Lane, bool>;

  struct Direction {
    LinkQueue queue{1};
    absl::flat_hash_map<Connection, TimePoint> end_times;  // Of each connection's last message.
  };
  struct Link {
    Direction sending;
    Direction receiving;
  };

  static constexpr size_t kMaxSmallSize = 16 * kKiB;
  static constexpr size_t kHeaderSize = 100;

  Duration Enqueue(Direction& direction, const Connection& connection, size_t size) {
    const TimePoint now = executor_.GetTime();
    const Duration delay = direction.queue.Enqueue(kHeaderSize + size, now);
    TimePoint& end_time = direction.end_times[connection];
    end_time = std::max(end_time, now + (size <= kMaxSmallSize ? std::min(delay, buffer_time_) : delay));
    return end_time - now;
  }

  Executor& executor_;
  const Duration buffer_time_;
  std::map<std::string, Link, std::less<>> links_;
};

}  // namespace fairfs
