// The TCP transport with I/O threads.
#pragma once

#include "rpc/reactor.h"

namespace fairfs {

// Each I/O thread has its own outgoing connections, and runs the hooks of its calls.
class ParallelTransport : public Transport {
 public:
  // Returns the loop of each I/O thread that now takes bulk calls, in turn, or null if there is none. Such a
  // thread is seldom asleep, so a task for it costs no wake-up.
  virtual EventLoop* SelectActiveIoLoop() = 0;
};

// Callbacks and request handlers run in turns of `loop`. With `on_guest_start`, an I/O thread that has
// received replies runs that turn itself, as a guest, and also sends the calls that their callbacks start.
// Each such thread runs `on_guest_start` first.
std::unique_ptr<ParallelTransport> CreateParallelTransport(EventLoop& loop, const TransportOptions& options,
                                                           std::function<void()> on_guest_start = nullptr);

}  // namespace fairfs
