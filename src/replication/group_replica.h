// One disk's part in one epoch of one group.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <memory>

#include "protocol/base_lookup_messages.h"
#include "protocol/eviction_messages.h"
#include "protocol/extent_messages.h"
#include "replication/group_context.h"
#include "replication/lease_table.h"
#include "replication/uncommitted_copier.h"
#include "replication/write_pipeline.h"

namespace fairfs {

// | State   | Meaning                                                | Accepts                             |
// | ------- | ------------------------------------------------------ | ----------------------------------- |
// | fencing | Writes of earlier epochs are still in the disk's queue | Lease requests                      |
// | fenced  | The primary is activating the epoch                    | Also requests from other members    |
// | active  | The synced members hold the same committed writes      | Also client requests, if synced     |
// | retired | The epoch has ended, or the disk has failed            | Nothing                             |
class GroupReplica : public std::enable_shared_from_this<GroupReplica> {
 public:
  // `on_active` is invoked when the replica becomes active.
  GroupReplica(DiskContext& disk, const GroupInfo& info, LeaseTable& leases, Task on_active);
  ~GroupReplica();

  void Start();
  void Retire();
  // `info` has the same epoch, and so the same members, but their flags may differ.
  void UpdateInfo(const GroupInfo& info);

  const std::shared_ptr<GroupContext>& context() const { return group_; }
  bool IsFenced() const { return is_fenced_; }
  // True if this replica is not marked as synced but has caught up, and has verified an old copy that
  // displaces another.
  bool IsBackfilled() const;

  // True if `target` predates a finished truncation or seal of its object.
  bool IsStale(const ObjectTarget& target) const;
  // The caller has verified `payload` against its checksums, here and for Replicate.
  void Write(WriteRequest request, Buffer payload, Callback<WriteReply> done);
  void Seal(const SealObjectRequest& request, Callback<SealObjectReply> done);
  void Truncate(const TruncateObjectsRequest& request, Callback<TruncateObjectsReply> done);
  Coroutine ReplayTruncations(ReplayTruncationsRequest request, Callback<EmptyReply> done);
  Coroutine SnapshotObject(SnapshotObjectRequest request, Callback<SnapshotObjectReply> done);
  void EvictExtents(const EvictExtentsRequest& request, Callback<EvictExtentsReply> done);
  Coroutine ExpireEvictions(ExpireEvictionsRequest request, Callback<EmptyReply> done);
  // Returns true if the other member is faster or streams the requested unit. Loads no index page.
  bool ShouldRedirect(const ReadRequest& request) const;
  void Read(const ReadRequest& request, ReplyCallback<ReadRequest> done);
  void LocateExtents(const LocateExtentsRequest& request, Callback<LocateExtentsReply> done);
  // `request` must be valid for ComputePayloadLength.
  void ReadExtents(const ReadExtentsRequest& request, ReplyCallback<ReadExtentsRequest> done);
  void GetDataEnd(const ObjectTarget& target, Callback<DataEndReply> done);
  void ListEvictions(const ObjectTarget& target, Callback<ListEvictionsReply> done);

  void Replicate(ReplicateRequest request, Buffer payload, Callback<EmptyReply> done);
  Coroutine StoreEviction(EvictExtentsRecord record, Callback<EmptyReply> done);
  void StoreExpiry(ExpireEvictionsRecord record, Callback<EmptyReply> done);
  // Returns a callback that passes the reply on when it may be sent.
  using FetchPacer = absl::FunctionRef<ReplyCallback<FetchRequest>(ReplyCallback<FetchRequest>)>;
  void Fetch(FetchRequest request, FetchPacer pace_reply, ReplyCallback<FetchRequest> done);
  void MergeFromPrimary(Callback<EmptyReply> done);
  ListRequestsReply ListRequests(const ListRequestsRequest& request) const;
  Result<CommitProgress> GetCommitProgress() const;

  // Call periodically. The only synced member logs which writes have committed, so that it can serve them
  // without another member after a restart.
  void RecordCommittedVersions();

  LeaseEntry BuildLeaseEntry() const;
  // Call after each new lease, and periodically.
  void ResumeLeaseWaiters();
  void HandleCommitNotice(uint64_t committed_below);
  void SetStandingBudget(DiskId member, uint64_t standing_budget);

 private:
  // The time at which a request began to wait for a lease, if it has.
  using WaitStart = std::optional<TimePoint>;

  void ReleaseEarlyWrites();
  void RecordCompleteEpoch();
  Result<void> CheckActive() const;
  Result<void> CheckActivePrimary() const;
  Result<void> CheckTruncationsAreReplayed() const;
  // Returns whether `truncation` would remove data, or the data end of an eviction record.
  Coroutine HasTruncatedData(ReplayedTruncation truncation, Callback<bool> done);
  // A lease that ended after `wait_start` suffices: the request can take effect just before the first write
  // of a later epoch, when this replica had the same committed data. So reads work at any round trip time.
  Result<void> CheckReadable(const ObjectTarget& target, WaitStart wait_start = std::nullopt) const;
  bool ShouldWaitForLease() const;
  Result<DataEndReply> BuildDataEndReply(const ObjectTarget& target, WaitStart wait_start) const;
  uint64_t GetObjectGeneration(const ObjectId& object) const;
  // True if the object predates a restore, and has been neither truncated nor sealed since.
  bool IsFromBeforeRestore(const ObjectId& object) const;
  // True if `plan` has data that only a client with the current layout may read; see
  // GroupInfo::uncertain_epoch.
  bool MayHaveMoved(const ReadPlan& plan) const;
  bool IsCommitted(Version version) const;
  // For a secondary. Returns std::nullopt if a write or truncation that may be uncommitted has set the end.
  std::optional<uint64_t> FindCommittedDataEnd(const ObjectId& object) const;
  // Returns a plan whose result is the concatenated data of the request's ranges.
  Result<ReadPlan> PlanCommittedRanges(const ReadExtentsRequest& request) const;
  void StartRead(const ReadRequest& request, bool is_repaired, ReplyCallback<ReadRequest> done,
                 WaitStart wait_start = std::nullopt);
  void ServePlan(const ReadRequest& request, ReadPlan plan, bool is_repaired,
                 ReplyCallback<ReadRequest> done);
  void RepairAndRead(const ReadRequest& request, ReplyCallback<ReadRequest> done);
  // Appends a StaleObjectRecord first.
  void StoreStaleReplica(ReplicateRequest request, Buffer payload, Callback<EmptyReply> done);
  void StoreReplica(ReplicateRequest request, Buffer payload, Callback<EmptyReply> done);
  // Fails while a merge could still add a write of an earlier epoch.
  Result<void> CheckHistoryIsFinal() const;
  // Returns the object's element of EvictExtentsReply::retired_ends.
  Coroutine EvictObject(EvictExtentsRecord record, Callback<uint64_t> done);
  void HandleDamagedObject(const ObjectId& object);
  void RunBackfillPass();
  // True if the end of this backfill would make another member delete a copy that it has made or kept.
  bool WouldDisplaceCopy() const;
  void VerifyOldCopy();

  const std::shared_ptr<GroupContext> group_;
  LeaseTable& leases_;
  Task on_active_;
  std::optional<std::vector<Task>> early_writes_;  // Set while writes wait for the activation.
  std::deque<std::pair<TimePoint, absl::AnyInvocable<void(WaitStart)>>> lease_waiters_;
  bool is_fenced_ = false;
  bool is_slower_replica_ = false;           // This disk is slow, and another synced member is not.
  std::optional<uint32_t> replica_index_;    // Among the synced members, if there are several.
  std::shared_ptr<WritePipeline> pipeline_;  // Present on an active primary.

  std::shared_ptr<UncommittedCopier> copier_;  // Present on a primary that was the only synced member.
  TimePoint next_bounds_time_;                 // The earliest time for the next CommittedVersionsRecord.
  // The latest attempt of each running FetchRequest, by its id.
  using FetchCallbacks = std::map<uint64_t, ReplyCallback<FetchRequest>>;
  const std::shared_ptr<FetchCallbacks> fetch_callbacks_ = std::make_shared<FetchCallbacks>();
  // The rest is used on the other members.
  uint64_t committed_below_ = 0;  // See LeaseEntry.
  bool is_merged_ = false;
  bool is_complete_epoch_recorded_ = false;
  std::vector<Callback<EmptyReply>> merge_callbacks_;
  std::optional<uint64_t> backfill_barrier_;  // Present between the passes of a backfill and after the last.
  bool needs_backfill_pass_ = true;
  bool has_failed_pass_ = false;  // A failed pass may have dropped an object, like CatchUpResult reports.
  bool has_old_copy_ = false;     // The disk had objects at the start of the epoch. Reset by the first pass.
  std::optional<ObjectId> verification_cursor_;  // Present until VerifyOldCopy has succeeded.
};

}  // namespace fairfs
