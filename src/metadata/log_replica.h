// Keeps a store equal to a prefix of the log, and elects the server that may append.
//
// The leader appends at least every kLeaderLeaseRenewalInterval, and holds a lease for kLeaderLeaseDuration
// from the moment when it sent its last successful append. A follower that has seen the same head for longer
// than that becomes leader by appending to exactly that head, which proves that the lease was not renewed.
//
// No server becomes leader of a log that lacks an entry which it or a peer has seen, until an administrator
// accepts the loss.
#pragma once

#include "common/executor.h"
#include "metadata/consensus_log.h"
#include "metadata/peer_messages.h"
#include "protocol/timings.h"

namespace fairfs {

// The first byte of a log entry; the rest is a part of a change set.
enum class LogEntryKind : char {
  kNewTerm = 'T',  // Discards preceding kPartial entries.
  kPartial = 'P',
  kFinal = 'F',
};

// What the metadata servers have last reported.
struct PeerEvidence {
  bool is_complete = false;   // Each has been polled.
  bool has_majority = false;  // Of servers that are up.
  std::vector<LogMark> marks;
  uint64_t max_applied_index = 0;  // Of those that are up or may be restarting.
};

class LogReplica {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    // The store holds the effects of all earlier entries.
    virtual void HandleElection() = 0;
    virtual void HandleDeposition() = 0;
    // The store is damaged or belongs to another log. The replica has stopped.
    virtual void HandleFailure(const Error& error) = 0;
  };

  // `address` must be bound by this process, which excludes an earlier process with that address.
  LogReplica(Executor& executor, Transport& transport, ConsensusLog& log, KeyValueStore& store,
             Address address, std::vector<Address> peers, Observer& observer);

  Result<void> Start();
  void Stop(const Error& error);

  // Leader only, one call at a time. Runs `on_committed` once `changes` are in the log and `on_applied` once
  // they are in the store. Neither runs if the server is deposed first.
  void Append(std::string changes, Task on_committed, Task on_applied);

  // Leader only. Steps down after the next append, and lets the other servers run for election first.
  void Resign() { is_resigning_ = true; }

  bool HasLease() const { return is_leader_ && executor_.GetTime() < lease_expiry_time_; }
  // Returns the address of another server that appears to be the leader, or an empty string.
  Address GetLeaderHint() const;
  ReplicaStatus GetStatus() const;
  // Fails unless `mark` belongs to this server's log.
  void StoreWitnessedMark(LogMark mark, Callback<void> done);

  void SetPeerEvidence(PeerEvidence evidence);
  // For a few seconds, suspends elections, and lets the server with the latest state restart the log at
  // `restart_index`. The others then copy its state.
  void AcceptLoss(uint64_t restart_index);
  bool IsLossAccepted() const;

 private:
  struct PendingAppend {
    std::string changes;
    size_t offset = 0;                         // The bytes of `changes` that are in the log.
    std::optional<TimePoint> first_send_time;  // Of the part at `offset`.
    Task on_committed;
    Task on_applied;
  };

  void ReadLog();
  void ScheduleRead(Duration delay);
  LogMark GetWitnessedMark() const;
  // `evidence` must be older than the read of `page`.
  void HandlePage(LogPage page, const PeerEvidence& evidence);
  bool HasDiverged(const LogPage& page) const;
  bool IsHeadAbandoned() const;
  void RestartLog(const LogHead& next);
  void RunForElection();
  void SendPart(PendingAppend append);
  void StepDown();
  // Applies the entries up to `read_index_`.
  void Apply(std::string changes, Task on_applied);
  void FlushIfDue();
  void InstallSnapshot(uint64_t min_index);
  void CommitImport(const AppliedPosition& position);
  Callback<void> RequireSuccess(Task next);

  Executor& executor_;
  Transport& transport_;
  ConsensusLog& log_;
  KeyValueStore& store_;
  const Address address_;
  const std::vector<Address> peers_;
  Observer& observer_;

  AppliedPosition position_;  // Includes writes that the store has not completed.
  uint64_t durable_index_ = 0;
  uint64_t read_index_ = 0;  // Above `position_.index` while `partial_changes_` is incomplete.
  uint64_t read_term_ = 0;   // Of entry `read_index_`; zero if unknown.
  std::string partial_changes_;
  size_t unapplied_bytes_ = 0;
  size_t unflushed_bytes_ = 0;
  bool is_flushing_ = false;
  // A disk has been removed. After a power loss, etcd's start needs that without the log.
  bool has_unflushed_removal_ = false;
  size_t snapshot_attempt_count_ = 0;
  uint64_t snapshot_index_ = 0;  // The state is only in memory until this index is durable.
  uint64_t clear_count_ = 0;
  bool is_copying_ = false;

  ReplicaState state_ = ReplicaState::kNoLog;  // As of `page_time_`.
  TimePoint page_time_;
  TimePoint current_until_;
  PeerEvidence evidence_;
  uint64_t restart_index_ = 0;
  TimePoint acceptance_expiry_time_;

  LogHead head_;
  TimePoint head_time_;  // When this server first saw `head_`.
  bool is_leader_ = false;
  bool is_resigning_ = false;
  bool is_stopped_ = false;
  TimePoint earliest_candidacy_time_;
  TimePoint lease_expiry_time_;
};

}  // namespace fairfs
