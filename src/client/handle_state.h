// What the metadata leader has granted to one open handle, and what the handle has written.
#pragma once

#include <memory>
#include <vector>

#include "client/client_context.h"

namespace fairfs {

class HandleState : public std::enable_shared_from_this<HandleState> {
 public:
  HandleState(ClientContext& context, const OpenRequest& request, const OpenReply& reply,
              const WriteReport& report);

  FileId file() const { return open_request_.path.base; }
  HandleId id() const { return id_; }
  const RequestContext& caller() const { return open_request_.context; }
  bool is_readable() const { return open_request_.is_readable || open_request_.is_for_execution; }
  bool is_writable() const { return open_request_.is_writable; }
  bool is_closed() const { return is_closed_; }
  const Capability& capability() const { return capability_; }
  RequestSource& source() { return source_; }
  // Returns the fields that this object knows.
  SavedHandle Save() const;

  // Sends `request` with this handle. If the session has lost the handle, opens the file again first.
  template <typename Request>
  void CallWithHandle(Request request, const Deadline& deadline, Callback<typename Request::Reply> done) {
    request.context = caller();
    request.handle = id_;
    auto handle_reply = [this, self = shared_from_this(), request, deadline,
                         done = std::move(done)](Result<typename Request::Reply> reply) mutable {
      if (reply || reply.error().code != ErrorCode::kStaleHandle || is_closed_) return done(std::move(reply));
      Reopen(request.handle, deadline,
             [this, self, request, deadline, done = std::move(done)](Result<void> reopened) mutable {
               if (!reopened) return done(ForwardError(reopened));
               request.handle = id_;
               context_.metadata.Call(std::move(request), deadline, std::move(done));
             });
    };
    context_.metadata.Call(std::move(request), deadline, std::move(handle_reply));
  }

  // Concurrent renewals share one request. Success or a retryable error means "try the data request again".
  void RenewCapability(const Deadline& deadline, Callback<void> done);
  // Renews the capability in the background once half of its lifetime has passed, or to find out whether
  // the handle has survived an expiry of the session.
  void Maintain(bool has_session_expired);

  // Counts a write when it starts. Returns the total length of the earlier ones.
  uint64_t AddWrittenBytes(uint64_t length) { return std::exchange(written_bytes_, written_bytes_ + length); }
  void RecordWrite(uint64_t generation, uint64_t data_end);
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

 private:
  void SetCapability(const Capability& capability);
  // Replaces `lost_id`, unless that has happened already.
  void Reopen(HandleId lost_id, const Deadline& deadline, Callback<void> done);
  void HandleReopenReply(Result<OpenReply> reply);

  ClientContext& context_;
  OpenRequest open_request_;  // Opens the same file by id.
  HandleId id_;
  bool is_closed_ = false;
  Capability capability_;
  TimePoint renewal_time_;
  std::vector<Callback<void>> renewal_waiters_;
  std::vector<Callback<void>> reopen_waiters_;
  RequestSource source_;
  WriteReport report_;
  uint64_t written_bytes_ = 0;
  uint64_t write_count_ = 0;
  uint64_t reported_write_count_ = 0;
  uint64_t unreported_outcome_count_ = 0;  // Not zero while a report of unknown outcomes is in flight.
  std::optional<Error> deferred_error_;
};

}  // namespace fairfs
