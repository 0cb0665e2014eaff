// An unreliable network between simulated hosts, with hooks that let a test see and alter calls.
#pragma once

#include <functional>
#include <set>

#include "fakes/memory_transport.h"
#include "simulation/event_scheduler.h"

namespace fairfs {

struct NetworkNoise {
  double loss_probability = 0;
  double duplicate_probability = 0;
  double long_delay_probability = 0;
  Duration max_long_delay = 3s;
};

// A request and the callback for its reply. An interceptor may change the first and wrap the second, or
// move the callback out to keep the request from going any further.
struct InterceptedCall {
  std::string_view host;     // Where the call is intercepted.
  std::string_view address;  // Where it is going.
  Executor& executor;        // The executor of `host`.
  Message& request;
  Callback<Message>& done;
};

using Interceptor = std::function<void(const InterceptedCall&)>;
// May change what happens to a message.
using DeliveryFilter = std::function<void(const Envelope&, Delivery&)>;

// Must outlive its transports.
class SimulatedNetwork {
 public:
  // Messages take from 20 microseconds to `max_delay`, so they are reordered even without noise.
  SimulatedNetwork(EventScheduler& scheduler, Duration max_delay);

  std::unique_ptr<Transport> CreateTransport(Executor& executor, const std::string& host,
                                             const Peer& identity);

  void SetNoise(const NetworkNoise& noise) { noise_ = noise; }
  // Drops messages in one direction. Calls nest.
  void BlockLink(const std::string& source, const std::string& destination);
  void UnblockLink(const std::string& source, const std::string& destination);
  // A host without power sends nothing, not even a refusal of a connection.
  void SetPowered(const std::string& host, bool is_powered);

  // Returns when the last of the calls that began before `time` failed with kOutcomeUnknown.
  TimePoint GetLastTimeoutOfCallsBefore(TimePoint time) const;

  void AddDeliveryFilter(DeliveryFilter filter) { filters_.push_back(std::move(filter)); }
  // Runs in the sender, before the request enters the network.
  void InterceptOutgoing(Interceptor interceptor) {
    outgoing_interceptors_.push_back(std::move(interceptor));
  }
  // Runs in the receiver, before its handler.
  void InterceptIncoming(Interceptor interceptor) {
    incoming_interceptors_.push_back(std::move(interceptor));
  }

 private:
  class InterceptedTransport;

  Delivery ChooseDelivery(const Envelope& envelope);

  EventScheduler& scheduler_;
  const Duration max_delay_;
  MemoryNetwork network_;
  NetworkNoise noise_;
  std::vector<std::pair<TimePoint, TimePoint>> unanswered_calls_;  // Start and end times.
  bool is_last_message_duplicated_ = false;
  std::vector<std::pair<std::string, std::string>> blocked_links_;
  std::set<std::string, std::less<>> unpowered_hosts_;
  std::vector<DeliveryFilter> filters_;
  std::vector<Interceptor> outgoing_interceptors_;
  std::vector<Interceptor> incoming_interceptors_;
};

}  // namespace fairfs
