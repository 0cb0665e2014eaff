// Runs the agent's blocking calls on a bounded number of threads.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "common/units.h"

namespace fairfs {

// Thread-safe. It must outlive its threads.
class CommandQueue {
 public:
  static constexpr size_t kUsualThreadCount = 64;
  static constexpr size_t kMaxThreadCount = 512;

  using Call = std::function<int64_t()>;
  using Completion = std::function<void(int64_t)>;

  // Never blocks. Commands with the same nonzero `key` are interchangeable, so those that wait share one
  // call. A running call may wait for the next one with its key, which therefore goes first.
  void Push(uint64_t key, Call call, Completion done);
  // Must be called periodically while HasWaitingCommands. Adds threads if the system has refused some, or if
  // no call has ended for a while, because all of them may depend on a waiting one.
  void AddThreadsIfStalled(TimePoint now);
  void DiscardWaitingCommands();

  bool HasWaitingCommands() const;
  size_t GetThreadCount() const;

 private:
  struct Command {
    uint64_t key = 0;
    Call call;
    std::vector<Completion> completions;
  };

  // These two require `mutex_`.
  void StartThreads(size_t max_thread_count);
  std::shared_ptr<Command> TakeCommand();
  void RunCommands();

  mutable std::mutex mutex_;
  std::deque<std::shared_ptr<Command>> waiting_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<Command>> waiting_by_key_;
  absl::flat_hash_map<uint64_t, size_t> running_counts_;  // By key.
  size_t thread_count_ = 0;
  size_t running_count_ = 0;
  bool has_call_ended_ = false;  // Since `check_time_`.
  TimePoint check_time_;
};

}  // namespace fairfs
