// What the metadata leader has granted to one open handle, and what the handle has written.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "client/client_context.h"
#include "client/leader_clock.h"

namespace fairfs {

class HandleState : public std::enable_shared_from_this<HandleState> {
 public:
  // `send_time` precedes the execution of `request`.
  HandleState(ClientContext& context, const OpenRequest& request, const OpenReply& reply, TimePoint send_time,
              const WriteReport& report);

  FileId file() const { return open_request_.path.base; }
  HandleId id() const { return id_; }
  const RequestContext& caller() const { return open_request_.context; }
  bool is_readable() const { return open_request_.is_readable || open_request_.is_for_execution; }
  bool is_writable() const { return open_request_.is_writable; }
  bool is_closed() const { return is_closed_; }
  bool is_unlogged() const { return is_unlogged_; }  // See OpenReply.
  const Capability& capability() const { return capability_; }
  UserLocks& user_locks() const { return user_locks_; }  // Those of its opener.
  RequestSource& source() { return source_; }
  // Returns the fields that this object knows.
  SavedHandle Save() const;

  // Sends `request` with this handle. If it is unlogged or the session has lost it, opens the file again
  // first.
  template <typename Request>
  void CallWithHandle(Request request, const Deadline& deadline, Callback<typename Request::Reply> done) {
    request.context = caller();
    request.handle = id_;
    auto handle_reply = [this, self = shared_from_this(), request, deadline,
                         send_time = context_.executor.GetTime(),
                         done = std::move(done)](Result<typename Request::Reply> reply) mutable {
      if constexpr (std::is_same_v<typename Request::Reply, FileView>) {
        if (reply && request.handle == id_) RecordConfirmation(send_time, reply->generation);
      }
      if (reply || reply.error().code != ErrorCode::kStaleHandle || is_closed_) return done(std::move(reply));
      Reopen(request.handle, deadline,
             [this, self, request, deadline, done = std::move(done)](Result<void> reopened) mutable {
               if (reopened && std::is_same_v<Request, TruncateRequest>)
                 reopened = CheckLocks(lock_loss_count_);
               if (!reopened) return done(ForwardError(reopened));
               CallWithHandle(std::move(request), deadline, std::move(done));
             });
    };
    if (is_unlogged_ && !is_closed_)
      return handle_reply(MakeError(ErrorCode::kStaleHandle, "handle {} is unlogged", id_));
    context_.metadata.Call(std::move(request), deadline, std::move(handle_reply));
  }

  // Concurrent renewals share one request. Success or a retryable error means "try the data request again".
  void RenewCapability(const Deadline& deadline, Callback<void> done);
  // Renews the capability in the background once half of its lifetime has passed, or to find out whether
  // the handle has survived an expiry of the session.
  void Maintain();
  // Asks the leader in the background whether it still has the handle.
  void RequestConfirmation();
  // See FileHandle::ChangeJob.
  void ChangeJob(std::string job);

  // Whether the leader may have released the handle. It then serves no read or write until it is confirmed.
  bool MayBeLost() const { return may_be_lost_; }
  void MarkPossiblyLost() { may_be_lost_ = true; }
  // The leader has kept this client's handles so far, and keeps them until `end_time`.
  void ExtendConfirmation(TimePoint end_time);
  bool HasConfirmationEnded() const { return context_.executor.GetTime() >= confirmed_until_; }
  // Whether the leader has the handle now, and with it the file and the locks.
  bool IsConfirmed() const;
  // Requires IsConfirmed. Returns a lower bound of the time until the session expires.
  Duration GetRemainingSessionTime() const;
  // No write is sent while the leader may have given up on it.
  bool MayWrite(bool ignores_lost_locks) const {
    return (ignores_lost_locks || user_locks_.AreCurrent()) && IsConfirmed();
  }
  // Whether the handle has been open in the file's `generation` or a later one. The leader takes the size for
  // exact unless it knows, or has lost in this generation, every handle that writes.
  bool IsConfirmedIn(uint64_t generation) const { return generation <= confirmed_generation_; }
  // Runs `done` once IsConfirmed and IsConfirmedIn hold, at once if they do now. Reopens a lost handle.
  void Confirm(uint64_t generation, const Deadline& deadline, Callback<void> done);

  // These follow the successful SetLockRequests of this handle, and the unlocks of all handles of its file.
  void AddLock(const FileLock& lock);
  void RemoveLock(const FileLock& range);
  // See FileHandle::AddDependentUid.
  void AddDependentUid(uint32_t uid);
  const std::set<uint32_t>& dependent_uids() const { return dependent_uids_; }
  // A lost one has mode kUnlocked.
  const std::vector<FileLock>& locks() const { return locks_; }
  bool HasLocks() const { return !locks_.empty(); }
  bool HasLockIn(const FileLock& range) const;
  // Whether the owner of `lock` has lost a range that it has not unlocked since.
  bool HasLostLockOfOwner(const FileLock& lock) const;
  // Increases whenever the handle is found lost, or lost while it had locks.
  uint64_t loss_count() const { return loss_count_; }
  uint64_t lock_loss_count() const { return lock_loss_count_; }
  // Whether a read or write needs no call of VerifyLocks now.
  bool AreLocksCurrent() const { return !has_lost_lock_ && (locks_.empty() || IsConfirmed()); }
  // Returns kIoError if a lock has been lost since lock_loss_count() was `loss_count`, or if a lost range
  // has not been unlocked.
  Result<void> CheckLocks(uint64_t loss_count) const;
  // As CheckLocks, once the handle is confirmed.
  void VerifyLocks(uint64_t loss_count, const Deadline& deadline, Callback<void> done);
  void RestoreState(const SavedHandle& saved);

  // That of the leader that has opened the handle.
  uint64_t leader_clock_id() const { return leader_clock_id_; }
  // The open's round trip, which includes a commit, bounds the times of the writes only loosely.
  void CorrectClock(const ReportClockSample& sample);

  // See OpenRequest::will_prepare_write.
  void SetWillPrepareWrite(bool will_prepare_write) { open_request_.will_prepare_write = will_prepare_write; }

  // See FileHandle::AddWriter.
  void AddWriter(const RequestContext& writer) { writers_.insert_or_assign(writer.credentials.uid, writer); }

  // Counts a write when it starts. Returns the total length of the earlier ones.
  uint64_t AddWrittenBytes(uint64_t length) { return std::exchange(written_bytes_, written_bytes_ + length); }
  void RecordWrite(uint64_t generation, uint64_t data_end);
  // A write has returned before its data was stored.
  void RecordBufferedWrite() { has_buffered_writes_ = true; }
  bool HasUnreportedWrites() const { return reported_write_count_ != write_count_; }
  void DiscardModificationTime() { reported_write_count_ = write_count_; }
  // Tells the leader in the background that an abandoned write may still take effect.
  void ReportUnknownOutcome();
  // Keeps the first write-behind error for the next Sync or Close.
  void RecordDeferredError(Error error);
  Result<void> TakeDeferredError();

  // Sends the size and the modification time, if anything has been written since they were last sent.
  // Readers take that size as settled, so it is left out if `has_writes_in_flight`.
  void SendReport(bool has_writes_in_flight, const Deadline& deadline, Callback<void> done);
  // Sends them and releases the handle. Retries without a deadline.
  void Close(Callback<void> done);

  // The waiters own this object.
  void DiscardWaiters() {
    renewal_waiters_.clear();
    reopen_waiters_.clear();
  }

 private:
  void SetCapability(const Capability& capability);
  void RecordConfirmation(TimePoint send_time, uint64_t generation);
  void UpdateUserLocks();
  void RecordLockLoss();
  void RecordLeaderState(TimePoint send_time, const OpenReply& reply);
  void SendClose(Callback<void> done);
  // Replaces `lost_id`, unless that has happened already.
  void Reopen(HandleId lost_id, const Deadline& deadline, Callback<void> done);
  // Reports the `writers_` from `first_uid` on under the new id, and then calls HandleReopenReply.
  void ReportWriters(uint64_t first_uid, TimePoint send_time, Result<OpenReply> reply);
  void HandleReopenReply(TimePoint send_time, Result<OpenReply> reply);

  ClientContext& context_;
  UserLocks& user_locks_;
  OpenRequest open_request_;  // Opens the same file by id.
  HandleId id_;
  bool is_unlogged_;
  bool is_closed_ = false;
  bool may_be_lost_ = false;
  TimePoint confirmed_until_;
  uint64_t confirmed_generation_ = 0;
  HandleId lost_id_ = 0;  // The last one that the leader has refused.
  uint64_t loss_count_ = 0;
  // The ranges that their owners have locked in any mode and not unlocked. A lost one has mode kUnlocked.
  std::vector<FileLock> locks_;
  std::set<uint32_t> dependent_uids_;
  std::map<uint64_t, RequestContext> writers_;  // By uid.
  bool has_lost_lock_ = false;                  // Whether `locks_` has a lost range.
  uint64_t lock_loss_count_ = 0;
  Capability capability_;
  TimePoint renewal_time_;
  std::vector<Callback<void>> renewal_waiters_;
  std::vector<Callback<void>> reopen_waiters_;
  RequestSource source_;
  WriteReport report_;
  LeaderClock leader_clock_{context_.executor};
  uint64_t leader_clock_id_ = 0;    // Zero for a saved handle.
  Duration report_clock_offset_{};  // Added to the ReportClock, it gives `leader_clock_`.
  uint64_t written_bytes_ = 0;
  bool has_buffered_writes_ = false;
  uint64_t write_count_ = 0;
  uint64_t reported_write_count_ = 0;
  uint64_t unreported_outcome_count_ = 0;  // Not zero while a report of unknown outcomes is in flight.
  std::optional<Error> deferred_error_;
};

}  // namespace fairfs
