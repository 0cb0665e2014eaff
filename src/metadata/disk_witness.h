// Makes all metadata servers witness each change before its reply, or disks if one of those does not.
// Exists for one term.
//
// Otherwise only two hosts would know of the change. If one then dies and the other is rolled back, the
// servers that remain hold what they would after a power loss before it.
#pragma once

#include <map>
#include <vector>

#include "common/lifetime.h"
#include "metadata/replica_poller.h"
#include "protocol/cluster_map.h"

namespace fairfs {

class DiskWitness {
 public:
  DiskWitness(Executor& executor, Transport& transport, const LogReplica& replica,
              const ReplicaPoller& poller, const ClusterMap& map)
      : executor_(executor), transport_(transport), replica_(replica), poller_(poller), map_(map) {}

  // Makes a successful reply wait until the witnesses have stored the log's position, failed or timed out.
  void DelayReply(Callback<Message>& done);
  void FailWaiters();

 private:
  void StartRound();
  void StoreOnServers(LogMark mark);
  void StoreOnDisks(LogMark mark);
  void EndRound();

  Executor& executor_;
  Transport& transport_;
  const LogReplica& replica_;
  const ReplicaPoller& poller_;
  const ClusterMap& map_;
  std::vector<Callback<void>> round_waiters_;  // Empty unless a round is in progress.
  std::vector<Callback<void>> next_waiters_;
  std::map<ServerId, TimePoint> retry_times_;       // Of the servers whose last request has failed.
  TimePoint server_retry_time_ = TimePoint::min();  // Follows a failed request.
  Lifetime lifetime_;
};

}  // namespace fairfs
