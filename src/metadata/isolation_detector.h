// Detects a metadata leader that reaches etcd but is cut off from the storage servers.
#pragma once

#include <map>

#include "protocol/admin_messages.h"

namespace fairfs {

// A storage server sends heartbeats to followers only while it cannot reach the leader. Performs no I/O.
class IsolationDetector {
 public:
  // Called on every metadata server, whatever its role.
  void RecordHeartbeat(ServerId server, TimePoint now) { heartbeat_times_[server] = now; }
  uint32_t CountReportingServers(TimePoint now) const;

  // Called periodically with the leader's view of all metadata servers, which is empty on a follower. Returns
  // true if for several seconds a follower has had heartbeats from more storage servers than the leader, or
  // the leader has had contact with no follower and with under half of the `storage_server_count` servers.
  bool DetectIsolation(const std::vector<MetadataServerStatus>& servers, size_t storage_server_count,
                       TimePoint now);

 private:
  std::map<ServerId, TimePoint> heartbeat_times_;
  uint32_t isolated_check_count_ = 0;  // Unlike a time, this does not advance while the process is paused.
  // Since a follower last answered. The followers may be dead, so each resignation doubles the timeout.
  uint32_t resignation_count_ = 0;
  bool is_resigning_ = false;
};

inline constexpr Duration kIsolationCheckInterval = 250ms;

}  // namespace fairfs
