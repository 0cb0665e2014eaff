// The TCP transport with I/O threads.
#pragma once

#include "rpc/reactor.h"

namespace fairfs {

// Each I/O thread has its own outgoing connections, and runs the hooks of its calls. Callbacks and request
// handlers run on `reactor`.
std::unique_ptr<Transport> CreateParallelTransport(Reactor& reactor, const TransportOptions& options);

}  // namespace fairfs
