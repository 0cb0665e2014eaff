#include "migration/segment_reader.h"

#include <cstring>

#include "common/backoff.h"
#include "common/checksum.h"
#include "common/concurrent_loop.h"
#include "migration/range_planner.h"
#include "protocol/eviction_messages.h"
#include "protocol/extent_messages.h"
#include "protocol/pools.h"
#include "protocol/retirement.h"
#include "replication/peer_messages.h"

namespace fairfs {
namespace {

constexpr size_t kSnapshotConcurrency = 64;
constexpr Duration kSnapshotTimeout = 2s;
constexpr uint32_t kMaxTryCount = 8;
constexpr Duration kFirstRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 500ms;
// A job with a small share may wait for long.
constexpr Duration kReadTimeout = 60s;

bool MayRetry(const Error& error, uint32_t try_count) {
  return try_count < kMaxTryCount && ClassifyError(error.code) != ErrorClass::kPermanent &&
         error.code != ErrorCode::kStaleGeneration;
}

// Calls `visit` for each part of `range` that lies in one stripe unit.
template <typename Visitor>
void ForEachUnit(ByteRange range, uint64_t unit, Visitor visit) {
  for (uint64_t begin = range.begin; begin < range.end; begin = AlignDown(begin, unit) + unit)
    visit(ByteRange{begin, std::min(range.end, AlignDown(begin, unit) + unit)});
}

// Appends the parts of `range` that lie on `group` to `parts`.
void AppendGroupUnits(const StripeMap& stripes, GroupId group, ByteRange range,
                      std::vector<ByteRange>& parts) {
  ForEachUnit(range, stripes.layout().stripe_unit, [&](ByteRange part) {
    if (stripes.GetGroup(part.begin) == group) parts.push_back(part);
  });
}

}  // namespace

// What the servers have sent for one piece. The bytes that no part has are zeros.
struct SegmentReader::PieceParts {
  struct Reply {
    uint64_t file_offset = 0;
    Buffer data;
    uint32_t checksum = 0;
    std::vector<ByteRange> used_ranges;  // File ranges. Those of all replies are disjoint.
  };

  std::vector<ChunkExtent> extents;
  std::vector<Reply> replies;
  std::vector<ByteRange> unwritten_ranges;

  // Calls `visit(offset in the piece, bytes)` for each used part of a reply.
  template <typename Visitor>
  void ForEachPart(Visitor visit) const {
    for (const Reply& reply : replies) {
      for (const auto& [begin, end] : reply.used_ranges) {
        const ChunkExtent& extent =
            *std::prev(std::ranges::upper_bound(extents, begin, {}, &ChunkExtent::file_offset));
        visit(extent.chunk_offset - extents.front().chunk_offset + begin - extent.file_offset,
              reply.data.Slice(begin - reply.file_offset, end - begin));
      }
    }
  }

  Result<CodedPiece> Assemble() const {
    const uint64_t length =
        extents.back().chunk_offset + extents.back().length - extents.front().chunk_offset;
    CodedPiece piece{extents.front().chunk.member_index};
    uint64_t covered_length = 0;
    ForEachPart([&](uint64_t, const Buffer& part) {
      covered_length += part.size();
      if (part.size() == length) piece.data = part;
    });
    const bool is_copy = piece.data.empty();
    if (is_copy) {
      piece.data = Buffer::Allocate(length);
      if (covered_length != length) std::memset(piece.data.data(), 0, length);
      ForEachPart([&](uint64_t offset, const Buffer& part) {
        std::memcpy(piece.data.data() + offset, part.data(), part.size());
      });
    }
    piece.checksums = ComputeBlockChecksums(piece.data.view());
    // Only afterwards, so that the verification covers the bytes that those checksums have seen.
    bool is_intact = true;
    if (is_copy) {
      ForEachPart([&](uint64_t offset, const Buffer& part) {
        is_intact &= piece.data.view().substr(offset, part.size()) == part.view();
      });
    }
    for (const Reply& reply : replies) is_intact &= ComputeChecksum(reply.data.view()) == reply.checksum;
    if (is_intact) return piece;
    return MakeError(ErrorCode::kUnavailable, "the data at offset {} has changed in this server's memory",
                     extents.front().file_offset);
  }
};

SegmentReader::SegmentReader(WorkerContext& context, FileId file, const ClaimedSegment& segment)
    : context_(context),
      file_(file),
      job_(segment.job),
      generation_(std::max(segment.generation, segment.layout.generation)),
      stripes_(segment.layout),
      job_resources_(context.GetJobResources(segment.job)) {
  for (const BaseRecord& base : segment.layout.bases.bases) bases_.push_back(std::make_shared<BaseMap>(base));
  is_on_flash_ = bases_.empty() && std::ranges::all_of(ListLayoutGroups(segment.layout), [&](GroupId id) {
                   const GroupInfo* group = context.map().FindGroup(id);
                   return group != nullptr && IsFlashPool(context.map(), group->pool);
                 });
}

ObjectTarget SegmentReader::BuildTarget(GroupId group) const {
  return {.object = {group, file_, stripes_.layout().index},
          .generation = generation_,
          .capability = {.file = file_, .job = job_, .is_readable = true},
          .stripe_unit = stripes_.layout().stripe_unit,
          .layout_version = stripes_.layout().map_version};
}

Coroutine SegmentReader::TakeSnapshot(ByteRange range, Callback<RangeSnapshot> done) {
  const std::vector<GroupId> groups = ListRangeGroups(stripes_.layout(), range);
  RangeSnapshot snapshot{range};
  const Result<void> result = co_await AwaitCallback<void>([&](auto resume) {
    RunConcurrentLoop(
        groups.size(), kSnapshotConcurrency,
        [&](size_t index, Callback<void> next) { SnapshotObject(groups[index], snapshot, std::move(next)); },
        std::move(resume));
  });
  if (!result) co_return done(ForwardError(result));
  std::ranges::sort(snapshot.objects, {}, &ObjectSnapshot::group);
  for (std::vector<ByteRange>* ranges :
       {&snapshot.stored_ranges, &snapshot.hidden_ranges, &snapshot.ignored_ranges})
    *ranges = MergeRanges(std::move(*ranges), /*max_gap=*/0, SIZE_MAX);
  done(std::move(snapshot));
}

template <typename Request>
Coroutine SegmentReader::CallPrimary(GroupId group, Request request, Callback<typename Request::Reply> done) {
  using Reply = Request::Reply;
  for (uint32_t try_count = 1;; ++try_count) {
    const GroupInfo* info = context_.map().FindGroup(group);
    Result<Reply> reply = MakeError(ErrorCode::kUnavailable, "group {} is not in the cluster map", group);
    if (info != nullptr) {
      request.target.disk = info->members.front().disk;
      request.target.epoch = info->epoch;
      reply = co_await AwaitCallback<Reply>([&](auto resume) {
        SendRequest(context_.client().transport, context_.map().FindDisk(request.target.disk)->address,
                    request, kSnapshotTimeout, std::move(resume));
      });
    }
    if (reply || !MayRetry(reply.error(), try_count)) co_return done(std::move(reply));
    context_.RefreshMap();
    co_await context_.Sleep(ComputeBackoff(context_.executor(), try_count, kFirstRetryDelay, kMaxRetryDelay));
  }
}

Coroutine SegmentReader::ListHiddenRanges(GroupId group, RangeSnapshot& snapshot, Callback<void> done) {
  const std::vector<BaseRecord>& bases = stripes_.layout().bases.bases;
  std::vector<ByteRange> base_ranges;
  base_ranges.reserve(bases.size());
  for (const BaseRecord& base : bases) base_ranges.push_back(base.range);
  base_ranges = ClipRanges(base_ranges, snapshot.range);
  if (base_ranges.empty()) co_return done({});
  ListExtentsRequest request{{.group = group}, BuildTarget(group).object, base_ranges.front().begin};
  while (request.offset < base_ranges.back().end) {
    const Result<ListExtentsReply> page = co_await AwaitCallback<ListExtentsReply>(
        [&](auto resume) { CallPrimary(group, request, std::move(resume)); });
    if (!page) co_return done(ForwardError(page));
    for (const Extent& extent : page->extents) {
      for (const ByteRange& range : ClipRanges(base_ranges, {extent.offset, extent.end()}))
        ClassifyExtent(group, extent, range, page->evictions, snapshot);
    }
    request.offset = page->end;
  }
  done({});
}

void SegmentReader::ClassifyExtent(GroupId group, const Extent& extent, ByteRange range,
                                   std::span<const EvictionRecord> evictions, RangeSnapshot& snapshot) const {
  const BaseRecord& base = *FindBase(stripes_.layout().bases, range.begin);
  const EvictionRecord* eviction = FindEviction(evictions, range.begin);
  if (MayPrecedeBase(*context_.map().FindGroup(group), extent.version, base.id,
                     eviction == nullptr ? BaseId{} : eviction->base)) {
    if (extent.is_hole) return;
    AppendGroupUnits(stripes_, group, range, snapshot.ignored_ranges);
    uint64_t& data_end = std::ranges::find(snapshot.objects, group, &ObjectSnapshot::group)->data_end;
    if (range.begin < data_end && data_end <= range.end) data_end = 0;
  } else if (extent.is_hole && !IsLostPageVersion(extent.version)) {
    // A hole also spans the units of other groups.
    for (const ByteRange& data : ClipRanges(base.data_ranges, {range.begin, std::min(range.end, base.end)}))
      AppendGroupUnits(stripes_, group, data, snapshot.hidden_ranges);
  }
}

Coroutine SegmentReader::SnapshotObject(GroupId group, RangeSnapshot& snapshot, Callback<void> done) {
  const SnapshotObjectRequest request{BuildTarget(group), snapshot.range};
  const Result<SnapshotObjectReply> reply = co_await AwaitCallback<SnapshotObjectReply>(
      [&](auto resume) { CallPrimary(group, request, std::move(resume)); });
  if (!reply) co_return done(ForwardError(reply));
  snapshot.objects.push_back(reply->snapshot);
  snapshot.has_exact_holes &= reply->has_exact_holes;
  snapshot.data_bytes += reply->data_bytes;
  // After a merge or a restore, an object may have data in the units of other groups, which no read returns.
  for (const ByteRange& range : ClipRanges(reply->data_ranges, snapshot.range))
    AppendGroupUnits(stripes_, group, range, snapshot.stored_ranges);
  ListHiddenRanges(group, snapshot, std::move(done));
}

StorageRequest SegmentReader::BuildRead(ByteRange range) {
  Executor& executor = context_.executor();
  StorageRequest request{.target = BuildTarget(stripes_.GetGroup(range.begin)),
                         .tag = {.job = job_, .ordering_key = executor.GetWallTime()},
                         .offset = range.begin,
                         .length = static_cast<uint32_t>(range.end - range.begin),
                         .operation_start_time = executor.GetTime(),
                         .deadline = {executor.GetTime() + kReadTimeout},
                         .source = &job_resources_->source,
                         .may_be_paced = false,
                         .will_be_stored = true};
  // The worker has many reads in flight. Read-ahead would only pin the zones that the eviction is to free.
  if (is_on_flash_) request.streaming_unit = kNoReadAhead;
  request.target.known_base = GetKnownBase(stripes_.layout().bases, range.begin);
  request.target.is_in_base = FindBase(stripes_.layout().bases, range.begin) != nullptr;
  return request;
}

Coroutine SegmentReader::ReadPiece(std::vector<ChunkExtent> extents, Callback<CodedPiece> done) {
  PieceParts parts{std::move(extents)};
  std::vector<ByteRange> units;
  for (const ChunkExtent& extent : parts.extents) {
    ForEachUnit({extent.file_offset, extent.file_offset + extent.length}, stripes_.layout().stripe_unit,
                [&](ByteRange unit) { units.push_back(unit); });
  }
  MigrationPacer& pacer = job_resources_->pacer;
  const Result<TimePoint> start_time = co_await AwaitCallback<TimePoint>(
      [&](auto resume) { pacer.Acquire(CountBytes(units), std::move(resume)); });
  TransferWindow& window = context_.read_window();
  const auto transfer = co_await AwaitCallback<TransferWindow::Transfer>(
      [&](auto resume) { window.Acquire(job_.value, CountBytes(units), std::move(resume)); });
  Result<void> result = co_await AwaitCallback<void>([&](auto resume) {
    if (!read_failure_) return resume(read_failure_);
    RunConcurrentLoop(
        units.size(), kMaxPieceLength / kMinStripeUnit,
        [&](size_t index, Callback<void> next) { ReadUnit(units[index], parts, std::move(next)); },
        std::move(resume));
  });
  parts.unwritten_ranges = MergeRanges(std::move(parts.unwritten_ranges), /*max_gap=*/0, SIZE_MAX);
  for (const std::shared_ptr<const BaseMap>& base : bases_) {
    if (!result || ClipRanges(parts.unwritten_ranges, base->base().range).empty()) continue;
    result = co_await AwaitCallback<void>([&](auto resume) { ReadBase(base, parts, std::move(resume)); });
  }
  pacer.Release(CountBytes(units), *start_time);
  if (!result) {
    window.Abort(*transfer);
    read_failure_ = result;
    co_return done(ForwardError(result));
  }
  window.Release(*transfer, job_resources_->source.transit_time);
  context_.Compute<CodedPiece>([parts = std::move(parts)] { return parts.Assemble(); }, std::move(done));
}

Coroutine SegmentReader::ReadLiveBytes(BaseId base_id, ByteRange range,
                                       Callback<std::vector<BaseData>> done) {
  const SegmentLayout& layout = stripes_.layout();
  const BaseRecord* base = FindBase(layout.bases, range.begin);
  if (base == nullptr || base->id != base_id) {
    co_return done(MakeError(ErrorCode::kStaleGeneration, "base {} does not hold offset {} of file {}",
                             base_id, range.begin, file_));
  }
  if (range.begin / layout.stripe_unit != (range.end - 1) / layout.stripe_unit) {
    co_return done(MakeError(ErrorCode::kInvalidArgument, "range [{}, {}) exceeds a stripe unit of {} bytes",
                             range.begin, range.end, layout.stripe_unit));
  }
  PieceParts parts;
  if (IsRetired(layout.bases, stripes_.GetGroup(range.begin), range.begin)) {
    parts.unwritten_ranges = {range};
  } else {
    const Result<void> result =
        co_await AwaitCallback<void>([&](auto resume) { ReadUnit(range, parts, std::move(resume)); });
    if (!result) co_return done(ForwardError(result));
    parts.replies.clear();
  }
  const std::shared_ptr<const BaseMap>& map = bases_.at(base - layout.bases.bases.data());
  std::erase_if(parts.unwritten_ranges, [&](ByteRange part) { return map->MapFileRange(part).empty(); });
  if (HasDoubtfulUnit(context_.map(), layout, *base, parts.unwritten_ranges)) {
    co_return done(
        MakeError(ErrorCode::kCorrupt,
                  "group {} may have lost a write to offset {} of file {} that followed its migration",
                  stripes_.GetGroup(range.begin), range.begin, file_));
  }
  context_.client().bases.Read(map, parts.unwritten_ranges, BuildRead(range), std::move(done));
}

void SegmentReader::ReadUnit(ByteRange range, PieceParts& parts, Callback<void> done) {
  context_.client().storage.Submit(
      BuildRead(range),
      [range, &parts, done = std::move(done)](const StorageRequest&, Result<StorageReply> reply) mutable {
        if (!reply) return done(ForwardError(reply));
        std::vector<ByteRange> written_ranges;
        uint64_t begin = range.begin;
        for (const ByteRange& unwritten : ClipRanges(reply->unwritten_ranges, range)) {
          if (begin < unwritten.begin) written_ranges.push_back({begin, unwritten.begin});
          begin = unwritten.end;
          parts.unwritten_ranges.push_back(unwritten);
        }
        if (begin < range.end) written_ranges.push_back({begin, range.end});
        if (!reply->payload.empty())
          parts.replies.push_back({range.begin, reply->payload, ComputeChecksum(reply->payload.view()),
                                   std::move(written_ranges)});
        done({});
      });
}

Coroutine SegmentReader::ReadBase(std::shared_ptr<const BaseMap> base, PieceParts& parts,
                                  Callback<void> done) {
  const std::vector<ByteRange> needed = ClipRanges(parts.unwritten_ranges, base->base().range);
  const ByteRange range{needed.front().begin, needed.back().end};
  Result<std::vector<BaseData>> read;
  for (uint32_t try_count = 1;; ++try_count) {
    read = co_await AwaitCallback<std::vector<BaseData>>([&](auto resume) {
      context_.client().bases.Read(base, needed, BuildRead(range), std::move(resume));
    });
    if (read) break;
    if (!MayRetry(read.error(), try_count)) co_return done(ForwardError(read));
    co_await context_.Sleep(ComputeBackoff(context_.executor(), try_count, kFirstRetryDelay, kMaxRetryDelay));
  }
  for (const auto& [offset, data, checksum] : *read) {
    parts.replies.push_back({offset, data, checksum, ClipRanges(needed, {offset, offset + data.size()})});
  }
  done({});
}

}  // namespace fairfs
