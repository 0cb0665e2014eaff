// The production transport.
#pragma once

#include "rpc/reactor.h"

namespace fairfs {

std::unique_ptr<Transport> CreateTcpTransport(Reactor& reactor, const TransportOptions& options);

}  // namespace fairfs
