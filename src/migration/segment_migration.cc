#include "migration/segment_migration.h"

#include "common/backoff.h"
#include "erasure/set_placement.h"
#include "migration/base_writer.h"
#include "protocol/retirement.h"

namespace fairfs {
namespace {

constexpr Duration kRenewalInterval = kClaimTimeout / 5;
constexpr Duration kFirstPollDelay = 10ms;
constexpr Duration kMaxPollDelay = 200ms;
// A file with this much on each disk of the pool fills zones of its own.
constexpr uint64_t kMinStreamBytesPerDisk = 256 * kMiB;
constexpr uint64_t kReplicaCount = 2;
// A few holes more than a base can list must not keep dense data in the write pool.
constexpr uint64_t kMinDataBytesPerStoredZero = 8;

}  // namespace

SegmentMigration::SegmentMigration(WorkerContext& context, SegmentId segment, Thoroughness thoroughness,
                                   bool may_reclaim_trash, JobId job)
    : context_(context),
      claim_{segment, context.executor().GenerateRandom()},
      thoroughness_(thoroughness),
      may_reclaim_trash_(may_reclaim_trash),
      job_(job) {}

Coroutine SegmentMigration::Run(Callback<void> done) {
  const ClaimSegmentRequest request{.claim = claim_};
  Result<ClaimedSegment> claimed = co_await context_.AwaitLeader(request);
  if (!claimed)
    co_return done(claimed.error().code == ErrorCode::kNotFound ? Result<void>() : ForwardError(claimed));
  segment_ = std::move(*claimed);
  if (job_ != JobId()) segment_.job = job_;
  Result<void> result;
  {
    const Lifetime renewals;
    renewals.SchedulePeriodically(context_.executor(), kRenewalInterval, [this] {
      context_.CallLeader(RenewClaimRequest{.claim = claim_, .attempt = attempt_}, [](const auto&) {});
    });
    result = co_await AwaitCallback<void>([&](auto resume) { MigrateRanges(std::move(resume)); });
    if (result && encoded_bytes_ != 0)
      result = co_await AwaitCallback<void>([&](auto resume) { WaitForEvictions(std::move(resume)); });
  }
  // Without it, the claim and the attempt expire.
  const ReleaseClaimRequest release{.claim = claim_, .attempt = attempt_};
  std::ignore = co_await context_.AwaitLeader(release);
  // The file has been deleted, or a restore has brought it back. Only the leader knows which.
  if (!result && result.error().code == ErrorCode::kStaleHandle)
    result.error().code = ErrorCode::kUnavailable;
  done(std::move(result));
}

Coroutine SegmentMigration::MigrateRanges(Callback<void> done) {
  const Deadline deadline = context_.MakeDeadline();
  for (uint32_t count = 0; context_.map().version < segment_.layout.map_version; ++count) {
    if (deadline.HasPassed(context_.executor().GetTime()))
      co_return done(
          MakeError(ErrorCode::kUnavailable, "map version {} has not arrived", segment_.layout.map_version));
    context_.RefreshMap();
    co_await context_.Sleep(ComputeBackoff(context_.executor(), count, 1ms, kMaxPollDelay));
  }
  reader_.emplace(context_, claim_.segment.file, segment_);
  const ByteRange segment = GetSegmentRange(claim_.segment.index, segment_.segment_size);
  ByteRange range = segment;
  if (segment_.exact_size) range.end = std::min(range.end, AlignUp(*segment_.exact_size, kMaxStripeUnit));
  if (range.end <= range.begin) co_return done({});
  Result<RangeSnapshot> snapshot = co_await AwaitCallback<RangeSnapshot>(
      [&](auto resume) { reader_->TakeSnapshot(range, std::move(resume)); });
  if (!snapshot) co_return done(ForwardError(snapshot));
  const std::vector<ByteRange> chosen_ranges =
      ChooseBaseRanges({segment, segment_.layout.bases, snapshot->stored_ranges, segment_.code_table,
                        thoroughness_, segment_.exact_size});
  Result<void> refusal;
  for (const ByteRange& chosen : chosen_ranges) {
    if (chosen != snapshot->range) {
      snapshot = co_await AwaitCallback<RangeSnapshot>(
          [&](auto resume) { reader_->TakeSnapshot(chosen, std::move(resume)); });
      if (!snapshot) co_return done(ForwardError(snapshot));
    }
    const Result<void> result =
        co_await AwaitCallback<void>([&](auto resume) { MigrateRange(*snapshot, std::move(resume)); });
    if (result) continue;
    // The other ranges may still migrate.
    const ErrorCode code = result.error().code;
    const bool is_refused = code == ErrorCode::kUnsupported || code == ErrorCode::kNoSpace;
    if (!is_refused || attempt_ != BaseId()) co_return done(result);
    refusal = result;
  }
  done(std::move(refusal));
}

uint64_t SegmentMigration::CountFreedBytes(const RangeSnapshot& snapshot) const {
  uint64_t byte_count = kReplicaCount * snapshot.data_bytes;
  for (const BaseRecord& old : segment_.layout.bases.bases) {
    if (AreOverlapping(old.range, snapshot.range)) byte_count += CountChunkBytes(old);
  }
  return byte_count;
}

Result<AttemptRecord> SegmentMigration::PlanAttempt(RangeSnapshot snapshot, const CodeSetTable& table) {
  snapshot.stored_ranges = SubtractRanges(snapshot.stored_ranges, snapshot.ignored_ranges);
  // The leader issues the id.
  BaseRequest request{BaseId{1}, claim_.segment.file, snapshot.range, snapshot.stored_ranges,
                      snapshot.has_exact_holes};
  uint64_t data_bytes = snapshot.data_bytes;
  for (const BaseRecord& old : segment_.layout.bases.bases) {
    if (!AreOverlapping(old.range, snapshot.range)) continue;
    // A stored zero would replace the error that a hole in a lost range gives.
    std::vector<ByteRange> inherited =
        SubtractRanges(ClipRanges(old.data_ranges, {0, old.end}), snapshot.hidden_ranges);
    if (snapshot.has_exact_holes) inherited = SubtractRanges(inherited, snapshot.stored_ranges);
    if (HasDoubtfulUnit(context_.map(), segment_.layout, old, inherited) ||
        HasDoubtfulUnit(context_.map(), segment_.layout, old,
                        ClipRanges(snapshot.ignored_ranges, old.range))) {
      return MakeError(ErrorCode::kUnsupported, "a group may have lost writes to file {} from offset {} on",
                       claim_.segment.file, old.range.begin);
    }
    data_bytes += CountBytes(inherited);
    std::ranges::copy(inherited, std::back_inserter(request.data_ranges));
    request.has_exact_holes &= old.has_exact_holes;
  }
  Result<BaseRecord> base = PlanBase(
      table, std::move(request), [&](DiskId disk) { return context_.IsDiskUsable(disk); },
      context_.options().geometry,
      [&](const CodeSet& set) {
        return GetMaxMembersPerDomain(context_.map(), set, HolderFilter::kCurrent) == 1;
      });
  FAIRFS_RETURN_IF_ERROR(base);
  if (!base->has_exact_holes &&
      CountBytes(base->data_ranges) > data_bytes + data_bytes / kMinDataBytesPerStoredZero &&
      CountChunkBytes(*base) > CountFreedBytes(snapshot)) {
    return MakeError(
        ErrorCode::kUnsupported,
        "segment {} of file {} has more than {} holes, so its {} bytes would take {} bytes of chunks",
        claim_.segment.index, claim_.segment.file, kMaxDataRangeCount, data_bytes, CountChunkBytes(*base));
  }
  return AttemptRecord{.file = claim_.segment.file,
                       .segment = claim_.segment.index,
                       .generation = segment_.generation,
                       .job = segment_.job,
                       .worker = context_.options().server,
                       .base = std::move(*base),
                       .objects = std::move(snapshot.objects)};
}

uint64_t SegmentMigration::ChooseStream(const BaseRecord& base) const {
  const bool is_large =
      segment_.exact_size.value_or(base.range.end) / kMinStreamBytesPerDisk >= context_.map().disks.size();
  return is_large ? claim_.segment.file.value : segment_.job.value;
}

Coroutine SegmentMigration::MigrateRange(RangeSnapshot snapshot, Callback<void> done) {
  const CodeSetTable* table = context_.map().FindCodeTable(segment_.code_table);
  if (table == nullptr)
    co_return done(
        MakeError(ErrorCode::kUnavailable, "code table {} is not in the map", segment_.code_table));
  // A command encodes the data even if it grows.
  const std::optional<uint64_t> freed_bytes =
      thoroughness_ < Thoroughness::kAllBases ? std::optional(CountFreedBytes(snapshot)) : std::nullopt;
  Result<AttemptRecord> attempt = PlanAttempt(std::move(snapshot), *table);
  if (!attempt) co_return done(ForwardError(attempt));
  if (attempt->base.data_ranges.empty()) co_return done({});
  std::vector<DiskId> disks;
  for (const ChunkSize& chunk : BaseMap(attempt->base).ListChunks())
    disks.push_back(FindChunkMember(*table, chunk.id)->disk);

  const BeginAttemptRequest begin{
      .attempt = *attempt,
      .listed_bases = ListOverlappingBases(segment_.layout.bases, attempt->base.range),
      .layout_generation = segment_.layout.generation,
      .freed_bytes = freed_bytes};
  const Result<BaseRecord> logged = co_await context_.AwaitLeader(begin);
  if (!logged) co_return done(ForwardError(logged));
  attempt->base = *logged;
  attempt_ = logged->id;
  std::ignore = co_await AwaitCallback<void>(
      [&](auto resume) { context_.WaitForLimit(segment_.job, std::move(resume)); });
  BaseWriter writer(context_, *reader_, *attempt, std::move(disks), ChooseStream(attempt->base),
                    may_reclaim_trash_, encoded_bytes_);
  Result<std::vector<uint64_t>> incarnations = co_await AwaitCallback<std::vector<uint64_t>>(
      [&](auto resume) { writer.WriteChunks(std::move(resume)); });
  if (!incarnations) co_return done(ForwardError(incarnations));
  const CommitAttemptRequest commit{
      .segment = claim_.segment, .attempt = attempt_, .incarnations = std::move(*incarnations)};
  const Result<EmptyReply> committed = co_await context_.AwaitLeader(commit);
  if (!committed) co_return done(ForwardError(committed));
  attempt_ = BaseId();
  done({});
}

Coroutine SegmentMigration::WaitForEvictions(Callback<void> done) {
  const RenewClaimRequest request{.claim = claim_};
  const Deadline deadline = context_.MakeDeadline();
  for (uint32_t count = 0; !deadline.HasPassed(context_.executor().GetTime()); ++count) {
    co_await context_.Sleep(ComputeBackoff(context_.executor(), count, kFirstPollDelay, kMaxPollDelay));
    const Result<RenewClaimReply> reply = co_await context_.AwaitLeader(request);
    if (!reply) co_return done(ForwardError(reply));
    if (!reply->is_evicting) co_return done({});
  }
  done(MakeError(ErrorCode::kUnavailable, "a group of segment {} of file {} has not dropped its data yet",
                 claim_.segment.index, claim_.segment.file));
}

}  // namespace fairfs
