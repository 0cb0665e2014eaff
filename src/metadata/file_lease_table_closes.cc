// The requests whose answer depends on descriptors that a mount may have closed without telling the leader
// yet.
#include <unistd.h>

#include "common/checksum.h"
#include "metadata/file_lease_table.h"
#include "metadata/operations.h"
#include "metadata/paths.h"

namespace fairfs {
namespace {

// A notice covers the unlocks of one owner, so each has its own tag. It does not disclose the client id.
uint32_t ComputeLockOwnerTag(const HeldLock& held) {
  return ComputeChecksum(Encode(HeldLock{held.client, {.kind = held.lock.kind, .owner = held.lock.owner}}));
}

}  // namespace

Result<TestLockReply> FileLeaseTable::Execute(Operation& operation, const TestLockRequest& request) {
  const Result<std::optional<HeldLock>> found = FindLockConflict(operation, request);
  if (!found) return ForwardError(found);
  const std::optional<HeldLock>& conflict = *found;
  if (!conflict) return TestLockReply();
  TestLockReply reply{conflict->lock};
  const uint32_t holder_tag = ComputeLockOwnerTag(*conflict);
  if (!request.drained_holders || std::ranges::count(*request.drained_holders, holder_tag) != 0 ||
      conflict->client == operation.context.id.client || operation.transaction.IsAborted()) {
    return reply;
  }
  LeaseHolder* holder = holders_.FindRegistered(conflict->client);
  if (holder != nullptr && holder->is_caching) {
    WaitForNotice(*holder, holders_.SendNotice(*holder, {.file = request.file,
                                                         .kind = NoticeKind::kDrainWrites,
                                                         .purpose = DrainPurpose::kClosedLocks,
                                                         .lock = conflict->lock}));
    reply.drained_holder = holder_tag;
  } else if (holder == nullptr && holders_.previous_term_barrier()->IsPending()) {
    // The next request finds the holder registered, so this tag must not be its own.
    request_barrier_ = holders_.previous_term_barrier();
    reply.drained_holder = ~holder_tag;
  }
  return reply;
}

Result<EmptyReply> FileLeaseTable::Execute(Operation& operation, const CheckExecutionRequest& request) {
  const Result<Inode> inode = LoadReachableInode(operation, request.file);
  if (!inode) return ForwardError(inode);
  FAIRFS_RETURN_IF_ERROR(
      CheckAccess(operation.credentials(), *inode, request.is_for_execution ? X_OK : W_OK));
  const auto file = files_.find(request.file);
  const bool may_conflict = inode->writer_count != (request.is_for_execution ? 0 : inode->handle_count);
  if (file == files_.end() || !may_conflict || operation.transaction.IsAborted()) return EmptyReply();
  absl::btree_set<LeaseHolder*, HolderOrder> holders;
  for (const LeaseKind kind : {LeaseKind::kInode, LeaseKind::kContents, LeaseKind::kWrite}) {
    if ((kind == LeaseKind::kWrite) != request.is_for_execution) continue;
    for (const auto& [holder, lease] : file->second[kind]) holders.insert(holder);
  }
  for (LeaseHolder* holder : holders) {
    if (holder->client == operation.context.id.client) continue;
    const DrainPurpose purpose =
        request.is_for_execution ? DrainPurpose::kWritableHandles : DrainPurpose::kExecution;
    WaitForNotice(*holder,
                  holders_.SendNotice(
                      *holder, {.file = request.file, .kind = NoticeKind::kDrainWrites, .purpose = purpose}));
  }
  return EmptyReply();
}

}  // namespace fairfs
