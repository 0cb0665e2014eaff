// Carries out logged truncations and deletions on the storage servers. Runs on the leader.
#pragma once

#include <set>

#include "metadata/transaction.h"
#include "protocol/storage_messages.h"

namespace fairfs {

class ObjectReclaimer {
 public:
  using TruncationObserver = absl::AnyInvocable<void(FileId)>;

  // `map` is the committed cluster map. `on_truncated` runs when the end of a truncation has been submitted.
  ObjectReclaimer(SpeculativeState& state, Transport& transport, const ClusterMap& map,
                  std::vector<Address> follower_addresses, TruncationObserver on_truncated);

  void HandleCommit(const WriteSet& writes);

  // Empties `object` if its group is sealed and its file's layout lacks it, because a restore has undone the
  // allocation of its segment. Makes one attempt.
  void TruncateIfUnused(const ObjectId& object);

  // Makes one attempt. Creates `object` if it is absent.
  void TruncateObject(const ObjectId& object, const TruncationRecord& record, Callback<void> done);

  size_t CountTruncations() const { return truncating_files_.size(); }
  size_t CountDeletions() const { return deletion_count_; }

 private:
  struct DeletionRound;

  void StartTruncation(FileId file);
  void ContinueTruncation(FileId file);
  // Sends `request` through a disk outside its group and through the followers. One success suffices.
  void RelayOutsideGroup(const TruncateObjectRequest& request, Callback<void> done);
  void RecordTruncatedSegments(FileId file, const std::vector<uint32_t>& indexes);

  // Queues one page of the deletions of earlier leaders. There may be too many to read within the lease.
  void ScanEarlierDeletions();
  void QueueDeletion(FileId file);
  void StartDeletionRounds();
  void StartDeletionRound();
  void FinishDeletionRound(const DeletionRound& round);
  void PurgeSegmentRecords();

  SpeculativeState& state_;
  Executor& executor_;
  Transport& transport_;
  const ClusterMap& map_;
  const std::vector<Address> follower_addresses_;
  TruncationObserver on_truncated_;
  std::map<FileId, TimePoint> truncating_files_;  // With their start times.

  std::optional<KeyRange> unscanned_deletions_ = MakePrefixRange(MakeKey(Table::kDeletion));
  std::set<FileId> deletions_during_scan_;
  std::deque<FileId> deleted_files_;   // Their objects are to be deleted next.
  std::deque<KeyRange> purge_ranges_;  // The remaining segment records of files without objects.
  size_t deletion_count_ = 0;
  size_t round_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace fairfs
