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
  // Whether the loop busy-polls briefly after a call to a peer whose last reply was fast.
  bool polls_for_replies = false;
  // While the loop is busy, up to this many threads send and receive large payloads. Each has its own
  // outgoing connections and its own `max_buffered_bytes`.
  uint32_t max_io_thread_count = 0;
  uint32_t min_io_thread_count = 0;  // Used whatever the load.

  // Unless it is negative, Listen accepts from this listening socket, which other transports may share.
  int listening_descriptor = -1;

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

// Returns the I/O threads that a whole process should have: half of the cores that it may use, and at most 8.
uint32_t ChooseMaxIoThreadCount();

// How a loop waits. By default it sleeps until any event (journal/cpu-scheduling.md).
struct IdlePolicy {
  // Coalesces wake-ups: for this long, sockets do not end the sleep. Timers, tasks and the descriptors of
  // WatchDescriptor still do, and ready sockets are then handled first.
  Duration socket_delay{};
  // Without a socket delay, the loop busy-polls until this time, unless other threads need its core.
  TimePoint poll_end_time;
};

class EventLoop : public Executor {
 public:
  // Fails if the process cannot open the loop's descriptors.
  static Result<std::unique_ptr<EventLoop>> TryCreate();
  // For programs, never for the library: exits with the error of TryCreate.
  static std::unique_ptr<EventLoop> Create();

  // Runs tasks on the calling thread until Stop is called. May be called again afterwards.
  virtual void Run() = 0;
  // Thread-safe.
  virtual void Stop() = 0;
  virtual void PostFromAnyThread(Task task) = 0;
  // The total time of the completed turns, without waiting and polling.
  virtual Duration GetBusyTime() const = 0;

  // Runs `on_readable` whenever `descriptor` is readable; it must drain the descriptor. The loop watches
  // a duplicate of `descriptor` until it is destroyed.
  virtual void WatchDescriptor(int descriptor, Task on_readable) = 0;

  // `choose_policy` runs each time the loop runs out of work.
  virtual void SetIdlePolicy(absl::AnyInvocable<IdlePolicy()> choose_policy) = 0;

  // Returns a TCP transport, which must be destroyed before this loop.
  virtual std::unique_ptr<Transport> CreateTransport(const TransportOptions& options) = 0;
};

}  // namespace fairfs
