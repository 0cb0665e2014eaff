#include "client/base_reader.h"

#include "common/checksum.h"

namespace fairfs {
namespace {

// A piece of a chunk, and the extents that it contains.
struct PlannedPiece {
  ChunkId chunk;
  ByteRange range;
  size_t first_index = 0;  // Of `extents`, in the result.
  absl::InlinedVector<ChunkExtent, 1> extents;
};

// The data ranges of a sparse file are adjacent in their chunk, so one piece may serve many.
std::vector<PlannedPiece> PlanPieces(const BaseMap& base, std::span<const ByteRange> ranges) {
  std::vector<ChunkExtent> extents;
  for (const ByteRange range : ranges)
    std::ranges::copy(base.MapFileRange(range), std::back_inserter(extents));
  std::vector<PlannedPiece> pieces;
  size_t extent_count = 0;
  for (ChunkExtent rest : extents) {
    while (rest.length != 0) {
      if (pieces.empty() || pieces.back().chunk != rest.chunk ||
          rest.chunk_offset > pieces.back().range.end ||
          rest.chunk_offset >= pieces.back().range.begin + kMaxPieceLength) {
        pieces.push_back({rest.chunk, {AlignDown(rest.chunk_offset, kChecksumBlockSize)}, extent_count});
      }
      PlannedPiece& piece = pieces.back();
      ChunkExtent& extent = piece.extents.emplace_back(rest);
      ++extent_count;
      extent.length = std::min(rest.length, piece.range.begin + kMaxPieceLength - rest.chunk_offset);
      piece.range.end = AlignUp(extent.chunk_offset + extent.length, kChecksumBlockSize);
      rest.file_offset += extent.length;
      rest.chunk_offset += extent.length;
      rest.length -= extent.length;
    }
  }
  return pieces;
}

struct RangeRead {
  std::vector<BaseData> result;
  size_t pending_count = 0;
  BaseReader::Ticket ticket;
  Callback<std::vector<BaseData>> done;
};

}  // namespace

BaseReader::Ticket BaseReader::Read(const std::shared_ptr<const BaseMap>& base,
                                    std::span<const ByteRange> ranges, const StorageRequest& request,
                                    Callback<std::vector<BaseData>> done) {
  std::vector<PlannedPiece> pieces = PlanPieces(*base, ranges);
  if (pieces.empty()) {
    executor_.Post([done = std::move(done)]() mutable { done(std::vector<BaseData>()); });
    return {};
  }
  const auto read = std::make_shared<RangeRead>(
      RangeRead{std::vector<BaseData>(pieces.back().first_index + pieces.back().extents.size()),
                pieces.size(),
                {},
                std::move(done)});
  for (PlannedPiece& planned : pieces) {
    ChunkPiece piece{base, planned.chunk, planned.range};
    read->ticket.push_back(
        chunks_.Read(std::move(piece), request,
                     [this, read, planned = std::move(planned),
                      needs_checksums = request.will_be_stored](Result<Buffer> data) {
                       if (!data) {
                         Cancel(read->ticket);
                         return read->done(ForwardError(data));
                       }
                       size_t index = planned.first_index;
                       for (const ChunkExtent& extent : planned.extents) {
                         BaseData& part = read->result[index++];
                         part = {extent.file_offset,
                                 data->Slice(extent.chunk_offset - planned.range.begin, extent.length)};
                         if (needs_checksums) part.checksum = ComputeChecksum(part.data.view());
                       }
                       if (--read->pending_count == 0) read->done(std::move(read->result));
                     }));
  }
  return read->ticket;
}

void BaseReader::Cancel(const Ticket& ticket) {
  for (const uint64_t read_id : ticket) chunks_.Cancel(read_id);
}

}  // namespace fairfs
