// Probing of TCP ports, and the choice of addresses for a local cluster.
#pragma once

#include <string>

#include "common/result.h"

namespace fairfs {

// Returns whether a connection to `address` ("host:port") succeeds within half a second.
bool IsListening(const std::string& address);

// Returns `address` with its host as an IP address, or unchanged if the host cannot be resolved.
std::string ResolveListenAddress(const std::string& address);

// Returns an address on the host of `address` whose port is free at the moment.
Result<std::string> FindFreeAddress(const std::string& address);

// Each cluster gets a random one of the 16 million addresses in 127.0.0.0/8. So clusters that start at the
// same time do not race for ports, and a stopped cluster does not lose its ports to another.
class LoopbackPortAllocator {
 public:
  LoopbackPortAllocator();

  const std::string& host() const { return host_; }
  // Returns the first of `count` consecutive free ports, all below Linux's default ephemeral range.
  Result<uint16_t> AllocatePorts(uint32_t count);

 private:
  std::string host_;
  uint32_t next_port_;
};

}  // namespace fairfs
