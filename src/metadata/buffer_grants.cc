#include "metadata/buffer_grants.h"

#include "metadata/operations.h"

namespace fairfs {
namespace {

constexpr Duration kMinNoticeInterval = 500ms;
constexpr Duration kRevocationLifetime = 10s;  // Longer than the pause between a client's attempts.

// Stores both records.
void SetHandleBuffering(Operation& operation, Inode& inode, BufferGrantRecord grant, HandleId id,
                        HandleRecord handle, bool is_buffering) {
  if (is_buffering) ++grant.handle_count;
  inode.buffer_grant = grant;
  if (!is_buffering) inode.RemoveBufferingHandle();
  handle.is_buffering = is_buffering;
  StoreInode(operation.transaction, inode);
  operation.transaction.Put(MakeKey(Table::kHandle, operation.context.id.client, id), handle);
}

bool IsBufferingRequested(const OpenRequest& request, const OpenReply& reply) {
  if (!request.is_writable) return false;
  if (request.obeys_write_behind_attribute && reply.write_behind_bytes) return *reply.write_behind_bytes != 0;
  return request.buffers_by_default;
}

}  // namespace

Result<void> WaitForBufferedWrites(Operation& operation, Inode& inode) {
  if (!inode.buffer_grant) return {};
  const bool is_in_use = inode.buffer_grant->handle_count != 0 && inode.writer_count != 0;
  if (inode.buffer_grant->client == operation.context.id.client) {
    if (!is_in_use) inode.buffer_grant->handle_count = 0;
    return {};
  }
  if (!is_in_use) {
    inode.buffer_grant.reset();
    return {};
  }
  operation.blocking_file = inode.GetId();
  operation.blocking_grant = inode.buffer_grant;
  return MakeError(ErrorCode::kUnavailable, "another client is flushing its write-behind data of file {}",
                   inode.GetId());
}

Result<SetBufferingReply> Execute(Operation& operation, const SetBufferingRequest& request) {
  const Result<HandleRecord> handle = LoadHandle(operation, request.file, request.handle);
  if (!handle) return ForwardError(handle);
  Result<Inode> inode = LoadInode(operation.transaction, request.file);
  if (!inode) return ForwardError(inode);
  const std::optional<BufferGrantRecord> grant = inode->buffer_grant;
  if (!handle->is_writable || !grant || grant->client != operation.context.id.client ||
      grant->number != request.grant_number) {
    return SetBufferingReply();
  }
  if (handle->is_buffering != request.is_buffering)
    SetHandleBuffering(operation, *inode, *grant, request.handle, *handle, request.is_buffering);
  return SetBufferingReply{request.is_buffering};
}

BufferGrantTable::BufferGrantTable(Executor& executor, LeaseHolders& holders)
    : executor_(executor), holders_(holders) {
  lifetime_.SchedulePeriodically(executor_, kRevocationLifetime, [this] {
    absl::erase_if(revocations_, [now = executor_.GetTime()](const auto& entry) {
      return now - entry.second.notice_time >= kRevocationLifetime;
    });
  });
}

void BufferGrantTable::GrantBuffering(Operation& operation, const OpenRequest& request,
                                      uint32_t own_handle_count, OpenReply& reply) const {
  if (!IsBufferingRequested(request, reply)) return;
  const FileId file{reply.file.attributes.inode};
  Result<Inode> inode = LoadInode(operation.transaction, file);
  // A writer whose session has expired may have writes in flight.
  if (!inode || inode->has_lost_writer || inode->writer_count > own_handle_count + 1) return;
  const Result<HandleRecord> handle = LoadHandle(operation, file, reply.handle);
  const BufferGrantRecord grant =
      inode->buffer_grant.value_or(BufferGrantRecord{operation.context.id.client, reply.handle});
  // Overlapping handles of the client must not starve the blocked request.
  if (!handle || FindRevocation(file, grant) != nullptr) return;
  SetHandleBuffering(operation, *inode, grant, reply.handle, *handle, /*is_buffering=*/true);
  reply.buffer_grant_number = grant.number;
}

const BufferGrantTable::Revocation* BufferGrantTable::FindRevocation(FileId file,
                                                                     const BufferGrantRecord& grant) const {
  const auto entry = revocations_.find(file);
  const bool is_found = entry != revocations_.end() && entry->second.client == grant.client &&
                        entry->second.grant_number == grant.number;
  return is_found ? &entry->second : nullptr;
}

void BufferGrantTable::HandleInodeWrite(FileId file, const std::optional<std::string>& value) {
  if (!revocations_.contains(file)) return;
  const Inode inode = value ? Decode<Inode>(*value, UnknownFields::kSkip).value() : Inode();
  if (inode.buffer_grant && inode.buffer_grant->handle_count != 0) return;
  revocations_.erase(file);
  release_observer_(file);
}

void BufferGrantTable::RevokeGrant(FileId file, const BufferGrantRecord& grant) {
  const Revocation* earlier = FindRevocation(file, grant);
  if (earlier != nullptr && executor_.GetTime() - earlier->notice_time < kMinNoticeInterval) return;
  revocations_[file] = {grant.client, grant.number, executor_.GetTime()};
  if (LeaseHolder* holder = holders_.FindRegistered(grant.client))
    holders_.SendNotice(*holder, {.file = file, .kind = NoticeKind::kRevokeBuffer});
}

}  // namespace fairfs
