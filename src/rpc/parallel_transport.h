// The TCP transport with I/O threads.
#pragma once

#include "rpc/reactor.h"

namespace fairfs {

// Each I/O thread has its own outgoing connections, and runs the hooks of its calls. Callbacks and request
// handlers run on `reactor`.
std::unique_ptr<Transport> CreateParallelTransport(Reactor& reactor, const TransportOptions& options);

// The same, but a thread that has received replies runs their callbacks itself, as a guest turn of `loop`,
// and also sends the calls that they start. `on_thread_start` runs first on each I/O thread.
std::unique_ptr<Transport> CreateClientTransport(EventLoop& loop, const TransportOptions& options,
                                                 std::function<void()> on_thread_start);

}  // namespace fairfs
