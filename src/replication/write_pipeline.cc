#include "replication/write_pipeline.h"

#include <algorithm>

#include "common/backoff.h"
#include "common/checksum.h"
#include "replication/eviction_checks.h"
#include "replication/streaming_replica.h"

namespace fairfs {
namespace {

// Twice the longest wait of an admitted request, and longer for each attempt, so that repeated copies do
// not add to an overload. A dead member ends the epoch before this expires.
constexpr Duration kReplicateTimeout = 4s;
constexpr uint32_t kMaxAttemptIndex = 5;  // Later attempts have the same timeout.
constexpr Duration kFirstRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 320ms;
constexpr size_t kExtentsPerTask = 4096;
constexpr uint64_t kMaxWritesPerUnit = 16;

// A write also adds an extent, a request entry and possibly an object to the index, which the store counts
// four times. For a larger write that is a small fraction, which the store's reserve covers.
constexpr uint64_t kMinReservedSize = 2 * kKiB;

uint64_t ComputeReservedSize(const Buffer& payload) {
  return payload.empty() ? 0 : std::max<uint64_t>(payload.size(), kMinReservedSize);
}

bool HaveOverlap(ByteRange left, ByteRange right) { return left.begin < right.end && right.begin < left.end; }

ByteRange GetUnitRange(const WriteRequest& request) {
  const uint64_t begin = AlignDown(request.offset, request.target.stripe_unit);
  return {begin, begin + request.target.stripe_unit};
}

tl::unexpected<Error> MakeFencingError(const ObjectId& object, ErrorCode code) {
  return MakeError(code, "segment {} of file {} is being truncated or sealed", object.segment, object.file);
}

// Extends each range to the start of its first unit, and closes the short gaps that follow complete units. A
// rank that has begun a unit continues in the gap after it, so that gap must be able to move.
std::vector<ByteRange> MergeHeldRanges(std::vector<ByteRange> ranges, const SealObjectRequest& request) {
  const uint64_t unit = request.target.stripe_unit;
  for (ByteRange& range : ranges) range.begin = AlignDown(range.begin, unit);
  ranges = MergeRanges(std::move(ranges), /*max_gap=*/0, SIZE_MAX);
  for (size_t index = 1; index < ranges.size(); ++index) {
    uint64_t& end = ranges[index - 1].end;
    if (ranges[index].begin <= (end % unit == 0 ? end + request.max_gap : AlignUp(end, unit)))
      end = ranges[index].begin;
  }
  return MergeRanges(std::move(ranges), /*max_gap=*/0, kMaxHeldRangeCount);
}

// Adds the object's data from `offset` on to `ranges`, one page of extents in each task.
void ListHeldRanges(const std::shared_ptr<GroupContext>& group, const SealObjectRequest& request,
                    uint64_t offset, std::vector<ByteRange> ranges, Callback<SealObjectReply> done) {
  auto handle_plan = [group, request, ranges = std::move(ranges),
                      done = std::move(done)](const Result<ReadPlan>& plan) mutable {
    if (group->is_retired) return done(group->MakeRetiredError());
    if (!plan) return done(ForwardError(plan));
    for (const PlannedExtent& planned : plan->extents) {
      if (!planned.extent.is_hole) ranges.push_back({planned.extent.offset, planned.extent.end()});
    }
    const uint64_t end = plan->offset + plan->length;
    if (end == kMaxFileSize) AppendEvictedRanges(group->disk.GetStore(), *plan, ranges);
    ranges = MergeHeldRanges(std::move(ranges), request);
    if (end == kMaxFileSize) {
      for (ByteRange& range : ranges) range.end = AlignUp(range.end, request.target.stripe_unit);
      return done(SealObjectReply{std::move(ranges)});
    }
    group->disk.executor.ScheduleAfter(
        0s, [group, request, end, ranges = std::move(ranges), done = std::move(done)]() mutable {
          if (group->is_retired) return done(group->MakeRetiredError());
          ListHeldRanges(group, request, end, std::move(ranges), std::move(done));
        });
  };
  PlanRange(group->disk, request.target.object, offset, kMaxFileSize - offset, std::move(handle_plan),
            kExtentsPerTask);
}

}  // namespace

std::vector<uint64_t> WritePipeline::BusyObject::FindOverlappingWrites(ByteRange range) const {
  // A write never crosses a window boundary, and nothing starts while a truncation is in progress.
  std::vector<uint64_t> sequences;
  for (auto write = ends.lower_bound({AlignDown(range.begin, kMaxStripeUnit), 0});
       write != ends.end() && write->first.first < range.end; ++write) {
    if (write->second > range.begin) sequences.push_back(write->first.second);
  }
  return sequences;
}

bool WritePipeline::IsPageResident(const ObjectId& object) const {
  return group_->disk.GetStore().PlanRead(object, /*offset=*/0, /*length=*/0).has_value();
}

template <typename Reply>
void WritePipeline::LoadPageAndRepeat(const ObjectId& object, Callback<Reply> done,
                                      absl::AnyInvocable<void(Callback<Reply>)> repeat) {
  PlanRange(group_->disk, object, /*offset=*/0, /*length=*/0,
            [self = shared_from_this(), done = std::move(done),
             repeat = std::move(repeat)](const Result<ReadPlan>& plan) mutable {
              if (self->group_->is_retired) return done(self->group_->MakeRetiredError());
              if (!plan) return done(MakeError(ErrorCode::kUnavailable, "{}", plan.error().message));
              repeat(std::move(done));
            });
}

bool WritePipeline::IsHiddenByLostPage(const ObjectId& object, ByteRange range, Version version) const {
  const std::optional<ReadPlan> plan =
      group_->disk.GetStore().PlanRead(object, range.begin, range.end - range.begin);
  return plan && std::ranges::any_of(plan->extents, [&](const PlannedExtent& planned) {
           return IsLostPageVersion(planned.extent.version) && planned.extent.version > version;
         });
}

bool WritePipeline::IsLatestOfEarlierEpochs(const ObjectId& object, const Extent& extent) const {
  const std::optional<ReadPlan> plan =
      group_->disk.GetStore().PlanRead(object, extent.offset, extent.length, kExtentsPerTask);
  return plan && plan->length == extent.length &&
         std::ranges::none_of(plan->extents, [&](const PlannedExtent& planned) {
           const Version version = planned.extent.version;
           return version > extent.version && version.epoch < group_->info.epoch;
         });
}

void WritePipeline::Write(WriteRequest request, Buffer payload, Callback<WriteReply> done) {
  if (group_->is_retired) return done(group_->MakeRetiredError());
  const ObjectId object = request.target.object;
  if (const auto pending = sequence_by_request_.find(RequestKey(request.id.client, request.id.sequence));
      pending != sequence_by_request_.end()) {
    writes_.at(pending->second).callbacks.push_back(std::move(done));
    return;
  }
  const RequestStatus status = group_->disk.GetStore().FindRequest(object.group, request.id);
  if (status.is_abandoned) {
    return done(
        MakeError(ErrorCode::kOutcomeUnknown, "client has abandoned request {}", request.id.sequence));
  }
  const auto repeat_later = [&]() -> Task {
    return
        [this, request = std::move(request), payload = std::move(payload), done = std::move(done)]() mutable {
          Write(std::move(request), std::move(payload), std::move(done));
        };
  };
  // kStaleGeneration tells the client that no attempt of this write has taken effect or ever will. So it
  // waits for a truncation or seal to commit, and a write that preceded that is acknowledged instead.
  if (IsBeingFenced(object)) return busy_objects_.at(object).fenced_writes.push_back(repeat_later());
  Result<void> checked = CheckGeneration(request.target);
  if (!checked && checked.error().code == ErrorCode::kStaleGeneration && status.version) checked = {};
  if (checked) checked = CheckRedundancy();
  if (checked && !status.version) checked = CheckWithdrawal(request);
  const std::optional<EvictionRecord> eviction = group_->disk.GetStore().FindEviction(object, request.offset);
  if (!checked) return done(ForwardError(checked));
  const auto refuse_for_good = [&] {
    refused_writes_.RecordRefusal(request, group_->disk.executor.GetTime());
    done(ForwardError(checked));
  };
  if (!status.version) checked = refused_writes_.CheckWrite(request);
  if (checked && !status.version) checked = CheckWriteBase(group_->info, request, eviction);
  if (!checked) return refuse_for_good();
  // The base has the write, or a later one.
  if (status.version && eviction && *status.version <= eviction->version)
    return done(WriteReply{.data_end = GetCommittedDataEnd(object)});
  if (!IsPageResident(object)) {
    return LoadPageAndRepeat<WriteReply>(object, std::move(done),
                                         [this, request = std::move(request),
                                          payload = std::move(payload)](Callback<WriteReply> reply) mutable {
                                           Write(std::move(request), std::move(payload), std::move(reply));
                                         });
  }
  const ByteRange range{request.offset, request.offset + payload.size()};
  // The first version would have no effect, and a new one could apply the write twice.
  if (status.version && IsHiddenByLostPage(object, range, *status.version)) {
    return done(MakeError(ErrorCode::kCorrupt,
                          "an index page of file {} was lost during the write at offset {}", object.file,
                          request.offset));
  }
  if (status.version && HasExpired(*group_, request, payload.size(), *status.version))
    return done(WriteReply{.data_end = GetCommittedDataEnd(object)});
  if (!status.version) checked = CheckWriteFloor(*group_, request, payload.size());
  if (!checked) return refuse_for_good();
  // Otherwise a replacement would have data that is not the latest, and could keep none of the object's if
  // this disk lost the page.
  Result<bool> is_window_copied = false;
  if (copier_ && status.version && status.version->epoch < group_->info.epoch &&
      !IsLatestOfEarlierEpochs(object, {request.offset, payload.size(), *status.version})) {
    is_window_copied = copier_->CheckWholeWindow(object, request.offset);
    if (!is_window_copied) return done(ForwardError(is_window_copied));
  }
  if (!status.version && MustSpill(request)) {
    return done(MakeError(ErrorCode::kNoSpace, "job {} has used up its share of flash drive {}",
                          request.tag.job, group_->disk.disk));
  }
  // The disks' other groups may have used half of the space since the last grant.
  if (!status.version && request.preceding_bytes != 0 &&
      !space_->HasSpareSpace(2 * (request.preceding_bytes + payload.size()))) {
    return done(MakeError(ErrorCode::kLimitExceeded, "group {} has too little space for {} preceding bytes",
                          object.group, request.preceding_bytes));
  }
  const uint64_t remainder_bytes = status.version ? 0 : ComputeNewRemainder(request, payload.size());
  if (const uint64_t budget_bytes = ComputeReservedSize(payload) + remainder_bytes;
      !status.version && !space_->HasBudget(budget_bytes)) {
    return WriteWhenReserved(std::move(request), std::move(payload), budget_bytes, std::move(done));
  }

  if (request.version_limit && !status.version && MayHoldData(object, range, *request.version_limit)) {
    return WriteIfUnchanged(std::move(request), std::move(payload), std::move(done));
  }
  if (const auto busy = busy_objects_.find(object); busy != busy_objects_.end()) {
    for (Waiter& waiter : busy->second.waiters) {
      if (HaveOverlap(waiter.range, range)) return waiter.delayed_writes.push_back(repeat_later());
    }
  }

  if (!status.version)
    space_->RecordUnitWrite({object, GetUnitRange(request).begin}, payload.size(), remainder_bytes);
  next_sequence_ = std::max(next_sequence_, group_->disk.run_clock.sequence());
  group_->disk.run_clock.RecordPrimaryWrite(payload.size());
  group_->disk.ChargeSpace(request.tag.job, object, payload.size());
  // A retry is written again with its first version: that changes nothing on a member that has it, and
  // puts it on a member that has joined since.
  const Version version = status.version.value_or(Version{group_->info.epoch, next_sequence_});
  WriteRecord record{.object = object, .requests = {{request.id, version}}};
  record.pieces.push_back({{request.offset, payload.size(), version}, std::move(request.checksums)});
  sequence_by_request_[RequestKey(request.id.client, request.id.sequence)] = next_sequence_;
  defragmenter_.RecordWrite(object, record.pieces.front().extent);
  StartWrite(request.tag, std::move(record), std::move(payload), std::move(done), *is_window_copied);
}

void WritePipeline::ReserveVersion(const ObjectId& object, ByteRange range, Callback<Version> done) {
  if (group_->is_retired) return done(group_->MakeRetiredError());
  if (IsBeingFenced(object)) return done(MakeFencingError(object, ErrorCode::kUnavailable));
  const auto busy = busy_objects_.find(object);
  if (busy == busy_objects_.end() || busy->second.FindOverlappingWrites(range).empty()) {
    return done(Version{group_->info.epoch, next_sequence_++});
  }
  WaitForWrites(object, range, [this, object, range, done = std::move(done)]() mutable {
    ReserveVersion(object, range, std::move(done));
  });
}

void WritePipeline::Rewrite(const ObjectId& object, uint64_t offset, Version version, Buffer data,
                            Callback<WriteReply> done) {
  if (group_->is_retired) return done(group_->MakeRetiredError());
  if (IsBeingFenced(object)) return done(MakeFencingError(object, ErrorCode::kUnavailable));
  if (!space_->HasBudget(ComputeReservedSize(data))) {
    return done(
        MakeError(ErrorCode::kNoSpace, "group {} has no budget for {} bytes", group_->info.id, data.size()));
  }
  WriteRecord record{.object = object,
                     .pieces = {{{offset, data.size(), version}, ComputeBlockChecksums(data.view())}}};
  // Later writes to the range commit after this one, so it must not wait for a share.
  StartWrite(group_->MakeTag(kUrgentJob), std::move(record), std::move(data), std::move(done));
}

bool WritePipeline::MayHoldData(const ObjectId& object, ByteRange range, Version min_version) const {
  const auto busy = busy_objects_.find(object);
  if (busy != busy_objects_.end() && !busy->second.FindOverlappingWrites(range).empty()) return true;
  if (GetCommittedDataEnd(object) <= range.begin) return false;
  while (range.begin < range.end) {
    const std::optional<ReadPlan> plan = group_->disk.GetStore().PlanRead(
        object, range.begin, range.end - range.begin, /*max_extent_count=*/1);
    if (!plan) return true;
    for (const PlannedExtent& planned : plan->extents) {
      if (!planned.extent.is_hole && planned.extent.version >= min_version) return true;
    }
    range.begin += plan->length;
  }
  return false;
}

Result<void> WritePipeline::CheckWithdrawal(const WriteRequest& request) {
  constexpr size_t kMaxWithdrawalCount = 4096;
  const RequestKey key(request.id.client, request.id.sequence);
  if (request.is_withdrawn) {
    const TimePoint now = group_->disk.executor.GetTime();
    std::erase_if(withdrawal_times_,
                  [now](const auto& entry) { return now - entry.second > 2 * kMaxWriteAge; });
    if (withdrawal_times_.size() >= kMaxWithdrawalCount) {
      return MakeError(ErrorCode::kUnavailable, "group {} has {} withdrawn writes", group_->info.id,
                       kMaxWithdrawalCount);
    }
    withdrawal_times_[key] = now;
  }
  if (!withdrawal_times_.contains(key)) return {};
  return MakeError(ErrorCode::kAlreadyExists, "client has withdrawn request {}", request.id.sequence);
}

void WritePipeline::WriteIfUnchanged(WriteRequest request, Buffer payload, Callback<WriteReply> done) {
  const ObjectId object = request.target.object;
  const ByteRange range{request.offset, request.offset + payload.size()};
  PlanRange(
      group_->disk, object, range.begin, payload.size(),
      [this, self = shared_from_this(), object, range, request = std::move(request), payload,
       done = std::move(done)](const Result<ReadPlan>& plan) mutable {
        if (!plan) return done(MakeError(ErrorCode::kUnavailable, "{}", plan.error().message));
        // While the index page was loading, the range may have got its data from another attempt.
        const bool is_known =
            sequence_by_request_.contains(RequestKey(request.id.client, request.id.sequence)) ||
            group_->disk.GetStore().FindRequest(object.group, request.id).version;
        if (group_->is_retired || is_known ||
            !MayHoldData(object, range, request.version_limit.value_or(Version())))
          return Write(std::move(request), std::move(payload), std::move(done));
        done(MakeError(ErrorCode::kAlreadyExists, "offset {} of file {} has been written by another client",
                       range.begin, object.file));
      });
}

void WritePipeline::Truncate(const ObjectTruncation& request, Callback<EmptyReply> done) {
  const ObjectId object{group_->info.id, request.file, request.segment};
  if (IsBeingFenced(object)) return done(MakeFencingError(object, ErrorCode::kUnavailable));
  const std::optional<ObjectSummary> summary = group_->disk.GetStore().FindObject(object);
  const uint64_t generation = summary ? summary->generation : 0;
  if (generation > request.generation) return done(EmptyReply{});
  if (!IsPageResident(object)) {
    return LoadPageAndRepeat<EmptyReply>(
        object, std::move(done),
        [this, request](Callback<EmptyReply> reply) { Truncate(request, std::move(reply)); });
  }
  if (generation < request.generation)
    return StartTruncation(request, {group_->info.epoch, next_sequence_}, std::move(done));

  // An attempt of an earlier epoch may be on this disk only. Like a retried write, it is written again with
  // its first version, which is that of the object's last hole, so later writes keep their data.
  PlanRange(group_->disk, object, kMaxFileSize - 1, 1,
            [this, self = shared_from_this(), object, request,
             done = std::move(done)](const Result<ReadPlan>& plan) mutable {
              if (group_->is_retired) return done(group_->MakeRetiredError());
              if (!plan) return done(ForwardError(plan));
              if (plan->extents.empty()) return done(EmptyReply{});
              if (const Result<void> checked =
                      CheckGeneration({.object = object, .generation = request.generation});
                  !checked)
                return done(ForwardError(checked));
              const Extent& last = plan->extents.front().extent;
              if (!last.is_hole || last.version.epoch == group_->info.epoch) return done(EmptyReply{});
              StartTruncation(request, last.version, std::move(done));
            });
}

void WritePipeline::StartTruncation(const ObjectTruncation& request, Version version,
                                    Callback<EmptyReply> done) {
  if (const Result<void> checked = CheckRedundancy(); !checked) return done(ForwardError(checked));
  const ObjectId object{group_->info.id, request.file, request.segment};
  const Extent hole{request.size, kMaxFileSize - request.size, version, true};
  StartWrite(group_->MakeTag(kUrgentJob),
             {.object = object, .generation = request.generation, .pieces = {{hole}}}, Buffer(),
             [done = std::move(done)](Result<WriteReply> reply) mutable {
               if (!reply) return done(ForwardError(reply));
               done(EmptyReply{});
             });
}

void WritePipeline::Seal(const SealObjectRequest& request, Callback<SealObjectReply> done) {
  const ObjectId object = request.target.object;
  if (IsBeingFenced(object)) return done(MakeFencingError(object, ErrorCode::kUnavailable));
  Result<void> checked = CheckGeneration(request.target);
  if (checked) checked = CheckRedundancy();
  if (!checked) return done(ForwardError(checked));
  if (!IsPageResident(object)) {
    return LoadPageAndRepeat<SealObjectReply>(
        object, std::move(done),
        [this, request](Callback<SealObjectReply> reply) { Seal(request, std::move(reply)); });
  }
  StartWrite(group_->MakeTag(kUrgentJob), {.object = object, .generation = request.target.generation},
             Buffer(), [this, request, done = std::move(done)](const Result<WriteReply>& reply) mutable {
               if (!reply) return done(ForwardError(reply));
               // The seal has not waited for earlier writes, which may queue for seconds at the disk that it
               // is meant to relieve. Each of them is now either in progress or in the index.
               std::vector<ByteRange> ranges;
               if (const auto busy = busy_objects_.find(request.target.object); busy != busy_objects_.end()) {
                 for (const auto& [key, end] : busy->second.ends) ranges.push_back({key.first, end});
               }
               ListHeldRanges(group_, request, 0, std::move(ranges), std::move(done));
             });
}

bool WritePipeline::IsBeingFenced(const ObjectId& object) const {
  const auto busy = busy_objects_.find(object);
  return busy != busy_objects_.end() && busy->second.is_fencing;
}

Result<void> WritePipeline::CheckGeneration(const ObjectTarget& target) const {
  if (IsBeingFenced(target.object)) return MakeFencingError(target.object, ErrorCode::kStaleGeneration);
  return CheckStoredGeneration(group_->disk.GetStore(), target);
}

uint64_t WritePipeline::FindFirstPendingOffset(const ObjectId& object, ByteRange range) const {
  const auto busy = busy_objects_.find(object);
  if (busy == busy_objects_.end()) return range.end;
  const std::vector<uint64_t> sequences = busy->second.FindOverlappingWrites(range);
  return sequences.empty() ? range.end : std::max(range.begin, writes_.at(sequences.front()).range.begin);
}

bool WritePipeline::IsCommitted(Version version) const {
  return version.epoch != group_->info.epoch || !writes_.contains(version.sequence);
}

uint64_t WritePipeline::GetCommittedDataEnd(const ObjectId& object) const {
  if (const auto busy = busy_objects_.find(object); busy != busy_objects_.end()) {
    return busy->second.committed_data_end;
  }
  const std::optional<ObjectSummary> summary = group_->disk.GetStore().FindObject(object);
  return summary ? summary->data_end : 0;
}

void WritePipeline::WaitForWrites(const ObjectId& object, ByteRange range, Task resume) {
  busy_objects_.at(object).waiters.push_back({range, std::move(resume)});
}

void WritePipeline::AbandonWrites() {
  space_->AbandonWaiters();
  sequence_by_request_.clear();
  auto busy_objects = std::exchange(busy_objects_, {});
  for (auto& [sequence, write] : std::exchange(writes_, {})) {
    for (Callback<WriteReply>& callback : write.callbacks) {
      callback(MakeError(ErrorCode::kOutcomeUnknown, "epoch {} of group {} ended during the write",
                         group_->info.epoch, group_->info.id));
    }
  }
  for (auto& [object, busy] : busy_objects) {
    for (Task& write : busy.fenced_writes) write();
    for (Waiter& waiter : busy.waiters) {
      waiter.resume();
      for (Task& write : waiter.delayed_writes) write();
    }
  }
}

void WritePipeline::DiscardWrites() {
  sequence_by_request_.clear();
  busy_objects_.clear();
  writes_.clear();
}

Result<void> WritePipeline::CheckRedundancy() const {
  const std::vector<DiskInfo>& disks = group_->disk.map.disks;
  for (const GroupMember& member : group_->info.members) {
    if (disks[member.disk.value].failure_domain != disks[group_->disk.disk.value].failure_domain) return {};
  }
  return MakeError(ErrorCode::kUnavailable, "group {} has no member in a second failure domain",
                   group_->info.id);
}

uint64_t WritePipeline::ComputeNewRemainder(const WriteRequest& request, uint64_t size) const {
  const ObjectId& object = request.target.object;
  const ByteRange unit = GetUnitRange(request);
  // Most files never fill their first segment, and scattered small writes never fill their units.
  const bool is_small =
      request.tag.fragment_count <= 1 && size < request.target.stripe_unit / kMaxWritesPerUnit;
  if (size >= request.target.stripe_unit || object.segment == 0 || is_small ||
      space_->IsPartial({object, unit.begin}) || MayHoldData(object, unit)) {
    return 0;
  }
  return request.target.stripe_unit - size;
}

bool WritePipeline::MustSpill(const WriteRequest& request) const {
  DiskContext& disk = group_->disk;
  const ObjectId& object = request.target.object;
  if (!disk.flash_shares.IsSpilling(request.tag.job) || MayHoldData(object, GetUnitRange(request)))
    return false;
  const std::optional<ObjectSummary> summary = disk.GetStore().FindObject(object);
  return disk.flash_shares.ShouldRefuse(request.tag.job, object, summary ? summary->generation : 0,
                                        disk.executor.GetTime());
}

void WritePipeline::WriteWhenReserved(WriteRequest request, Buffer payload, uint64_t budget_bytes,
                                      Callback<WriteReply> done) {
  const bool is_immovable = request.target.has_base_data ||
                            MayHoldData(request.target.object, GetUnitRange(request)) ||
                            group_->disk.GetStore().FindEviction(request.target.object, request.offset);
  space_->WaitForBudget(budget_bytes, is_immovable,
                        [this, request = std::move(request), payload = std::move(payload),
                         done = std::move(done)](Result<void> reserved) mutable {
                          if (!reserved) return done(ForwardError(reserved));
                          Write(std::move(request), std::move(payload), std::move(done));
                        });
}

void WritePipeline::StartWrite(const RequestTag& tag, WriteRecord record, Buffer payload,
                               Callback<WriteReply> done, bool is_window_copied) {
  const uint64_t sequence = next_sequence_;
  next_sequence_ += ComputeSequenceStep(payload.size());
  const uint64_t committed_data_end = GetCommittedDataEnd(record.object);
  BusyObject& busy = busy_objects_[record.object];
  busy.committed_data_end = committed_data_end;
  busy.is_fencing = record.generation != 0;

  PendingWrite& write = writes_.try_emplace(writes_.end(), sequence)->second;
  const bool is_seal = record.pieces.empty();
  if (!is_seal) write.range = {record.pieces.front().extent.offset, record.pieces.front().extent.end()};
  if (!is_seal && record.pieces.front().extent.version.epoch < group_->info.epoch)
    write.is_latest =
        is_window_copied || IsLatestOfEarlierEpochs(record.object, record.pieces.front().extent);
  // A truncation follows all of the object's writes, because it recomputes the end of its data.
  const ByteRange conflict_range = busy.is_fencing && !is_seal ? ByteRange{0, kMaxFileSize} : write.range;
  for (const uint64_t predecessor : busy.FindOverlappingWrites(conflict_range)) {
    writes_.at(predecessor).successors.push_back(sequence);
    ++write.predecessor_count;
  }
  busy.ends[{write.range.begin, sequence}] = write.range.end;
  space_->RecordWriteStart(ComputeReservedSize(payload));
  write.tag = tag;
  write.record = std::move(record);
  write.payload = std::move(payload);
  write.missing_copy_count = group_->info.members.size();
  write.callbacks.push_back(std::move(done));
  // The primary is the first member and goes last, because the others start a network delay later.
  for (auto member = group_->info.members.rbegin(); member != group_->info.members.rend(); ++member) {
    WriteCopy(sequence, member->disk, /*attempt=*/0);
  }
}

void WritePipeline::WriteCopy(uint64_t sequence, DiskId member, uint32_t attempt) {
  if (group_->is_retired) return;
  const PendingWrite& write = writes_.at(sequence);
  if (member == group_->disk.disk) {
    group_->disk.storage.SubmitWrite(
        write.tag, /*is_replica=*/false, write.record, write.payload,
        [self = shared_from_this(), sequence, member, attempt](Result<ServiceReceipt> receipt) {
          if (self->group_->is_retired) return;
          PendingWrite& pending = self->writes_.at(sequence);
          if (receipt) {
            pending.receipt = *receipt;
          } else if (receipt.error().code == ErrorCode::kCorrupt) {
            self->group_->disk.damaged_objects.insert(pending.record.object);
            // Repeating the copy would block the backfill that lets another member take over.
            pending.is_page_lost = self->group_->info.CountSyncedMembers() == 1;
          }
          self->HandleCopyResult(sequence, member, attempt, receipt || pending.is_page_lost);
        });
    return;
  }
  ReplicateRequest request{group_->MakeTarget(member), GetCommittedBelow(), write.tag, write.record,
                           write.is_latest};
  request.tag.send_time = group_->disk.peer_links[member].EstimateTime(group_->disk.executor.GetTime());
  // A seal must not queue behind the payloads for the slow link that it is meant to relieve.
  const Lane lane = write.record.pieces.empty() ? Lane::kControl : Lane::kData;
  SendRequest(
      group_->disk.transport, group_->GetAddress(member), lane, request, write.payload,
      kReplicateTimeout * (attempt + 1),
      [self = shared_from_this(), sequence, member, attempt](Result<WithPayload<ReplicateReply>> reply) {
        if (self->group_->is_retired) return;
        DiskContext& disk = self->group_->disk;
        if (reply) {
          disk.peer_links[member].RecordNotice(reply->body.link, disk.executor.GetTime());
        } else if (reply.error().code == ErrorCode::kOutcomeUnknown) {
          disk.RecordUnansweredRequest(member);
        }
        self->HandleCopyResult(sequence, member, attempt, reply.has_value());
      });
}

void WritePipeline::HandleCopyResult(uint64_t sequence, DiskId member, uint32_t attempt, bool is_durable) {
  if (!is_durable) {
    group_->disk.executor.ScheduleAfter(
        ComputeBackoff(group_->disk.executor, attempt, kFirstRetryDelay, kMaxRetryDelay),
        [self = shared_from_this(), sequence, member, attempt] {
          self->WriteCopy(sequence, member, std::min(attempt + 1, kMaxAttemptIndex));
        });
    return;
  }
  PendingWrite& write = writes_.at(sequence);
  if (--write.missing_copy_count != 0 || write.predecessor_count != 0) return;
  std::vector<uint64_t> ready = CommitWrite(sequence);
  while (!ready.empty()) {
    const uint64_t successor = ready.back();
    ready.pop_back();
    std::ranges::copy(CommitWrite(successor), std::back_inserter(ready));
  }
}

std::vector<uint64_t> WritePipeline::CommitWrite(uint64_t sequence) {
  auto node = writes_.extract(sequence);
  PendingWrite& write = node.mapped();
  space_->RecordWriteCommit(ComputeReservedSize(write.payload));
  for (const RequestEntry& entry : write.record.requests) {
    sequence_by_request_.erase(RequestKey(entry.id.client, entry.id.sequence));
  }
  std::erase_if(write.successors, [&](uint64_t successor_sequence) {
    PendingWrite& successor = writes_.at(successor_sequence);
    return --successor.predecessor_count != 0 || successor.missing_copy_count != 0;
  });

  const auto entry = busy_objects_.find(write.record.object);
  BusyObject& busy = entry->second;
  busy.ends.erase({write.range.begin, sequence});
  std::vector<Task> fenced_writes;
  if (write.record.generation != 0) {
    busy.is_fencing = false;
    fenced_writes.swap(busy.fenced_writes);
  } else if (write.record.pieces.front().extent.version == Version{group_->info.epoch, sequence}) {
    // A retry adds no data, and a truncation may have removed what its first attempt wrote.
    busy.committed_data_end = std::max(busy.committed_data_end, write.range.end);
  }
  Result<WriteReply> reply = WriteReply{write.receipt, busy.committed_data_end};
  if (write.is_page_lost) {
    reply = MakeError(ErrorCode::kOutcomeUnknown, "disk {} has lost an index page of file {}",
                      group_->disk.disk, write.record.object.file);
  }
  std::list<Waiter> released;
  for (auto waiter = busy.waiters.begin(); waiter != busy.waiters.end();) {
    const auto current = waiter++;
    if (busy.FindOverlappingWrites(current->range).empty())
      released.splice(released.end(), busy.waiters, current);
  }
  if (busy.ends.empty()) busy_objects_.erase(entry);

  for (Callback<WriteReply>& callback : write.callbacks) callback(reply);
  for (Waiter& waiter : released) waiter.resume();
  for (Waiter& waiter : released) {
    for (Task& delayed_write : waiter.delayed_writes) delayed_write();
  }
  for (Task& fenced_write : fenced_writes) fenced_write();
  return std::move(write.successors);
}

}  // namespace fairfs
