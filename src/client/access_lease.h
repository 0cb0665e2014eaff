// A client's rights to send writes to one file and to cache its pages. See AccessRights.
#pragma once

#include <memory>
#include <vector>

#include "client/client_context.h"

namespace fairfs {

class AccessLease : public std::enable_shared_from_this<AccessLease> {
 public:
  AccessLease(ClientContext& context, FileId file) : context_(context), file_(file) {}

  // Whether a write may be sent now. It must then reach WriteLease::BeginWrite or the write-behind buffer in
  // the same task, so that a recall waits for it.
  bool MayWrite() const;
  // Invokes `done` once that holds, or the cluster has no leader and so no client has pages.
  void WaitUntilWritable(std::shared_ptr<HandleState> handle, const Deadline& deadline, Callback<void> done);
  // For a write in flight, which storage servers may refuse until the next grant.
  void RequestWriting(std::shared_ptr<HandleState> handle);
  // Invokes `done` at the grant, before the recall that ends it. Fails if the lease epoch ends first.
  void AcquirePages(std::shared_ptr<HandleState> handle, bool is_exclusive, Callback<void> done);

  // For the reply to an open or an announcement.
  void RecordGrant(const LeaseTicket& ticket, const LeaseGrant& grant);
  void HandleGrantNotice(uint64_t request_number);
  // Also for the close of the last writable handle.
  void Revoke() { write_generation_ = 0; }

  void DiscardWaiters() { waiters_.clear(); }

 private:
  struct Waiter {
    std::shared_ptr<HandleState> handle;
    AccessRights rights;
    Deadline deadline;
    LeaseEpoch epoch = 0;  // Zero for a write, which outlasts epochs.
    Callback<void> done;
  };

  struct Request {
    uint64_t number = 0;  // Zero if there is none.
    LeaseEpoch epoch = 0;
    AccessRights rights;
    TimePoint time;
  };

  // Runs the waiters that can end without a grant notice, and sends the request that the others need.
  void Advance();
  void SendRequest(const std::shared_ptr<HandleState>& handle, LeaseEpoch epoch, AccessRights rights);
  // Invokes the waiters for which `get_result` has a value.
  void FinishWaiters(absl::FunctionRef<std::optional<Result<void>>(const Waiter&)> get_result);

  ClientContext& context_;
  const FileId file_;
  uint64_t write_generation_ = 0;  // The LeaseClient's at the grant of the right to write, or zero.
  Request request_;
  std::vector<Waiter> waiters_;
  bool is_check_scheduled_ = false;
};

}  // namespace fairfs
