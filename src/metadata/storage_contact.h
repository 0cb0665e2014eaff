// Whether the storage servers hear this leader. Exists for one term.
//
// A client takes the silence of most storage servers for an outage of the metadata servers, and then relies
// on its session and writes without notices. So while this leader is isolated from them, it expires no
// session and leaves no kContents lease on a file that another client writes.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "common/executor.h"
#include "protocol/cluster_messages.h"

namespace fairfs {

class StorageContact {
 public:
  StorageContact(Executor& executor, const ClusterMap& map) : executor_(executor), map_(map) {
    HandleMapChange();
  }

  // Must see every version of the map that a client can get. Does nothing if the version is unchanged.
  void HandleMapChange();
  void HandleHeartbeat(const HeartbeatRequest& request);
  // Whether more than half of the servers have not heard a leader for over a second, and they are not all in
  // one of several failure domains. This applies to the current map and to each earlier one of this term
  // that the silent servers may still have.
  bool IsIsolated();
  // No outage that a client can infer from the storage servers has begun before this time.
  TimePoint GetContactTime();

 private:
  using Membership = std::map<ServerId, std::string>;  // The failure domain of each server.

  // Returns since when a quorum of `membership` has been silent, counting only servers whose map may be older
  // than `end_version`. Returns nothing if those servers are no quorum.
  std::optional<TimePoint> FindSilenceStart(const Membership& membership, uint64_t end_version) const;

  Executor& executor_;
  const ClusterMap& map_;
  const TimePoint start_time_ = executor_.GetTime();
  std::map<ServerId, TimePoint> contact_times_;  // When each server last got a reply, as far as is known.
  std::map<ServerId, uint64_t> reported_map_versions_;
  uint64_t membership_version_ = 0;
  Membership membership_;
  std::map<uint64_t, Membership> past_memberships_;  // By the map version that replaced each.
  TimePoint check_time_ = start_time_;
  TimePoint contact_time_ = start_time_;  // As of `check_time_`.
};

}  // namespace fairfs
