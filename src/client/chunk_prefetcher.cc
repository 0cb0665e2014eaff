#include "client/chunk_prefetcher.h"

#include "scheduler/tuning.h"

namespace fairfs {
namespace {

// A stream announces what it will read in about this time, at its rate over kRateTime.
constexpr Duration kLeadTime = 600ms;
constexpr Duration kRateTime = 300ms;
// A run announces at most this multiple of its length, which bounds the waste when it ends.
constexpr uint64_t kMaxRunMultiple = 4;
constexpr uint64_t kMaxSequentialDistance = 512 * kMiB;
// A run of this length announces whole cells.
constexpr uint64_t kLongRunBytes = 2 * kMiB;
// The kernel and threads that share a handle reorder sequential reads by up to this much.
constexpr uint64_t kMaxReorderDistance = 8 * kMiB;
// A strided read of this length is worth a seek of its own.
constexpr uint64_t kMinSeparateReadBytes = 4 * kMiB;
constexpr uint64_t kMaxAnnouncedReadCount = 4096;

ByteRange GetCellRange(const BaseMap& base, const ChunkExtent& extent) {
  const uint64_t cell_size = base.base().cell_size;
  const uint64_t begin = extent.chunk_offset / cell_size * cell_size;
  return {begin, std::min(begin + cell_size, base.GetChunkLength(extent.chunk))};
}

}  // namespace

void ChunkPrefetcher::RecordReads(const std::shared_ptr<HandleState>& handle,
                                  std::span<const ReadExtent> extents) {
  for (const ReadExtent& extent : extents) {
    if (!extent.data.empty()) RecordRead(handle, {extent.offset, extent.offset + extent.data.size()});
  }
}

void ChunkPrefetcher::RemoveHandle(const HandleState& handle) {
  if (auto node = streams_.extract(&handle); !node.empty()) EndRun(handle, node.mapped());
}

void ChunkPrefetcher::RecordRead(const std::shared_ptr<HandleState>& handle, ByteRange read) {
  const StripeMap* map = layouts_.FindLayout(GetSegmentIndex(read.begin, layouts_.segment_size()));
  if (map != nullptr && map->layout().bases.bases.empty()) return;
  const TimePoint now = context_.executor.GetTime();
  const auto [entry, is_new] = streams_.try_emplace(handle.get());
  Stream& stream = entry->second;
  const ByteRange last = stream.last_read;
  const bool is_reordered = stream.is_sequential && last.end - stream.begin >= kLongRunBytes &&
                            read.begin + kMaxReorderDistance >= last.end &&
                            read.begin <= last.end + kMaxReorderDistance;
  const bool is_sequential = !is_new && (read.begin == last.end || is_reordered);
  const uint64_t stride = is_new || is_sequential || read.begin < last.end ? 0 : read.begin - last.begin;
  if (is_sequential ? stream.stride != 0 : stride == 0 || stride != stream.stride) {
    EndRun(*handle, stream);
    stream.begin = stream.announced_end = is_sequential ? last.begin : read.begin;
    stream.stride = stride;
    stream.requested_segment = 0;
    if (!is_sequential) {
      stream.last_read = read;
      return;
    }
  }
  if (read.end <= last.end) return;
  stream.last_read = read;
  stream.recent_distance =
      stream.recent_distance * ComputeDecay(now - std::exchange(stream.read_time, now), kRateTime) +
      static_cast<double>(read.end - last.end);
  const double run_length = static_cast<double>(std::max(read.end - stream.begin, stream.previous_length));
  const auto distance =
      static_cast<uint64_t>(std::min({stream.recent_distance * kLeadTime.count() / kRateTime.count(),
                                      kMaxRunMultiple * run_length, static_cast<double>(kMaxFileSize)}));
  if (is_sequential) {
    AnnounceSequentialReads(*handle, stream, std::min(distance, kMaxSequentialDistance));
  } else {
    AnnounceStridedReads(*handle, stream, distance);
  }
  const uint64_t segment = GetSegmentIndex(read.end + 2 * distance, layouts_.segment_size());
  if (map != nullptr && segment > stream.requested_segment && segment < UINT32_MAX - kMaxSegmentsPerRequest) {
    stream.requested_segment = segment;
    layouts_.Prefetch({handle, stream.requested_segment});
  }
}

void ChunkPrefetcher::EndRun(const HandleState& handle, Stream& stream) {
  if (!std::exchange(stream.is_sequential, false)) return;
  run_begins_.erase(run_begins_.find(stream.begin));
  stream.previous_length = stream.last_read.end - stream.begin;
  AnnounceRange(handle, stream, {stream.last_read.end, stream.announced_end}, /*is_withdrawn=*/true);
}

void ChunkPrefetcher::AnnounceSequentialReads(const HandleState& handle, Stream& stream, uint64_t distance) {
  if (!std::exchange(stream.is_sequential, true)) run_begins_.insert(stream.begin);
  const uint64_t position = stream.last_read.end;
  stream.announced_end = std::max(stream.announced_end, position);
  uint64_t end = position + distance;
  if (std::max(position - stream.begin, stream.previous_length) >= kLongRunBytes) {
    if (end <= stream.announced_end) return;
    VisitExtents({end - 1, end}, [&](const auto& base, const ChunkExtent& extent) {
      end += GetCellRange(*base, extent).end - extent.chunk_offset - 1;
    });
  } else if (stream.announced_end - position > distance / 2) {
    return;
  }
  // A run is expected to end where another began, or at the length of the previous one.
  if (const auto next = run_begins_.lower_bound(position); next != run_begins_.end())
    end = std::min(end, *next);
  if (stream.begin + stream.previous_length >= position)
    end = std::min(end, stream.begin + stream.previous_length);
  if (end <= stream.announced_end) return;
  AnnounceRange(handle, stream, {std::exchange(stream.announced_end, end), end}, /*is_withdrawn=*/false);
}

void ChunkPrefetcher::AnnounceStridedReads(const HandleState& handle, Stream& stream, uint64_t distance) {
  const auto [position, read_end] = stream.last_read;
  const uint64_t length = read_end - position;
  const uint64_t last_offset =
      position + std::min(distance / stream.stride, kMaxAnnouncedReadCount) * stream.stride;
  for (stream.announced_end = std::max(stream.announced_end, position); stream.announced_end < last_offset;) {
    const uint64_t offset = stream.announced_end += stream.stride;
    if (length >= kMinSeparateReadBytes) {
      AnnounceRange(handle, stream, {offset, offset + length}, /*is_withdrawn=*/false);
      continue;
    }
    VisitExtents({offset, offset + length}, [&](const auto& base, const ChunkExtent& extent) {
      const ByteRange cell = GetCellRange(*base, extent);
      const uint64_t hash = MixBits(MixBits(extent.chunk.base.value) + extent.stripe * kMaxCodeWidth +
                                    extent.chunk.member_index);
      const uint64_t marker = cell.begin + hash % (cell.end - cell.begin);
      if (marker < extent.chunk_offset || marker >= extent.chunk_offset + extent.length) return;
      PrefetchChunkRequest hint = BuildHint(handle, stream, extent);
      hint.range = cell;
      context_.bases.chunks().SendHint(base, std::move(hint), /*is_own_read=*/false);
    });
  }
}

void ChunkPrefetcher::VisitExtents(
    ByteRange range,
    absl::FunctionRef<void(const std::shared_ptr<const BaseMap>&, const ChunkExtent&)> visit) {
  for (uint64_t offset = range.begin; offset < range.end;) {
    const std::shared_ptr<const BaseMap> base = layouts_.FindBaseMap(offset);
    if (!base) {
      offset = AlignDown(offset, kMaxStripeUnit) + kMaxStripeUnit;
      continue;
    }
    for (const ChunkExtent& extent : base->MapFileRange({offset, range.end})) visit(base, extent);
    offset = base->base().range.end;
  }
}

void ChunkPrefetcher::AnnounceRange(const HandleState& handle, const Stream& stream, ByteRange range,
                                    bool is_withdrawn) {
  // The extents of a sparse file are adjacent in their cell.
  std::shared_ptr<const BaseMap> hint_base;
  PrefetchChunkRequest hint;
  const auto send_hint = [&] {
    if (hint_base) context_.bases.chunks().SendHint(hint_base, hint, /*is_own_read=*/true);
  };
  VisitExtents(range, [&](const auto& base, const ChunkExtent& extent) {
    if (hint_base && extent.chunk == hint.chunk && extent.chunk_offset == hint.range.end &&
        extent.chunk_offset % base->base().cell_size != 0) {
      hint.range.end += extent.length;
      return;
    }
    send_hint();
    hint_base = base;
    hint = BuildHint(handle, stream, extent);
    hint.is_withdrawn = is_withdrawn;
  });
  send_hint();
}

PrefetchChunkRequest ChunkPrefetcher::BuildHint(const HandleState& handle, const Stream& stream,
                                                const ChunkExtent& extent) {
  const auto distance = static_cast<double>(extent.file_offset - stream.last_read.end);
  return {.chunk = extent.chunk,
          .capability = handle.capability(),
          .range = {extent.chunk_offset, extent.chunk_offset + extent.length},
          .lead_time = ConvertFromSeconds(
              std::min(ConvertToSeconds(kRateTime) * distance / std::max(stream.recent_distance, 1.0),
                       ConvertToSeconds(kMaxHintLeadTime)))};
}

}  // namespace fairfs
