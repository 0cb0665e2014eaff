// The production executor: one thread that waits for timers and file descriptors.
#pragma once

#include <memory>

#include "common/executor.h"
#include "rpc/authenticator.h"
#include "rpc/transport.h"

namespace fairfs {

struct TransportOptions {
  // Without an authenticator there is no handshake, and every peer counts as a holder of the cluster key.
  std::shared_ptr<const Authenticator> authenticator;
  Duration connect_timeout = 5s;  // Includes name resolution and the handshake.

  // Limits on all incoming connections together. Further connections are refused. If incomplete requests
  // and unsent replies exceed `max_buffered_bytes`, the connections that have stalled for longest close.
  uint32_t max_connection_count = 100'000;
  uint64_t max_buffered_bytes = kGiB;

  // Limits on each incoming connection, at which it stops receiving until it is below them again.
  uint32_t max_request_count = 16'384;
  uint64_t max_request_bytes = 512 * kMiB;
  uint64_t max_unsent_reply_bytes = 64 * kMiB;
  // An incoming connection closes if it makes no progress on a request or reply for this long.
  Duration stall_timeout = 30s;
};

class EventLoop : public Executor {
 public:
  static std::unique_ptr<EventLoop> Create();

  // Runs tasks on the calling thread until Stop is called. May be called again afterwards.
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
