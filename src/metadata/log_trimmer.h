// Keeps the log within its space. Runs on every metadata server.
#pragma once

#include "metadata/replica_poller.h"

namespace fairfs {

// An entry is never removed before it is durable on a majority of the metadata servers.
//
//   space in use       | action
//   below a quarter    | the leader also keeps the entries that a server which is catching up needs
//   above a quarter    | the leader keeps nothing for such a server, which then copies a snapshot
//   above half         | the leader also refuses changes from clients
//   all, and no leader | one server trims the log and reclaims the space
class LogTrimmer {
 public:
  LogTrimmer(Executor& executor, ConsensusLog& log, const LogReplica& replica, const ReplicaPoller& poller)
      : executor_(executor), log_(log), replica_(replica), poller_(poller) {}

  void Start();

  bool IsLogFull() const;

 private:
  void InspectLog();
  void TrimLog();
  uint64_t ChooseTrimIndex() const;

  Executor& executor_;
  ConsensusLog& log_;
  const LogReplica& replica_;
  const ReplicaPoller& poller_;
  LogHealth health_;
  uint64_t trimmed_index_ = 0;
  bool is_inspecting_ = false;
  bool is_trimming_ = false;
};

}  // namespace fairfs
