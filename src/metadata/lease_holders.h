// The leader's channel to each lease holder: registration, polls, notices and expiry.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>

#include "metadata/suspended_writers.h"
#include "metadata/transaction.h"

namespace fairfs {

// Counts the notices that a reply waits for.
class NoticeBarrier {
 public:
  bool IsPending() const { return pending_count_ != 0; }
  void AddNotice() { ++pending_count_; }
  void CompleteNotice();
  // Invokes `done` once no notice is pending, or with the error of Fail.
  void Wait(Callback<void> done);
  // Fails the present and all later waiters. A reply begins to wait only after its commit.
  void Fail(const Error& error);
  // Fails only the present waiters.
  void FailWaiters(const Error& error);

 private:
  size_t pending_count_ = 0;
  std::optional<Error> error_;
  std::vector<Callback<void>> waiters_;
};

struct PendingNotice {
  LeaseNotice notice;
  TimePoint creation_time;
  std::vector<std::shared_ptr<NoticeBarrier>> barriers;
};

struct LeaseHolder {
  ClientId client;
  LeaseHolderRecord record;
  LeaseEpoch epoch = 0;  // Zero after EndEpoch, or if it registered with an earlier leader.
  bool is_caching = false;
  bool has_cluster_key = true;
  absl::flat_hash_set<FileId> files;  // Those on which it has any lease.

  absl::btree_map<uint64_t, PendingNotice> notices;  // Unacknowledged, by sequence.
  uint64_t last_sequence = 0;
  uint64_t received_sequence = 0;
  TimePoint poll_time;
  TimePoint answer_time;  // Of the last poll, but at most `wait_time` after it.
  Duration wait_time{};
  Callback<PollLeasesReply> poll;
  TimePoint progress_time = TimePoint::min();  // See PollLeasesRequest::has_progress.
  TimePoint lease_end_time;                    // The latest of its replies.
  TimePoint sharing_time = TimePoint::min();   // When it last needed kContents of a file with another writer.
  // These three apply to a holder without caches.
  Duration next_wait_time{};
  TimePoint stamp_end_time;  // It relies on no stamp after this time.
  std::optional<TimePoint> suspension_time;
  TimerId timer{};
};

class LeaseHolders {
 public:
  class Observer {
   public:
    virtual void HandleAcknowledgement(LeaseHolder& holder, const LeaseNotice& notice, bool is_retained) = 0;
    virtual void HandleRelease(LeaseHolder& holder, const LeaseRelease& release) = 0;
    virtual void HandleRemoval(LeaseHolder& holder) = 0;
    // No renewal extends the holder's leases past this time.
    virtual TimePoint GetLeaseLimit(const LeaseHolder& holder) = 0;
    virtual bool IsWriter(LeaseHolder& holder, FileId file) = 0;

   protected:
    ~Observer() = default;
  };

  LeaseHolders(SpeculativeState& state, Observer& observer);

  // `next_wait_time` is for a holder without caches.
  void HandlePoll(const Peer& peer, const PollLeasesRequest& request, Duration next_wait_time,
                  Callback<PollLeasesReply> done);
  SuspensionList GetSuspensions(uint64_t known_version) { return suspended_writers_.GetList(known_version); }
  // Returns null unless the client is registered in `epoch`, and `peer` may act for it.
  LeaseHolder* Find(const Peer& peer, ClientId client, LeaseEpoch epoch);
  // Returns null unless the client has registered with this leader.
  LeaseHolder* FindRegistered(ClientId client);
  // Also true until the leases of an ended registration have expired.
  bool Contains(ClientId client) const { return holders_.contains(client); }
  std::vector<LeaseHolder*> ListCachingHolders();
  // Removes the client's registration, if `peer` may act for it.
  void Close(const Peer& peer, ClientId client);

  // Renews no lease of `holder` any more, and tells it to empty its caches and register again.
  void EndEpoch(LeaseHolder& holder);

  // False for some time after a holder of the same user, without the cluster key, has delayed a change.
  bool MayLeaseInodes(const LeaseHolder& holder) const;

  // Queues `notice` and returns the sequence that it gets.
  uint64_t SendNotice(LeaseHolder& holder, LeaseNotice notice);
  // Makes `barrier` wait for the unacknowledged notice `sequence`.
  static void AddBarrier(LeaseHolder& holder, uint64_t sequence,
                         const std::shared_ptr<NoticeBarrier>& barrier);
  // Pending until each caching holder of an earlier leader has registered again or has expired.
  const std::shared_ptr<NoticeBarrier>& previous_term_barrier() const { return previous_term_barrier_; }

  // Answers every poll and barrier with `error`.
  void FailRequests(const Error& error);

 private:
  void Register(const Peer& peer, const PollLeasesRequest& request, Duration next_wait_time,
                Callback<PollLeasesReply> done);
  void Acknowledge(LeaseHolder& holder, const NoticeAcknowledgement& acknowledgement);
  void RecordProgress(LeaseHolder& holder);
  void RecordNoticeDelay(const LeaseHolder& holder, const PendingNotice& pending);
  PollLeasesReply BuildReply(LeaseHolder& holder);
  void AnswerPoll(LeaseHolder& holder);
  void SendReply(uint64_t required_batch, PollLeasesReply reply, Callback<PollLeasesReply> done);
  void Remove(LeaseHolder& holder);
  void UpdateSuspension(LeaseHolder& holder);
  void ScheduleTimer(LeaseHolder& holder);

  SpeculativeState& state_;
  Executor& executor_;
  Observer& observer_;
  std::map<ClientId, LeaseHolder> holders_;
  std::map<uint32_t, TimePoint> penalty_end_times_;  // By uid. See MayLeaseInodes.
  SuspendedWriters suspended_writers_{executor_};
  const std::shared_ptr<NoticeBarrier> previous_term_barrier_ = std::make_shared<NoticeBarrier>();
  Lifetime lifetime_;
};

}  // namespace fairfs
