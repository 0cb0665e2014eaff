// A TCP transport whose incoming connections are served by threads of their own.
#pragma once

#include "rpc/event_loop.h"

namespace fairfs {

// Requests are refused with kUnavailable while this many bytes of them wait for the handler's loop.
inline constexpr size_t kMaxUndeliveredRequestBytes = 64 * kMiB;

// The handler and outgoing calls run on `loop`, which makes no system calls for incoming connections and
// performs none of their handshakes. Listen may be called once. `loop` must not run after the destruction.
std::unique_ptr<Transport> CreateThreadedTransport(EventLoop& loop, const TransportOptions& options);

}  // namespace fairfs
