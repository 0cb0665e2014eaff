// Everything that a metadata server does only as the leader. Exists for one term.
#pragma once

#include "metadata/base_liveness.h"
#include "metadata/cluster_state.h"
#include "metadata/disk_witness.h"
#include "metadata/eviction_expirer.h"
#include "metadata/file_lease_table.h"
#include "metadata/group_verifier.h"
#include "metadata/job_activity.h"
#include "metadata/job_registry.h"
#include "metadata/log_trimmer.h"
#include "metadata/lost_writers.h"
#include "metadata/migration_table.h"
#include "metadata/object_reclaimer.h"
#include "metadata/operation.h"
#include "metadata/quota_recounter.h"
#include "metadata/report_clock.h"
#include "metadata/request_queue.h"
#include "metadata/restore_auditor.h"
#include "metadata/segment_mover.h"
#include "metadata/session_table.h"
#include "metadata/shared_handle_table.h"
#include "metadata/trash_expirer.h"
#include "metadata/trash_reclaimer.h"
#include "metadata/truncation_replayer.h"

namespace fairfs {

class Leader {
 public:
  Leader(Executor& executor, Transport& transport, KeyValueStore& store, LogReplica& replica,
         const ReplicaPoller& poller, const LogTrimmer& trimmer, const MetadataOptions& options);

  // Returns whether requests of `type` begin with a RequestContext.
  static bool IsClientRequest(MessageType type);
  void HandleClientRequest(const Peer& peer, Message message, Callback<Message> done);
  // Runs `task` in the turn of the servers' own job, which is charged `access_count` records. If the request
  // waits too long or the term ends, `task` gets an error and must not use this object.
  void QueueServerRequest(size_t access_count, Callback<void> task);

  // These answer from committed state in memory, without queuing.
  HeartbeatReply HandleHeartbeat(const HeartbeatRequest& request);
  FetchMapReply FetchMap(const FetchMapRequest& request);
  size_t CountStorageServers() const { return cluster_.CountStorageServers(); }
  bool IsAwaitingAttachment() const { return cluster_.is_awaiting_attachment(); }
  WallTime GetReportTime() { return report_clock_.GetTime(); }
  MapUpdateCache& map_updates() { return cluster_.committed_updates(); }
  const ClusterMap& map() const { return cluster_.committed_map(); }

  void FindDeletedFiles(const FindDeletedFilesRequest& request, Callback<FindDeletedFilesReply> done);

  MigrationTable& migrations() { return migrations_; }
  void DescribeObjects(const DescribeObjectsRequest& request, Callback<DescribeObjectsReply> done) {
    done(migrations_.DescribeObjects(request));
  }
  void GetBaseLiveness(const GetBaseLivenessRequest& request, Callback<GetBaseLivenessReply> done) {
    ServeBaseLiveness(state_, cluster_, request, std::move(done));
  }
  void ListBases(const ListBasesRequest& request, Callback<ListBasesReply> done) {
    ServeBaseListing(state_, cluster_, request, std::move(done));
  }

  void PollLeases(const Peer& peer, const PollLeasesRequest& request, Callback<PollLeasesReply> done);

  // Answers every waiting request with an error. Called before destruction at the end of the term.
  void FailRequests();

 private:
  struct Route {
    bool is_mutation = false;
    RequestScope scope = RequestScope::kOther;
    Result<std::string> (*execute)(Leader&, Operation&, std::string_view body) = nullptr;
  };

  template <typename... Requests>
  static absl::flat_hash_map<MessageType, Route> BuildRoutes();
  static const Route* FindRoute(MessageType type);

  // The handlers that need more than an Operation.
  Result<KeepAliveReply> Serve(Operation& operation, const KeepAliveRequest& request);
  Result<EmptyReply> Serve(Operation& operation, const CloseSessionRequest& request);
  Result<ListClientsReply> Serve(Operation& operation, const ListClientsRequest& request);
  Result<EmptyReply> Serve(Operation& operation, const EvictClientRequest& request);
  Result<ListJobsReply> Serve(Operation& operation, const ListJobsRequest& request);
  Result<JobActivityReply> Serve(Operation& operation, const JobActivityRequest& request);
  Result<ClusterStatus> Serve(Operation& operation, const GetClusterStatusRequest& request);

  Result<void> Admit(ClientRequest& request);
  void ScheduleExecution();
  void ExecuteRequests();
  void ExecuteRequest(std::unique_ptr<ClientRequest> request, TimePoint now);
  Result<std::string> ExecuteMutation(Operation& operation, const Route& route, const Message& message);
  void PrefetchAndRetry(std::unique_ptr<ClientRequest> request, const std::vector<std::string>& keys);
  void ResumeBlockedRequests(FileId file);
  void ExpireBlockedRequests();
  void HandleCommit(const WriteSet& writes);

  Executor& executor_;
  const MetadataOptions& options_;
  SpeculativeState state_;
  ClusterState cluster_;
  JobRegistry jobs_;
  GroupVerifier group_verifier_{executor_, options_.look_up_groups};
  JobActivityTable job_activity_{executor_};
  StorageContact storage_contact_{state_, cluster_.committed_map()};
  SessionTable sessions_;
  SharedHandleTable shared_handles_{state_, sessions_};
  FileLeaseTable leases_{state_, cluster_.committed_map(), storage_contact_,
                         /*has_previous_sessions=*/sessions_.MayHaveActiveSessions()};
  ObjectReclaimer reclaimer_;
  SegmentMover mover_;
  QuotaRecounter quota_recounter_{state_};
  TrashExpirer trash_expirer_{state_, cluster_};
  TrashReclaimer trash_reclaimer_;
  const ReplicaPoller& poller_;
  const LogTrimmer& trimmer_;
  RestoreAuditor auditor_;
  MigrationTable migrations_;
  EvictionExpirer expirer_;
  TruncationReplayer truncation_replayer_;
  LostWriterSettler lost_writers_;
  DiskWitness disk_witness_;
  ReportClock report_clock_{state_, poller_.EstimateReportTime()};

  RequestQueue queue_;
  bool is_execution_scheduled_ = false;
  std::map<uint64_t, std::unique_ptr<ClientRequest>> prefetching_requests_;
  uint64_t last_prefetch_id_ = 0;
  std::multimap<FileId, std::unique_ptr<ClientRequest>> blocked_requests_;  // By truncations.
  Lifetime lifetime_;
};

}  // namespace fairfs
