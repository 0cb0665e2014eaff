// The production transport.
#pragma once

#include "rpc/reactor.h"

namespace fairfs {

class IoThreads;

// Incoming connections may move to `io_threads`, which must be stopped before the transport is destroyed.
std::unique_ptr<Transport> CreateTcpTransport(Reactor& reactor, const TransportOptions& options,
                                              IoThreads* io_threads = nullptr);

}  // namespace fairfs
