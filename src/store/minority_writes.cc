#include "store/minority_writes.h"

#include <algorithm>

#include "common/checksum.h"

namespace fairfs::store {
namespace {

// A run of this size takes several times longer to write than its two seeks.
constexpr uint64_t kMaxRunBytes = 4 * kMiB;
constexpr uint64_t kMinRunsPerDisk = 256;
// In runs: the memory at which a move may start, at which it must, and at which writes are displaced.
constexpr uint64_t kMinRunCount = 2;
constexpr uint64_t kUrgentRunCount = 5;
constexpr uint64_t kMaxRunCount = 6;
constexpr uint64_t kWriteMemoryOverhead = 256;
// A minority job writes at most this fraction of what the largest does, and all of them together at most this
// fraction of the total. That bounds the cost of writing their data twice.
constexpr uint64_t kMinorityDivisor = 4;
// Jobs that write less than this fraction of what the largest does would leave their zones nearly empty.
constexpr uint64_t kSharedStreamDivisor = 1024;
constexpr MinorityWrites::StreamId kSharedStream = 0;
// The classification remembers about this many runs, which is long against a job's turn.
constexpr uint64_t kDecayDivisor = 32;

}  // namespace

MinorityWrites::MinorityWrites(Context& context, ZoneTable& zones, Index& index)
    : context_(context),
      zones_(zones),
      index_(index),
      run_bytes_(std::min(kMaxRunBytes, context.geometry.GetTotalBytes() / kMinRunsPerDisk)) {}

void MinorityWrites::AddWrite(JobId job, const Frame& frame, const Buffer& payload) {
  const uint64_t job_bytes = recent_bytes_[job] += payload.size();
  unclassified_bytes_ += payload.size();
  if (unclassified_bytes_ >= run_bytes_) ClassifyJobs();
  if (majority_jobs_.empty() || majority_jobs_.contains(job)) return;

  Stream& stream = streams_[job_bytes < max_recent_bytes_ / kSharedStreamDivisor ? kSharedStream : job.value];
  const auto& record = std::get<WriteRecord>(std::get<Record>(frame.entry));
  auto range = frame.ranges.begin();
  std::string_view rest = payload.view();
  for (const Piece& piece : record.pieces) {
    for (uint64_t skipped = 0; skipped < piece.GetPayloadLength(); skipped += range->length, ++range) {
      const Move move{piece.extent.offset + skipped, range->address, static_cast<uint32_t>(range->length)};
      // A slice would keep the whole buffer in which the request arrived.
      stream.writes.push_back({{record.object, move, Buffer::CopyFrom(rest.substr(0, move.length))},
                               frame.end.sequence,
                               zones_.GetPin(context_.geometry.GetZone(move.source_address))});
      AddMemory(stream, stream.writes.back(), 1);
      rest.remove_prefix(move.length);
    }
  }
  // The largest stream is the cheapest to read from the disk.
  while (memory_bytes_ > kMaxRunCount * run_bytes_) {
    Stream& largest = streams_.at(GetLargestStream());
    AddMemory(largest, largest.writes.front(), -1);
    largest.writes.pop_front();
  }
}

void MinorityWrites::ClassifyJobs() {
  unclassified_bytes_ = max_recent_bytes_ = 0;
  for (const auto& [job, bytes] : recent_bytes_) max_recent_bytes_ = std::max(max_recent_bytes_, bytes);
  uint64_t total_bytes = 0;
  uint64_t minority_bytes = 0;
  majority_jobs_.clear();
  for (auto& [job, bytes] : recent_bytes_) {
    total_bytes += bytes;
    if (bytes > max_recent_bytes_ / kMinorityDivisor) {
      majority_jobs_.insert(job);
    } else {
      minority_bytes += bytes;
    }
    bytes -= DivideRoundingUp(bytes, kDecayDivisor);
  }
  if (minority_bytes > total_bytes / kMinorityDivisor) majority_jobs_.clear();
  absl::erase_if(recent_bytes_, [](const auto& entry) { return entry.second == 0; });
  absl::erase_if(streams_, [](const auto& entry) { return entry.second.writes.empty(); });
}

MinorityWrites::StreamId MinorityWrites::GetLargestStream() const {
  return std::ranges::max_element(streams_, {}, [](const auto& entry) { return entry.second.memory_bytes; })
      ->first;
}

std::optional<MinorityWrites::StreamId> MinorityWrites::FindLargeStream(bool is_deferrable) const {
  if (memory_bytes_ < (is_deferrable ? kUrgentRunCount : kMinRunCount) * run_bytes_) return std::nullopt;
  return GetLargestStream();
}

std::optional<MinorityWrites::StreamId> MinorityWrites::FindStreamInZone(uint32_t zone) const {
  const auto is_in_zone = [&](const Write& write) {
    return context_.geometry.GetZone(write.element.move.source_address) == zone &&
           !write.source_pin.expired();
  };
  for (const auto& [id, stream] : streams_) {
    if (std::ranges::any_of(stream.writes, is_in_zone)) return id;
  }
  return std::nullopt;
}

uint64_t MinorityWrites::CountLiveBytes(StreamId id) {
  Stream& stream = streams_.at(id);
  uint64_t live_bytes = 0;
  size_t live_count = 0;
  std::erase_if(stream.writes, [&](const Write& write) {
    if (!IsApplied(write) || live_count == kMaxExtentsPerTask) return false;
    if (!IsLive(write)) {
      AddMemory(stream, write, -1);
      return true;
    }
    ++live_count;
    live_bytes += write.element.move.length;
    return false;
  });
  return live_bytes;
}

MinorityWrites::Batch MinorityWrites::TakeBatch(StreamId id, uint64_t max_bytes) {
  Stream& stream = streams_.at(id);
  Batch batch;
  while (!stream.writes.empty() && IsApplied(stream.writes.front()) &&
         batch.moves.size() < kMaxExtentsPerTask) {
    Write& write = stream.writes.front();
    auto& [object, move, data] = write.element;
    // A write is split only between its checksum blocks.
    const auto length = static_cast<uint32_t>(
        move.length <= max_bytes ? move.length : AlignDown(max_bytes, kChecksumBlockSize));
    if (length == 0) break;
    batch.moves.push_back({object, {move.offset, move.source_address, length}, data.Slice(0, length)});
    batch.source_pins.push_back(write.source_pin.lock());
    max_bytes -= length;
    AddMemory(stream, write, -1);
    if (length == move.length) {
      stream.writes.pop_front();
      continue;
    }
    move = {move.offset + length, move.source_address + length, move.length - length};
    data = data.Slice(length, move.length);
    AddMemory(stream, write, 1);
    break;
  }
  return batch;
}

// A write whose page has left the cache stays where it is, until its zone is cleaned.
bool MinorityWrites::IsLive(const Write& write) {
  // A zone that has been reused may have other data of the same file range at the same address.
  if (write.source_pin.expired()) return false;
  const ExtentMap* extents = index_.objects().FindExtents(write.element.object);
  if (extents == nullptr) return false;
  const Move& move = write.element.move;
  bool is_live = false;
  extents->VisitExtents(
      move.offset, move.offset + move.length, kMaxExtentsPerTask, [&](const StoredExtent& extent) {
        is_live = is_live || (extent.has_blocks() &&
                              extent.address - extent.offset == move.source_address - move.offset);
      });
  return is_live;
}

void MinorityWrites::AddMemory(Stream& stream, const Write& write, int64_t sign) {
  const uint64_t delta = sign * (write.element.move.length + kWriteMemoryOverhead);
  stream.memory_bytes += delta;
  memory_bytes_ += delta;
}

}  // namespace fairfs::store
