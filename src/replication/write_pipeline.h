// The primary's side of replicated writes.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <list>
#include <map>
#include <memory>
#include <set>

#include "protocol/layout.h"
#include "replication/defragmenter.h"
#include "replication/group_context.h"
#include "replication/refused_writes.h"
#include "replication/space_budget.h"
#include "replication/uncommitted_copier.h"

namespace fairfs {

// Assigns versions, writes each record to all members at once, and commits overlapping writes in version
// order. It repeats a failed copy until it succeeds or the epoch ends.
class WritePipeline : public std::enable_shared_from_this<WritePipeline> {
 public:
  explicit WritePipeline(std::shared_ptr<GroupContext> group) : group_(std::move(group)) {}

  // Call before the first write if this disk is the only synced member.
  void SetCopier(std::shared_ptr<UncommittedCopier> copier) { copier_ = std::move(copier); }

  void Write(WriteRequest request, Buffer payload, Callback<WriteReply> done);
  void Truncate(const ObjectTruncation& request, Callback<EmptyReply> done);
  bool IsBusy(const ObjectId& object) const { return busy_objects_.contains(object); }
  void Seal(const SealObjectRequest& request, Callback<SealObjectReply> done);

  // Returns kStaleGeneration if `target` predates a truncation or seal of its object, finished or not.
  Result<void> CheckGeneration(const ObjectTarget& target) const;
  bool IsCommitted(Version version) const;
  uint64_t GetCommittedDataEnd(const ObjectId& object) const;
  // Runs `resume` when no write to `range` is in progress, or when the epoch ends. Later writes to `range`
  // wait until then, so a stream of writes cannot starve a read. Requires a write to `range` in progress.
  void WaitForWrites(const ObjectId& object, ByteRange range, Task resume);

  // Returns a new version at a moment when the index shows only committed writes in `range`, and all of them.
  void ReserveVersion(const ObjectId& object, ByteRange range, Callback<Version> done);
  // Writes `data`, which the range held when `version` was reserved. Fails instead of waiting for space.
  void Rewrite(const ObjectId& object, uint64_t offset, Version version, Buffer data,
               Callback<WriteReply> done);

  uint64_t GetNextSequence() const { return next_sequence_; }
  uint64_t GetCommittedBelow() const {
    const uint64_t first_write = writes_.empty() ? next_sequence_ : writes_.begin()->first;
    return held_sequences_.empty() ? first_write : std::min(first_write, *held_sequences_.begin());
  }
  // Returns a sequence that counts as uncommitted until its release, so that a backfill waits for a change
  // that is no write.
  uint64_t HoldSequence() { return *held_sequences_.insert(next_sequence_++).first; }
  void ReleaseSequence(uint64_t sequence) { held_sequences_.erase(sequence); }
  // Returns the lowest offset in `range` that a write in progress covers, or the end of `range`.
  uint64_t FindFirstPendingOffset(const ObjectId& object, ByteRange range) const;
  void SetStandingBudget(DiskId member, uint64_t standing_budget) {
    space_->SetStandingBudget(member, standing_budget);
  }

  // Fails the writes in progress with kOutcomeUnknown. The epoch must have been retired.
  void AbandonWrites();
  // Destroys the callbacks of the writes in progress without running them, as at shutdown. Those of the
  // defragmenter own this pipeline. The epoch must have been retired.
  void DiscardWrites();

 private:
  struct PendingWrite {
    ByteRange range;
    RequestTag tag;
    WriteRecord record;
    Buffer payload;
    ServiceReceipt receipt;
    size_t missing_copy_count = 0;
    bool is_page_lost = false;     // This disk cannot store the write, which is therefore not acknowledged.
    bool is_latest = false;        // See ReplicateRequest.
    size_t predecessor_count = 0;  // Earlier overlapping writes that have not committed.
    std::vector<uint64_t> successors;
    absl::InlinedVector<Callback<WriteReply>, 1> callbacks;
  };

  struct Waiter {
    ByteRange range;
    Task resume;
    std::vector<Task> delayed_writes;
  };

  // Exists while an object has writes in progress, because the index then shows uncommitted data.
  struct BusyObject {
    uint64_t committed_data_end = 0;
    bool is_fencing = false;                                        // A truncation or a seal is in progress.
    std::vector<Task> fenced_writes;                                // They wait for it.
    absl::btree_map<std::pair<uint64_t, uint64_t>, uint64_t> ends;  // By (offset, sequence).
    std::list<Waiter> waiters;

    std::vector<uint64_t> FindOverlappingWrites(ByteRange range) const;
  };

  using RequestKey = std::pair<ClientId, uint64_t>;

  // Ignores data below `min_version`. Also true if the object's index page is not resident.
  bool MayHoldData(const ObjectId& object, ByteRange range, Version min_version = {}) const;
  // For a write that has not taken effect. See WriteRequest::is_withdrawn.
  Result<void> CheckWithdrawal(const WriteRequest& request);
  void WriteIfUnchanged(WriteRequest request, Buffer payload, Callback<WriteReply> done);
  // A change starts only while the object's index page is in memory. If the page is lost, the other members
  // then keep the digest by which they can restore it, and no attempt is recorded that a retry would repeat.
  bool IsPageResident(const ObjectId& object) const;
  // Invokes `repeat` once IsPageResident is true, or `done` with a retryable error if the page is lost.
  template <typename Reply>
  void LoadPageAndRepeat(const ObjectId& object, Callback<Reply> done,
                         absl::AnyInvocable<void(Callback<Reply>)> repeat);
  // Returns true if a lost page with a version above `version` has replaced a part of `range`.
  bool IsHiddenByLostPage(const ObjectId& object, ByteRange range, Version version) const;
  // Returns false if another write of an earlier epoch may have overwritten a part of `extent`.
  bool IsLatestOfEarlierEpochs(const ObjectId& object, const Extent& extent) const;
  bool IsBeingFenced(const ObjectId& object) const;
  Result<void> CheckRedundancy() const;
  // Returns the bytes that a write of `size` bytes leaves unwritten in its stripe unit, or zero if it is not
  // the unit's first or the unit is unlikely to be completed.
  uint64_t ComputeNewRemainder(const WriteRequest& request, uint64_t size) const;
  // True if the write can move to another group, and FlashShares asks for that.
  bool MustSpill(const WriteRequest& request) const;
  void WriteWhenReserved(WriteRequest request, Buffer payload, uint64_t budget_bytes,
                         Callback<WriteReply> done);
  void StartTruncation(const ObjectTruncation& request, Version version, Callback<EmptyReply> done);
  // `is_window_copied` is the result of UncommittedCopier::CheckWholeWindow.
  void StartWrite(const RequestTag& tag, WriteRecord record, Buffer payload, Callback<WriteReply> done,
                  bool is_window_copied = false);
  void WriteCopy(uint64_t sequence, DiskId member, uint32_t attempt);
  void HandleCopyResult(uint64_t sequence, DiskId member, uint32_t attempt, bool is_durable);
  // Commits `sequence` and returns the successors that are ready to commit as a result.
  std::vector<uint64_t> CommitWrite(uint64_t sequence);

  const std::shared_ptr<GroupContext> group_;
  std::shared_ptr<UncommittedCopier> copier_;
  uint64_t next_sequence_ = 1;
  std::map<uint64_t, PendingWrite> writes_;
  std::set<uint64_t> held_sequences_;
  absl::flat_hash_map<RequestKey, uint64_t> sequence_by_request_;
  std::map<RequestKey, TimePoint> withdrawal_times_;  // The end of the epoch fences their attempts too.
  RefusedWrites refused_writes_;
  std::map<ObjectId, BusyObject> busy_objects_;
  const std::shared_ptr<SpaceBudget> space_ = std::make_shared<SpaceBudget>(group_);
  Defragmenter defragmenter_{group_, *this};
};

}  // namespace fairfs
