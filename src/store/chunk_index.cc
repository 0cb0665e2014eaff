#include "store/chunk_index.h"

#include "common/checksum.h"

namespace fairfs::store {
namespace {

static_assert(uint64_t{kMaxCodeSetCount} * (UINT8_MAX + 1) == kFirstChunkGroup.value);

ChunkId GetChunkId(const ObjectId& object) {
  const uint32_t number = object.group.value - kFirstChunkGroup.value;
  return {{CodeTableId{static_cast<uint8_t>(number / kMaxCodeSetCount)}, number % kMaxCodeSetCount},
          BaseId{object.file.value},
          static_cast<uint8_t>(object.segment)};
}

bool HasLossMark(const DirectoryEntry& entry) { return entry.data_end > kChunkLossMarkDistance; }

// The versions of a chunk's extents are a hash of its checksums, so the digest of its object covers its
// content.
uint64_t ComputeDigest(const WriteRecord& record) {
  ExtentMap extents;
  for (const Piece& piece : record.pieces)
    extents.Write({piece.extent.offset, piece.extent.length, kLostAddress, piece.extent.version},
                  [](uint64_t, int64_t) {});
  return extents.digest();
}

}  // namespace

ObjectId GetChunkObject(const ChunkId& id) {
  FAIRFS_CHECK(id.set.index < kMaxCodeSetCount);
  return {GroupId{kFirstChunkGroup.value + id.set.table.value * kMaxCodeSetCount + id.set.index},
          FileId{id.base.value}, id.member_index};
}

Result<void> ValidatePieceRange(uint64_t offset, uint64_t length, uint64_t chunk_length) {
  if (length != 0 && length <= kMaxPieceLength && offset <= chunk_length && length <= chunk_length - offset &&
      offset % kChecksumBlockSize == 0 &&
      (length % kChecksumBlockSize == 0 || offset + length == chunk_length)) {
    return {};
  }
  return MakeError(
      ErrorCode::kInvalidArgument,
      "offset {} and length {} are not 1 to {} bytes of whole {}-byte blocks in a chunk of length {}", offset,
      length, kMaxPieceLength, kChecksumBlockSize, chunk_length);
}

bool HasLostPieces(const ChunkSeal& seal) { return std::ranges::any_of(seal.write.pieces, &Piece::is_lost); }

Result<void> ApplyChunkSeal(ObjectIndex& objects, const Geometry& geometry, const ChunkSeal& seal) {
  const ObjectId& object = seal.write.object;
  std::vector<DiskRange> ranges;
  for (size_t index = 0; index < seal.addresses.size(); ++index) {
    if (seal.write.pieces[index].is_lost()) continue;
    ranges.push_back({seal.addresses[index], seal.write.pieces[index].extent.length});
    if (!IsChunkObject(object) || !geometry.IsValidRange(ranges.back())) {
      return MakeError(ErrorCode::kCorrupt, "invalid group {} or address {} in the seal of a chunk",
                       object.group, seal.addresses[index]);
    }
  }
  const bool is_partial = HasLostPieces(seal);
  if (const ExtentMap* extents = is_partial ? objects.FindExtents(object) : nullptr) {
    // At equal versions, data replaces the stored blocks and a lost piece does not.
    WriteRecord write = seal.write;
    extents->VisitExtents(0, kMaxFileSize, 1, [&](const StoredExtent& stored) {
      for (Piece& piece : write.pieces) piece.extent.version = stored.version;
    });
    return objects.ApplyWrite(write, ranges);
  }
  const auto& rows = objects.directory().rows();
  if (const auto row = rows.find(object); row != rows.end() && !is_partial && !HasLossMark(row->second) &&
                                          row->second.digest != ComputeDigest(seal.write))
    return MakeError(ErrorCode::kAlreadyExists, "{} exists with another content",
                     FormatChunkId(GetChunkId(object)));
  objects.DropObjects(object, object);
  return objects.ApplyWrite(seal.write, ranges);
}

void ApplyChunkDeletion(ObjectIndex& objects, const DeleteChunksRecord& record) {
  for (const ChunkId& id : record.chunks) objects.DropObjects(GetChunkObject(id), GetChunkObject(id));
  const auto& rows = objects.directory().rows();
  for (auto row = rows.lower_bound({kFirstChunkGroup}); row != rows.end();) {
    const GroupId group = row->first.group;
    for (const BaseId base : record.bases)
      objects.DropObjects({group, FileId{base.value}}, {group, FileId{base.value}, UINT32_MAX});
    row = rows.upper_bound({group, FileId{UINT64_MAX}, UINT32_MAX});
  }
}

std::vector<ChunkSummary> ListChunkSummaries(const ObjectIndex& objects, const ChunkId& first,
                                             size_t max_count) {
  std::vector<ChunkSummary> summaries;
  const auto& rows = objects.directory().rows();
  auto row = first.set.index < kMaxCodeSetCount
                 ? rows.lower_bound(GetChunkObject(first))
                 : rows.upper_bound(GetChunkObject(
                       {{first.set.table, kMaxCodeSetCount - 1}, BaseId{UINT64_MAX}, UINT8_MAX}));
  for (; row != rows.end() && summaries.size() < max_count; ++row) {
    const DirectoryEntry& entry = row->second;
    const uint64_t data_end = entry.data_end % kChunkLossMarkDistance;
    summaries.push_back({GetChunkId(row->first), FileId{entry.generation},
                         data_end - std::min(data_end, kChunkDataOffset), entry.digest, entry.is_page_lost(),
                         HasLossMark(entry) || entry.damage == ObjectDamage::kLostPieces});
  }
  return summaries;
}

}  // namespace fairfs::store
