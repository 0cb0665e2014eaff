#include "replication/repair.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <map>

#include "common/concurrent_loop.h"
#include "replication/copy_source.h"
#include "replication/extent_diff.h"
#include "replication/fetch.h"
#include "replication/plan_reader.h"

namespace fairfs {
namespace {

constexpr size_t kScrubConcurrency = 16;
constexpr size_t kMaxBatchesPerScrub = 32;
constexpr int kMaxScrubAttemptCount = 3;
constexpr Duration kRecheckPollInterval = 10ms;
constexpr Duration kOverwriteTimeout = 5s;

// Rewrites what `source` has of `damaged`, and removes that from it. Returns true if `source` has other
// versions, or none, for part of the remainder.
Coroutine RestoreFromDisk(std::shared_ptr<GroupContext> group, DiskId source, ObjectId object,
                          std::vector<Extent>& damaged, Callback<bool> done) {
  std::vector<Extent> restored;
  std::vector<Extent> matching;
  const auto rewrite = [&](FetchReply reply, const Buffer& payload, Callback<void> rewritten) {
    WriteRecord record{.object = object, .requests = std::move(reply.requests)};
    std::vector<Buffer> parts;
    uint64_t position = 0;
    for (Piece& piece : reply.pieces) {
      const Buffer data = payload.Slice(position, piece.GetPayloadLength());
      position += data.size();
      // Any other version may be uncommitted.
      const auto local = std::ranges::upper_bound(damaged, piece.extent.offset, {}, &Extent::end);
      if (local == damaged.end() || local->version != piece.extent.version) continue;
      matching.push_back(piece.extent);
      if (piece.is_lost()) continue;
      restored.push_back(piece.extent);
      parts.push_back(data);
      record.pieces.push_back(std::move(piece));
    }
    if (record.pieces.empty()) return rewritten({});
    if (group->is_retired) return rewritten(group->MakeRetiredError());
    // The record frees as much as it takes, so it does not compete with the space that clients reserve.
    group->disk.storage.SubmitWrite(
        group->MakeTag(kUrgentJob), /*is_replica=*/false, std::move(record), JoinBuffers(parts),
        [rewritten = std::move(rewritten)](const Result<ServiceReceipt>& receipt) mutable {
          rewritten(receipt ? Result<void>() : ForwardError(receipt));
        });
  };
  // A request names only one lost page.
  std::map<Version, std::vector<Extent>> extents_by_page;
  for (const Extent& extent : damaged)
    extents_by_page[IsLostPageVersion(extent.version) ? extent.version : Version()].push_back(extent);
  std::vector<std::vector<Extent>> batches;
  for (const auto& [version, extents] : extents_by_page)
    std::ranges::move(SplitIntoBatches(extents), std::back_inserter(batches));
  for (std::vector<Extent>& batch : batches) {
    const Version version = batch.front().version;
    const Result<void> fetched = co_await AwaitCallback<void>([&](auto resume) {
      FetchExtents(group, source, kUrgentJob, object, std::move(batch), version, rewrite, std::move(resume));
    });
    if (!fetched) co_return done(ForwardError(fetched));
  }
  for (std::vector<Extent>* extents : {&matching, &restored})
    std::ranges::sort(*extents, {}, &Extent::offset);
  const bool has_other_versions = !FindNewerExtents(damaged, matching).empty();
  damaged = FindNewerExtents(damaged, restored);
  done(has_other_versions);
}

Coroutine RestoreFromPeers(std::shared_ptr<GroupContext> group, ObjectId object, std::vector<Extent> damaged,
                           Callback<void> done) {
  spdlog::warn("disk {}: repairing {} ranges of file {} from offset {} on", group->disk.disk, damaged.size(),
               object.file, damaged.front().offset);
  ErrorCode failure = ErrorCode::kCorrupt;
  for (const GroupMember& peer : group->ListPeers()) {
    const Result<bool> has_other_versions = co_await AwaitCallback<bool>(
        [&](auto resume) { RestoreFromDisk(group, peer.disk, object, damaged, std::move(resume)); });
    if (damaged.empty()) co_return done({});
    // A synced member without these versions has newer ones, which will replace the damage.
    if (has_other_versions ? *has_other_versions && peer.is_synced
                           : has_other_versions.error().code != ErrorCode::kCorrupt) {
      failure = ErrorCode::kUnavailable;
    }
  }
  done(MakeError(failure, "file {} is damaged at offset {} on disk {}, and no other copy is available",
                 object.file, damaged.front().offset, group->disk.disk));
}

// Returns the consecutive parts of `plan` that one disk request should read.
std::vector<std::span<const PlannedExtent>> SplitPlan(const ReadPlan& plan) {
  std::vector<std::span<const PlannedExtent>> batches;
  for (std::span<const PlannedExtent> rest = plan.extents; !rest.empty();
       rest = rest.subspan(batches.back().size())) {
    size_t count = 0;
    for (uint64_t bytes = 0; count < std::min(rest.size(), kMaxBatchExtentCount) && bytes < kMaxStripeUnit;) {
      bytes += rest[count++].blocks.length;
    }
    batches.push_back(rest.first(count));
  }
  return batches;
}

// Adds the intact bytes of `batch` to `totals`, and appends the rest to `damaged`.
Coroutine VerifyBatch(std::shared_ptr<GroupContext> group, JobId job, ObjectId object,
                      std::span<const PlannedExtent> batch, ScrubReply& totals, std::vector<Extent>& damaged,
                      Callback<void> done) {
  const Result<std::vector<ExtentData>> parts = co_await AwaitCallback<std::vector<ExtentData>>(
      [&](auto resume) { ReadExtents(group->disk, job, object, batch, std::move(resume)); });
  if (!parts) co_return done(ForwardError(parts));
  for (const ExtentData& part : *parts) {
    totals.verified_bytes += part.data.size();
    if (part.is_damaged()) damaged.push_back(part.extent);
  }
  done({});
}

// Verifies and repairs a bounded prefix of `range`. If some damage remains, sets `repair_result` to the
// reason.
Coroutine VerifyPage(std::shared_ptr<GroupContext> group, JobId job, ObjectId object, ByteRange range,
                     Result<void>& repair_result, Callback<ScrubReply> done) {
  Result<ReadPlan> plan = co_await AwaitCallback<ReadPlan>([&](auto resume) {
    PlanRange(group->disk, object, range.begin, range.end - range.begin, std::move(resume),
              kMaxPageExtentCount);
  });
  if (!plan) co_return done(ForwardError(plan));
  const std::vector<std::span<const PlannedExtent>> batches = SplitPlan(*plan);
  const size_t batch_count = std::min(batches.size(), kMaxBatchesPerScrub);
  ScrubReply totals;
  totals.end =
      batch_count < batches.size() ? batches[batch_count].front().extent.offset : range.begin + plan->length;
  std::vector<std::vector<Extent>> damaged_batches(batch_count);
  const auto verify_batch = [&](size_t index, Callback<void> verified) {
    VerifyBatch(group, job, object, batches[index], totals, damaged_batches[index], std::move(verified));
  };
  Result<void> result = co_await AwaitCallback<void>([&](auto resume) {
    RunConcurrentLoop(batch_count, kScrubConcurrency, verify_batch, std::move(resume));
  });
  plan->pin.reset();  // The writes of the repair may need the pinned zones.
  if (!result) co_return done(ForwardError(result));
  const auto restore_batch = [&](size_t index, Callback<void> finished) {
    if (damaged_batches[index].empty()) return finished({});
    RestoreFromPeers(
        group, object, std::move(damaged_batches[index]),
        [&totals, &repair_result, finished = std::move(finished)](Result<void> restored) mutable {
          ++(restored ? totals.repaired_count : totals.unrepaired_count);
          if (!restored) repair_result = std::move(restored);
          finished({});
        });
  };
  result = co_await AwaitCallback<void>([&](auto resume) {
    RunConcurrentLoop(batch_count, kScrubConcurrency, restore_batch, std::move(resume));
  });
  if (!result) co_return done(ForwardError(result));
  done(totals);
}

// Reads a bounded prefix of `range`, and appends the ranges of the batches that fail to `failed_ranges`.
// Unless `is_pinned`, a batch also fails if the log has reused one of its zones.
Coroutine CheckPage(std::shared_ptr<GroupContext> group, ObjectId object, ByteRange range, bool is_pinned,
                    std::vector<ByteRange>& failed_ranges, Callback<ScrubReply> done) {
  Result<ReadPlan> plan = co_await AwaitCallback<ReadPlan>([&](auto resume) {
    PlanRange(group->disk, object, range.begin, range.end - range.begin, std::move(resume),
              kMaxPageExtentCount);
  });
  if (!plan) co_return done(ForwardError(plan));
  if (!is_pinned) plan->pin.reset();
  const std::vector<std::span<const PlannedExtent>> batches = SplitPlan(*plan);
  const size_t batch_count = std::min(batches.size(), kMaxBatchesPerScrub);
  ScrubReply totals;
  totals.end =
      batch_count < batches.size() ? batches[batch_count].front().extent.offset : range.begin + plan->length;
  const auto check_batch = [&](size_t index, Callback<void> checked) {
    const std::span<const PlannedExtent> batch = batches[index];
    ReadPlan packed = PackExtents(object, batch);
    packed.may_be_stale = !is_pinned;
    group->disk.storage.SubmitRead(
        group->MakeTag(kScrubJob), std::move(packed), /*streaming_unit=*/0,
        [&totals, &failed_ranges, batch,
         checked = std::move(checked)](const Result<ServedRead>& read) mutable {
          if (!read && read.error().code != ErrorCode::kCorrupt) return checked(ForwardError(read));
          if (read && std::ranges::none_of(batch, &PlannedExtent::is_lost)) {
            totals.verified_bytes += read->data.size();
          } else {
            failed_ranges.push_back({batch.front().extent.offset, batch.back().extent.end()});
          }
          checked({});
        });
  };
  const Result<void> result = co_await AwaitCallback<void>([&](auto resume) {
    RunConcurrentLoop(batch_count, kScrubConcurrency, check_batch, std::move(resume));
  });
  if (!result) co_return done(ForwardError(result));
  done(totals);
}

// Reads `range` again with pins, and repairs what still fails. Adds the outcome to `totals`.
Coroutine RecheckRange(std::shared_ptr<GroupContext> group, ObjectId object, ByteRange range,
                       ScrubReply& totals, Result<void>& repair_result, Callback<void> done) {
  DiskContext& disk = group->disk;
  while (!disk.scrub_recheck.expired()) {
    co_await AwaitTask(
        [&](Task resume) { disk.executor.ScheduleAfter(kRecheckPollInterval, std::move(resume)); });
  }
  auto lock = std::make_shared<char>();
  disk.scrub_recheck = lock;
  std::vector<ByteRange> failed_ranges;
  while (range.begin < range.end) {
    const Result<ScrubReply> page = co_await AwaitCallback<ScrubReply>([&](auto resume) {
      CheckPage(group, object, range, /*is_pinned=*/true, failed_ranges, std::move(resume));
    });
    if (!page) co_return done(ForwardError(page));
    totals.verified_bytes += page->verified_bytes;
    range.begin = page->end;
  }
  lock.reset();  // A repair may wait for other disks.
  for (ByteRange& failed : failed_ranges) {
    while (failed.begin < failed.end) {
      const Result<ScrubReply> page = co_await AwaitCallback<ScrubReply>([&](auto resume) {
        VerifyPage(group, kScrubJob, object, failed, repair_result, std::move(resume));
      });
      if (!page) co_return done(ForwardError(page));
      totals.verified_bytes += page->verified_bytes;
      totals.repaired_count += page->repaired_count;
      totals.unrepaired_count += page->unrepaired_count;
      failed.begin = page->end;
    }
  }
  done({});
}

// Like VerifyPage. The reads of a scrub can be queued for a minute, and writes would wait for the zones that
// they pin. So the first read of each batch holds no pin.
Coroutine ScrubPage(std::shared_ptr<GroupContext> group, ObjectId object, uint64_t offset,
                    Result<void>& repair_result, Callback<ScrubReply> done) {
  std::vector<ByteRange> failed_ranges;
  Result<ScrubReply> totals = co_await AwaitCallback<ScrubReply>([&](auto resume) {
    CheckPage(group, object, {offset, kMaxFileSize}, /*is_pinned=*/false, failed_ranges, std::move(resume));
  });
  if (!totals) co_return done(std::move(totals));
  const auto recheck_range = [&](size_t index, Callback<void> checked) {
    RecheckRange(group, object, failed_ranges[index], *totals, repair_result, std::move(checked));
  };
  const Result<void> result = co_await AwaitCallback<void>([&](auto resume) {
    RunConcurrentLoop(failed_ranges.size(), kScrubConcurrency, recheck_range, std::move(resume));
  });
  if (!result) co_return done(ForwardError(result));
  done(std::move(totals));
}

Coroutine RestoreObject(std::shared_ptr<GroupContext> group, DiskId source, ObjectId object,
                        Callback<void> done) {
  for (uint64_t offset = 0; offset < kMaxFileSize;) {
    Result<ReadPlan> plan = co_await AwaitCallback<ReadPlan>([&](auto resume) {
      PlanRange(group->disk, object, offset, kMaxFileSize - offset, std::move(resume), kMaxPageExtentCount);
    });
    if (!plan) co_return done(ForwardError(plan));
    plan->pin.reset();
    offset += plan->length;
    std::vector<Extent> lost = GetLostExtents(*plan);
    const Result<bool> restored = co_await AwaitCallback<bool>(
        [&](auto resume) { RestoreFromDisk(group, source, object, lost, std::move(resume)); });
    if (!restored) co_return done(ForwardError(restored));
    co_await YieldTo(group->disk.executor);
  }
  done({});
}

// Like VerifyCopy, for one object.
Coroutine VerifyObject(std::shared_ptr<GroupContext> group, ObjectId object, Callback<void> done) {
  int attempt = 1;
  for (uint64_t offset = 0; offset < kMaxFileSize;) {
    if (group->is_retired) co_return done(group->MakeRetiredError());
    Result<void> repair_result;
    const Result<ScrubReply> page = co_await AwaitCallback<ScrubReply>([&](auto resume) {
      VerifyPage(group, kRepairJob, object, {offset, kMaxFileSize}, repair_result, std::move(resume));
    });
    if (!page) co_return done(ForwardError(page));
    if (!repair_result && repair_result.error().code != ErrorCode::kCorrupt)
      co_return done(std::move(repair_result));
    // A repair is read back, because a failing disk may accept writes that it cannot read.
    if (page->repaired_count == 0) {
      offset = page->end;
      attempt = 1;
    } else if (++attempt > kMaxScrubAttemptCount) {
      co_return done(MakeError(ErrorCode::kIoError,
                               "the repaired blocks of file {} from offset {} on are unreadable", object.file,
                               offset));
    }
    co_await YieldTo(group->disk.executor);
  }
  done({});
}

}  // namespace

Coroutine VerifyCopy(std::shared_ptr<GroupContext> group, ObjectId& cursor, Callback<void> done) {
  for (;;) {
    const ListObjectsReply page = ListObjectPage(group->disk.GetStore(), {.first = cursor});
    if (page.objects.empty()) co_return done({});
    // Small objects are read together, so that the disk can sort and merge the reads.
    for (std::span<const ObjectSummary> rest = page.objects; !rest.empty();) {
      size_t count = 0;
      for (uint64_t bytes = 0; count < std::min(rest.size(), kScrubConcurrency) && bytes < kMaxStripeUnit;)
        bytes += rest[count++].data_bytes;
      const auto verify_object = [&](size_t index, Callback<void> verified) {
        VerifyObject(group, rest[index].object, std::move(verified));
      };
      Result<void> result = co_await AwaitCallback<void>(
          [&](auto resume) { RunConcurrentLoop(count, count, verify_object, std::move(resume)); });
      if (!result) co_return done(std::move(result));
      cursor = GetSuccessor(rest[count - 1].object);
      rest = rest.subspan(count);
    }
  }
}

Coroutine RepairRange(std::shared_ptr<GroupContext> group, ObjectId object, ByteRange range,
                      Callback<void> done) {
  Result<void> repair_result;
  while (range.begin < range.end && repair_result) {
    const Result<ScrubReply> page = co_await AwaitCallback<ScrubReply>(
        [&](auto resume) { VerifyPage(group, kUrgentJob, object, range, repair_result, std::move(resume)); });
    if (!page) co_return done(ForwardError(page));
    range.begin = page->end;
  }
  done(std::move(repair_result));
}

Coroutine ScrubObject(std::shared_ptr<GroupContext> group, ObjectId object, uint64_t offset,
                      Callback<ScrubReply> done) {
  if (offset >= kMaxFileSize) {
    co_return done(MakeError(ErrorCode::kInvalidArgument, "offset {} exceeds the maximum file size", offset));
  }
  // A page is a snapshot, so its damage may have been overwritten or deleted by the time of the repair.
  uint32_t repaired_count = 0;
  std::optional<TimePoint> first_failure_time;
  for (int attempt = 1;;) {
    Result<void> repair_result;
    Result<ScrubReply> page = co_await AwaitCallback<ScrubReply>(
        [&](auto resume) { ScrubPage(group, object, offset, repair_result, std::move(resume)); });
    if (!page && page.error().code == ErrorCode::kCorrupt) page = ScrubReply{.unrepaired_count = 1};
    if (!page) co_return done(std::move(page));
    if (!repair_result && repair_result.error().code == ErrorCode::kUnavailable && !group->is_retired) {
      // The other copy may have an overwrite of the damage that is not durable on this disk yet.
      Executor& executor = group->disk.executor;
      if (!first_failure_time) first_failure_time = executor.GetTime();
      const Duration elapsed = executor.GetTime() - *first_failure_time;
      if (elapsed < kOverwriteTimeout) {
        repaired_count += page->repaired_count;
        const Duration delay = std::min(2 * elapsed + kRecheckPollInterval, kOverwriteTimeout - elapsed);
        co_await AwaitTask([&](Task resume) { executor.ScheduleAfter(delay, std::move(resume)); });
        if (group->is_retired) co_return done(group->MakeRetiredError());
        continue;
      }
    }
    // A repair is read back, because a failing disk may accept writes that it cannot read.
    const bool has_repairs = page->repaired_count != 0;
    if (attempt == kMaxScrubAttemptCount) page->unrepaired_count += std::exchange(page->repaired_count, 0);
    repaired_count = page->repaired_count += repaired_count;
    const bool should_repeat =
        repair_result ? has_repairs : repair_result.error().code == ErrorCode::kUnavailable;
    if (!should_repeat || attempt == kMaxScrubAttemptCount || group->is_retired)
      co_return done(std::move(page));
    ++attempt;
  }
}

Coroutine FetchWithRepair(std::shared_ptr<GroupContext> group, FetchRequest request,
                          ReplyCallback<FetchRequest> done) {
  Result<WithPayload<FetchReply>> reply = co_await AwaitCallback<WithPayload<FetchReply>>(
      [&](auto resume) { ReadPieces(group->disk, request, std::move(resume)); });
  // A repair must not start another, or two damaged copies would ask each other forever.
  if (!reply || request.job != kRepairJob) co_return done(std::move(reply));
  std::vector<Extent> damaged;
  for (const Piece& piece : reply->body.pieces) {
    if (piece.is_lost()) damaged.push_back(piece.extent);
  }
  if (damaged.empty()) co_return done(std::move(reply));
  // What this does not restore is copied as lost, so that the rest of the group gets its second copy.
  std::ignore = co_await AwaitCallback<void>(
      [&](auto resume) { RestoreFromPeers(group, request.object, std::move(damaged), std::move(resume)); });
  ReadPieces(group->disk, std::move(request), std::move(done));
}

Coroutine RestoreLostPieces(std::shared_ptr<GroupContext> group, DiskId source, Callback<EmptyReply> done) {
  if (group->disk.map.FindDisk(source) == nullptr) {
    co_return done(MakeError(ErrorCode::kUnavailable, "disk {} is not in the cluster map", source));
  }
  for (ObjectId first{group->info.id};;) {
    const ListObjectsReply page = ListObjectPage(group->disk.GetStore(), {.first = first});
    if (page.objects.empty()) co_return done(EmptyReply{});
    for (const ObjectSummary& summary : page.objects) {
      if (summary.damage != ObjectDamage::kLostPieces) continue;
      const Result<void> restored = co_await AwaitCallback<void>(
          [&](auto resume) { RestoreObject(group, source, summary.object, std::move(resume)); });
      if (!restored && restored.error().code != ErrorCode::kCorrupt) co_return done(ForwardError(restored));
    }
    first = GetSuccessor(page.objects.back().object);
    co_await YieldTo(group->disk.executor);
  }
}

}  // namespace fairfs
