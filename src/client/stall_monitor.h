// A timeout for transfers that fairfs queues for itself, which does not count their wait for each other.
#pragma once

#include <map>
#include <memory>

#include "client/deadline.h"

namespace fairfs {

// Cancels a transfer once `timeout` has passed since its start and since the last success of an earlier
// one. Storage requests are served oldest first, so a low rate ends no transfer, and later ones do not keep
// a failing one alive. Not thread-safe.
class StallMonitor {
 public:
  struct Transfer {
    uint64_t id = 0;
    std::shared_ptr<CancellationToken> cancellation;  // Its only deadline.
  };

  explicit StallMonitor(Duration timeout) : timeout_(timeout) {}

  bool IsEmpty() const { return entries_.empty(); }
  Transfer StartTransfer(TimePoint now);
  // `error` is null after a success. The cancellation of a stalled transfer is changed to a timeout.
  void EndTransfer(uint64_t id, Error* error, TimePoint now);
  void CancelStalledTransfers(TimePoint now);
  void CancelAllTransfers();

 private:
  struct Entry {
    std::shared_ptr<CancellationToken> cancellation;
    TimePoint progress_time;  // It also applies to all later entries.
    bool is_stalled = false;
  };

  const Duration timeout_;
  uint64_t last_id_ = 0;
  std::map<uint64_t, Entry> entries_;
};

}  // namespace fairfs
