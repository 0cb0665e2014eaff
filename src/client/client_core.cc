#include "client/client_core.h"

#include <cstdlib>

#include "client/open_file.h"
#include "client/shared_file.h"
#include "common/available_memory.h"
#include "common/parse.h"

namespace fairfs {
namespace {

void FetchFileSystemId(ClientContext& context, const Deadline& deadline, Callback<uint64_t> done) {
  context.map_cache.Refresh([&context, deadline, done = std::move(done)](const Result<void>& result) mutable {
    if (result) return done(context.map_cache.map().GetIdentity().id);
    if (ClassifyError(result.error().code) == ErrorClass::kPermanent) return done(ForwardError(result));
    if (deadline.HasPassed(context.executor.GetTime()))
      return done(deadline.MakeExpiryError(/*may_have_taken_effect=*/false, result.error().message));
    FetchFileSystemId(context, deadline, std::move(done));
  });
}

void QueryAttributes(ClientContext& context, const RequestContext& caller, FileId file,
                     const Deadline& deadline, Callback<FileAttributes> done) {
  Callback<void> query = [&context, caller, file, deadline,
                          done = std::move(done)](Result<void> flushed) mutable {
    if (!flushed) return done(ForwardError(flushed));
    QuerySize(context, {caller, file}, deadline, [done = std::move(done)](Result<SizeSnapshot> size) mutable {
      done(size ? Result<FileAttributes>(size->attributes) : ForwardError(size));
    });
  };
  const auto open_file = context.open_files.find(file);
  if (open_file == context.open_files.end()) return query({});
  WaitForBufferedWrites(open_file->second, deadline, std::move(query));
}

void SendStatRequest(ClientContext& context, StatRequest request, const Deadline& deadline,
                     Callback<FileAttributes> done) {
  auto resolve_size = [&context, request, deadline,
                       done = std::move(done)](Result<FileAttributes> attributes) mutable {
    if (!attributes || attributes->is_size_exact) return done(std::move(attributes));
    QueryAttributes(
        context, request.context, FileId{attributes->inode}, deadline,
        [&context, request, deadline, done = std::move(done)](Result<FileAttributes> resolved) mutable {
          if (resolved || resolved.error().code != ErrorCode::kStaleHandle) return done(std::move(resolved));
          // The file was deleted after the lookup, and another may have replaced it.
          SendStatRequest(context, std::move(request), deadline, std::move(done));
        });
  };
  context.metadata.Call(std::move(request), deadline, std::move(resolve_size));
}

// Covers the files from `first` on.
void WaitForAllBufferedWrites(ClientContext& context, FileId first, const Deadline& deadline,
                              Callback<void> done) {
  const auto entry = std::find_if(context.open_files.lower_bound(first), context.open_files.end(),
                                  [](const auto& file) { return !file.second->write_behind.IsEmpty(); });
  if (entry == context.open_files.end()) return done({});
  WaitForBufferedWrites(entry->second, deadline,
                        [&context, next = FileId{entry->first.value + 1}, deadline,
                         done = std::move(done)](Result<void> flushed) mutable {
                          if (!flushed) return done(std::move(flushed));
                          WaitForAllBufferedWrites(context, next, deadline, std::move(done));
                        });
}

bool HasBufferedWrites(const ClientContext& context) {
  return context.has_buffered_writes && std::ranges::any_of(context.open_files, [](const auto& file) {
           return !file.second->write_behind.IsEmpty();
         });
}

// Calls `truncate` once the file at the path of `lookup` has no buffered writes, which could otherwise take
// effect after the truncation. A rename may give the path to another file, so `truncate` gets the
// `expected_file` for its request, and this starts again after a mismatch.
template <typename T, typename Truncate>
void TruncateAfterBufferedWrites(ClientContext& context, const StatRequest& lookup, const Deadline& deadline,
                                 Truncate truncate, Callback<T> done) {
  const auto wait_and_truncate = [=, &context](FileId id, Callback<T> finish) {
    const auto file = context.open_files.find(id);
    if (file == context.open_files.end()) return truncate(id, std::move(finish));
    WaitForBufferedWrites(file->second, deadline,
                          [truncate, id, finish = std::move(finish)](const Result<void>& flushed) mutable {
                            flushed ? truncate(id, std::move(finish)) : finish(ForwardError(flushed));
                          });
  };
  if (lookup.path.path.empty()) return wait_and_truncate(lookup.path.base, std::move(done));
  if (!HasBufferedWrites(context)) return truncate(std::nullopt, std::move(done));
  context.metadata.Call(
      lookup, deadline,
      [=, &context, done = std::move(done)](const Result<FileAttributes>& attributes) mutable {
        if (!attributes && attributes.error().code != ErrorCode::kNotFound)
          return done(ForwardError(attributes));
        wait_and_truncate(FileId{attributes ? attributes->inode : 0}, [=, &context, done = std::move(done)](
                                                                          Result<T> result) mutable {
          if (result || result.error().code != ErrorCode::kAlreadyExists) return done(std::move(result));
          TruncateAfterBufferedWrites<T>(context, lookup, deadline, truncate, std::move(done));
        });
      });
}

void SendOpenRequest(ClientContext& context, const OpenRequest& request, uint64_t write_behind_bytes,
                     const Deadline& deadline, Callback<std::shared_ptr<FileHandle>> done);

// Fails with kWouldBlock if a mount is executing `file`. After any other failure, such as a removal of the
// file, the caller's own request decides.
void CheckExecution(ClientContext& context, const RequestContext& caller, FileId file,
                    const Deadline& deadline, Callback<void> done) {
  context.metadata.Call(CheckExecutionRequest{caller, file}, deadline,
                        [done = std::move(done)](const Result<EmptyReply>& reply) mutable {
                          if (reply || reply.error().code != ErrorCode::kWouldBlock) return done({});
                          done(ForwardError(reply));
                        });
}

// Returns a callback that closes `handle`, and then passes its result to `done`.
template <typename T>
Callback<T> CloseBeforeCompletion(ClientContext& context, std::shared_ptr<FileHandle> handle,
                                  const Deadline& deadline, Callback<T> done) {
  return [&context, handle = std::move(handle), deadline, done = std::move(done)](Result<T> result) mutable {
    handle->Close(
        {.timeout = deadline.time - context.executor.GetTime(), .cancellation = deadline.cancellation},
        [result = std::move(result), done = std::move(done)](const Result<void>&) mutable {
          done(std::move(result));
        });
  };
}

// Runs `change` unless a mount is executing the file at `path`. Meanwhile a writable handle keeps the program
// from starting. Opening that can clear set-id bits, so a check also precedes it.
template <typename T, typename Change>
void RunUnlessExecuting(ClientContext& context, const RequestContext& caller, const PathReference& path,
                        const Deadline& deadline, Change change, Callback<T> done) {
  const auto open_and_change = [&context, caller, deadline, change](FileId file, Callback<T> finish) {
    SendOpenRequest(
        context, {.context = caller, .path = {file}, .is_readable = false, .is_writable = true},
        /*write_behind_bytes=*/0, deadline,
        [=, &context, finish = std::move(finish)](Result<std::shared_ptr<FileHandle>> handle) mutable {
          if (handle)
            finish = CloseBeforeCompletion<T>(context, std::move(*handle), deadline, std::move(finish));
          CheckExecution(context, caller, file, deadline,
                         [change, finish = std::move(finish)](const Result<void>& allowed) mutable {
                           allowed ? change(std::move(finish)) : finish(ForwardError(allowed));
                         });
        });
  };
  context.metadata.Call(
      StatRequest{caller, path, /*follow_symlink=*/true}, deadline,
      [=, &context, done = std::move(done)](const Result<FileAttributes>& attributes) mutable {
        if (!attributes) return change(std::move(done));
        const FileId file{attributes->inode};
        CheckExecution(context, caller, file, deadline,
                       [open_and_change, file, done = std::move(done)](const Result<void>& allowed) mutable {
                         allowed ? open_and_change(file, std::move(done)) : done(ForwardError(allowed));
                       });
      });
}

void CallOpen(ClientContext& context, OpenRequest request, uint64_t write_behind_bytes,
              const Deadline& deadline, Callback<std::shared_ptr<FileHandle>> done) {
  const LeaseTicket ticket = context.leases.CreateTicket();
  request.lease_epoch = ticket.epoch;
  request.accepts_unlogged_handle = context.session.accepts_unlogged_handles();
  context.metadata.Call(
      request, deadline,
      [&context, request, ticket, write_behind_bytes, deadline, handle = context.metadata.GetNextSequence(),
       recall_count = context.session.recall_count(),
       done = std::move(done)](Result<OpenReply> reply) mutable {
        // A recall that has overtaken the reply may have been acknowledged without this handle.
        if (reply && reply->is_unlogged && recall_count != context.session.recall_count())
          return CallOpen(context, std::move(request), write_behind_bytes, deadline, std::move(done));
        if (reply && reply->has_shared_handle) context.session.AcceptUnloggedHandles();
        if (!reply && reply.error().code == ErrorCode::kWouldBlock &&
            std::exchange(request.checks_execution, false)) {
          const auto repeat = [&context, request, write_behind_bytes,
                               deadline](Callback<std::shared_ptr<FileHandle>> finish) {
            CallOpen(context, request, write_behind_bytes, deadline, std::move(finish));
          };
          return RunUnlessExecuting<std::shared_ptr<FileHandle>>(context, request.context, request.path,
                                                                 deadline, repeat, std::move(done));
        }
        const Result<void> checked = reply ? ValidateFileView(reply->file) : ForwardError(reply);
        if (checked)
          return done(CreateFileHandle(context, request, std::move(*reply), ticket, write_behind_bytes));
        if (reply || checked.error().code == ErrorCode::kOutcomeUnknown) {
          context.metadata.Call(CloseRequest{.context = request.context, .handle = handle}, {},
                                [](Result<EmptyReply>) {});
        }
        done(ForwardError(checked));
      });
}

// A writer registers as a lease holder first, so that the open grants its lease.
void SendOpenRequest(ClientContext& context, const OpenRequest& request, uint64_t write_behind_bytes,
                     const Deadline& deadline, Callback<std::shared_ptr<FileHandle>> done) {
  if (!request.is_writable) return CallOpen(context, request, write_behind_bytes, deadline, std::move(done));
  context.leases.AddUser();
  done = [&context, done = std::move(done)](Result<std::shared_ptr<FileHandle>> file) mutable {
    context.leases.RemoveUser();
    done(std::move(file));
  };
  Callback<void> open = [&context, request, write_behind_bytes, deadline,
                         done = std::move(done)](Result<void> registered) mutable {
    if (!registered) return done(ForwardError(registered));
    CallOpen(context, request, write_behind_bytes, deadline, std::move(done));
  };
  if (context.leases.IsValid()) return open({});
  open = context.deadlines.Guard(deadline, false, "metadata servers: no reply", std::move(open));
  context.leases.WaitForRegistration([open = std::move(open)]() mutable { open({}); });
}

void SendTruncation(ClientContext& context, TruncateRequest request, const Deadline& deadline,
                    Callback<FileAttributes> done) {
  auto finish = [&context, request, deadline, done = std::move(done)](Result<TruncateReply> reply) mutable {
    if (reply) return done(reply->attributes);
    if (reply.error().code == ErrorCode::kWouldBlock && std::exchange(request.checks_execution, false)) {
      const auto repeat = [&context, request, deadline](Callback<FileAttributes> repeated) {
        SendTruncation(context, request, deadline, std::move(repeated));
      };
      return RunUnlessExecuting<FileAttributes>(context, request.context, request.path, deadline, repeat,
                                                std::move(done));
    }
    if (!request.MayNeedKnownSize(reply.error())) return done(ForwardError(reply));
    SendStatRequest(
        context, {request.context, request.path, /*follow_symlink=*/true}, deadline,
        [&context, request, deadline, done = std::move(done)](Result<FileAttributes> attributes) mutable {
          if (!attributes) return done(std::move(attributes));
          request.known_size = attributes->size;
          SendTruncation(context, std::move(request), deadline, std::move(done));
        });
  };
  context.metadata.Call(std::move(request), deadline, std::move(finish));
}

}  // namespace

Result<uint64_t> ChooseReadAheadBytes() {
  const char* setting = std::getenv("FAIRFS_READ_AHEAD");
  if (setting == nullptr || *setting == '\0') return GetAvailableMemory() / 4;
  const Result<uint64_t> size = ParseSize(setting);
  if (!size) return MakeError(ErrorCode::kInvalidArgument, "FAIRFS_READ_AHEAD: {}", size.error().message);
  return *size;
}

void ClientContext::ReclaimWriteLeases() {
  session.CheckHandles();
  for (const auto& [id, file] : open_files) file->write_lease->Reclaim();
}

void ClientContext::HandleWriteNotice(const LeaseNotice& notice, NoticeCallback done) {
  const auto entry = open_files.find(notice.file);
  if (entry == open_files.end()) return done(false);
  if (notice.kind == NoticeKind::kRevokeBuffer) {
    entry->second->write_behind.RevokeGrants(entry->second);
    return done(false);
  }
  const std::shared_ptr<SharedFile> file = entry->second;
  if (notice.kind == NoticeKind::kGrantAccess || notice.kind == NoticeKind::kRecallAccess) {
    notice.kind == NoticeKind::kGrantAccess ? file->access_lease->HandleGrantNotice(notice.request_number)
                                            : file->access_lease->Revoke();
    return done(false);
  }
  WriteLease& lease = *file->write_lease;
  if (notice.purpose == DrainPurpose::kBufferedWrites) {
    return file->write_behind.FlushBlockedWriters(file, [&lease, done = std::move(done)]() mutable {
      lease.WaitForWrites([done = std::move(done)]() mutable { done(false); });
    });
  }
  if (notice.purpose == DrainPurpose::kWritableHandles) return done(lease.GetHandleCount() != 0);
  if (notice.kind == NoticeKind::kDrainWrites)
    return lease.WaitForWrites([done = std::move(done)]() mutable { done(false); });
  lease.Revoke();
  done(false);
}

ClientCore::ClientCore(Executor& executor, Transport& transport, ClientCoreOptions options)
    : context_(std::make_unique<ClientContext>(executor, transport, std::move(options))) {}

ClientCore::~ClientCore() {
  context_->session.DiscardWaiters();
  // A file owns its waiting operations, and each of those owns the file.
  for (const auto& [id, file] : context_->open_files) {
    file->layouts->DiscardWaiters();
    file->sizes->DiscardWaiters();
    file->log_order_reader->DiscardWaiters();
    file->settled_size->DiscardWaiters();
    file->write_lease->DiscardWaiters();
    file->access_lease->DiscardWaiters();
    file->write_behind.DiscardWaiters();
    file->append_queue.clear();
  }
}

MetadataClient& ClientCore::GetMetadataClient() { return context_->metadata; }

LeaseClient& ClientCore::GetLeaseClient() { return context_->leases; }

uint64_t ClientCore::GetMetadataCallCount() const { return context_->metadata.GetCallCount(); }

void ClientCore::Open(OpenRequest request, uint64_t write_behind_bytes, const CallOptions& options,
                      Callback<std::shared_ptr<FileHandle>> done) {
  ClientContext& context = *context_;
  const Deadline deadline = context.metadata.MakeDeadline(options);
  if (!request.truncate || (request.create && request.exclusive))
    return SendOpenRequest(context, request, write_behind_bytes, deadline, std::move(done));
  auto truncate = [&context, request, write_behind_bytes,
                   deadline](Callback<std::shared_ptr<FileHandle>> opened) {
    const auto open = [=, &context](std::optional<FileId> file,
                                    Callback<std::shared_ptr<FileHandle>> finish) {
      OpenRequest checked = request;
      checked.expected_file = file;
      SendOpenRequest(context, checked, write_behind_bytes, deadline, std::move(finish));
    };
    TruncateAfterBufferedWrites(context, {request.context, request.path, request.follow_symlink}, deadline,
                                open, std::move(opened));
  };
  if (!request.create || !HasBufferedWrites(context)) return truncate(std::move(done));
  // A new file has no buffered writes to wait for.
  request.exclusive = true;
  SendOpenRequest(context, request, write_behind_bytes, deadline,
                  [truncate, done = std::move(done)](Result<std::shared_ptr<FileHandle>> file) mutable {
                    if (file || file.error().code != ErrorCode::kAlreadyExists) return done(std::move(file));
                    truncate(std::move(done));
                  });
}

void ClientCore::Stat(StatRequest request, const CallOptions& options, Callback<FileAttributes> done) {
  SendStatRequest(*context_, std::move(request), context_->metadata.MakeDeadline(options), std::move(done));
}

void ClientCore::ResolveSize(const RequestContext& caller, const FileAttributes& attributes,
                             const CallOptions& options, Callback<FileAttributes> done) {
  if (attributes.is_size_exact) return context_->PostResult(std::move(done), attributes);
  QueryAttributes(*context_, caller, FileId{attributes.inode}, context_->metadata.MakeDeadline(options),
                  std::move(done));
}

void ClientCore::Truncate(TruncateRequest request, const CallOptions& options,
                          Callback<FileAttributes> done) {
  ClientContext& context = *context_;
  const Deadline deadline = context.metadata.MakeDeadline(options);
  const auto truncate = [&context, request, deadline](std::optional<FileId> file,
                                                      Callback<FileAttributes> finish) {
    TruncateRequest checked = request;
    checked.expected_file = file;
    SendTruncation(context, std::move(checked), deadline, std::move(finish));
  };
  TruncateAfterBufferedWrites(context, {request.context, request.path, /*follow_symlink=*/true}, deadline,
                              truncate, std::move(done));
}

void ClientCore::GetFileSystemId(const CallOptions& options, Callback<uint64_t> done) {
  FetchFileSystemId(*context_, context_->metadata.MakeDeadline(options), std::move(done));
}

void ClientCore::FlushBufferedWrites(const CallOptions& options, Callback<void> done) {
  WaitForAllBufferedWrites(*context_, FileId{}, context_->metadata.MakeDeadline(options),
                           [&context = *context_, done = std::move(done)](Result<void> flushed) mutable {
                             context.PostResult(std::move(done), std::move(flushed));
                           });
}

bool ClientCore::IsIdle(size_t handle_count) const {
  return context_->session.GetHandleCount() == handle_count && !context_->metadata.HasPendingMutation() &&
         std::ranges::all_of(context_->open_files, [](const auto& entry) {
           return entry.second->write_behind.IsEmpty() && !entry.second->is_appending &&
                  entry.second->lock_queues.empty();
         });
}

SavedSession ClientCore::SaveSession() const {
  return {context_->metadata.client_id(), context_->metadata.GetNextSequence(),
          context_->leases.incarnation(), context_->session.accepts_unlogged_handles()};
}

std::shared_ptr<FileHandle> ClientCore::RestoreHandle(const SavedHandle& saved) {
  const OpenRequest request{.context = saved.caller,
                            .is_readable = saved.is_readable,
                            .is_writable = saved.is_writable,
                            .is_for_execution = saved.is_for_execution,
                            .keeps_access_time = saved.keeps_access_time};
  return CreateFileHandle(*context_, request,
                          {.handle = saved.id,
                           .file = saved.view,
                           .buffer_grant_number = saved.buffer_grant_number,
                           .is_unlogged = saved.is_unlogged},
                          LeaseTicket(), saved.write_behind_bytes, &saved);
}

void ClientCore::CloseSession(const CallOptions& options, Callback<void> done) {
  context_->contents_leases.Close(options,
                                  [&context = *context_, deadline = context_->metadata.MakeDeadline(options),
                                   done = std::move(done)]() mutable {
                                    context.session.Close(context.leases.Stop(), deadline, std::move(done));
                                  });
}

}  // namespace fairfs
