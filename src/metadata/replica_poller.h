// Keeps the latest status of every metadata server. Runs on each of them.
#pragma once

#include "metadata/log_replica.h"
#include "protocol/admin_messages.h"

namespace fairfs {

class ReplicaPoller {
 public:
  struct Server {
    Address address;
    ReplicaStatus status;
    std::optional<TimePoint> reply_time;
    std::optional<TimePoint> progress_time;  // When it last applied an entry or was copying a snapshot.
    bool is_polled = false;                  // A poll has succeeded or failed.
    bool has_answered_last_poll = false;
  };

  // `addresses` are those of all metadata servers. Passes what the others report to `replica`.
  ReplicaPoller(Executor& executor, Transport& transport, LogReplica& replica,
                const std::vector<Address>& addresses, size_t own_index);

  void Start();
  // From then on, the state of a server with another log counts as later than this server's.
  void MarkSuperseded() { was_superseded_ = true; }

  const std::vector<Server>& servers() const { return servers_; }
  bool IsUp(const Server& server) const;
  // Returns whether every server has answered the last poll and reads the log.
  bool AreAllWitnessing() const;
  // Returns whether no server with a lower index is up and reads the log.
  bool IsFirstServerUp() const;
  // The result names this server as the leader.
  std::vector<MetadataServerStatus> GetServerStatuses() const;
  // Returns the time on the ReportClock of another server, if that has recently been the leader.
  std::optional<WallTime> EstimateReportTime() const;

 private:
  void PollServers();
  void RecordStatus(Server& server, const Result<ReplicaStatus>& status);
  PeerEvidence CollectEvidence() const;

  Executor& executor_;
  Transport& transport_;
  LogReplica& replica_;
  const size_t own_index_;
  std::vector<Server> servers_;
  bool was_superseded_ = false;
  std::optional<WallTime> report_time_;
  TimePoint report_receive_time_;
};

}  // namespace fairfs
