#include "replication/group_replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/checksum.h"
#include "common/concurrent_loop.h"
#include "protocol/retirement.h"
#include "replication/activation.h"
#include "replication/catch_up.h"
#include "replication/copy_source.h"
#include "replication/eviction_checks.h"
#include "replication/plan_reader.h"
#include "replication/repair.h"
#include "replication/streaming_replica.h"

namespace fairfs {
namespace {

constexpr size_t kMaxLeaseWaiterCount = 4096;
constexpr Duration kBackfillRetryDelay = 200ms;
constexpr Duration kVerificationRetryDelay = 2s;
// For this long, writes wait for the activation. A refused write would send its payload again and again.
constexpr Duration kActivationWaitTimeout = 500ms;
// For CommittedVersionsRecord. An omitted epoch only makes its writes count as possibly uncommitted.
constexpr Duration kBoundsInterval = 1s;
constexpr size_t kMaxBoundCount = 16;

// Returns the start of the run of data that reaches `end`, which is `plan.offset` if no hole precedes `end`.
uint64_t FindLastHoleEnd(const ReadPlan& plan, uint64_t end) {
  for (auto planned = plan.extents.rbegin(); planned != plan.extents.rend(); ++planned) {
    const Extent& extent = planned->extent;
    if (extent.offset >= end) continue;
    if (extent.is_hole || extent.end() < end) break;
    end = std::max(extent.offset, plan.offset);
  }
  return end;
}

// As FindLastHoleEnd, but without the ranges of ListUnwrittenRanges.
uint64_t FindLastTruncationHoleEnd(const ReadPlan& plan, uint64_t end) {
  for (auto planned = plan.extents.rbegin(); planned != plan.extents.rend(); ++planned) {
    const Extent& extent = planned->extent;
    if (extent.offset < end && extent.is_hole && !IsLostPageVersion(extent.version))
      return std::min(extent.end(), end);
  }
  return plan.offset;
}

// True for the retry of a write that a later write of an earlier epoch may have overwritten.
bool MayBeOverwritten(const ReplicateRequest& request) {
  return !request.is_latest && std::ranges::any_of(request.record.pieces, [&](const Piece& piece) {
    return piece.extent.version.epoch < request.target.epoch;
  });
}

// The map that ends a merge may also demote this member, which then never sees itself synced afterwards.
void RecordMergeEnd(const GroupContext& group) {
  if (!group.is_retired && group.IsSynced())
    group.disk.copy_histories[group.info.id].RecordSynced(group.info.epoch);
}

}  // namespace

GroupReplica::GroupReplica(DiskContext& disk, const GroupInfo& info, LeaseTable& leases, Task on_active)
    : group_(std::make_shared<GroupContext>(GroupContext{disk, info})),
      leases_(leases),
      on_active_(std::move(on_active)) {}

GroupReplica::~GroupReplica() {
  if (!pipeline_) return;
  group_->is_retired = true;
  pipeline_->DiscardWrites();
}

void GroupReplica::Start() {
  group_->disk.copy_histories[group_->info.id].RecordEpochStart(group_->info);
  UpdateInfo(group_->info);
  group_->disk.space.AddGroup(group_->info.id);
  if (group_->IsPrimary() && group_->IsSynced()) {
    early_writes_.emplace();
    group_->disk.executor.ScheduleAfter(kActivationWaitTimeout, [replica = weak_from_this()] {
      if (const auto self = replica.lock()) self->ReleaseEarlyWrites();
    });
  }
  group_->disk.storage.FenceGroup(group_->info.id, [this, self = shared_from_this()] {
    is_fenced_ = true;
    has_old_copy_ = !group_->disk.GetStore().ListObjects({group_->info.id}, /*max_count=*/1).empty();
    if (!group_->IsSynced() && !has_old_copy_) {
      group_->AppendRecord(kUrgentJob, EmptyJoinRecord{group_->info.id, group_->info.epoch}, Buffer(),
                           [](const Result<void>&) {});
    }
    if (group_->is_retired || !group_->IsPrimary() || !group_->IsSynced()) return;
    ActivateEpoch(group_, leases_, [this, self] {
      pipeline_ = std::make_shared<WritePipeline>(group_);
      RecordMergeEnd(*group_);
      if (group_->info.CountSyncedMembers() == 1) {
        std::map<Epoch, uint64_t>& sequences = group_->disk.first_uncommitted_sequences[group_->info.id];
        if (sequences.empty()) {
          for (const Version bound : group_->disk.GetStore().GetCommittedBounds(group_->info.id))
            sequences[bound.epoch] = bound.sequence;
        }
        // After a restart without that record, any write may be one that was in progress at the failover.
        if (sequences.empty()) sequences[Epoch{}] = 0;
        copier_ = std::make_shared<UncommittedCopier>(group_, sequences);
        pipeline_->SetCopier(copier_);
        RecordCommittedVersions();
      }
      on_active_();
      ReleaseEarlyWrites();
    });
  });
}

void GroupReplica::Retire() {
  group_->is_retired = true;
  group_->disk.space.RemoveGroup(group_->info.id);
  const uint64_t committed_below = pipeline_ ? pipeline_->GetCommittedBelow() : committed_below_;
  if (committed_below != 0) {
    std::map<Epoch, uint64_t>& sequences = group_->disk.first_uncommitted_sequences[group_->info.id];
    // A copier that has not finished keeps its earlier epochs for the next one.
    if (!copier_ || group_->info.CountSyncedMembers() > 1) sequences.clear();
    sequences[group_->info.epoch] = committed_below;
  }
  if (pipeline_) pipeline_->AbandonWrites();
  ReleaseEarlyWrites();
  ResumeLeaseWaiters();
}

void GroupReplica::ReleaseEarlyWrites() {
  std::optional<std::vector<Task>> writes = std::exchange(early_writes_, std::nullopt);
  if (!writes) return;
  for (Task& write : *writes) write();
}

void GroupReplica::UpdateInfo(const GroupInfo& info) {
  group_->info = info;
  if (group_->IsSynced() && !info.is_merging) group_->disk.copy_histories[info.id].RecordSynced(info.epoch);
  const auto is_slow = [&](const GroupMember& member) {
    return group_->disk.map.disks[member.disk.value].is_slow;
  };
  const auto is_fast_replica = [&](const GroupMember& member) {
    return member.is_synced && !is_slow(member);
  };
  is_slower_replica_ =
      is_slow(*info.FindMember(group_->disk.disk)) && std::ranges::any_of(info.members, is_fast_replica);
  uint32_t synced_index = 0;
  for (const GroupMember& member : info.members) {
    if (member.disk == group_->disk.disk) break;
    synced_index += member.is_synced ? 1 : 0;
  }
  replica_index_ = info.CountSyncedMembers() > 1 ? std::optional(synced_index) : std::nullopt;
  if (std::ranges::count_if(info.members, is_fast_replica) == 1) replica_index_.reset();
  group_->disk.storage.SetReplicaIndex(info.id, replica_index_);
  RecordCompleteEpoch();
}

// The primary's record is part of the activation. Without this one, a restart only needs more disks.
void GroupReplica::RecordCompleteEpoch() {
  if (committed_below_ == 0 || !group_->IsSynced() || std::exchange(is_complete_epoch_recorded_, true)) {
    return;
  }
  group_->AppendCompleteEpoch([](const Result<void>&) {});
}

void GroupReplica::RecordCommittedVersions() {
  const TimePoint now = group_->disk.executor.GetTime();
  if (!copier_ || group_->info.CountSyncedMembers() > 1 || now < next_bounds_time_) return;
  CommittedVersionsRecord record{group_->info.id};
  for (const auto& [epoch, sequence] : group_->disk.first_uncommitted_sequences[group_->info.id]) {
    if (record.bounds.size() + 1 < kMaxBoundCount) record.bounds.push_back({epoch, sequence});
  }
  record.bounds.push_back({group_->info.epoch, pipeline_->GetCommittedBelow()});
  if (record.bounds == group_->disk.GetStore().GetCommittedBounds(group_->info.id)) return;
  next_bounds_time_ = TimePoint::max();
  group_->AppendRecord(kUrgentJob, std::move(record), Buffer(),
                       [self = shared_from_this(), now](const Result<void>&) {
                         self->next_bounds_time_ = now + kBoundsInterval;
                       });
}

bool GroupReplica::IsBackfilled() const {
  if (group_->info.is_merging) return pipeline_ != nullptr;
  return !group_->IsSynced() && !needs_backfill_pass_ && backfill_barrier_ &&
         committed_below_ >= *backfill_barrier_ && !verification_cursor_;
}

Result<void> GroupReplica::CheckActive() const {
  if (group_->is_retired) return group_->MakeRetiredError();
  if (pipeline_ || (is_fenced_ && committed_below_ != 0)) return {};
  return MakeError(ErrorCode::kUnavailable, "epoch {} of group {} is not yet active", group_->info.epoch,
                   group_->info.id);
}

Result<void> GroupReplica::CheckActivePrimary() const {
  if (group_->IsPrimary()) return CheckActive();
  return MakeError(ErrorCode::kUsePrimary, "disk {} is not the primary of group {}", group_->disk.disk,
                   group_->info.id);
}

Result<void> GroupReplica::CheckReadable(const ObjectTarget& target, WaitStart wait_start) const {
  FAIRFS_RETURN_IF_ERROR(group_->IsSynced() ? CheckActive() : CheckActivePrimary());
  FAIRFS_RETURN_IF_ERROR(CheckTruncationsAreReplayed());
  if (!leases_.HasAllLeases(group_->info, group_->disk.disk,
                            wait_start.value_or(group_->disk.executor.GetTime()))) {
    return MakeError(ErrorCode::kUnavailable, "disk {} has no read lease for group {}", group_->disk.disk,
                     group_->info.id);
  }
  return pipeline_ ? pipeline_->CheckGeneration(target)
                   : CheckStoredGeneration(group_->disk.GetStore(), target);
}

bool GroupReplica::ShouldWaitForLease() const {
  const TimePoint now = group_->disk.executor.GetTime();
  return !leases_.HasAllLeases(group_->info, group_->disk.disk, now) && !group_->is_retired &&
         lease_waiters_.size() < kMaxLeaseWaiterCount &&
         leases_.AreLeasesArriving(group_->info, group_->disk.disk, now);
}

void GroupReplica::ResumeLeaseWaiters() {
  while (!lease_waiters_.empty() &&
         (leases_.HasAllLeases(group_->info, group_->disk.disk, lease_waiters_.front().first) ||
          group_->is_retired ||
          !leases_.AreLeasesArriving(group_->info, group_->disk.disk, group_->disk.executor.GetTime()))) {
    auto [start_time, resume] = std::move(lease_waiters_.front());
    lease_waiters_.pop_front();
    resume(start_time);
  }
}

void GroupReplica::Write(WriteRequest request, Buffer payload, Callback<WriteReply> done) {
  if (early_writes_) {
    return early_writes_->push_back(
        [this, request = std::move(request), payload = std::move(payload), done = std::move(done)]() mutable {
          Write(std::move(request), std::move(payload), std::move(done));
        });
  }
  Result<void> checked = CheckActivePrimary();
  if (checked) checked = CheckTruncationsAreReplayed();
  if (checked) checked = ValidateRange(request.offset, payload.size());
  if (checked) checked = ValidateStripeUnit(request.target.stripe_unit);
  if (!checked) return done(ForwardError(checked));
  group_->disk.settled_prefixes.Record(request.target.object.file, request.settled_prefix);
  if (group_->info.uncertain_epoch != Epoch{}) {
    const RequestStatus status = group_->disk.GetStore().FindRequest(group_->info.id, request.id);
    if (status.version && status.version->epoch <= group_->info.uncertain_epoch) {
      done = [group = group_, target = request.target,
              reply = std::move(done)](Result<WriteReply> written) mutable {
        if (written) {
          const Result<void> current = CheckStoredGeneration(group->disk.GetStore(), target);
          written->may_have_moved = !current && current.error().code == ErrorCode::kStaleGeneration;
        }
        reply(std::move(written));
      };
    }
  }
  pipeline_->Write(std::move(request), std::move(payload), std::move(done));
}

void GroupReplica::Truncate(const TruncateObjectsRequest& request, Callback<TruncateObjectsReply> done) {
  if (const Result<void> checked = CheckActivePrimary(); !checked) return done(ForwardError(checked));
  const size_t count = request.objects.size();
  if (count > kMaxTruncationsPerRequest) {
    return done(
        MakeError(ErrorCode::kLimitExceeded, "object count {} exceeds {}", count, kMaxTruncationsPerRequest));
  }
  const auto reply = std::make_shared<TruncateObjectsReply>();
  auto truncate = [pipeline = pipeline_, objects = request.objects, reply](size_t index,
                                                                           Callback<void> next) {
    if (objects[index].size >= kMaxFileSize) return next({});
    pipeline->Truncate(objects[index],
                       [reply, index, next = std::move(next)](const Result<EmptyReply>& result) mutable {
                         if (!result) reply->failed_indexes.push_back(index);
                         next({});
                       });
  };
  RunConcurrentLoop(count, kMaxTruncationsPerRequest, std::move(truncate),
                    [reply, pipeline = pipeline_, epoch = group_->info.epoch,
                     done = std::move(done)](const Result<void>&) mutable {
                      reply->version = {epoch, pipeline->GetNextSequence() - 1};
                      done(std::move(*reply));
                    });
}

void GroupReplica::Seal(const SealObjectRequest& request, Callback<SealObjectReply> done) {
  Result<void> checked = CheckActivePrimary();
  if (checked) checked = ValidateStripeUnit(request.target.stripe_unit);
  if (checked && (request.target.generation == 0 || request.max_gap > kMaxFileSize)) {
    checked = MakeError(ErrorCode::kInvalidArgument, "cannot seal with generation {} and max_gap {}",
                        request.target.generation, request.max_gap);
  }
  if (!checked) return done(ForwardError(checked));
  pipeline_->Seal(request, std::move(done));
}

uint64_t GroupReplica::GetObjectGeneration(const ObjectId& object) const {
  const std::optional<ObjectSummary> summary = group_->disk.GetStore().FindObject(object);
  return summary ? summary->generation : 0;
}

bool GroupReplica::IsFromBeforeRestore(const ObjectId& object) const {
  return group_->info.is_sealed && GetObjectGeneration(object) < group_->disk.map.GetIdentity().restore_stamp;
}

bool GroupReplica::IsStale(const ObjectTarget& target) const {
  const std::optional<ObjectSummary> summary = group_->disk.GetStore().FindObject(target.object);
  return summary && summary->generation > target.generation;
}

void GroupReplica::GetDataEnd(const ObjectTarget& target, Callback<DataEndReply> done) {
  if (!ShouldWaitForLease()) return done(BuildDataEndReply(target, std::nullopt));
  lease_waiters_.emplace_back(group_->disk.executor.GetTime(),
                              [this, target, done = std::move(done)](WaitStart wait_start) mutable {
                                done(BuildDataEndReply(target, wait_start));
                              });
}

Result<DataEndReply> GroupReplica::BuildDataEndReply(const ObjectTarget& target, WaitStart wait_start) const {
  FAIRFS_RETURN_IF_ERROR(CheckActivePrimary());
  FAIRFS_RETURN_IF_ERROR(CheckReadable(target, wait_start));
  const uint64_t data_end = pipeline_->GetCommittedDataEnd(target.object);
  if (copier_) FAIRFS_RETURN_IF_ERROR(copier_->CheckDataEnd(target.object, data_end));
  const std::optional<ObjectSummary> summary = group_->disk.GetStore().FindObject(target.object);
  return DataEndReply{
      data_end,
      {group_->info.epoch, pipeline_->GetNextSequence()},
      group_->disk.settled_prefixes.Find(target.object.file),
      /*is_absent=*/!summary,
      GetObjectGeneration(target.object),
      IsFromBeforeRestore(target.object) ? group_->disk.GetStore().GetUndeletionStamp(target.object.file) : 0,
      summary ? summary->digest : 0,
      summary ? summary->data_bytes : 0,
      /*has_evictions=*/!group_->disk.GetStore().ListEvictions(target.object).empty(),
      /*pending_append_end=*/0,
      summary ? summary->extent_digest : 0};
}

bool GroupReplica::ShouldRedirect(const ReadRequest& request) const {
  if (request.may_redirect && is_slower_replica_) return true;
  if (!request.may_redirect || request.streaming_unit == 0 || request.streaming_unit == kNoReadAhead ||
      !replica_index_)
    return false;
  Store& store = group_->disk.GetStore();
  const std::optional<ReadPlan> plan =
      store.PlanRead(request.target.object, request.offset, request.length, /*max_extent_count=*/2);
  if (!plan || plan->extents.empty()) return false;
  const Extent& extent = plan->extents.front().extent;
  if (extent.is_hole || extent.offset != request.offset) return false;
  return (IsWholeExtent(*plan)
              ? ComputeStreamingReplica(extent.version.sequence)
              : FindStreamingReplica(store, plan->object, extent, request.streaming_unit)) != *replica_index_;
}

void GroupReplica::Read(const ReadRequest& request, ReplyCallback<ReadRequest> done) {
  if (const Result<void> checked = ValidateRange(request.offset, request.length); !checked) {
    return done(ForwardError(checked));
  }
  StartRead(request, /*is_repaired=*/false, std::move(done));
}

void GroupReplica::StartRead(const ReadRequest& request, bool is_repaired, ReplyCallback<ReadRequest> done,
                             WaitStart wait_start) {
  PlanClientRead(
      group_->disk, request.tag.job, request.target.object, {request.offset, request.offset + request.length},
      [this, self = shared_from_this(), request, is_repaired, wait_start,
       done = std::move(done)](Result<ReadPlan> plan) mutable {
        if (!wait_start && ShouldWaitForLease()) {
          lease_waiters_.emplace_back(
              group_->disk.executor.GetTime(),
              [this, request, is_repaired, done = std::move(done)](WaitStart start) mutable {
                if (group_->is_retired) return done(group_->MakeRetiredError());
                StartRead(request, is_repaired, std::move(done), start);
              });
          return;
        }
        // The snapshot is the linearization point, so the lease is checked after it is taken.
        const Result<void> checked = CheckReadable(request.target, wait_start);
        // Stored data is current in every generation; only the meaning of a hole depends on the
        // layout.
        if (!checked && !(checked.error().code == ErrorCode::kStaleGeneration && plan &&
                          CountDataBytes(*plan) == request.length && !MayHaveMoved(*plan))) {
          return done(ForwardError(checked));
        }
        if (const Result<void> known = plan ? CheckReadBase(group_->info, request.target, *plan) : checked;
            !known)
          return done(ForwardError(known));
        if (ShouldRedirect(request)) return done(WithPayload<ReadReply>{{.is_redirected = true}});
        if (plan) return ServePlan(request, std::move(*plan), is_repaired, std::move(done));
        // Once another member is synced, the controller demotes this one and the client retries
        // there. One that is still catching up may have an intact copy too.
        const ErrorCode code = group_->info.members.size() > 1 ? ErrorCode::kUnavailable : plan.error().code;
        done(MakeError(code, "{}", plan.error().message));
      });
}

bool GroupReplica::MayHaveMoved(const ReadPlan& plan) const {
  const Epoch uncertain_epoch = group_->info.uncertain_epoch;
  return uncertain_epoch != Epoch{} && std::ranges::any_of(plan.extents, [&](const PlannedExtent& planned) {
           return planned.extent.version.epoch <= uncertain_epoch;
         });
}

bool GroupReplica::IsCommitted(Version version) const {
  return pipeline_ ? pipeline_->IsCommitted(version)
                   : version < Version{group_->info.epoch, committed_below_};
}

std::optional<uint64_t> GroupReplica::FindCommittedDataEnd(const ObjectId& object) const {
  Store& store = group_->disk.GetStore();
  const std::optional<ObjectSummary> summary = store.FindObject(object);
  if (!summary) return std::nullopt;
  // The last byte of data, and the hole of the latest truncation.
  for (const uint64_t end : {summary->data_end, kMaxFileSize}) {
    if (end == 0) continue;
    const std::optional<ReadPlan> plan = store.PlanRead(object, end - 1, /*length=*/1);
    if (!plan || (!plan->extents.empty() && !IsCommitted(plan->extents.front().extent.version)))
      return std::nullopt;
  }
  return summary->data_end;
}

void GroupReplica::ServePlan(const ReadRequest& request, ReadPlan plan, bool is_repaired,
                             ReplyCallback<ReadRequest> done) {
  bool is_committed = true;
  const bool has_ignored_data = RemoveExtentsBeforeBase(group_->info, request.target, plan);
  const uint64_t data_length = CountDataBytes(plan);
  for (const PlannedExtent& planned : plan.extents) is_committed &= IsCommitted(planned.extent.version);
  const uint64_t end = request.offset + request.length;
  std::optional<uint64_t> data_end = end;
  if (data_length != request.length)
    data_end = pipeline_ ? pipeline_->GetCommittedDataEnd(plan.object) : FindCommittedDataEnd(plan.object);
  if (!data_end || (!pipeline_ && !is_committed)) {
    return done(MakeError(ErrorCode::kUsePrimary, "the range or the end of its object has a recent write"));
  }
  if (!is_committed) {
    return pipeline_->WaitForWrites(
        plan.object, {request.offset, end},
        [self = weak_from_this(), request, is_repaired, done = std::move(done)]() mutable {
          self.lock()->StartRead(request, is_repaired, std::move(done));
        });
  }
  if (copier_) {
    Result<void> copied = copier_->CheckPlan(plan);
    if (copied && data_length != request.length) copied = copier_->CheckDataEnd(plan.object, *data_end);
    if (!copied) return done(ForwardError(copied));
  }
  // The object's end may be that of an old copy, and so lie past the end of the file.
  if (data_length != request.length && request.target.is_in_base &&
      MayPrecedeBase(group_->info, Version(), request.target.known_base, plan.required_base)) {
    data_end = 0;
    for (const PlannedExtent& planned : plan.extents) {
      if (!planned.extent.is_hole) data_end = planned.extent.end();
    }
  }
  const uint64_t valid_end = std::clamp(*data_end, request.offset, end);
  const uint64_t hole_end = request.target.is_in_base ? FindLastTruncationHoleEnd(plan, valid_end)
                                                      : FindLastHoleEnd(plan, valid_end);
  std::vector<ByteRange> unwritten_ranges;
  if (data_length != request.length && request.target.known_base != BaseId{})
    unwritten_ranges = ListUnwrittenRanges(plan);
  if (!unwritten_ranges.empty() && unwritten_ranges.front() == ByteRange{request.offset, end}) {
    return done(WithPayload<ReadReply>{{.valid_length = static_cast<uint32_t>(valid_end - request.offset),
                                        .hole_end = static_cast<uint32_t>(hole_end - request.offset),
                                        .unwritten_ranges = std::move(unwritten_ranges),
                                        .has_ignored_data = has_ignored_data}});
  }
  ReadInBatches(
      group_->disk.storage, request.tag, std::move(plan), request.streaming_unit,
      [self = shared_from_this(), request, is_repaired, valid_end, hole_end, has_ignored_data,
       unwritten_ranges = std::move(unwritten_ranges),
       done = std::move(done)](Result<ServedRead> read) mutable {
        if (read) {
          ReadReply reply{.receipt = read->receipt,
                          .valid_length = static_cast<uint32_t>(valid_end - request.offset),
                          .checksum = ComputeChecksum(read->data.view()),
                          .hole_end = static_cast<uint32_t>(hole_end - request.offset),
                          .unwritten_ranges = std::move(unwritten_ranges),
                          .has_ignored_data = has_ignored_data};
          return done(WithPayload<ReadReply>{std::move(reply), std::move(read->data)});
        }
        if (read.error().code == ErrorCode::kCorrupt && !is_repaired)
          return self->RepairAndRead(request, std::move(done));
        // The other member may have a good copy, even if this disk has failed or cannot keep a repair.
        if (read.error().code != ErrorCode::kCorrupt)
          return done(MakeError(ErrorCode::kUnavailable, "{}", read.error().message));
        done(MakeError(ErrorCode::kCorrupt, "the {} bytes at offset {} of file {} are damaged on disk {}: {}",
                       request.length, request.offset, request.target.object.file, request.target.disk,
                       read.error().message));
      });
}

void GroupReplica::RepairAndRead(const ReadRequest& request, ReplyCallback<ReadRequest> done) {
  RepairRange(group_, request.target.object, {request.offset, request.offset + request.length},
              [self = shared_from_this(), request, done = std::move(done)](Result<void> repaired) mutable {
                if (repaired && self->group_->info.CountSyncedMembers() > 1) {
                  // The other member's copy is intact, even if this disk cannot read the repair back.
                  done = [reply = std::move(done)](Result<WithPayload<ReadReply>> read) mutable {
                    if (!read && read.error().code == ErrorCode::kCorrupt)
                      read.error().code = ErrorCode::kUnavailable;
                    reply(std::move(read));
                  };
                }
                // An overwrite may have replaced what could not be repaired.
                if (repaired || repaired.error().code == ErrorCode::kCorrupt)
                  return self->StartRead(request, /*is_repaired=*/true, std::move(done));
                done(MakeError(ErrorCode::kUnavailable, "{}", repaired.error().message));
              });
}

void GroupReplica::Replicate(ReplicateRequest request, Buffer payload, Callback<EmptyReply> done) {
  HandleCommitNotice(request.committed_below);
  if (!request.record.pieces.empty()) {
    group_->disk.run_clock.RecordReplicaWrite(request.record.pieces.front().extent.version.sequence,
                                              payload.size());
    group_->disk.ChargeSpace(request.tag.job, request.record.object, payload.size());
  }
  const ObjectId object = request.record.object;
  // A record whose page cannot be read would delay every later record of the disk, and the next epoch's
  // fence.
  PlanRange(group_->disk, object, /*offset=*/0, /*length=*/0,
            [self = shared_from_this(), request = std::move(request), payload = std::move(payload),
             done = std::move(done)](const Result<ReadPlan>& loaded) mutable {
              if (self->group_->is_retired) return done(self->group_->MakeRetiredError());
              if (loaded && !self->group_->IsSynced() && MayBeOverwritten(request))
                return self->StoreStaleReplica(std::move(request), std::move(payload), std::move(done));
              if (loaded) return self->StoreReplica(std::move(request), std::move(payload), std::move(done));
              if (loaded.error().code == ErrorCode::kCorrupt)
                self->HandleDamagedObject(request.record.object);
              done(ForwardError(loaded));
            });
}

void GroupReplica::StoreStaleReplica(ReplicateRequest request, Buffer payload, Callback<EmptyReply> done) {
  const StaleObjectRecord record{request.record.object};
  group_->AppendRecord(kUrgentJob, record, Buffer(),
                       [self = shared_from_this(), request = std::move(request), payload = std::move(payload),
                        done = std::move(done)](const Result<void>& appended) mutable {
                         if (self->group_->is_retired) return done(self->group_->MakeRetiredError());
                         if (!appended) return done(ForwardError(appended));
                         self->StoreReplica(std::move(request), std::move(payload), std::move(done));
                       });
}

void GroupReplica::StoreReplica(ReplicateRequest request, Buffer payload, Callback<EmptyReply> done) {
  const ObjectId object = request.record.object;
  if (!group_->IsSynced())
    group_->disk.copy_histories[object.group].RecordAddition(group_->disk.GetStore().FindObject(object));
  group_->disk.storage.SubmitWrite(request.tag, /*is_replica=*/true, std::move(request.record),
                                   std::move(payload),
                                   [this, self = shared_from_this(), object,
                                    done = std::move(done)](Result<ServiceReceipt> receipt) mutable {
                                     if (receipt) return done(EmptyReply{});
                                     if (receipt.error().code == ErrorCode::kCorrupt)
                                       HandleDamagedObject(object);
                                     done(ForwardError(receipt));
                                   });
}

// The controller demotes a synced member, and one that has reported its backfill. Any other must drop the
// object now: its backfill waits for the commit of the very write that the damage makes fail.
void GroupReplica::HandleDamagedObject(const ObjectId& object) {
  group_->disk.damaged_objects.insert(object);
  if (group_->IsSynced() || IsBackfilled() || !backfill_barrier_) return;
  needs_backfill_pass_ = has_failed_pass_ = true;
  RunBackfillPass();
}

void GroupReplica::Fetch(FetchRequest request, FetchPacer pace_reply, ReplyCallback<FetchRequest> done) {
  const uint64_t id = request.id;
  if (id == 0) {
    FetchWithRepair(group_, std::move(request), std::move(done));
    return;
  }
  if (ReplyCallback<FetchRequest> earlier = std::exchange((*fetch_callbacks_)[id], std::move(done)))
    return earlier(MakeError(ErrorCode::kUnavailable, "fetch {} has been repeated", id));
  // A reply can wait for the link until this replica has been destroyed.
  ReplyCallback<FetchRequest> send =
      pace_reply([callbacks = fetch_callbacks_, id](Result<WithPayload<FetchReply>> reply) {
        callbacks->extract(id).mapped()(std::move(reply));
      });
  Executor& executor = group_->disk.executor;
  FetchWithRepair(group_, std::move(request),
                  [&executor, start_time = executor.GetTime(),
                   send = std::move(send)](Result<WithPayload<FetchReply>> reply) mutable {
                    if (reply) reply->body.server_time = executor.GetTime() - start_time;
                    send(std::move(reply));
                  });
}

void GroupReplica::MergeFromPrimary(Callback<EmptyReply> done) {
  if (is_merged_) return done(EmptyReply{});
  merge_callbacks_.push_back(std::move(done));
  if (merge_callbacks_.size() > 1) return;
  RunCatchUp(group_, group_->GetPrimary(), CatchUpMode::kMerge,
             [this, self = shared_from_this()](Result<CatchUpResult> merged) {
               is_merged_ = merged.has_value();
               if (is_merged_) RecordMergeEnd(*group_);
               for (Callback<EmptyReply>& callback : std::exchange(merge_callbacks_, {})) {
                 callback(merged ? Result<EmptyReply>() : ForwardError(merged));
               }
             });
}

ListRequestsReply GroupReplica::ListRequests(const ListRequestsRequest& request) const {
  return {ListRequestPage(group_->disk.GetStore(), request), pipeline_ ? pipeline_->GetNextSequence() : 0};
}

Result<CommitProgress> GroupReplica::GetCommitProgress() const {
  FAIRFS_RETURN_IF_ERROR(CheckActivePrimary());
  return CommitProgress{pipeline_->GetNextSequence(), pipeline_->GetCommittedBelow()};
}

LeaseEntry GroupReplica::BuildLeaseEntry() const {
  return {group_->info.id, group_->info.epoch, pipeline_ ? pipeline_->GetCommittedBelow() : 0};
}

void GroupReplica::HandleCommitNotice(uint64_t committed_below) {
  if (group_->IsPrimary() || !is_fenced_ || committed_below == 0) return;
  const bool was_active = committed_below_ != 0;
  committed_below_ = std::max(committed_below_, committed_below);
  if (!was_active) {
    on_active_();
    RecordCompleteEpoch();
    if (!group_->IsSynced()) backfill_barrier_ = 0;
  }
  if (std::ranges::count(group_->info.deferred_disks, group_->disk.disk) != 0) return;
  // The replay changes only the synced members, so an earlier copy would keep the truncated data.
  if (group_->info.NeedsTruncationReplay()) return;
  if (needs_backfill_pass_ && backfill_barrier_ && committed_below_ >= *backfill_barrier_) RunBackfillPass();
}

void GroupReplica::SetStandingBudget(DiskId member, uint64_t standing_budget) {
  if (pipeline_) pipeline_->SetStandingBudget(member, standing_budget);
}

void GroupReplica::RunBackfillPass() {
  if (group_->is_retired) return;
  backfill_barrier_.reset();
  RunCatchUp(group_, group_->GetPrimary(), CatchUpMode::kBackfill,
             [this, self = shared_from_this()](Result<CatchUpResult> pass) {
               if (group_->is_retired) return;
               if (pass) {
                 needs_backfill_pass_ = pass->needs_another_pass || std::exchange(has_failed_pass_, false);
                 backfill_barrier_ = pass->commit_barrier;
                 if (std::exchange(has_old_copy_, false) && WouldDisplaceCopy()) {
                   verification_cursor_ = ObjectId{group_->info.id};
                   VerifyOldCopy();
                 }
                 return;
               }
               spdlog::warn("disk {}: backfill of group {} failed: {}", group_->disk.disk, group_->info.id,
                            pass.error().message);
               has_failed_pass_ = true;
               group_->disk.executor.ScheduleAfter(kBackfillRetryDelay, [self] { self->RunBackfillPass(); });
             });
}

bool GroupReplica::WouldDisplaceCopy() const {
  // Beside an unfinished replacement the group has one full copy, so only a disk that has failed delays the
  // second.
  const DiskContext& disk = group_->disk;
  const bool has_failed = disk.is_reopened || disk.map.disks[disk.disk.value].has_failed;
  return group_->info.CountSyncedMembers() > 1 || (has_failed && group_->info.members.size() > 2);
}

// A backfill compares only versions, so it does not find blocks that have become unreadable.
void GroupReplica::VerifyOldCopy() {
  if (group_->is_retired) return;
  VerifyCopy(group_, *verification_cursor_, [this, self = shared_from_this()](const Result<void>& verified) {
    if (group_->is_retired) return;
    if (verified) return verification_cursor_.reset();
    spdlog::warn("disk {}: verification of group {} failed: {}", group_->disk.disk, group_->info.id,
                 verified.error().message);
    const auto damaged = group_->disk.damaged_objects.lower_bound({group_->info.id});
    if (damaged != group_->disk.damaged_objects.end() && damaged->group == group_->info.id)
      HandleDamagedObject(ObjectId(*damaged));
    group_->disk.executor.ScheduleAfter(kVerificationRetryDelay, [self] { self->VerifyOldCopy(); });
  });
}

}  // namespace fairfs
