// The handlers of the requests that need only an Operation.
#pragma once

#include "metadata/operation.h"
#include "protocol/maintenance_messages.h"

namespace fairfs {

class AppendLeases;

// namespace_operations.cc
Result<FileAttributes> Execute(Operation& operation, const MakeNodeRequest& request);
Result<RemoveReply> Execute(Operation& operation, const RemoveRequest& request);
Result<EmptyReply> Execute(Operation& operation, const RenameRequest& request);
Result<FileAttributes> Execute(Operation& operation, const LinkRequest& request);
Result<ReadLinkReply> Execute(Operation& operation, const ReadLinkRequest& request);
Result<ListReply> Execute(Operation& operation, const ListRequest& request);
Result<ListReply> ListDirectory(Operation& operation, const ListRequest& request, bool needs_read_permission);

// attribute_operations.cc
Result<FileAttributes> Execute(Operation& operation, const StatRequest& request);
Result<FileAttributes> Execute(Operation& operation, const SetAttributesRequest& request);
Result<ExtendedAttributeReply> Execute(Operation& operation, const GetExtendedAttributeRequest& request);
Result<EmptyReply> Execute(Operation& operation, const SetExtendedAttributeRequest& request);
Result<ExtendedAttributeNames> Execute(Operation& operation, const ListExtendedAttributesRequest& request);
Result<LayoutPolicy> Execute(Operation& operation, const GetLayoutPolicyRequest& request);
Result<EmptyReply> Execute(Operation& operation, const SetLayoutPolicyRequest& request);
Result<PoolChoices> Execute(Operation& operation, const GetPoolPolicyRequest& request);
Result<EmptyReply> Execute(Operation& operation, const RecordAccessRequest& request);
// Clears the set-user-id bit, and the set-group-id bit if the file is group-executable or the caller could
// not have set it.
void ClearSetIdBits(const Credentials& credentials, Inode& inode);
// See Inode::writer_uid.
void AddWriterUid(Inode& inode, uint32_t uid);
// The audit of a restored file clears these bits if its data has changed. No reply may show them before that,
// because `chmod g-w` or a copy would set them again.
bool HasUnauditedSetIdBits(const Inode& inode);
Result<void> WaitForAuditOfSetIdBits(Operation& operation, const Inode& inode);

// scan_operations.cc
Result<ScanReply> Execute(Operation& operation, const PreviewScanRequest& request);
Result<ScanReply> Execute(Operation& operation, const ApplyScanRequest& request);

// data_ranges.cc
Result<DataRangesReply> Execute(Operation& operation, const FindDataRangesRequest& request);

// file_operations.cc
Result<OpenReply> Execute(Operation& operation, const OpenRequest& request);
Result<EmptyReply> Execute(Operation& operation, const CloseRequest& request);
Result<TruncateReply> Execute(Operation& operation, const TruncateRequest& request);
Result<FileView> Execute(Operation& operation, const GetSegmentsRequest& request);
Result<FileView> Execute(Operation& operation, const MoveSegmentRequest& request);
Result<FileView> Execute(Operation& operation, const GetLastSegmentsRequest& request);
// Must be applied to each layout that leaves the leader.
void PrepareLayout(Operation& operation, const Inode& inode, SegmentLayout& layout);
// Grants the caller what `handle` does.
Capability BuildCapability(Operation& operation, const HandleRecord& handle);
// Fails, and lets the request wait, until RestoreAuditor has compared a restored file with its disks.
Result<void> WaitForAudit(Operation& operation, const Inode& inode);
// Returns kStaleHandle unless the caller's session has this handle for `file`.
Result<HandleRecord> LoadHandle(Operation& operation, FileId file, HandleId handle);
// As LoadReachableInode, but the capability of an open handle also makes `file` reachable.
Result<Inode> LoadOpenInode(Operation& operation, FileId file, const std::optional<Capability>& capability);

// lock_operations.cc
Result<EmptyReply> Execute(Operation& operation, const SetLockRequest& request, AppendLeases& leases);
Result<ListLocksReply> Execute(Operation& operation, const ListLocksRequest& request);
Result<std::optional<HeldLock>> FindLockConflict(Operation& operation, const TestLockRequest& request);
bool HoldsAppendLock(Transaction& transaction, FileId file, ClientId client);
// With `is_expiry`, RestoreExpiredLocks can undo this.
void ReleaseLocks(Transaction& transaction, ClientId client, FileId file, bool is_expiry);
// See OpenRequest::expired_lock_handle. Returns whether the caller has its locks of `file` again.
bool RestoreExpiredLocks(Operation& operation, FileId file, const OpenRequest& request);
// See RequestContext::lock_handle.
Result<void> CheckLockHandle(Operation& operation);

// append_state.cc
Result<AppendReservation> Execute(Operation& operation, const ReserveAppendRequest& request,
                                  AppendLeases& leases);
Result<LocateAppendReply> Execute(Operation& operation, const LocateAppendRequest& request);
Result<EmptyReply> Execute(Operation& operation, const ReportAppendHeadRequest& request);
Result<SettleAppendsReply> Execute(Operation& operation, const SettleAppendsRequest& request);

// admin_operations.cc
Result<JobSettings> Execute(Operation& operation, const SetJobRequest& request);
Result<EmptyReply> Execute(Operation& operation, const RemoveJobRequest& request);
Result<EmptyReply> Execute(Operation& operation, const SetAccountRequest& request);
Result<FileSystemUsage> Execute(Operation& operation, const GetUsageRequest& request);
Result<EmptyReply> Execute(Operation& operation, const SetDiskModeRequest& request);
Result<EmptyReply> Execute(Operation& operation, const SetMaintenanceRequest& request);
Result<EmptyReply> Execute(Operation& operation, const SetPoolCodeRequest& request);
Result<EmptyReply> Execute(Operation& operation, const AcceptChunkLossRequest& request);
Result<EmptyReply> Execute(Operation& operation, const ChangeGroupRequest& request);
Result<EmptyReply> Execute(Operation& operation, const AttachGroupsRequest& request);
Result<EmptyReply> Execute(Operation& operation, const AdoptDiskRequest& request);
// Returns kNotPermitted unless the peer has the cluster key.
Result<void> CheckAdministrator(const Operation& operation);

// quota_operations.cc
Result<QuotaStatus> Execute(Operation& operation, const SetQuotaRequest& request);
Result<EmptyReply> Execute(Operation& operation, const RemoveQuotaRequest& request);
Result<PathUsage> Execute(Operation& operation, const GetPathUsageRequest& request);
Result<ListQuotasReply> Execute(Operation& operation, const ListQuotasRequest& request);

}  // namespace fairfs
