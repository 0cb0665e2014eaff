#include "store/chunk_zones.h"

#include <algorithm>

namespace fairfs::store {
namespace {

// So the unused ends of the streams' zones are at most the part of the disk that is never live.
constexpr uint32_t kZonesPerStream = 32;
constexpr uint32_t kMaxStreamCount = 64;

}  // namespace

std::optional<ChunkZones::Allocation> ChunkZones::Allocate(uint64_t stream, uint64_t max_length) {
  auto entry = std::ranges::find(streams_, stream, &Stream::id);
  if (entry == streams_.end()) {
    if (streams_.size() < std::clamp(context_.geometry.zone_count / kZonesPerStream, 1U, kMaxStreamCount))
      return std::nullopt;
    entry = streams_.begin();
    entry->id = stream;
  }
  DiskRange& remainder = entry->remainder.range;
  Allocation allocation{{remainder.address, std::min(max_length, remainder.length)},
                        entry->remainder.open_zone};
  remainder.address += allocation.range.length;
  remainder.length -= allocation.range.length;
  if (remainder.length == 0) {
    streams_.erase(entry);
  } else {
    streams_.splice(streams_.end(), streams_, entry);
  }
  return allocation;
}

void ChunkZones::OpenZone(uint64_t stream) {
  const uint32_t zone = zones_.OpenZoneOutsideLog();
  streams_.push_back({stream,
                      {{context_.geometry.GetZoneAddress(zone), context_.geometry.zone_size},
                       MakeReleaser([this, zone] { zones_.CloseZone(zone); })}});
}

std::shared_ptr<void> ChunkZones::ReserveBytes(uint64_t byte_count) {
  reserved_bytes_ += byte_count;
  return MakeReleaser([this, byte_count] { reserved_bytes_ -= byte_count; });
}

}  // namespace fairfs::store
