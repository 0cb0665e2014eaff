// The part of GroupReplica that serves a migration. See journal/migration-protocol.md.
#include <algorithm>

#include "common/backoff.h"
#include "common/concurrent_loop.h"
#include "replication/eviction_checks.h"
#include "replication/group_recovery.h"
#include "replication/group_replica.h"
#include "replication/plan_reader.h"

namespace fairfs {
namespace {

// A dead member ends the epoch before this expires.
constexpr Duration kEvictionTimeout = 4s;
// An object with every other unit of a large segment needs this many. They fill a quarter of a message.
constexpr size_t kMaxSnapshotRangeCount = 65536;

// Adds the data of `plan` to `reply`. Fails if a piece is lost, since no worker could read it.
Result<void> AppendDataRanges(const ReadPlan& plan, SnapshotObjectReply& reply) {
  std::vector<ByteRange>& ranges = reply.data_ranges;
  for (const PlannedExtent& planned : plan.extents) {
    const Extent& extent = planned.extent;
    if (planned.is_lost()) {
      return MakeError(ErrorCode::kCorrupt, "the {} bytes at offset {} of file {} are lost", extent.length,
                       extent.offset, plan.object.file);
    }
    if (extent.is_hole) continue;
    if (ranges.empty() || ranges.back().end != extent.offset) ranges.push_back({extent.offset});
    ranges.back().end = extent.end();
    reply.data_bytes += extent.length;
  }
  return {};
}

// Repeats `request` until its member has answered or the epoch has ended.
template <typename Request>
Coroutine SendToMember(std::shared_ptr<GroupContext> group, Request request, Callback<void> done) {
  Executor& executor = group->disk.executor;
  for (uint32_t attempt = 0; !group->is_retired; ++attempt) {
    const Result<EmptyReply> reply = co_await AwaitCallback<EmptyReply>([&](auto resume) {
      SendRequest(group->disk.transport, group->GetAddress(request.target.disk), request, kEvictionTimeout,
                  std::move(resume));
    });
    if (reply) co_return done({});
    co_await AwaitTask(
        [&](Task resume) { executor.ScheduleAfter(ComputeBackoff(executor, attempt), std::move(resume)); });
  }
  done(group->MakeRetiredError());
}

// Sets the target of `request` for each peer.
template <typename Request>
void SendToPeers(const std::shared_ptr<GroupContext>& group, Request request, Callback<void> done) {
  const std::vector<GroupMember> peers = group->ListPeers();
  auto send = [group, peers, request = std::move(request)](size_t index, Callback<void> sent) mutable {
    request.target = group->MakeTarget(peers[index].disk);
    SendToMember(group, request, std::move(sent));
  };
  RunConcurrentLoop(peers.size(), peers.size(), std::move(send), std::move(done));
}

}  // namespace

Result<void> GroupReplica::CheckHistoryIsFinal() const {
  const GroupInfo& info = group_->info;
  if (HasTwoFullCopies(group_->disk.map.disks, info) && !info.is_merging && info.past_memberships.empty())
    return {};
  return MakeError(ErrorCode::kUnavailable, "group {} does not have two full copies", info.id);
}

// Each page is listed while the index shows only committed writes. An uncommitted one could hide the data
// that it replaces, or put bytes past the end of the file into the base.
Coroutine GroupReplica::SnapshotObject(SnapshotObjectRequest request, Callback<SnapshotObjectReply> done) {
  const std::weak_ptr<GroupReplica> self = weak_from_this();  // The pipeline may own this coroutine.
  const std::shared_ptr<GroupContext> group = group_;
  const ObjectId object = request.target.object;
  const ByteRange range = request.range;
  Result<void> checked = CheckActivePrimary();
  if (checked) checked = ValidateBaseRange(BaseId{1}, range);
  if (!checked) co_return done(ForwardError(checked));
  SnapshotObjectReply reply{{object.group}};
  ObjectSnapshot& snapshot = reply.snapshot;
  for (uint64_t offset = range.begin; offset < range.end;) {
    const Result<ReadPlan> loaded = co_await AwaitCallback<ReadPlan>(
        [&](auto resume) { PlanRange(group->disk, object, /*offset=*/0, /*length=*/0, std::move(resume)); });
    if (self.expired()) co_return done(group->MakeRetiredError());
    if (!loaded) co_return done(MakeError(ErrorCode::kUnavailable, "{}", loaded.error().message));
    const Result<Version> version = co_await AwaitCallback<Version>([&](auto resume) {
      pipeline_->ReserveVersion(object, {offset, range.end}, std::move(resume));
    });
    checked = version ? CheckReadable(request.target) : ForwardError(version);
    if (checked) checked = CheckHistoryIsFinal();
    if (!checked) co_return done(ForwardError(checked));
    std::optional<ReadPlan> plan =
        group_->disk.GetStore().PlanRead(object, offset, range.end - offset, kMaxPageExtentCount);
    if (!plan) continue;
    plan->pin.reset();
    if (offset == range.begin) {
      snapshot.version = *version;
      snapshot.data_end = pipeline_->GetCommittedDataEnd(object);
    }
    if (checked = AppendDataRanges(*plan, reply); !checked) co_return done(ForwardError(checked));
    if (reply.data_ranges.size() > kMaxSnapshotRangeCount) {
      reply.data_ranges = MergeRanges(std::move(reply.data_ranges), /*max_gap=*/0, kMaxDataRangeCount);
      reply.has_exact_holes = false;
    }
    offset += plan->length;
    if (offset < range.end) co_await YieldTo(group_->disk.executor);
  }
  // Data after the range keeps the object's end until a truncation, whose size then replaces it.
  if (snapshot.data_end <= range.begin || snapshot.data_end > range.end) snapshot.data_end = 0;
  done(std::move(reply));
}

void GroupReplica::EvictExtents(const EvictExtentsRequest& request, Callback<EvictExtentsReply> done) {
  const size_t count = request.objects.size();
  Result<void> checked = CheckActivePrimary();
  if (checked && count > kMaxEvictionsPerRequest)
    checked =
        MakeError(ErrorCode::kLimitExceeded, "object count {} exceeds {}", count, kMaxEvictionsPerRequest);
  for (size_t index = 0; checked && index < count; ++index)
    checked = ValidateEviction(request.objects[index].record);
  if (!checked) return done(ForwardError(checked));
  const auto reply = std::make_shared<EvictExtentsReply>();
  reply->retired_ends.resize(count);
  auto evict = [self = shared_from_this(), request, reply](size_t index, Callback<void> next) {
    const auto& [file, segment, record] = request.objects[index];
    self->EvictObject({{request.group, file, segment}, record},
                      [reply, index, next = std::move(next)](const Result<uint64_t>& retired_end) mutable {
                        if (!retired_end) reply->failed_indexes.push_back(index);
                        reply->retired_ends[index] = retired_end.value_or(0);
                        next({});
                      });
  };
  RunConcurrentLoop(
      count, kMaxEvictionsPerRequest, std::move(evict),
      [reply, done = std::move(done)](const Result<void>&) mutable { done(std::move(*reply)); });
}

// The primary goes first, so a backfill can tell a live record from one that only its disk has. Meanwhile a
// member that is catching up may have neither the extents nor the record, so the held sequence keeps it from
// becoming synced.
Coroutine GroupReplica::EvictObject(EvictExtentsRecord record, Callback<uint64_t> done) {
  const std::shared_ptr<GroupReplica> self = shared_from_this();
  const uint64_t sequence = pipeline_->HoldSequence();
  Result<void> result = co_await AwaitCallback<void>(
      [&](auto resume) { AppendEviction(group_, kUrgentJob, record, std::move(resume)); });
  if (result) {
    result = co_await AwaitCallback<void>([&](auto resume) {
      SendToPeers(group_, ReplicateEvictionRequest{{}, record}, std::move(resume));
    });
  }
  if (!group_->is_retired) pipeline_->ReleaseSequence(sequence);
  if (!result) co_return done(ForwardError(result));

  // From now on the object refuses the writers that lack the base, and the others ask the leader first.
  ByteRange range = record.eviction.range;
  while (range.begin < range.end) {
    const Result<ReadPlan> plan = co_await AwaitCallback<ReadPlan>([&](auto resume) {
      PlanRange(group_->disk, record.object, range.begin, range.end - range.begin, std::move(resume),
                /*max_extent_count=*/1);
    });
    result = plan ? CheckActive() : ForwardError(plan);
    if (result) result = CheckHistoryIsFinal();
    if (!result) co_return done(ForwardError(result));
    range.end = pipeline_->FindFirstPendingOffset(record.object, range);
    if (CountDataBytes(*plan) != 0) range.end = std::min(range.end, plan->extents.front().extent.offset);
    range.begin += plan->length;
  }
  done(range.end);
}

Coroutine GroupReplica::StoreEviction(EvictExtentsRecord record, Callback<EmptyReply> done) {
  const std::shared_ptr<GroupReplica> self = shared_from_this();
  if (const Result<void> valid = ValidateEviction(record.eviction); !valid)
    co_return done(ForwardError(valid));
  const Result<void> stored = co_await AwaitCallback<void>(
      [&](auto resume) { AppendEviction(group_, kUrgentJob, record, std::move(resume)); });
  if (stored) co_return done(EmptyReply{});
  if (stored.error().code == ErrorCode::kCorrupt) HandleDamagedObject(record.object);
  done(ForwardError(stored));
}

void GroupReplica::ListEvictions(const ObjectTarget& target, Callback<ListEvictionsReply> done) {
  PlanRange(group_->disk, target.object, /*offset=*/0, /*length=*/0,
            [this, self = shared_from_this(), target,
             done = std::move(done)](const Result<ReadPlan>& loaded) mutable {
              const Result<void> checked = loaded ? CheckReadable(target) : ForwardError(loaded);
              if (!checked) return done(ForwardError(checked));
              done(ListEvictionsReply{group_->disk.GetStore().ListEvictions(target.object),
                                      group_->info.expiry_version, group_->info.lost_version});
            });
}

// If the epoch ends between the members, the next activation copies the records back, and the leader repeats
// the request.
Coroutine GroupReplica::ExpireEvictions(ExpireEvictionsRequest request, Callback<EmptyReply> done) {
  const std::shared_ptr<GroupReplica> self = shared_from_this();
  const GroupInfo& info = group_->info;
  Result<void> result = CheckActivePrimary();
  if (result) result = CheckHistoryIsFinal();
  if (result && info.CountSyncedMembers() != info.members.size())
    result = MakeError(ErrorCode::kUnavailable, "a member of group {} is being backfilled", info.id);
  if (!result) co_return done(ForwardError(result));
  ExpireEvictionsRecord record{info.id, std::move(request.objects)};
  std::ranges::copy_if(
      request.objects_if_empty, std::back_inserter(record.objects), [&](const ObjectExpiry& expiry) {
        const ObjectId object{info.id, expiry.file, expiry.segment};
        return group_->disk.GetStore().FindObject(object).value_or(ObjectSummary()).data_bytes == 0;
      });
  // Such objects stay anyway. Their records hide the data ends from before a truncation, or show that the
  // extents of a lost epoch follow the base; see MayPrecedeBase.
  std::erase_if(record.objects, [&](const ObjectExpiry& expiry) {
    const ObjectId object{info.id, expiry.file, expiry.segment};
    if (GetObjectGeneration(object) != 0) return true;
    const ObjectSummary summary = group_->disk.GetStore().FindObject(object).value_or(ObjectSummary());
    return info.first_intact_epoch != Epoch{} && (summary.data_bytes != 0 || summary.extent_digest != 0);
  });
  const uint64_t sequence = pipeline_->HoldSequence();  // See GetCommitProgressRequest.
  const Result<EmptyReply> stored =
      co_await AwaitCallback<EmptyReply>([&](auto resume) { StoreExpiry(record, std::move(resume)); });
  result = co_await AwaitCallback<void>([&](auto resume) {
    if (!stored) return resume(ForwardError(stored));
    SendToPeers(group_, ReplicateExpiryRequest{{}, record}, std::move(resume));
  });
  if (!group_->is_retired) pipeline_->ReleaseSequence(sequence);
  done(result ? Result<EmptyReply>() : ForwardError(result));
}

void GroupReplica::StoreExpiry(ExpireEvictionsRecord record, Callback<EmptyReply> done) {
  const GroupInfo& info = group_->info;
  if (record.group != info.id || record.objects.size() > kMaxExpiryCount) {
    return done(MakeError(ErrorCode::kInvalidArgument, "group {} is not {}, or object count {} exceeds {}",
                          record.group, info.id, record.objects.size(), kMaxExpiryCount));
  }
  // A merge ignores the extents of epochs below the complete one, so an old image cannot bring them back.
  const Epoch complete_epoch = group_->disk.GetStore().GetCompleteEpoch(info.id);
  if (info.expiry_epoch == Epoch{} || complete_epoch < info.expiry_epoch) {
    return done(MakeError(ErrorCode::kUnavailable, "group {} has complete epoch {} and expiry_epoch {}",
                          info.id, complete_epoch, info.expiry_epoch));
  }
  group_->AppendRecord(kUrgentJob, std::move(record), Buffer(),
                       [done = std::move(done)](const Result<void>& stored) mutable {
                         done(stored ? Result<EmptyReply>() : ForwardError(stored));
                       });
}

}  // namespace fairfs
