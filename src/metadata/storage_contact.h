// Whether the storage servers hear this leader. Exists for one term.
//
// A client takes the silence of most storage servers for an outage of the metadata servers, and then relies
// on its session and writes without notices. So while this leader is isolated from them, it expires no
// session and leaves no kContents lease on a file that another client writes.
#pragma once

#include <map>

#include "common/executor.h"
#include "protocol/cluster_messages.h"

namespace fairfs {

class StorageContact {
 public:
  StorageContact(Executor& executor, const ClusterMap& map) : executor_(executor), map_(map) {}

  void HandleHeartbeat(const HeartbeatRequest& request);
  // Whether more than half of the servers have not heard a leader for over a second, and they are not all in
  // one of several failure domains.
  bool IsIsolated();
  // No outage that a client can infer from the storage servers has begun before this time.
  TimePoint GetContactTime();

 private:
  Executor& executor_;
  const ClusterMap& map_;
  const TimePoint start_time_ = executor_.GetTime();
  std::map<ServerId, TimePoint> contact_times_;  // When each server last got a reply, as far as is known.
  TimePoint check_time_ = start_time_;
  TimePoint contact_time_ = start_time_;  // As of `check_time_`.
};

}  // namespace fairfs
