// Makes a refusal with kStaleGeneration final, although the state that caused it can change within the epoch.
//
// The client repeats such a write under a new id. If a delayed attempt of the old id were accepted
// afterwards, it would replace later writes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/storage_messages.h"

namespace fairfs {

// Belongs to one epoch of one group, whose end fences the same attempts. Only for writes without a version.
class RefusedWrites {
 public:
  // Also refuses the client's earlier writes to that file, so that one entry covers any number of refusals.
  void RecordRefusal(const WriteRequest& request, TimePoint now);
  Result<void> CheckWrite(const WriteRequest& request) const;

 private:
  struct Refusal {
    uint64_t sequence = 0;
    TimePoint time;
  };

  absl::flat_hash_map<std::pair<ClientId, FileId>, Refusal> refusals_;
  TimePoint next_sweep_time_ = TimePoint::min();
};

}  // namespace fairfs
