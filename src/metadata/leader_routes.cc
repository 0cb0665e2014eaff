// The table of client requests, and the handlers that use the leader's state in memory.
#include "metadata/base_liveness.h"
#include "metadata/leader.h"
#include "metadata/operations.h"
#include "metadata/trash.h"
#include "protocol/load_messages.h"

namespace fairfs {

static Result<GetParentReply> Execute(Operation& operation, const GetParentRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  const Result<Inode> inode = LoadInode(operation.transaction, request.file);
  FAIRFS_RETURN_IF_ERROR(inode);
  return GetParentReply{inode->parent};
}

template <typename... Requests>
absl::flat_hash_map<MessageType, Leader::Route> Leader::BuildRoutes() {
  const auto build_route = []<typename Request>(std::type_identity<Request>) {
    return Route{
        Request::kIsMutation, Request::kScope,
        [](Leader& leader, Operation& operation, std::string_view body) -> Result<std::string> {
          const Result<Request> request = DecodeMessage<Request>(body);
          if (!request) return ForwardError(request);
          Result<typename Request::Reply> reply;
          if constexpr (requires { leader.leases_.Execute(operation, *request); }) {
            reply = leader.leases_.Execute(operation, *request);
          } else if constexpr (requires { leader.migrations_.Execute(operation, *request); }) {
            reply = leader.migrations_.Execute(operation, *request);
          } else if constexpr (requires { Execute(operation, *request); }) {
            reply = Execute(operation, *request);
          } else if constexpr (requires { Execute(operation, *request, leader.sessions_.append_leases()); }) {
            reply = Execute(operation, *request, leader.sessions_.append_leases());
          } else {
            reply = leader.Serve(operation, *request);
          }
          if (!reply && operation.space_demand &&
              leader.trash_reclaimer_.ReclaimForRequest(operation.transaction, operation.context.id.client,
                                                        *operation.space_demand) &&
              reply.error().code == ErrorCode::kNoSpace)
            return MakeError(ErrorCode::kUnavailable, "the trash is being reclaimed: {}",
                             reply.error().message);
          if (!reply) return ForwardError(reply);
          return Encode(*reply);
        }};
  };
  return {{Requests::kType, build_route(std::type_identity<Requests>())}...};
}

const Leader::Route* Leader::FindRoute(MessageType type) {
  static const auto routes = BuildRoutes<
      SetMaintenanceRequest, SetTrashPolicyRequest, GetTrashPolicyRequest, ListTrashRequest,
      FindTrashDirectoriesRequest, RestoreTrashRequest, DiscardTrashRequest, ClaimSegmentRequest,
      DescribeSegmentRequest, RenewClaimRequest, BeginAttemptRequest, CommitAttemptRequest,
      ReleaseClaimRequest, ListMigratableSegmentsRequest, AcquireLeaseRequest, AcquireAccessRequest,
      DrainWritesRequest, SetBufferingRequest, LookUpRequest, LeasedListRequest, StatRequest, MakeNodeRequest,
      RemoveRequest, RenameRequest, LinkRequest, ReadLinkRequest, SetAttributesRequest, ListRequest,
      GetExtendedAttributeRequest, SetExtendedAttributeRequest, ListExtendedAttributesRequest,
      GetLayoutPolicyRequest, SetLayoutPolicyRequest, OpenRequest, CloseRequest, TruncateRequest,
      GetSegmentsRequest, GetLastSegmentsRequest, MoveSegmentRequest, SetLockRequest, ReserveAppendRequest,
      SettleAppendsRequest, TestLockRequest, CheckExecutionRequest, KeepAliveRequest, CloseSessionRequest,
      SetJobRequest, RemoveJobRequest, SetAccountRequest, ListJobsRequest, GetUsageRequest,
      GetClusterStatusRequest, SetDiskModeRequest, ChangeGroupRequest, AttachGroupsRequest, AdoptDiskRequest,
      SetQuotaRequest, ListQuotasRequest, RemoveQuotaRequest, GetPathUsageRequest, RecordAccessRequest,
      FindDataRangesRequest, PreviewScanRequest, ApplyScanRequest, JobActivityRequest, ListLocksRequest,
      SetPoolCodeRequest, AcceptChunkLossRequest, GetPoolPolicyRequest, ListClientsRequest,
      EvictClientRequest, InspectFileRequest, GetParentRequest, ReclaimSpaceRequest, LocateAppendRequest,
      ReportAppendHeadRequest>();
  const auto route = routes.find(type);
  return route == routes.end() ? nullptr : &route->second;
}

bool Leader::IsClientRequest(MessageType type) { return FindRoute(type) != nullptr; }

Result<KeepAliveReply> Leader::Serve(Operation& operation, const KeepAliveRequest& request) {
  sessions_.SetDescription(operation.context.id.client, request.description);
  const uint32_t expiry_count = sessions_.GetExpiryCount(operation.context.id.client);
  if (expiry_count != 0) operation.transaction.DependOnOpenBatch();
  return KeepAliveReply{expiry_count,
                        sessions_.renewal_interval(),
                        options_.addresses,
                        cluster_.map().GetIdentity().restore_stamp,
                        cluster_.ReadClock(),
                        GetReportTime(),
                        cluster_.loss_map_version(),
                        shared_handles_.HandleKeepAlive(operation.context.id.client, request)};
}

Result<EmptyReply> Leader::Serve(Operation& operation, const CloseSessionRequest& /*request*/) {
  leases_.holders().Close(operation.peer, operation.context.id.client);
  if (sessions_.Close(operation.context.id.client)) operation.transaction.DependOnOpenBatch();
  return EmptyReply();
}

Result<ListClientsReply> Leader::Serve(Operation& operation, const ListClientsRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  operation.transaction.DependOnOpenBatch();
  return sessions_.ListClients(request.first_id);
}

Result<EmptyReply> Leader::Serve(Operation& operation, const EvictClientRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  FAIRFS_RETURN_IF_ERROR(sessions_.Evict(request.client, request.is_powered_off));
  return EmptyReply();
}

Result<ListJobsReply> Leader::Serve(Operation& /*operation*/, const ListJobsRequest& /*request*/) {
  return jobs_.ListJobs();
}

Result<JobActivityReply> Leader::Serve(Operation& /*operation*/, const JobActivityRequest& request) {
  return job_activity_.ListActivity(request.max_idle_time);
}

Result<ClusterStatus> Leader::Serve(Operation& operation, const GetClusterStatusRequest& /*request*/) {
  return ClusterStatus{.map = cluster_.committed_map(),
                       .disks = cluster_.GetDiskHealth(),
                       .metadata_servers = poller_.GetServerStatuses(),
                       .usage = Execute(operation, GetUsageRequest()).value(),
                       .job_table_version = jobs_.GetVersion(),
                       .session_count = sessions_.CountActiveSessions(),
                       .pending_truncation_count = reclaimer_.CountTruncations(),
                       .pending_deletion_count = reclaimer_.CountDeletions(),
                       .segment_move_count = mover_.move_count(),
                       .stripes = cluster_.GetStripeHealth(),
                       .migration = migrations_.GetStatus(),
                       .are_code_tables_detached = cluster_.are_code_tables_detached(),
                       .may_have_vanished_bases = auditor_.MayHaveVanishedBases(),
                       .migration_failures = migrations_.ListFailures()};
}

}  // namespace fairfs
