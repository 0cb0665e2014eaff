// A client's kWrite lease on one file, and the notices that its writes need while it has none.
#pragma once

#include <deque>
#include <memory>

#include "client/access_lease.h"

namespace fairfs {

// A write is announced after it has ended, so a holder that refreshes its cache for the notice sees it.
class WriteLease : public std::enable_shared_from_this<WriteLease> {
 public:
  WriteLease(ClientContext& context, FileId file, std::shared_ptr<AccessLease> access_lease)
      : context_(context), file_(file), access_lease_(std::move(access_lease)) {}

  // Each writable handle is added, with the grant of its open, and removed.
  void AddHandle(std::shared_ptr<HandleState> handle, const LeaseTicket& ticket, const LeaseGrant& grant);
  void RemoveHandle(const HandleState& handle);
  size_t GetHandleCount() const { return handles_.size(); }
  bool HasHandle(absl::FunctionRef<bool(const HandleState&)> predicate) const;
  void Revoke() { generation_ = 0; }
  // For a new epoch or handle id: lists this writer at the leader, and announces what it wrote after that had
  // given up on it.
  void Reclaim();

  // Returns the sequence for EndWrite.
  uint64_t BeginWrite();
  // Starts the announcement, unless the lease is held.
  void EndWrite(uint64_t sequence);
  // Replaces EndWrite if the write is announced under another sequence.
  void ReleaseSequence(uint64_t sequence);
  bool HasWritesInFlight() const { return writes_.completed_below() != writes_.next_sequence(); }
  // Runs `done` once the writes that have begun have ended.
  void WaitForWrites(Task done);

  bool IsAnnounced() const { return announced_count_ == ended_count_; }
  // Invokes `done` once the writes that have ended are announced, or the cluster has no leader. Fails if
  // the leader refuses every handle.
  void WaitForAnnouncement(const Deadline& deadline, Callback<void> done);

  void DiscardWaiters();

 private:
  void RecordGrant(const LeaseTicket& ticket, const LeaseGrant& grant);
  bool IsHeld() const { return context_.leases.IsWriteLeaseValid(generation_); }
  // Uses the last handle but `refusal_count`.
  void Announce(size_t refusal_count = 0);
  void FailAnnouncementWaiters(const Error& error);
  void RunAnnouncementWaiters();

  ClientContext& context_;
  const FileId file_;
  const std::shared_ptr<AccessLease> access_lease_;  // Its right to write comes and ends with this lease.
  std::vector<std::shared_ptr<HandleState>> handles_;
  uint64_t generation_ = 0;  // The LeaseClient's write generation at the grant, or zero.
  LeaseEpoch grant_epoch_ = 0;
  uint64_t grant_number_ = 0;

  SequenceWindow writes_;
  std::deque<std::pair<uint64_t, Task>> write_waiters_;  // Each waits for the writes below its sequence.

  uint64_t ended_count_ = 0;  // Of writes that ended without the lease.
  uint64_t announced_count_ = 0;
  bool is_announcing_ = false;
  bool needs_reclaim_ = false;  // No announcement has been sent since the last Reclaim.
  TimePoint announcement_time_;
  bool is_check_scheduled_ = false;
  std::deque<std::pair<uint64_t, Callback<void>>> announcement_waiters_;
};

}  // namespace fairfs
