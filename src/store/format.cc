#include "store/format.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/codec.h"

namespace fairfs::store {
namespace {

constexpr std::string_view kMagic = "fairfs-d";
constexpr uint64_t kMinZoneSize = 32 * kKiB;
constexpr uint64_t kMaxZoneSize = 256 * kMiB;
constexpr uint64_t kDefaultZoneCount = 128;
constexpr uint64_t kMaxLogPosition = uint64_t{1} << 62;

template <typename T>
std::string_view ViewBytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

Result<void> ValidateSuperblock(const Superblock& superblock, uint64_t disk_size) {
  const Geometry& geometry = superblock.geometry;
  if (geometry.zone_size == 0 || geometry.zone_size > kMaxZoneSize ||
      kFirstZoneAddress + geometry.GetTotalBytes() > disk_size) {
    return MakeError(ErrorCode::kCorrupt, "{} zones of {} bytes do not fit the disk size {}",
                     geometry.zone_count, geometry.zone_size, disk_size);
  }
  if (!ComputeGeometry(kFirstZoneAddress + geometry.GetTotalBytes(), geometry.zone_size)) {
    return MakeError(ErrorCode::kCorrupt, "invalid geometry: {} zones of {} bytes", geometry.zone_count,
                     geometry.zone_size);
  }
  std::vector<uint32_t> zones = superblock.log_zones;
  std::ranges::sort(zones);
  const bool has_valid_zones =
      zones.empty() ? superblock.replay_start.position % geometry.zone_size == 0
                    : zones.back() < geometry.zone_count && std::ranges::adjacent_find(zones) == zones.end();
  if (!has_valid_zones || zones.size() > kMaxLogZoneCount) {
    return MakeError(ErrorCode::kCorrupt, "invalid log_zones with {} elements", zones.size());
  }
  if (std::max({superblock.replay_start.position, superblock.replay_start.sequence,
                superblock.durable_sequence}) > kMaxLogPosition) {
    return MakeError(ErrorCode::kCorrupt, "replay_start or durable_sequence exceeds {}", kMaxLogPosition);
  }
  if (!superblock.manifest.first.IsValid(geometry) || !superblock.manifest.second.IsValid(geometry)) {
    return MakeError(ErrorCode::kCorrupt, "the manifest address is outside the zones");
  }
  return {};
}

Result<void> ValidateFileRange(uint64_t offset, uint64_t length) {
  if (offset <= kMaxFileSize && length <= kMaxFileSize - offset) return {};
  return MakeError(ErrorCode::kInvalidArgument, "offset {} plus length {} exceeds the maximum file size {}",
                   offset, length, kMaxFileSize);
}

Result<void> ValidateMoves(std::span<const Move> moves) {
  for (const Move& move : moves) FAIRFS_RETURN_IF_ERROR(ValidateFileRange(move.offset, move.length));
  return {};
}

Result<void> ValidateExtents(const std::vector<Extent>& extents) {
  for (const Extent& extent : extents)
    FAIRFS_RETURN_IF_ERROR(ValidateFileRange(extent.offset, extent.length));
  return {};
}

Result<void> ValidatePieces(const WriteRecord& record) {
  for (const auto& [extent, checksums] : record.pieces) {
    FAIRFS_RETURN_IF_ERROR(ValidateFileRange(extent.offset, extent.length));
    const uint64_t expected = extent.is_hole ? 0 : DivideRoundingUp(extent.length, kChecksumBlockSize);
    if (!checksums.empty() && checksums.size() != expected) {
      return MakeError(ErrorCode::kInvalidArgument, "piece of length {} has {} checksums, expected {}",
                       extent.length, checksums.size(), expected);
    }
  }
  return {};
}

Result<void> ValidateSeal(const ChunkSeal& seal) {
  const auto is_valid = [](const Piece& piece) {
    return !piece.extent.is_hole && piece.extent.length != 0 && piece.extent.length <= kMaxStripeUnit;
  };
  const std::vector<Piece>& pieces = seal.write.pieces;
  if (pieces.empty() || pieces.size() != seal.addresses.size() || !std::ranges::all_of(pieces, is_valid)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the seal of a chunk has {} addresses for {} pieces, or a piece of invalid length",
                     seal.addresses.size(), pieces.size());
  }
  return ValidatePieces(seal.write);
}

Result<void> ValidateRecord(const Record& record) {
  if (const auto* write = std::get_if<WriteRecord>(&record)) return ValidatePieces(*write);
  if (const auto* evict = std::get_if<EvictExtentsRecord>(&record)) return ValidateEviction(evict->eviction);
  if (const auto* deletion = std::get_if<DeleteChunksRecord>(&record)) {
    for (const ChunkId& id : deletion->chunks) {
      if (id.set.index >= kMaxCodeSetCount)
        return MakeError(ErrorCode::kInvalidArgument, "code set {} is not below {}", id.set.index,
                         kMaxCodeSetCount);
    }
  } else if (const auto* discard = std::get_if<DiscardRecord>(&record)) {
    return ValidateExtents(discard->extents);
  } else if (const auto* replace = std::get_if<ReplaceExtentsRecord>(&record)) {
    FAIRFS_RETURN_IF_ERROR(ValidateExtents(replace->discard.extents));
    return ValidateExtents(replace->replacements);
  }
  return {};
}

// Calls `visit` with the length of each part of the payload that starts a new series of checksum blocks.
template <typename Visitor>
void VisitPayloadLengths(const LogEntry& entry, Visitor visit) {
  if (const auto* fragment = std::get_if<BlobFragment>(&entry)) {
    visit(fragment->length);
  } else if (const auto* relocation = std::get_if<Relocation>(&entry)) {
    for (const Move& move : relocation->moves) visit(move.length);
  } else if (const auto* write = std::get_if<WriteRecord>(std::get_if<Record>(&entry))) {
    for (const Piece& piece : write->pieces) visit(piece.GetPayloadLength());
  }
}

}  // namespace

bool Geometry::IsValidRange(DiskRange range) const {
  if (range.address < kFirstZoneAddress) return false;
  const uint64_t offset = range.address - kFirstZoneAddress;
  return offset < GetTotalBytes() && range.length != 0 && range.length <= zone_size - offset % zone_size;
}

Result<Geometry> ComputeGeometry(uint64_t disk_size, uint64_t zone_size) {
  if (disk_size < kMinDiskSize) {
    return MakeError(ErrorCode::kInvalidArgument, "disk size {} is below the minimum {}", disk_size,
                     kMinDiskSize);
  }
  const uint64_t usable_size = disk_size - kFirstZoneAddress;
  // Either the superblock can list every zone, or zones are so large that the log needs only a few.
  const uint64_t min_size = std::clamp(usable_size / kMaxLogZoneCount + 1, kMinZoneSize, kMaxZoneSize / 4);
  const uint64_t max_size = std::min(usable_size / 16, kMaxZoneSize);
  if (zone_size == 0) {
    zone_size = std::clamp(AlignDown(usable_size / kDefaultZoneCount, kBlockSize), kMinZoneSize, max_size);
  }
  if (zone_size % kBlockSize != 0 || zone_size < min_size || zone_size > max_size) {
    return MakeError(ErrorCode::kInvalidArgument, "zone_size {} is not a multiple of {} from {} to {}",
                     zone_size, kBlockSize, min_size, max_size);
  }
  return Geometry{zone_size, static_cast<uint32_t>(usable_size / zone_size)};
}

std::span<const DiskRange> BlobAddress::GetContentRanges() const {
  return {ranges.begin(), std::ranges::find(ranges, 0, &DiskRange::length)};
}

std::span<const DiskRange> BlobAddress::GetParityRanges() const {
  return std::span(ranges).subspan(std::min(GetContentRanges().size() + 1, ranges.size()));
}

void BlobAddress::AppendParityRanges(std::span<const DiskRange> parity_ranges) {
  ranges.reserve(ranges.size() + 1 + parity_ranges.size());
  ranges.push_back({parity_ranges.front().address, 0});
  ranges.insert(ranges.end(), parity_ranges.begin(), parity_ranges.end());
}

uint64_t BlobAddress::GetSize() const {
  uint64_t size = 0;
  for (const DiskRange& range : ranges) size += range.length;
  return size;
}

bool BlobAddress::IsValid(const Geometry& geometry) const {
  const auto is_valid = [&](DiskRange range) { return geometry.IsValidRange(range); };
  const std::span<const DiskRange> content = GetContentRanges();
  const std::span<const DiskRange> parity = GetParityRanges();
  const bool has_valid_separator =
      content.size() == ranges.size() ||
      (!content.empty() && !parity.empty() && ranges[content.size()].address == parity.front().address);
  return has_valid_separator && std::ranges::all_of(content, is_valid) &&
         std::ranges::all_of(parity, is_valid) && GetSize() <= geometry.GetTotalBytes();
}

bool BlobAddress::OverlapsZone(const Geometry& geometry, uint32_t zone) const {
  return std::ranges::any_of(ranges,
                             [&](DiskRange range) { return geometry.GetZone(range.address) == zone; });
}

Buffer EncodeSuperblock(const Superblock& superblock) {
  const std::string body = Encode(superblock);
  std::string bytes(kMagic);
  AppendEncoded(kFormatVersion, bytes);
  AppendEncoded(ComputeChecksum(body, ComputeChecksum(bytes)), bytes);
  AppendEncoded(body, bytes);
  FAIRFS_CHECK(bytes.size() <= kBlockSize);
  bytes.resize(kBlockSize);
  return Buffer::CopyFrom(bytes);
}

Result<Superblock> DecodeSuperblock(std::string_view block, uint64_t disk_size) {
  if (!block.starts_with(kMagic)) return MakeError(ErrorCode::kNotFound, "no fairfs magic number");
  std::string_view input = block.substr(kMagic.size());
  uint32_t version = 0;
  uint32_t checksum = 0;
  std::string body;
  if (!ConsumeEncoded(input, version) || !ConsumeEncoded(input, checksum) || !ConsumeEncoded(input, body) ||
      checksum != ComputeChecksum(body, ComputeChecksum(block.substr(0, kMagic.size() + sizeof(version))))) {
    return MakeError(ErrorCode::kCorrupt, "checksum mismatch");
  }
  if (version < kOldestFormatVersion || version > kFormatVersion) {
    return MakeError(ErrorCode::kUnsupported, "disk format version {} is outside the supported [{}, {}]",
                     version, kOldestFormatVersion, kFormatVersion);
  }
  Result<Superblock> superblock = Decode<Superblock>(body);
  if (!superblock) return MakeError(ErrorCode::kCorrupt, "{}", superblock.error().message);
  FAIRFS_RETURN_IF_ERROR(ValidateSuperblock(*superblock, disk_size));
  return superblock;
}

std::vector<DiskRange> ExternalRelocation::ListDestinations() const {
  std::vector<DiskRange> destinations;
  destinations.reserve(moves.size());
  uint64_t address = destination_address;
  for (const Move& move : moves) {
    destinations.push_back({address, move.length});
    address += move.length;
  }
  return destinations;
}

Result<uint64_t> ValidateEntry(const LogEntry& entry) {
  if (const auto* record = std::get_if<Record>(&entry)) {
    FAIRFS_RETURN_IF_ERROR(ValidateRecord(*record));
  } else if (const auto* relocation = std::get_if<Relocation>(&entry)) {
    FAIRFS_RETURN_IF_ERROR(ValidateMoves(relocation->moves));
  } else if (const auto* external = std::get_if<ExternalRelocation>(&entry)) {
    FAIRFS_RETURN_IF_ERROR(ValidateMoves(external->moves));
  } else if (const auto* seal = std::get_if<ChunkSeal>(&entry)) {
    FAIRFS_RETURN_IF_ERROR(ValidateSeal(*seal));
  }
  uint64_t payload_size = 0;
  VisitPayloadLengths(entry, [&](uint64_t length) { payload_size += length; });
  if (payload_size > kMaxStripeUnit) {
    return MakeError(ErrorCode::kInvalidArgument, "payload size {} exceeds the maximum {}", payload_size,
                     kMaxStripeUnit);
  }
  return payload_size;
}

uint32_t ComputeFrameChecksum(uint64_t position, FrameHeader header, std::string_view encoded_entry) {
  header.checksum = 0;
  return ComputeChecksum(encoded_entry,
                         ComputeChecksum(ViewBytes(header), ComputeChecksum(ViewBytes(position))));
}

uint64_t LayOutPayload(const LogEntry& entry, uint64_t position, uint64_t zone_size,
                       absl::FunctionRef<void(uint64_t, uint64_t)> visit) {
  VisitPayloadLengths(entry, [&](uint64_t remaining) {
    while (remaining != 0) {
      const uint64_t zone_remainder = zone_size - position % zone_size;
      const bool fits = remaining <= zone_remainder;
      const uint64_t length = fits ? remaining : AlignDown(zone_remainder, kChecksumBlockSize);
      if (length != 0) visit(position, length);
      position += fits ? length : zone_remainder;
      remaining -= length;
    }
  });
  return position;
}

}  // namespace fairfs::store
