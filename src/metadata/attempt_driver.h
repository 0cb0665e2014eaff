// Takes each logged attempt to its end, whichever leader has logged it. Runs on the leader.
#pragma once

#include "metadata/chunk_deleter.h"
#include "metadata/cluster_state.h"
#include "metadata/eviction_sender.h"

namespace fairfs {

// Aborts the attempts of silent workers, evicts the objects of committed ones, and deletes the chunks of the
// others. It acts only on committed records.
class AttemptDriver {
 public:
  AttemptDriver(SpeculativeState& state, Transport& transport, const ClusterState& cluster);

  void HandleCommit(const WriteSet& writes);
  // Delays the abort of an attempt that is being written.
  void RenewAttempt(const AttemptId& id);

  // Attempts in any state. Omits those of earlier leaders that have not been read yet.
  size_t CountAttempts() const;

 private:
  void RunStep();
  // Reads one page of the attempts of earlier leaders. There may be too many to read within the lease.
  void ScanEarlierAttempts();
  void ReviewAttempt(const AttemptId& id);
  // Returns the attempt whose base has replaced that of `attempt`, if no object names it yet. Until one does,
  // a reader without a leader can use only the replaced base.
  std::optional<AttemptId> FindUndeliveredSuccessor(Transaction& transaction,
                                                    const AttemptRecord& attempt) const;
  void ResumeDeletions(const AttemptId& successor);
  void AbortSilentAttempts();

  SpeculativeState& state_;
  const ClusterState& cluster_;
  EvictionSender evictions_;
  ChunkDeleter deletions_;
  std::optional<KeyRange> unscanned_attempts_ = MakePrefixRange(MakeKey(Table::kAttempt));
  std::deque<AttemptId> unreviewed_attempts_;
  std::set<AttemptId> postponed_attempts_;                 // Of files that await the audit of a restore.
  std::map<AttemptId, TimePoint> renewal_times_;           // Of those that are kWriting.
  std::multimap<AttemptId, AttemptId> delayed_deletions_;  // By their undelivered successor.
  Lifetime lifetime_;
};

}  // namespace fairfs
