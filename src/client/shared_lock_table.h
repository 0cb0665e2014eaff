// Tells each thread of a client about the locks of the others, which have sessions of their own.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "common/executor.h"
#include "protocol/metadata_context.h"

namespace fairfs {

// Thread-safe. All threads act as one user.
class SharedLockTable {
 public:
  // The locks of one session.
  struct Entry {
    HandleId handle = 0;  // Stands for all of them, because a session loses its handles together.
    bool has_lost_lock = false;
    TimePoint confirmed_until = TimePoint::max();  // The leader keeps them at least until then.
  };

  struct Summary {
    std::vector<SessionHandle> handles;
    bool has_lost_lock = false;
    TimePoint confirmed_until = TimePoint::max();
  };

  // `entry` is std::nullopt if the session of `client` has no lock.
  void SetEntry(ClientId client, const std::optional<Entry>& entry);
  // Combines the entries of all sessions but that of `client`.
  Summary SummarizeOthers(ClientId client) const;
  bool IsEmpty() const { return entry_count_ == 0; }

  void RecordLoss() { ++loss_count_; }
  uint64_t loss_count() const { return loss_count_; }

 private:
  mutable std::mutex mutex_;
  std::map<ClientId, Entry> entries_;
  std::atomic<size_t> entry_count_ = 0;  // Spares a client without locks the mutex.
  std::atomic<uint64_t> loss_count_ = 0;
};

}  // namespace fairfs
