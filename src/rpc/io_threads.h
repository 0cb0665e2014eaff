// The threads that take over a transport's bulk traffic while its loop is busy. See journal/io-threads.md.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>
#include <thread>

#include "common/lifetime.h"
#include "rpc/event_loop.h"

namespace fairfs {

// A message with a smaller payload costs the loop little more than its hand-over would.
inline constexpr size_t kMinBulkSize = 32 * kKiB;

// The fractions of a recent interval in which threads were working.
struct ThreadLoad {
  double home = 0;        // The transport's own loop.
  double io_threads = 0;  // The sum over all of them.
};

// Returns the number of I/O threads for the next interval.
uint32_t ChooseIoThreadCount(uint32_t thread_count, ThreadLoad load);

struct IoThread {
  // Throws std::system_error if the thread cannot be started. `options` must outlive it.
  IoThread(std::unique_ptr<EventLoop> event_loop, const TransportOptions& options);
  ~IoThread();

  // Other threads may only post tasks that use these.
  const std::unique_ptr<EventLoop> loop;
  const std::unique_ptr<Transport> transport;
  std::thread thread;

  bool IsCurrent() const { return std::this_thread::get_id() == thread.get_id(); }

  // Only turns of the home loop use these.
  absl::flat_hash_set<Address> addresses;  // Of outgoing connections.
  size_t pending_bytes = 0;                // Of outgoing calls.
  size_t pending_payload_count = 0;
  bool has_attached_payloads = false;  // It has got a payload since the last DetachPayloads.
  Duration busy_time{};                // At the start of the load interval.
};

// Starts threads on demand. They inherit the signal mask of the home loop's thread, which alone uses this
// class.
class IoThreads {
 public:
  // `on_thread_start` may be empty.
  IoThreads(EventLoop& home, const TransportOptions& options, std::function<void()> on_thread_start);

  // Returns the threads that should now take bulk traffic. There are none under a light load, because each
  // hand-over costs a wake-up.
  std::span<const std::unique_ptr<IoThread>> GetActiveThreads(size_t min_count = 0);
  // Returns the thread for a bulk call of `size` bytes, or null if it should stay on the home loop.
  IoThread* SelectThread(const Address& address, size_t size);
  std::span<const std::unique_ptr<IoThread>> threads() const { return threads_; }

  // Keeps later traffic on the home loop.
  void Deactivate() { max_count_ = 0; }
  // Drops the threads' calls and connections.
  void Stop() { threads_.clear(); }

 private:
  void UpdateLoad();
  void StartThread();

  EventLoop& home_;
  TransportOptions thread_options_;
  const std::function<void()> on_thread_start_;
  const size_t min_count_;
  size_t max_count_;
  size_t active_count_ = min_count_;
  ThreadLoad load_;
  TimePoint load_time_ = home_.GetTime();
  Duration busy_time_ = home_.GetBusyTime();
  size_t burst_bytes_ = 0;  // Of the bulk calls of this turn of the home loop.
  Lifetime lifetime_;
  std::vector<std::unique_ptr<IoThread>> threads_;
};

}  // namespace fairfs
