// One metadata server, without I/O of its own.
//
// In a test or simulation, the servers share one MemoryLogState, and each has a MemoryLog, a MemoryStoreImage
// and a MemoryStore. A crash destroys everything but the log state and the image.
#pragma once

#include <map>
#include <memory>

#include "metadata/consensus_reporter.h"
#include "metadata/isolation_detector.h"
#include "metadata/log_replica.h"
#include "metadata/metadata_options.h"
#include "metadata/request_relay.h"
#include "metadata/snapshot_transfer.h"

namespace fairfs {

class Leader;

class MetadataService final : private LogReplica::Observer {
 public:
  MetadataService(Executor& executor, Transport& transport, ConsensusLog& log, KeyValueStore& store,
                  MetadataOptions options);
  ~MetadataService() override;

  // Listens on this server's address and begins to follow the log.
  Result<void> Start();

  bool IsLeader() const { return replica_.HasLease(); }
  ReplicaStatus GetStatus() const;

 private:
  void HandleElection() override;
  void HandleDeposition() override;
  void HandleFailure(const Error& error) override;

  void RegisterHandlers();
  // For storage servers' requests that read records, and so could starve the clients' requests.
  template <typename Request>
  void RegisterQueuedHandler(void (Leader::*serve)(const Request&, Callback<typename Request::Reply>),
                             size_t (*count_accesses)(const Request&));
  Result<Message> ServeClusterMap(const Message& message);
  Result<HeartbeatReply> HandleHeartbeat(const HeartbeatRequest& request);
  void HandleRequest(const Peer& peer, Message message, Callback<Message> done);
  void RecordDiskIdentity(const FileSystemIdentity& identity);
  void CompareWithDisks();
  void ResignIfIsolated();
  tl::unexpected<Error> MakeNotLeaderError() const;

  Executor& executor_;
  Transport& transport_;
  KeyValueStore& store_;
  const MetadataOptions options_;
  LogReplica replica_;
  ReplicaPoller poller_;
  LogTrimmer trimmer_;
  ConsensusReporter reporter_;
  SnapshotSource snapshot_source_;
  RequestRelay relay_;
  IsolationDetector isolation_detector_;
  std::map<uint64_t, uint64_t> disk_restore_stamps_;  // The highest that a disk has reported, by file system.
  bool is_superseded_ = false;                        // The store precedes a restore that a disk has seen.
  Dispatcher dispatcher_;
  std::unique_ptr<Leader> leader_;
};

}  // namespace fairfs
