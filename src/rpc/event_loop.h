// The production executor: one thread that waits for timers and file descriptors.
#pragma once

#include <memory>

#include "common/executor.h"
#include "rpc/transport.h"

namespace fairfs {

struct TransportOptions {
  uint32_t max_connection_count = 100'000;
};

class EventLoop : public Executor {
 public:
  static std::unique_ptr<EventLoop> Create();

  // Runs tasks on the calling thread until Stop is called.
  virtual void Run() = 0;
  // Thread-safe.
  virtual void Stop() = 0;
  virtual void PostFromAnyThread(Task task) = 0;

  // Runs `on_readable` whenever `descriptor` is readable; it must drain the descriptor. The loop watches
  // a duplicate of `descriptor` until it is destroyed.
  virtual void WatchDescriptor(int descriptor, Task on_readable) = 0;

  // Returns a TCP transport, which must be destroyed before this loop.
  virtual std::unique_ptr<Transport> CreateTransport(const TransportOptions& options) = 0;
};

}  // namespace fairfs
