// An in-process network of transports, for tests and the simulator.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "common/executor.h"
#include "rpc/transport.h"

namespace fairfs {

// Describes one message to the delivery policy. A refused or reset connection is a reply of size 0.
struct Envelope {
  std::string_view source;       // The host name that was given to CreateTransport.
  std::string_view destination;  // The same; the host part of the address if nobody listens on it.
  Lane lane = Lane::kControl;
  bool is_reply = false;
  uint16_t type = 0;  // The type of the request, also for its reply.
  size_t size = 0;    // Body and payload bytes.
};

struct Delivery {
  Duration delay = 50us;
  bool is_dropped = false;
  std::optional<Duration> duplicate_delay;  // If set, a second copy arrives after this delay.
  // If set, it is called after the delay, and returns the further time that the destination's link takes.
  std::function<Duration()> enter_link;
};

using DeliveryPolicy = absl::AnyInvocable<Delivery(const Envelope&)>;

// All executors of one network must run on one thread. The network and its transports may be destroyed at
// any time and in any order; an executor must outlive its transports. Destroying a transport discards its
// own pending callbacks, and fails the calls that it was serving with kOutcomeUnknown.
class MemoryNetwork {
 public:
  MemoryNetwork();

  // `policy` is consulted once for each message. Without one, each message gets the default Delivery.
  void SetDeliveryPolicy(DeliveryPolicy policy);

  // Handlers see the new transport's requests as coming from `identity`.
  std::unique_ptr<Transport> CreateTransport(Executor& executor, std::string host = "",
                                             Peer identity = {.is_server = true});

 private:
  struct State;
  class Endpoint;

  std::shared_ptr<State> state_;
};

}  // namespace fairfs
