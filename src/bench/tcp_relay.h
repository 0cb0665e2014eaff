// A baseline for the data path: the messages of a job over loopback TCP, with no other work.
#pragma once

#include "common/result.h"
#include "common/units.h"

namespace fairfs {

struct RelayOptions {
  uint32_t stream_count = 0;  // Each has one request in flight.
  uint64_t payload_size = 0;
  // A write passes through a primary to a secondary. A read's payload is in the reply of one server.
  bool is_write = true;
  Duration duration{};
};

struct RelayResult {
  double mib_s = 0;
  double cpu_s_per_gib = 0;  // Of this whole process, which must otherwise be idle.
};

// Divides the cores among the clients and the hops. Each thread waits for its streams with epoll.
Result<RelayResult> RunTcpRelay(const RelayOptions& options);

}  // namespace fairfs
