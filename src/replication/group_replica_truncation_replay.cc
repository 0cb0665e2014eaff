// The part of GroupReplica that repeats the truncations that an accepted loss may have undone.
#include <algorithm>

#include "replication/group_replica.h"
#include "replication/plan_reader.h"

namespace fairfs {

Result<void> GroupReplica::CheckTruncationsAreReplayed() const {
  if (!group_->info.NeedsTruncationReplay()) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "group {} awaits the replay of truncations after its accepted loss", group_->info.id);
}

Coroutine GroupReplica::HasTruncatedData(ReplayedTruncation truncation, Callback<bool> done) {
  const std::shared_ptr<GroupContext> group = group_;
  const ObjectId object{group->info.id, truncation.file, truncation.segment};
  const auto is_truncated = [&](const PlannedExtent& planned) {
    return !planned.extent.is_hole && planned.extent.version < truncation.version;
  };
  for (uint64_t offset = truncation.size; offset < kMaxFileSize;) {
    const Result<ReadPlan> plan = co_await AwaitCallback<ReadPlan>([&](auto resume) {
      PlanRange(group->disk, object, offset, kMaxFileSize - offset, std::move(resume), kMaxPageExtentCount);
    });
    if (group->is_retired) co_return done(group->MakeRetiredError());
    if (!plan) co_return done(ForwardError(plan));
    if (std::ranges::any_of(plan->extents, is_truncated)) co_return done(true);
    offset += plan->length;
  }
  done(std::ranges::any_of(group->disk.GetStore().ListEvictions(object), [&](const EvictionRecord& record) {
    return record.data_end > truncation.size && record.version < truncation.version;
  }));
}

Coroutine GroupReplica::ReplayTruncations(ReplayTruncationsRequest request, Callback<EmptyReply> done) {
  const std::shared_ptr<GroupReplica> self = shared_from_this();
  if (const Result<void> checked = CheckActive(); !checked) co_return done(ForwardError(checked));
  if (request.truncations.size() > kMaxTruncationsPerRequest) {
    co_return done(MakeError(ErrorCode::kLimitExceeded, "truncation count {} exceeds {}",
                             request.truncations.size(), kMaxTruncationsPerRequest));
  }
  for (const ReplayedTruncation& truncation : request.truncations) {
    if (truncation.size >= kMaxFileSize || truncation.version.epoch >= group_->info.epoch) {
      co_return done(MakeError(ErrorCode::kInvalidArgument,
                               "size {} is too large, or epoch {} is not below {}", truncation.size,
                               truncation.version.epoch, group_->info.epoch));
    }
    const Result<bool> has_data =
        co_await AwaitCallback<bool>([&](auto resume) { HasTruncatedData(truncation, std::move(resume)); });
    // An object with a lost index page serves no old data.
    if (!has_data && has_data.error().code == ErrorCode::kCorrupt) continue;
    if (!has_data) co_return done(ForwardError(has_data));
    if (!group_->info.NeedsTruncationReplay()) break;
    if (!*has_data) continue;
    const ObjectId object{group_->info.id, truncation.file, truncation.segment};
    // The pipeline would keep the object's old data end.
    if (pipeline_ && pipeline_->IsBusy(object)) {
      co_return done(MakeError(ErrorCode::kUnavailable, "segment {} of file {} is being changed",
                               truncation.segment, truncation.file));
    }
    WriteRecord record{.object = object};
    record.pieces.push_back(
        {{truncation.size, kMaxFileSize - truncation.size, truncation.version, /*is_hole=*/true}});
    const Result<void> written = co_await AwaitCallback<void>([&](auto resume) {
      group_->AppendRecord(kUrgentJob, std::move(record), Buffer(), std::move(resume));
    });
    if (!written) co_return done(ForwardError(written));
  }
  done(EmptyReply{});
}

}  // namespace fairfs
