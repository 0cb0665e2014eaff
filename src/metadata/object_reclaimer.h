// Carries out logged truncations and deletions on the storage servers. Runs on the leader.
#pragma once

#include <set>

#include "metadata/file_truncator.h"

namespace fairfs {

class ObjectReclaimer {
 public:
  // The arguments are those of FileTruncator.
  ObjectReclaimer(SpeculativeState& state, Transport& transport, const ClusterMap& map,
                  std::vector<Address> follower_addresses, FileTruncator::TruncationObserver on_truncated);

  void HandleCommit(const WriteSet& writes);

  TruncationSender& truncation_sender() { return truncator_.sender(); }
  size_t CountTruncations() const { return truncator_.CountTruncations(); }
  void TruncateIfUnused(const ObjectId& object) { truncator_.TruncateIfUnused(object); }
  size_t CountDeletions() const { return deletion_count_; }

 private:
  struct DeletionRound;

  struct DeletedFile {
    FileId id;
    std::vector<GroupId> failed_groups;  // Only these are repeated. Empty before the first attempt.
    TimePoint start_time;                // Of the last attempt in all groups.
    bool is_purged = false;              // Its segment records have been erased.
  };

  struct Purge {
    KeyRange range;    // The remaining segment records.
    DeletedFile file;  // It is repeated afterwards if it has failed groups.
  };

  // Queues one page of the deletions of earlier leaders. There may be too many to read within the lease.
  void ScanEarlierDeletions();
  void QueueDeletion(FileId file);
  void StartDeletionRounds();
  void StartDeletionRound();
  void FinishDeletionRound(DeletionRound& round);
  void RepeatDeletions(std::vector<DeletedFile> files);
  void PurgeSegmentRecords();

  SpeculativeState& state_;
  Executor& executor_;
  Transport& transport_;
  const ClusterMap& map_;
  FileTruncator truncator_;

  std::optional<KeyRange> unscanned_deletions_ = MakePrefixRange(MakeKey(Table::kDeletion));
  std::set<FileId> deletions_during_scan_;
  std::deque<DeletedFile> deleted_files_;  // Their objects are to be deleted next.
  // These follow the first attempt, so that a group that is down does not keep the chunks of other disks.
  std::deque<Purge> purges_;
  size_t deletion_count_ = 0;
  size_t round_count_ = 0;
  size_t request_count_ = 0;  // In flight, of all rounds.
  Lifetime lifetime_;
};

}  // namespace fairfs
