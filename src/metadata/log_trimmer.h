// Polls the metadata servers and removes the log entries that they no longer need. Runs on the leader.
#pragma once

#include "common/lifetime.h"
#include "metadata/log_replica.h"
#include "protocol/admin_messages.h"

namespace fairfs {

// An entry is removed once it is durable on a majority and on every server that answers.
class LogTrimmer {
 public:
  // `addresses` are those of all metadata servers.
  LogTrimmer(Executor& executor, Transport& transport, ConsensusLog& log, const LogReplica& replica,
             const std::vector<Address>& addresses, size_t own_index);

  std::vector<MetadataServerStatus> GetServerStatuses() const;

 private:
  struct Server {
    Address address;
    ReplicaStatus status;
    std::optional<TimePoint> reply_time;
  };

  void PollServers();
  void TrimLog();
  bool HasRepliedWithin(const Server& server, Duration duration) const;

  Executor& executor_;
  Transport& transport_;
  ConsensusLog& log_;
  const LogReplica& replica_;
  const size_t own_index_;
  std::vector<Server> servers_;
  uint64_t trimmed_index_ = 0;
  Lifetime lifetime_;
};

}  // namespace fairfs
