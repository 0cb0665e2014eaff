// Finds the storage shards that this client cannot reach although they are up.
#pragma once

#include <absl/container/node_hash_map.h>

#include <optional>

#include "common/executor.h"
#include "rpc/transport.h"

namespace fairfs {

// A shard answers a probe without waiting for a disk, so an overloaded shard counts as reachable.
class ShardProber {
 public:
  ShardProber(Executor& executor, Transport& transport) : executor_(executor), transport_(transport) {}

  // Sends a probe, unless one is in flight or has been sent recently.
  void ProbeShard(const Address& address);
  bool HasFailedProbe(const Address& address) const;
  // True if probes have failed for longer than the cluster takes to replace a dead server.
  bool IsUnreachable(const Address& address) const;

 private:
  struct ShardState {
    bool is_probing = false;
    TimePoint probe_time;
    std::optional<TimePoint> failure_time;  // When the first of the latest failed probes was sent.
  };

  Executor& executor_;
  Transport& transport_;
  absl::node_hash_map<Address, ShardState> shards_;
};

}  // namespace fairfs
