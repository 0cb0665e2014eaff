// Tells an outage of the metadata servers from this client being cut off from them, by asking storage
// servers.
#pragma once

#include <optional>

#include "client/cluster_map_cache.h"

namespace fairfs {

class LeaderWitness {
 public:
  struct Outage {
    TimePoint start_time;  // When a witness last heard from a leader.
    Duration length{};
  };

  LeaderWitness(Executor& executor, Transport& transport, const ClusterMapCache& map_cache)
      : executor_(executor), transport_(transport), map_cache_(map_cache) {}

  // Returns the outage that recent answers show, if any. Asks again in the background.
  std::optional<Outage> FindOutage();

 private:
  void AskWitnesses();

  Executor& executor_;
  Transport& transport_;
  const ClusterMapCache& map_cache_;
  bool is_asking_ = false;
  TimePoint answer_time_ = TimePoint::min();  // When the questions of `outage_` were sent.
  std::optional<Outage> outage_;
};

}  // namespace fairfs
