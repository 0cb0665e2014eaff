// The credit queues of a server's link, which its shards share.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <array>
#include <atomic>
#include <functional>
#include <mutex>

#include "common/ids.h"
#include "common/result.h"
#include "scheduler/credit_queue.h"

namespace fairfs {

enum class LinkDirection : uint8_t { kReceive, kSend };

// Thread-safe.
class ServerLink {
 public:
  // Gets the id of a granted request. Runs on any shard's thread with the link locked, so it may only post.
  using GrantHandler = std::function<void(uint64_t id)>;

  // Returns the first id for the shard's requests. Its other ids follow at intervals of kMaxShardCount.
  uint64_t AddShard(GrantHandler handle_grant, uint64_t start_time_ns) {
    const std::lock_guard lock(mutex_);
    FAIRFS_CHECK(handlers_.size() < kMaxShardCount);
    handlers_.push_back(std::move(handle_grant));
    // Credit from an earlier process must not match, and no id is 0.
    return (MixBits(start_time_ns) / 2 / kMaxShardCount + 1) * kMaxShardCount + handlers_.size() - 1;
  }

  void RemoveShard(uint64_t id) {
    const std::lock_guard lock(mutex_);
    handlers_[id % kMaxShardCount] = [](uint64_t) {};
  }

  // Returns `function(queue)`, and then grants what the queue allows.
  template <typename Function>
  auto UseQueue(LinkDirection direction, TimePoint now, Function function) {
    const std::lock_guard lock(mutex_);
    auto& [queue, is_limited] = directions_[static_cast<size_t>(direction)];
    queue.AdvanceTime(now);
    const absl::Cleanup grant = [this, &queue = queue, &is_limited = is_limited] {
      while (const std::optional<uint64_t> id = queue.GrantNext()) handlers_[*id % kMaxShardCount](*id);
      if (is_limited != queue.NeedsCredit()) is_limited = queue.NeedsCredit();
    };
    return function(queue);
  }

  bool IsLimited(LinkDirection direction) const {
    return directions_[static_cast<size_t>(direction)].is_limited;
  }

  // Whether a payload is left out of the queues because it does not cross the link. Where all peers are on
  // this host, the queues share its CPU time instead.
  bool BypassesLink(bool is_local, TimePoint now) {
    constexpr Duration kRemoteUseLifetime = 10s;
    if (is_local) return now < remote_use_end_time_.load();
    if (now + kRemoteUseLifetime / 2 > remote_use_end_time_.load())
      remote_use_end_time_ = now + kRemoteUseLifetime;
    return false;
  }

  static constexpr uint64_t kMaxShardCount = 65536;  // Each has a port.

 private:
  struct Direction {
    CreditQueue queue;
    alignas(64) std::atomic<bool> is_limited = false;  // For readers without the lock.
  };

  std::atomic<TimePoint> remote_use_end_time_ = TimePoint::min();
  std::mutex mutex_;
  std::array<Direction, 2> directions_;
  std::vector<GrantHandler> handlers_;
};

}  // namespace fairfs
